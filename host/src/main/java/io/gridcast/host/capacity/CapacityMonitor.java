package io.gridcast.host.capacity;

import io.gridcast.base.BootClock;
import io.gridcast.protocol.transport.HostAddresses;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures a host's disk and link, and tells its wormhole the rate by which to admit transfers. See
 * journal/measured-admission.md.
 */
public final class CapacityMonitor implements AutoCloseable {
  /** How often {@link #updateRate} should be called. */
  public static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Probes are repeated only while the rates are too low, or after a rebuild has been overdue. */
  private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(10);

  private static final Duration OVERDUE_CHECK_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_FORMAT_PROBES = 5;

  private final HostBundle bundle;
  private final Consumer<String> log;
  private final TransferCapacity capacity;
  private final DeviceCounter writtenBytes;
  private final DeviceCounter receivedBytes;

  /** Null on loopback, where there is no link to measure, and if its port is taken. */
  private @Nullable LinkProbe linkProbe;

  private long nextRepeatNanos = BootClock.getNanos() + REPEAT_INTERVAL.toNanos();
  private long nextLinkProbeNanos = BootClock.getNanos();
  private volatile long transferBytesPerSecond;
  private long nextOverdueCheckNanos = BootClock.getNanos();
  private boolean wasOverdue;

  /** Measures the disk, so call it before the replicas start. */
  public CapacityMonitor(HostBundle bundle, Consumer<String> log) throws IOException {
    this.bundle = bundle;
    this.log = log;
    capacity = new TransferCapacity(bundle.inventory().recovery().getLinkBytesPerSecond());
    List<InetAddress> addresses = HostAddresses.listLocal(bundle.host().address());
    List<InetAddress> linkAddresses =
        addresses.stream().filter(address -> !address.isLoopbackAddress()).toList();
    writtenBytes =
        DeviceCounter.openDisk(FileTrees.createPrivateDirectory(bundle.getReplicasDirectory()));
    receivedBytes =
        DeviceCounter.openLink((linkAddresses.isEmpty() ? addresses : linkAddresses).get(0));
    probeDisk();
    if (!linkAddresses.isEmpty()) {
      try {
        linkProbe =
            new LinkProbe(
                linkAddresses,
                bundle.host().getProbePort(),
                bundle.inventory().getCellHosts(bundle.host().cell()).stream()
                    .map(CapacityMonitor::listProbeAddresses)
                    .filter(
                        peer ->
                            peer.stream()
                                .map(InetSocketAddress::getAddress)
                                .noneMatch(addresses::contains))
                    .toList());
      } catch (IOException e) {
        logWarning("cannot measure its link: " + e.getMessage());
      }
    }
  }

  /** Throws {@link ConfigurationException} if the disk cannot store one state within T_D. */
  public static void checkDisk(HostBundle bundle) throws IOException {
    TransferCapacity capacity =
        new TransferCapacity(bundle.inventory().recovery().getLinkBytesPerSecond());
    for (int probeCount = 1; ; probeCount++) {
      capacity.recordDiskRate(
          DiskProbe.measureWriteRate(
              FileTrees.createPrivateDirectory(bundle.getReplicasDirectory())));
      RecoveryPlan plan = computePlan(bundle, capacity.updateTransferRate());
      if (plan.rebuildSeconds() <= plan.deadlineSeconds()) {
        return;
      }
      if (probeCount == MAX_FORMAT_PROBES) {
        throw new ConfigurationException(
            "%s has %s: %s"
                .formatted(
                    bundle.host().name(), capacity.describeRates(), plan.violations().get(0)));
      }
    }
  }

  /** Returns the rate at which this host can receive and store state, or 0. Thread-safe. */
  public long getTransferRate() {
    return transferBytesPerSecond;
  }

  public void updateRate(AdminClient adminClient) throws IOException {
    long nowNanos = BootClock.getNanos();
    long diskRate = writtenBytes.sampleRate(nowNanos);
    if (capacity.isDiskMeasured()) {
      capacity.recordDiskRate(diskRate);
    }
    capacity.recordLinkRate(receivedBytes.sampleRate(nowNanos), false);
    if (!wasOverdue && nowNanos >= nextOverdueCheckNanos) {
      nextOverdueCheckNanos = nowNanos + OVERDUE_CHECK_INTERVAL.toNanos();
      wasOverdue = hasOverdueRebuild(adminClient.getStatus().cell());
    }
    boolean isRepeatDue =
        nowNanos >= nextRepeatNanos
            && (wasOverdue
                || !capacity.isDiskMeasured()
                || !computePlan(bundle, capacity.updateTransferRate()).isFeasible());
    if (isRepeatDue) {
      wasOverdue = false;
      nextRepeatNanos = nowNanos + REPEAT_INTERVAL.toNanos();
      probeDisk();
    }
    if (linkProbe != null
        && nowNanos >= nextLinkProbeNanos
        && (isRepeatDue || !capacity.isLinkMeasured())
        && adminClient.getStatus().cell().log().coordinatorHost() >= 0) {
      LinkProbe.Result result = linkProbe.measureReceiveRate();
      // With fewer senders, a slow or flooded one could be the bottleneck.
      capacity.recordLinkRate(
          result.bytesPerSecond(), result.peerCount() >= Thresholds.MATCHING_COPIES);
      nextLinkProbeNanos = BootClock.getNanos() + LinkProbe.MIN_INTERVAL.toNanos();
    }
    long rate = capacity.updateTransferRate();
    if (rate != transferBytesPerSecond) {
      transferBytesPerSecond = rate;
      computePlan(bundle, rate)
          .violations()
          .forEach(violation -> logWarning("has " + capacity.describeRates() + ": " + violation));
    }
  }

  @Override
  public void close() throws IOException {
    if (linkProbe != null) {
      linkProbe.close();
    }
  }

  private boolean hasOverdueRebuild(CellStatus status) {
    return status.shards().stream()
        .anyMatch(shard -> shard.slots().get(bundle.getSlot()).overdue());
  }

  private void probeDisk() {
    try {
      capacity.recordDiskProbe(DiskProbe.getRecentWriteRate(bundle.getReplicasDirectory()));
    } catch (IOException e) {
      logWarning("cannot measure its disk: " + e.getMessage());
    }
  }

  private void logWarning(String text) {
    log.accept("warning: " + bundle.host().name() + " " + text);
  }

  private static RecoveryPlan computePlan(HostBundle bundle, long bytesPerSecond) {
    return RecoveryPlan.compute(bundle.inventory().recovery(), bundle.getShards(), bytesPerSecond);
  }

  private static List<InetSocketAddress> listProbeAddresses(HostSpec host) {
    try {
      return HostAddresses.listAll(host.address()).stream()
          .map(address -> new InetSocketAddress(address, host.getProbePort()))
          .toList();
    } catch (UnknownHostException e) {
      return List.of(); // The other peers suffice for a measurement.
    }
  }
}
