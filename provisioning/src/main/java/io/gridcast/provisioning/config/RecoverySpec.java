package io.gridcast.provisioning.config;

import io.gridcast.protocol.GroupLimits;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.List;

/**
 * The rebuild schedule, and the figures that determine whether rebuilds meet their deadline.
 *
 * @param rebuildIntervalSeconds the time between a shard's planned rebuilds; 0 disables them
 * @param rebuildDeadlineSeconds T_D; 0 selects a third of the interval, and at most 60 s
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
    double rebuildDeadlineSeconds,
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

  /** Its deadline lets a shard of 12 full groups cross a link of 10 Gbit/s. */
  public static final RecoverySpec DEFAULT =
      new RecoverySpec(
          170,
          120,
          GroupLimits.DEFAULT.stateMib(),
          GroupLimits.DEFAULT.streamMib(),
          GroupLimits.DEFAULT.retentionSeconds(),
          10_000,
          CoreSettingsRules.DEFAULT_TRANSFERS_PER_HOST,
          List.of(),
          List.of());

  public RecoverySpec {
    reimageCommand = List.copyOf(reimageCommand);
    replicaWrapper = List.copyOf(replicaWrapper);
  }

  /** Creates a spec whose deadline follows from its interval. */
  public RecoverySpec(
      double rebuildIntervalSeconds,
      long stateMib,
      int streamMib,
      int retentionSeconds,
      double linkMbitPerSecond,
      int transfersPerHost,
      List<String> reimageCommand,
      List<String> replicaWrapper) {
    this(
        rebuildIntervalSeconds,
        0,
        stateMib,
        streamMib,
        retentionSeconds,
        linkMbitPerSecond,
        transfersPerHost,
        reimageCommand,
        replicaWrapper);
  }

  public Duration getRebuildInterval() {
    return convertSeconds(rebuildIntervalSeconds);
  }

  /** Throws {@link ConfigurationException} if the interval or the deadline is out of range. */
  public Duration getRebuildDeadline() {
    checkSeconds("rebuild_interval_s", rebuildIntervalSeconds);
    if (rebuildDeadlineSeconds == 0) {
      return CoreSettingsRules.createDefault(0, List.of(0), getRebuildInterval()).rebuildDeadline();
    }
    checkSeconds("rebuild_deadline_s", rebuildDeadlineSeconds);
    if (rebuildIntervalSeconds != 0 && rebuildDeadlineSeconds > rebuildIntervalSeconds) {
      throw new ConfigurationException(
          "rebuild_deadline_s=%s exceeds rebuild_interval_s=%s"
              .formatted(rebuildDeadlineSeconds, rebuildIntervalSeconds));
    }
    return convertSeconds(rebuildDeadlineSeconds);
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

  /** Also selects the deadline that follows from {@code seconds}. */
  public RecoverySpec withInterval(double seconds) {
    return withSchedule(seconds, 0);
  }

  public RecoverySpec withDeadline(double seconds) {
    return withSchedule(rebuildIntervalSeconds, seconds);
  }

  private RecoverySpec withSchedule(double intervalSeconds, double deadlineSeconds) {
    return new RecoverySpec(
        intervalSeconds,
        deadlineSeconds,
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
        rebuildDeadlineSeconds,
        mib,
        streamMib,
        retentionSeconds,
        linkMbitPerSecond,
        transfersPerHost,
        reimageCommand,
        replicaWrapper);
  }

  private static Duration convertSeconds(double seconds) {
    return Duration.ofMillis((long) Math.ceil(seconds * 1000));
  }

  private static void checkSeconds(String key, double seconds) {
    if (seconds != 0 && !(seconds >= 1 && seconds <= MAX_INTERVAL_SECONDS)) {
      throw new ConfigurationException(
          "%s=%s: expected 0, or 1 to %s".formatted(key, seconds, MAX_INTERVAL_SECONDS));
    }
  }
}
