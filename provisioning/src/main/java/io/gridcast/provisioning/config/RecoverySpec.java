package io.gridcast.provisioning.config;

import io.gridcast.protocol.GroupLimits;
import io.gridcast.wormhole.CoreSettings;
import java.time.Duration;
import java.util.List;

/**
 * The rebuild schedule, and the figures that determine whether rebuilds meet their deadline.
 *
 * @param rebuildIntervalSeconds the time between a shard's planned rebuilds; 0 disables them
 * @param stateMib the limit of a group's state; 0 plans for no state, and applies the default limit
 * @param streamMib see {@link GroupLimits}
 * @param retentionSeconds see {@link GroupLimits}
 * @param linkMbitPerSecond a host's rate on the ordinary network
 * @param transfersPerHost the rebuilds that one host runs concurrently
 * @param reimageCommand runs between a replica's wipe and its start; empty for none
 * @param replicaWrapper runs the replica's command line in a VM or container, instead of the
 *     sandbox; empty for none
 */
public record RecoverySpec(
    double rebuildIntervalSeconds,
    long stateMib,
    int streamMib,
    int retentionSeconds,
    double linkMbitPerSecond,
    int transfersPerHost,
    List<String> reimageCommand,
    List<String> replicaWrapper) {
  public static final int MAX_INTERVAL_SECONDS = 7 * 24 * 3600;
  public static final long MAX_STATE_MIB = GroupLimits.MAX_VALUE;
  public static final int MAX_LINK_MBIT_PER_SECOND = 1_000_000;
  public static final int MIN_TRANSFERS_PER_HOST = 2;
  public static final int MAX_TRANSFERS_PER_HOST = 64;
  public static final RecoverySpec DEFAULT =
      new RecoverySpec(
          180,
          GroupLimits.DEFAULT.stateMib(),
          GroupLimits.DEFAULT.streamMib(),
          GroupLimits.DEFAULT.retentionSeconds(),
          10_000,
          CoreSettings.DEFAULT_TRANSFERS_PER_HOST,
          List.of(),
          List.of());

  public RecoverySpec {
    reimageCommand = List.copyOf(reimageCommand);
    replicaWrapper = List.copyOf(replicaWrapper);
  }

  public Duration getRebuildInterval() {
    return Duration.ofMillis((long) Math.ceil(rebuildIntervalSeconds * 1000));
  }

  public Duration getRebuildDeadline() {
    return CoreSettings.createDefault(0, List.of(0), getRebuildInterval()).rebuildDeadline();
  }

  public long getLinkBytesPerSecond() {
    return Math.round(linkMbitPerSecond * 1e6 / 8);
  }

  public GroupLimits getGroupLimits() {
    return new GroupLimits(
        stateMib == 0 ? GroupLimits.DEFAULT.stateMib() : (int) stateMib,
        streamMib,
        retentionSeconds);
  }

  public RecoverySpec withInterval(double seconds) {
    return new RecoverySpec(
        seconds,
        stateMib,
        streamMib,
        retentionSeconds,
        linkMbitPerSecond,
        transfersPerHost,
        reimageCommand,
        replicaWrapper);
  }

  public RecoverySpec withStateMib(long mib) {
    return new RecoverySpec(
        rebuildIntervalSeconds,
        mib,
        streamMib,
        retentionSeconds,
        linkMbitPerSecond,
        transfersPerHost,
        reimageCommand,
        replicaWrapper);
  }
}
