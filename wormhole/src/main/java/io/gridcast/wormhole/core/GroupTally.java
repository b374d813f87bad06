package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.Accusation;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import io.gridcast.wormhole.core.Command.MemberReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The coordinator's soft state for one group: the votes and reports of its members. */
final class GroupTally {
  /** Hosts repeat a report while it has accusations, so an older one no longer counts. */
  private static final long REPORT_LIFETIME_NANOS = 5 * MemberReporter.REPEAT_NANOS;

  private static final int SLOT_COUNT = Thresholds.SLOT_COUNT;

  private final CommandQueue queue;

  /** Indexed by lane, by number modulo the window, and by voter. */
  private final @Nullable Vote[][][] votes = new Vote[SLOT_COUNT][Budgets.LANE_WINDOW][SLOT_COUNT];

  /** Each lane's first number that has not been queued for the log. */
  private final long[] undecidedNumbers;

  private final DirectTally directTally;
  private final @Nullable MemberReport[] reports = new MemberReport[SLOT_COUNT];
  private final long[] reportedAtNanos = new long[SLOT_COUNT];
  private long viewNumber;
  private long checkpointIndex;
  private long queuedCheckpointIndex;
  private long divergenceCheckAtNanos = Long.MIN_VALUE;
  private boolean isDiverged;

  GroupTally(GroupState group, CommandQueue queue) {
    this.queue = queue;
    directTally = new DirectTally(queue);
    viewNumber = group.view.number();
    checkpointIndex = group.checkpoint.index();
    undecidedNumbers = group.nextNumbers.clone();
  }

  void onVote(GroupState group, int voter, Vote vote) {
    if (!group.view.isMember(voter) || !group.isOpen(vote)) {
      return;
    }
    if (vote.isDirect()) {
      if (!group.isThrottled()) {
        directTally.addVote(voter, new Command.Batch(group.id, vote));
      }
      return;
    }
    @Nullable Vote[] tally = votes[vote.lane()][(int) (vote.number() % Budgets.LANE_WINDOW)];
    Vote earlierVote = tally[voter];
    if (earlierVote == null || !group.isOpen(earlierVote)) {
      tally[voter] = vote;
      decideBatches(group, vote.lane());
    }
  }

  void onBatchApplied(GroupState group, Vote vote) {
    if (group.history.hasBatchSinceVoid(vote.digest())) {
      directTally.onCommitted(vote.digest());
    }
  }

  void onReport(GroupState group, int sender, MemberReport report, long nowNanos) {
    reports[sender] = report;
    reportedAtNanos[sender] = nowNanos;
    decideCheckpoint(group);
  }

  /**
   * A new view voids all open tallies; a checkpoint voids the direct ones, and may end the
   * throttling.
   */
  void onGroupChanged(GroupState group) {
    if (viewNumber != group.view.number() || checkpointIndex != group.checkpoint.index()) {
      checkpointIndex = group.checkpoint.index();
      directTally.clear();
    }
    if (viewNumber != group.view.number()) {
      viewNumber = group.view.number();
      Arrays.fill(undecidedNumbers, 0);
      queuedCheckpointIndex = 0;
    }
    decideCheckpoint(group);
    for (int lane = 0; lane < SLOT_COUNT; lane++) {
      undecidedNumbers[lane] = Math.max(undecidedNumbers[lane], group.nextNumbers[lane]);
      decideBatches(group, lane);
    }
  }

  /** Returns the most frequent reason if a quorum accuses the slot's running incarnation. */
  Optional<AccusationReason> findAccusation(GroupState group, int accusedSlot, long nowNanos) {
    List<AccusationReason> reasons = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(group, slot);
      if (report != null && nowNanos - reportedAtNanos[slot] < REPORT_LIFETIME_NANOS) {
        for (Accusation accusation : report.accusations()) {
          if (accusation.slot() == accusedSlot
              && group.slots[accusedSlot].isRunning(accusation.incarnation())) {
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
   * Describes the members' votes for the next checkpoint, if no quorum matches and the hostile
   * members alone cannot explain that. It waits for late votes, so that it names them too.
   */
  Optional<String> findDivergence(GroupState group, long nowNanos) {
    if (nowNanos < divergenceCheckAtNanos) {
      return Optional.empty();
    }
    divergenceCheckAtNanos = nowNanos + REPORT_LIFETIME_NANOS;
    Map<Checkpoint, List<Integer>> votersByCheckpoint = new LinkedHashMap<>();
    int voterCount = 0;
    int maxMatchCount = 0;
    long lastIndex = 0;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(group, slot);
      for (Checkpoint vote : report == null ? List.<Checkpoint>of() : report.checkpoints()) {
        if (vote.index() > group.checkpoint.index()) {
          List<Integer> voters = votersByCheckpoint.computeIfAbsent(vote, key -> new ArrayList<>());
          voters.add(slot);
          voterCount++;
          maxMatchCount = Math.max(maxMatchCount, voters.size());
          lastIndex = Math.max(lastIndex, vote.index());
          break;
        }
      }
    }
    boolean wasDiverged = isDiverged;
    isDiverged =
        maxMatchCount < Thresholds.QUORUM && voterCount - maxMatchCount > Thresholds.MAX_HOSTILE;
    return wasDiverged && isDiverged
        ? Optional.of(
            "indexes=%s..%s,agreeing_slots=%s"
                .formatted(group.checkpoint.index() + 1, lastIndex, votersByCheckpoint.values())
                .replace(" ", ""))
        : Optional.empty();
  }

  private void decideBatches(GroupState group, int lane) {
    while (!group.isThrottled()) {
      Vote decided =
          findQuorum(
              votes[lane][(int) (undecidedNumbers[lane] % Budgets.LANE_WINDOW)],
              undecidedNumbers[lane]);
      if (decided == null || !queue.addCommand(new Command.Batch(group.id, decided))) {
        return;
      }
      undecidedNumbers[lane]++;
    }
  }

  private @Nullable Vote findQuorum(@Nullable Vote[] tally, long number) {
    for (Vote candidate : tally) {
      if (candidate != null
          && candidate.viewNumber() == viewNumber
          && candidate.number() == number
          && Collections.frequency(Arrays.asList(tally), candidate) >= Thresholds.QUORUM) {
        return candidate;
      }
    }
    return null;
  }

  private void decideCheckpoint(GroupState group) {
    List<Checkpoint> checkpointVotes = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      MemberReport report = getMemberReport(group, slot);
      checkpointVotes.addAll(report == null ? List.of() : report.checkpoints());
    }
    checkpointVotes.sort(Comparator.comparingLong(Checkpoint::index).reversed());
    for (Checkpoint candidate : checkpointVotes) {
      if (candidate.index() > Math.max(queuedCheckpointIndex, group.checkpoint.index())
          && Collections.frequency(checkpointVotes, candidate) >= Thresholds.QUORUM
          && queue.addCommand(new Command.CommitCheckpoint(group.id, viewNumber, candidate))) {
        queuedCheckpointIndex = candidate.index();
      }
    }
  }

  /** Returns the slot's report only if it is from the incarnation that is a member now. */
  private @Nullable MemberReport getMemberReport(GroupState group, int slot) {
    MemberReport report = reports[slot];
    return report != null
            && group.view.isMember(slot)
            && group.slots[slot].isRunning(report.incarnation())
        ? report
        : null;
  }
}
