package io.gridcast.host.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CapacityTest {
  @TempDir Path directory;

  @Test
  void usesTheSlowerDeviceAndIgnoresLaterLowerMeasurements() {
    TransferCapacity capacity = new TransferCapacity(10_000);
    capacity.recordLinkRate(10, false);
    assertThat(capacity.updateTransferRate()).isEqualTo(8000);
    capacity.recordDiskRate(5000);
    assertThat(capacity.updateTransferRate()).isEqualTo(4000);
    capacity.recordLinkRate(1000, true);
    capacity.recordLinkRate(1, true);
    capacity.recordDiskRate(1);
    assertThat(capacity.updateTransferRate()).isEqualTo(800);
    capacity.recordLinkRate(1050, false);
    assertThat(capacity.updateTransferRate()).isEqualTo(800);
    capacity.recordLinkRate(2000, false);
    assertThat(capacity.updateTransferRate()).isEqualTo(1600);
  }

  @Test
  void rateFallsAfterThreeLowerProbesUnlessTrafficContradictsThem() {
    TransferCapacity capacity = new TransferCapacity(10_000);
    capacity.recordDiskProbe(5000);
    capacity.recordDiskProbe(500);
    capacity.recordDiskRate(2000);
    capacity.recordDiskProbe(500);
    assertThat(capacity.updateTransferRate()).isEqualTo(4000);
    capacity.recordDiskProbe(500);
    assertThat(capacity.updateTransferRate()).isEqualTo(1600);
    capacity.recordDiskProbe(500);
    assertThat(capacity.updateTransferRate()).isEqualTo(400);

    capacity.recordLinkRate(1000, true);
    for (int probeCount = 0; probeCount < 3; probeCount++) {
      assertThat(capacity.updateTransferRate()).isEqualTo(400);
      capacity.recordLinkRate(100, true);
    }
    assertThat(capacity.updateTransferRate()).isEqualTo(80);
  }

  @Test
  void computesRateFromAKernelCounter() throws IOException {
    Path file = Files.writeString(directory.resolve("stat"), "  5   100 7\n");
    DeviceCounter counter = new DeviceCounter(file, 1, 512);
    assertThat(counter.sampleRate(1_000_000_000L)).isZero();
    Files.writeString(file, "  9   104 9\n");
    assertThat(counter.sampleRate(3_000_000_000L)).isEqualTo(1024);
  }

  @Test
  @SuppressWarnings("try") // The peer only serves.
  void servesALinkProbeOnlyToAPeerAndOncePerInterval() throws IOException {
    int port = Ports.findFreeRange(1);
    InetSocketAddress first = new InetSocketAddress("127.0.0.4", port);
    InetSocketAddress second = new InetSocketAddress("127.0.0.2", port);
    InetSocketAddress alias = new InetSocketAddress("127.0.0.5", port);
    List<List<InetSocketAddress>> peers =
        List.of(List.of(new InetSocketAddress("127.0.0.6", port), first, alias));
    try (LinkProbe peer =
            new LinkProbe(
                List.of(first.getAddress(), alias.getAddress()), port, List.of(List.of(second)));
        LinkProbe listed = new LinkProbe(List.of(second.getAddress()), port, peers);
        LinkProbe unlisted =
            new LinkProbe(List.of(InetAddress.getByName("127.0.0.3")), port, peers)) {
      assertThat(unlisted.measureReceiveRate().peerCount()).isZero();
      LinkProbe.Result result = listed.measureReceiveRate();
      assertThat(result.bytesPerSecond()).isPositive();
      assertThat(result.peerCount()).isOne();
      assertThat(listed.measureReceiveRate().peerCount()).isZero();
    }
  }

  /** The state needs 55 GB/s, which the declared link has and no disk does. */
  @Test
  void refusesDiskThatCannotStoreTheStateWithinTheDeadline() {
    Inventory inventory =
        Inventory.createLocal(1, Inventory.DEFAULT_BASE_PORT)
            .withRecovery(
                new RecoverySpec(30, 450_000, 32, 600, 1_000_000, 4, List.of(), List.of()));
    assertThat(RecoveryPlan.compute(inventory).violations()).isEmpty();
    HostBundle bundle =
        new HostBundle(
            directory,
            inventory,
            inventory.hosts().get(0),
            Digest.ZERO,
            VerificationKey.NONE,
            List.of());
    assertThatThrownBy(() -> CapacityMonitor.checkDisk(bundle))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("disk_mb_s=", "exceeds the deadline of 10.0 s");
    assertThat(bundle.getReplicasDirectory()).isEmptyDirectory();
  }
}
