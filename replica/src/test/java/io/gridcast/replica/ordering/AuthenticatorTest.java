package io.gridcast.replica.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.CellKeys;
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
    Authenticator authenticator = createAuthenticator(identity);

    authenticator.setHistoryId(new HistoryId(1));
    assertThat(authenticator.isAuthentic(signed)).as("outside the shard").isFalse();
    authenticator.addGroup(0);
    assertThat(authenticator.isAuthentic(signed)).isTrue();
    authenticator.setHistoryId(new HistoryId(2));
    assertThat(authenticator.isAuthentic(signed)).isFalse();
  }

  @Test
  void acceptsEachAuthorityKeyFromItsAdditionUntilItsRetirement() {
    Identity first = Identity.generate();
    Identity second = Identity.generate();
    Credential early = Credential.issue(first, 0, ClientId.ofConsole(0), 0, first.getKey());
    Credential late =
        new Credential(0, early.client(), 0, early.key(), new byte[0], false, 1).signWith(second);
    Authenticator authenticator = createAuthenticator(first);
    authenticator.addGroup(0);
    assertThat(Decoder.decode(late.encode(), Credential::readFrom)).isEqualTo(late);
    assertThat(authenticator.acceptsIssuer(late)).isFalse();

    CellKeys keys = CellKeys.INITIAL.addAuthorityKey(first, second.getKey(), 1);
    authenticator.setKeys(keys);
    assertThat(List.of(early, late))
        .allMatch(authenticator::acceptsIssuer)
        .allMatch(authenticator::isValid);
    assertThat(authenticator.isValid(late.signWith(first))).isFalse();

    authenticator.setKeys(keys.retireEarlierAuthorities());
    authenticator.setKeys(keys);
    assertThat(List.of(early, late)).filteredOn(authenticator::acceptsIssuer).containsExactly(late);
  }

  private static Authenticator createAuthenticator(Identity identity) {
    return new Authenticator(
        new ReplicaSettings(
            Placement.issueForOneShard(
                identity,
                Collections.nCopies(
                    Thresholds.SLOT_COUNT, InetSocketAddress.createUnresolved("test.invalid", 1)),
                List.of(0)),
            0,
            0,
            identity.getKey(),
            1,
            1,
            1,
            ReplicaSettings.DEFAULT_MAX_UNAPPLIED_ENTRIES,
            GroupLimits.DEFAULT),
        new Ed25519Verifier());
  }
}
