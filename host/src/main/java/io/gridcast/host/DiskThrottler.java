package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Throttles the replicas that use the disk heavily, but only while that delays the syncs of others.
 * A fixed limit would slow a correct replica on an idle disk. See journal/resource-limits.md.
 */
final class DiskThrottler {
  private static final Duration CONGESTED_SYNC = Duration.ofMillis(10);

  /** A replica that ignores its limit is killed after this many polls in a row with such a sync. */
  private static final int MAX_OVERRUN_COUNT = 20;

  private static final Duration OVERRUN_SYNC = Duration.ofMillis(100);

  private final HostBundle bundle;

  /** A replica has the guaranteed rate of each {@link IoMetric} once for each group. */
  private final int groupCount;

  private final AdminClient adminClient;
  private final @Nullable IoController controller;
  private final SyncProbe syncProbe;
  private final SandboxProcesses.KillListener onKill;
  private final Map<ReplicaEndpoint, Account> accounts = new HashMap<>();
  private long lastPollNanos = System.nanoTime();

  interface SyncProbe {
    Duration measureSyncTime(Path file) throws IOException;
  }

  private final class Account {
    final Map<IoMetric, IoLimit> limits = new EnumMap<>(IoMetric.class);
    boolean isJoiner;
    boolean hasJoiner;
    int overrunCount;

    boolean isLight() {
      return !isHeavy() && limits.values().stream().anyMatch(limit -> limit.getRate() > 0);
    }

    boolean isHeavy() {
      return limits.entrySet().stream()
          .anyMatch(
              entry -> entry.getValue().getRate() > groupCount * entry.getKey().guaranteedRate / 2);
    }
  }

  DiskThrottler(
      HostBundle bundle,
      AdminClient adminClient,
      @Nullable IoController controller,
      SyncProbe syncProbe,
      SandboxProcesses.KillListener onKill) {
    this.bundle = bundle;
    this.groupCount = ResourceLimits.compute(bundle).groupCount();
    this.adminClient = adminClient;
    this.controller = controller;
    this.syncProbe = syncProbe;
    this.onKill = onKill;
  }

  void adjustLimits(List<SandboxProcesses> sandboxes) throws IOException {
    measureRates(sandboxes);
    List<Account> running =
        sandboxes.stream().map(sandbox -> getAccount(sandbox.endpoint())).toList();
    Duration syncTime = Duration.ZERO;
    if (running.stream().anyMatch(Account::isHeavy)) {
      findJoiners();
      if (running.stream().anyMatch(Account::isLight)) {
        syncTime = syncProbe.measureSyncTime(bundle.getReplicasDirectory().resolve("sync-probe"));
      }
    }
    for (SandboxProcesses sandbox : sandboxes) {
      Account account = getAccount(sandbox.endpoint());
      boolean isOverrun =
          syncTime.compareTo(OVERRUN_SYNC) > 0
              && account.limits.values().stream().anyMatch(IoLimit::isExceeded);
      account.overrunCount = isOverrun ? account.overrunCount + 1 : 0;
      if (account.overrunCount >= MAX_OVERRUN_COUNT) {
        sandbox.kill("its disk traffic causes syncMillis=" + syncTime.toMillis(), onKill);
      }
      updateLimits(sandbox.endpoint(), account, syncTime.compareTo(CONGESTED_SYNC) > 0);
    }
  }

  private void measureRates(List<SandboxProcesses> sandboxes) {
    long nowNanos = System.nanoTime();
    for (SandboxProcesses sandbox : sandboxes) {
      Map<IoMetric, Long> totals = readTotals(sandbox);
      for (IoMetric metric : IoMetric.values()) {
        getAccount(sandbox.endpoint())
            .limits
            .computeIfAbsent(metric, key -> new IoLimit())
            .recordTotal(totals.getOrDefault(metric, 0L), (nowNanos - lastPollNanos) / 1e9);
      }
    }
    lastPollNanos = nowNanos;
  }

  /** Bytes come from procfs, since cgroup v1 does not attribute buffered writes. */
  private Map<IoMetric, Long> readTotals(SandboxProcesses sandbox) {
    Map<IoMetric, Long> totals = new EnumMap<>(IoMetric.class);
    for (Path process : sandbox.processes()) {
      String text = KernelFiles.readText(process.resolve("io"));
      totals.merge(IoMetric.READ_BYTES, KernelFiles.parseField(text, "read_bytes:"), Long::sum);
      totals.merge(IoMetric.WRITE_BYTES, KernelFiles.parseField(text, "write_bytes:"), Long::sum);
    }
    if (controller != null) {
      totals.putAll(controller.countOperations(sandbox.endpoint()));
    }
    return totals;
  }

  private void updateLimits(ReplicaEndpoint endpoint, Account account, boolean isCongested)
      throws IOException {
    double linkBytesPerSecond = bundle.inventory().recovery().linkMbitPerSecond() * 1e6 / 8;
    double transferFactor = Math.max(1, linkBytesPerSecond / IoMetric.WRITE_BYTES.guaranteedRate);
    for (Map.Entry<IoMetric, IoLimit> entry : account.limits.entrySet()) {
      IoMetric metric = entry.getKey();
      // The rebuild deadline assumes that a joiner writes, and its sources read, at the link rate.
      boolean isTransfer = metric.isRead() ? account.hasJoiner : account.isJoiner;
      long guaranteedRate =
          Math.round(metric.guaranteedRate * Math.max(groupCount, isTransfer ? transferFactor : 1));
      if (entry.getValue().updateLimit(isCongested, guaranteedRate) && controller != null) {
        controller.setLimit(endpoint, metric, entry.getValue().getLimit());
      }
    }
  }

  private void findJoiners() throws IOException {
    for (ShardStatus shard : adminClient.getStatus().cell().shards()) {
      ShardStatus.Slot slot = shard.slots().get(bundle.getSlot());
      for (int endpoint = 0; endpoint < Member.ENDPOINT_COUNT; endpoint++) {
        Account account = getAccount(new ReplicaEndpoint(shard.shard(), endpoint));
        account.isJoiner = endpoint != slot.endpoint() || slot.state() != Member.State.MEMBER;
        account.hasJoiner = account.isJoiner || !shard.view().listJoiners().isEmpty();
      }
    }
  }

  /** Overwrites one block and syncs it, as a replica does before it votes. */
  static Duration measureSyncTime(Path file) throws IOException {
    long startNanos = System.nanoTime();
    Files.write(
        file,
        new byte[4096],
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.DSYNC);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private Account getAccount(ReplicaEndpoint endpoint) {
    return accounts.computeIfAbsent(endpoint, key -> new Account());
  }
}
