package io.gridcast.wormhole.admin;

import io.gridcast.base.Digest;
import java.util.List;
import java.util.Map;

/**
 * One wormhole's part in the cell log.
 *
 * @param coordinatorHost the coordinator that this host hears, possibly itself, or -1
 * @param stalled whether this host has known of a record for a host timeout without applying it
 * @param voter whether this boot has been admitted to quorums
 * @param diskEmpty whether this host's disk was lost and has not caught up since
 * @param commitHash the hash of the chain through {@code commitIndex}
 * @param reachableHosts the hosts heard recently, this one included
 * @param clockKnown whether this host has learned the agreed time since its machine booted
 * @param clockOffsetMicros the agreed time minus this host's wall clock
 * @param counts how often each event occurred in this boot
 */
public record LogStatus(
    int coordinatorHost,
    boolean stalled,
    boolean voter,
    boolean diskEmpty,
    boolean halted,
    long term,
    long commitIndex,
    Digest commitHash,
    long lastIndex,
    List<Integer> reachableHosts,
    boolean clockKnown,
    long clockOffsetMicros,
    Map<Event, Long> counts) {
  /** Returns whether this host follows a log that commits, so that its views are current. */
  public boolean isCurrent() {
    return coordinatorHost >= 0 && !stalled;
  }

  /** Countable events. Elections and cold starts are counted by the host that wins them. */
  public enum Event {
    ELECTION_WON,
    /** This boot became a voter through a record that 4 others committed. */
    RESTART_ADMITTED,
    COLD_START_ALL_HOSTS,
    COLD_START_WITH_EMPTY_DISKS,
    COLD_START_SIX_HOSTS,
    COLD_START_FORCED,
    SNAPSHOT_WRITTEN,
    SNAPSHOT_INSTALLED,
    LOG_TRUNCATED,
    LOG_SYNCED,
    /** A slower coordinator passed its role to this host. */
    HANDOVER_WON
  }
}
