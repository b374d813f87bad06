package io.gridcast.client.internal.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.client.LoopbackFixture;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A bundle with two groups in one cell, whose clients therefore use channels. */
class CellTransportTest extends LoopbackFixture {
  @Test
  void exchangesSeveralWindowsOverTlsWithEachSuccessiveClient() {
    GroupAccess first = bundle.getGroup(0);
    GroupDescriptor cell = first.descriptor();
    GroupAccess second =
        new GroupAccess(
            Credential.issue(
                group.wormhole, 1, bundle.getClient(), 1, group.clientIdentity.getKey()),
            new GroupDescriptor(1, cell.addresses(), cell.wormholeKeys(), cell.authorityKey()));
    ClientBundle console =
        new ClientBundle(bundle.privateKey(), 2, bundle.hedgeDelayNanos(), List.of(first, second));
    byte[] payload = new byte[60_000];
    new SplittableRandom(1).nextBytes(payload);
    int updateCount = 20;

    for (int clientCount = 1; clientCount <= 2; clientCount++) {
      try (GroupClient client = runtime.connect(console, 0)) {
        for (int count = 0; count < updateCount; count++) {
          assertThat(client.update(payload).join().value()).isEqualTo(payload);
        }
      }
      assertThat(runtime.getSentBytes())
          .isGreaterThan((long) clientCount * updateCount * payload.length);
    }
  }
}
