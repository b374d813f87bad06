package io.gridcast.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Thresholds;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
  @Test
  void refusesReplayOfRequestInAnotherHistory() {
    Identity identity = Identity.generate();
    Credential credential =
        Credential.issue(identity, 0, ClientId.ofConsole(0), 0, identity.getKey());
    SignedRequest signed =
        SignedRequest.sign(
            new Request(credential, 1, 1, Long.MAX_VALUE, 0, false, List.of()),
            new HistoryId(1),
            identity);
    Authenticator authenticator =
        new Authenticator(
            new ReplicaSettings(
                Placement.issueForOneShard(
                    identity,
                    Collections.nCopies(
                        Thresholds.SLOT_COUNT,
                        InetSocketAddress.createUnresolved("test.invalid", 1)),
                    List.of(0)),
                0,
                0,
                identity.getKey(),
                1,
                1,
                1,
                GroupLimits.DEFAULT),
            new Ed25519Verifier());

    authenticator.setHistoryId(new HistoryId(1));
    assertThat(authenticator.isAuthentic(signed)).as("outside the shard").isFalse();
    authenticator.addGroup(0);
    assertThat(authenticator.isAuthentic(signed)).isTrue();
    authenticator.setHistoryId(new HistoryId(2));
    assertThat(authenticator.isAuthentic(signed)).isFalse();
  }
}
