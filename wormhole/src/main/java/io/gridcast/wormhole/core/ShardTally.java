package io.gridcast.wormhole.core;

import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.Accusation;
import io.gridcast.wormhole.api.WormholeCall.FirstPlacement;
import io.gridcast.wormhole.core.Command.MemberReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The coordinator's soft state for one shard: the reports of its members. */
final class ShardTally {
  /** Hosts repeat a report while it has accusations, so an older one no longer counts. */
  private static final long REPORT_LIFETIME_NANOS = 5 * MemberReporter.REPEAT_NANOS;

  private static final int SLOT_COUNT = Thresholds.SLOT_COUNT;

  final VoteTally votes = new VoteTally();
  private final CommandQueue queue;
  private final ContradictionTally contradictions = new ContradictionTally();

  private final @Nullable MemberReport[] reports = new MemberReport[SLOT_COUNT];
  private final long[] reportedAtNanos = new long[SLOT_COUNT];
  private long viewNumber;

  private long queuedCheckpointIndex;
  private long divergenceCheckAtNanos = Long.MIN_VALUE;
  private boolean isDiverged;
  private boolean isDisputed;

  ShardTally(ShardState shard, CommandQueue queue) {
    this.queue = queue;

    viewNumber = shard.view.number();
  }

  void onReport(ShardState shard, int sender, MemberReport report, long nowNanos) {
    reports[sender] = report;
    reportedAtNanos[sender] = nowNanos;
    decideCheckpoint(shard);
  }

  void onContradiction(ShardState shard, int sender, String location, long nowNanos) {
    contradictions
        .addReport(sender, location, nowNanos)
        .map(evidence -> new Command.MarkDiverged(shard.id, shard.checkpoint.index(), evidence))
        .ifPresent(queue::addCommand);
  }

  /** A new view voids a checkpoint that was queued before it. */
  void onShardChanged(ShardState shard) {
    if (viewNumber != shard.view.number()) {
      viewNumber = shard.view.number();

      queuedCheckpointIndex = 0;
    }
    decideCheckpoint(shard);
  }

  /** Returns the first placement for which a quorum of the members votes. */
  Optional<FirstPlacement> findFirstPlacement(ShardState shard) {
    List<FirstPlacement> placementVotes = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(shard, slot);
      placementVotes.addAll(report == null ? List.of() : report.placementVotes());
    }
    return placementVotes.stream()
        .filter(vote -> Collections.frequency(placementVotes, vote) >= Thresholds.QUORUM)
        .findFirst();
  }

  /** Returns the most frequent reason if a quorum accuses the slot's running incarnation. */
  Optional<AccusationReason> findAccusation(ShardState shard, int accusedSlot, long nowNanos) {
    List<AccusationReason> reasons = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(shard, slot);
      if (report != null && nowNanos - reportedAtNanos[slot] < REPORT_LIFETIME_NANOS) {
        for (Accusation accusation : report.accusations()) {
          if (accusation.slot() == accusedSlot
              && shard.slots[accusedSlot].isRunning(accusation.incarnation())) {
            reasons.add(accusation.reason());
          }
        }
      }
    }
    return reasons.size() < Thresholds.QUORUM
        ? Optional.empty()
        : reasons.stream()
            .max(Comparator.comparingInt(reason -> Collections.frequency(reasons, reason)));
  }

  /**
   * Describes the members' votes for the next checkpoint, if no quorum matches. The text is marked
   * as undecided if the hostile members alone can explain that. It waits for late votes, so that it
   * names them too.
   */
  Optional<String> findDivergence(ShardState shard, long nowNanos) {
    if (nowNanos < divergenceCheckAtNanos) {
      return Optional.empty();
    }
    divergenceCheckAtNanos = nowNanos + REPORT_LIFETIME_NANOS;
    Map<Checkpoint, List<Integer>> votersByCheckpoint = new LinkedHashMap<>();
    int voterCount = 0;
    int maxMatchCount = 0;
    int pendingVoteCount = 0;
    long lastIndex = 0;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(shard, slot);
      int previousVoterCount = voterCount;
      for (Checkpoint vote : report == null ? List.<Checkpoint>of() : report.checkpoints()) {
        if (vote.index() > shard.checkpoint.index()) {
          List<Integer> voters = votersByCheckpoint.computeIfAbsent(vote, key -> new ArrayList<>());
          voters.add(slot);
          voterCount++;
          maxMatchCount = Math.max(maxMatchCount, voters.size());
          lastIndex = Math.max(lastIndex, vote.index());
          break;
        }
      }
      if (voterCount == previousVoterCount
          && shard.view.isMember(slot)
          && shard.slots[slot].current.progress == Progress.ACTIVE) {
        pendingVoteCount++;
      }
    }
    boolean wasDiverged = isDiverged;
    isDiverged =
        maxMatchCount < Thresholds.QUORUM && voterCount - maxMatchCount > Thresholds.MAX_HOSTILE;
    boolean wasDisputed = isDisputed;
    isDisputed = voterCount > maxMatchCount && maxMatchCount + pendingVoteCount < Thresholds.QUORUM;
    if (isDiverged ? !wasDiverged : !(wasDisputed && isDisputed)) {
      return Optional.empty();
    }
    return Optional.of(
        "%sindexes=%s..%s,agreeing_slots=%s"
            .formatted(
                isDiverged ? "" : CoreExport.UNDECIDED_PREFIX,
                shard.checkpoint.index() + 1,
                lastIndex,
                votersByCheckpoint.values())
            .replace(" ", ""));
  }

  private void decideCheckpoint(ShardState shard) {
    List<Checkpoint> checkpointVotes = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(shard, slot);
      checkpointVotes.addAll(report == null ? List.of() : report.checkpoints());
    }
    checkpointVotes.sort(Comparator.comparingLong(Checkpoint::index).reversed());
    for (Checkpoint candidate : checkpointVotes) {
      if (candidate.index() > Math.max(queuedCheckpointIndex, shard.checkpoint.index())
          && Collections.frequency(checkpointVotes, candidate) >= Thresholds.QUORUM
          && queue.addCommand(new Command.CommitCheckpoint(shard.id, viewNumber, candidate))) {
        queuedCheckpointIndex = candidate.index();
      }
    }
  }

  /** Returns the slot's report only if it is from the incarnation that is a member now. */
  private @Nullable MemberReport getMemberReport(ShardState shard, int slot) {
    MemberReport report = reports[slot];
    return report != null
            && shard.view.isMember(slot)
            && shard.slots[slot].isRunning(report.incarnation())
        ? report
        : null;
  }
}
