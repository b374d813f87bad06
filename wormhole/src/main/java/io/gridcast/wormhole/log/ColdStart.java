package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Decides whether one host may form a term from its own log, without a quorum of voters. */
final class ColdStart {
  private static final int MAX_LOST_DISKS = Thresholds.MAX_HOSTILE;

  /** The hosts that can promise the term and adopt this host's log. */
  final List<Integer> participants = new ArrayList<>();

  /** Whether another host can form a term, and precedes this one by its log or else its index. */
  boolean hasPreferredCandidate;

  private final int localHost;
  private final LogPosition last;
  private final Map<Integer, Probe> probes;
  private final List<Integer> lostDiskHosts = new ArrayList<>();
  private final List<Integer> newerLogHosts = new ArrayList<>();
  private final List<Integer> divergedHosts = new ArrayList<>();
  private final List<Integer> haltedHosts = new ArrayList<>();

  /** Their replicas hold commits that no participant's log does, and a start would erase them. */
  private final Set<Integer> newerReplicaHosts = new TreeSet<>();

  /** They had synced records that no participant's log holds, and that may have committed. */
  private final List<Integer> rolledBackHosts = new ArrayList<>();

  /** Unlike {@code lostDiskHosts}, it includes the hosts that do not participate. */
  private final Set<Integer> emptyDiskHosts = new TreeSet<>();

  private int replacedCount;
  private int logCount;

  /** {@code probes} includes that of {@code localHost}, whose log ends at {@code last}. */
  ColdStart(int localHost, LogPosition last, Map<Integer, Probe> probes) {
    this.localHost = localHost;
    this.last = last;
    this.probes = probes;
    probes.forEach(
        (host, probe) -> {
          boolean covered = last.covers(probe.last());
          boolean covering = probe.last().covers(last);
          hasPreferredCandidate |=
              probe.coldCandidate()
                  && !probe.halted()
                  && (covered == covering ? host < localHost : covering);
          if (probe.diskEmpty()) {
            emptyDiskHosts.add(host);
          }
          if (!covered && last.replaces(probe.last().getHistoryId())) {
            replacedCount++; // An operator gave up what this host has in excess.
          } else if (probe.halted()) {
            haltedHosts.add(host);
          } else if (!covered) {
            (covering || probe.last().replaces(last.getHistoryId()) ? newerLogHosts : divergedHosts)
                .add(host);
          } else if (!probe.syncingPromise()) {
            participants.add(host);
            if (probe.watermark().isBeyond(last, true)) {
              newerReplicaHosts.add(host);
            }
            if (probe.earlierStored().isBeyond(last, false)) {
              rolledBackHosts.add(host);
            }
            logCount += probe.last().index() > 0 ? 1 : 0;
            if (probe.diskEmpty() || (probe.last().index() == 0 && last.wasSyncedBy(host))) {
              lostDiskHosts.add(host);
              emptyDiskHosts.add(host);
            }
          }
        });
    // A committed record was synced by a quorum, which overlaps any quorum of complete logs.
    long completeCount =
        participants.stream()
            .filter(host -> !lostDiskHosts.contains(host) && !rolledBackHosts.contains(host))
            .count();
    if (completeCount < Thresholds.QUORUM) {
      newerReplicaHosts.addAll(rolledBackHosts);
    }
  }

  /**
   * Returns the rule under which the participants may start. A committed record was synced on 4
   * disks; each rule but the forced one hears one of them that still has it, if at most 3 disks are
   * lost or rolled back, and at most 2 of each.
   */
  Optional<Event> selectRule(boolean timeoutElapsed) {
    int intactCount = participants.size() - lostDiskHosts.size();
    int lostCount = lostDiskHosts.size() + divergedHosts.size() + haltedHosts.size();
    if (participants.size() < Thresholds.QUORUM
        || probes.values().stream().filter(Probe::voter).count() >= Thresholds.QUORUM
        || probes.values().stream().anyMatch(Probe::hasCoordinator)) {
      return Optional.empty();
    } else if (newerReplicaHosts.isEmpty()
        && intactCount + lostCount + replacedCount == Thresholds.SLOT_COUNT
        && lostCount <= MAX_LOST_DISKS) {
      return Optional.of(
          lostCount == 0 ? Event.COLD_START_ALL_HOSTS : Event.COLD_START_WITH_EMPTY_DISKS);
    } else if (newerReplicaHosts.isEmpty()
        && timeoutElapsed
        && intactCount >= Thresholds.SLOT_COUNT - 1) {
      return Optional.of(Event.COLD_START_SIX_HOSTS);
    } else if (probes.values().stream().anyMatch(Probe::forced)
        && newerLogHosts.isEmpty()
        && (divergedHosts.isEmpty() || divergedHosts.size() < logCount)) {
      return Optional.of(Event.COLD_START_FORCED);
    }
    return Optional.empty();
  }

  /**
   * The host with the best log decides, so every host names the disks that keep that one waiting.
   */
  @Override
  public String toString() {
    LogPosition bestLast =
        probes.values().stream()
            .filter(probe -> !probe.halted())
            .map(Probe::last)
            .reduce(last, (best, other) -> other.covers(best) ? other : best);
    ColdStart best = new ColdStart(localHost, bestLast, probes);
    return "lostDiskHosts=%s newerLogHosts=%s divergedHosts=%s newerReplicaHosts=%s"
        .formatted(best.emptyDiskHosts, newerLogHosts, divergedHosts, best.newerReplicaHosts);
  }
}
