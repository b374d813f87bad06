package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.HostState;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.log.LogRecord;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/** What the cell has agreed about one shard. */
final class ShardState implements Encodable {
  /** Entries past the last checkpoint at which batches are held back, bounding the history. */
  static final int MAX_UNCHECKPOINTED_ENTRIES =
      (Budgets.CHECKPOINT_WINDOW + 2) * Budgets.CHECKPOINT_INTERVAL_ENTRIES;

  private static final int ENTRIES_PER_DOUBLING = 128;
  private static final int MAX_DOUBLING_COUNT = 32;

  final int id;
  final long createdAtMicros;
  final SlotState[] slots = new SlotState[Thresholds.SLOT_COUNT];

  /** The application versions of the retained entries, by the index of their activation. */
  final NavigableMap<Long, Digest> applications = new TreeMap<>();

  final OlderCheckpoints olderCheckpoints = new OlderCheckpoints();
  View view = View.INITIAL;
  Checkpoint checkpoint = Checkpoint.INITIAL;
  EntryHistory history = new EntryHistory(1);

  /** The most recent forks, oldest first. The list is immutable. */
  List<Fork> forks = List.of();

  /** How the votes for the next checkpoint differ, or empty. */
  String divergence = "";

  /** The epoch that the last truncation or forced start began, or 0. */
  long truncatedAtMicros;

  /** The index of the checkpoint at which the last replay began, or -1. */
  long replayIndex = -1;

  long lastBatchMicros;

  /** Planned turns up to this time are used up. */
  long lastTurnMicros;

  /** When the last finished rebuild began, and when it finished. */
  long rebuildStartedAtMicros;

  long rebuildFinishedAtMicros;

  /** When the budget for reactive rebuilds is full again. */
  long reactiveRefillMicros;

  ShardState(int id, long createdAtMicros) {
    this.id = id;
    this.createdAtMicros = createdAtMicros;
    lastTurnMicros = createdAtMicros;
    Arrays.setAll(slots, slot -> new SlotState(createdAtMicros));
  }

  long getNextIndex() {
    return history.getLastIndex() + 1;
  }

  /** Begins a branch. Clients that have seen an entry above {@code lastIndex} learn of its loss. */
  void addFork(long lastIndex, long randomBits) {
    forks =
        Stream.concat(forks.stream(), Stream.of(Fork.createRandom(lastIndex, randomBits)))
            .skip(forks.size() == Fork.MAX_COUNT ? 1 : 0)
            .toList();
  }

  /**
   * Begins a branch of this shard alone. Its parent has no other child from such a fork, since any
   * rollback ends with a cold start, so the id can derive from the parent's.
   */
  void addOwnFork(long lastIndex) {
    Encoder seed = new Encoder(512).putLong(Fork.getBranchId(forks)).putInt(id).put(view);
    addFork(lastIndex, seed.computeDigest().word0());
  }

  /** Returns the checkpoint that a new joiner restores. */
  Checkpoint getJoinCheckpoint() {
    OlderCheckpoints.Entry fallback = olderCheckpoints.fallback;
    return fallback == null ? checkpoint : fallback.checkpoint();
  }

  /** Returns whether the retained entries lead from {@code start} to the present state. */
  boolean canReplayFrom(Checkpoint start) {
    // A replay changes the version at its checkpoint, whose root covers the replaced activation.
    return start.equals(checkpoint)
        || (start.index() + 1 >= history.getFirstIndex() && replayIndex != checkpoint.index());
  }

  /** Returns the first entry that {@code joiner} is sent after its welcome. */
  long getFirstDeliveredIndex(ReplicaInstance joiner) {
    Checkpoint start = joiner.joinCheckpoint;
    return start.equals(getJoinCheckpoint()) && !canReplayFrom(start)
        ? checkpoint.index() + 1
        : start.index() + 1;
  }

  /** Records the last checkpoint, before a newer one replaces it and its entry is discarded. */
  void archiveCheckpoint() {
    long index = checkpoint.index();
    long timestampMicros =
        index < history.getFirstIndex() ? 0 : history.getEntry(index).timestampMicros();
    olderCheckpoints.addEntry(
        new OlderCheckpoints.Entry(checkpoint, timestampMicros, getApplicationAfter(index)));
  }

  /** Returns the version for the entry after {@code index}. The shard must have had a joiner. */
  Digest getApplicationAfter(long index) {
    return Objects.requireNonNull(applications.floorEntry(index)).getValue();
  }

  boolean canRun(Image image) {
    return !image.equals(Image.NONE)
        && applications.values().stream().allMatch(image::hasApplication);
  }

  /** Until a shard has had a member, no replica has voted or answered with any version. */
  boolean hasHadMember() {
    return countMembersExcept(-1) > 0
        || Arrays.stream(slots).anyMatch(slot -> !slot.lastKnownGoodImage.equals(Image.NONE));
  }

  /** Returns whether {@code evidence} is the first, or the first that proves a divergence. */
  boolean acceptsDivergence(String evidence) {
    return divergence.isEmpty()
        || (divergence.startsWith(CoreExport.UNDECIDED_PREFIX)
            && !evidence.startsWith(CoreExport.UNDECIDED_PREFIX));
  }

  boolean isThrottled() {
    return history.getLastIndex() - checkpoint.index() >= MAX_UNCHECKPOINTED_ENTRIES;
  }

  /**
   * Returns the least time between two starts in a slot, which each add entries. It doubles as a
   * throttled shard's history grows, so that stays bounded, and yet the shard can still recover.
   */
  long getRetryDelayMicros() {
    long excessCount = history.getLastIndex() - checkpoint.index() - MAX_UNCHECKPOINTED_ENTRIES;
    long shift = Math.min(excessCount / ENTRIES_PER_DOUBLING, MAX_DOUBLING_COUNT);
    return shift <= 0 ? 0 : TimeUnit.SECONDS.toMicros(1) << shift;
  }

  /**
   * Keeps the slots' ages through a step of the agreed time, or all would be due at once. A replica
   * that one of {@code survivingBoots} has run throughout does age.
   */
  void postponeSchedule(long stepMicros, List<LogRecord.Boot> survivingBoots) {
    lastTurnMicros += stepMicros;
    for (SlotState slot : slots) {
      for (ReplicaInstance instance : slot.listInstances()) {
        if (survivingBoots.stream()
            .noneMatch(boot -> HostState.isOfBoot(instance.bootId, boot.bootId()))) {
          instance.createdAtMicros += stepMicros;
        }
      }
      slot.deadlineStartMicros += stepMicros;
    }
  }

  /** Returns the state of {@code instance}, which belongs to {@code slot}, in the view. */
  Member.State getMemberState(int slot, ReplicaInstance instance) {
    return (instance.equals(slots[slot].current) ? view.slots() : view.successors())
        .get(slot)
        .state();
  }

  /** Returns a reported size of the state that the hostile slots alone cannot raise or lower. */
  long getStateBytes() {
    return Arrays.stream(slots)
        .mapToLong(slot -> slot.stateBytes)
        .sorted()
        .toArray()[slots.length - Thresholds.MATCHING_COPIES];
  }

  /** Returns whether the slot's member has proved faulty, and so stays down until its rebuild. */
  boolean isRestartSuppressed(int slot) {
    ReplicaInstance instance = slots[slot].current;
    return instance.bootId == 0
        && instance.stopCause == Command.StopCause.MALFORMED_CALL
        && slots[slot].rebuildKind == RebuildKind.NONE
        && hasQuorumExcept(slot);
  }

  /** Returns whether the slot has an unfinished restart or rebuild. */
  boolean awaitsJoiner(int slot) {
    return !view.isMember(slot) || slots[slot].successor != null;
  }

  boolean hasQuorumExcept(int excludedSlot) {
    return countMembersExcept(excludedSlot) >= Thresholds.QUORUM;
  }

  /** After a cold start, the view still names the members that ended with their hosts' boots. */
  boolean hasRunningQuorum(IntToLongFunction getConnectionId) {
    int memberCount = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      if (view.isMember(slot) && slots[slot].current.bootId == getConnectionId.applyAsLong(slot)) {
        memberCount++;
      }
    }
    return memberCount >= Thresholds.QUORUM;
  }

  int countMembersExcept(int excludedSlot) {
    int memberCount = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      memberCount += slot != excludedSlot && view.isMember(slot) ? 1 : 0;
    }
    return memberCount;
  }

  /** Returns the next planned turn, or 0. The cell's shards are spread evenly over an interval. */
  long getNextTurnMicros(CoreSettings settings) {
    long intervalMicros = settings.rebuildInterval().toMillis() * 1000;
    if (intervalMicros == 0) {
      return 0;
    }
    List<Integer> shards = settings.shards();
    long firstTurnMicros =
        createdAtMicros + intervalMicros * (2L * shards.indexOf(id) + 1) / (2L * shards.size());
    return firstTurnMicros
        + (Math.floorDiv(lastTurnMicros - firstTurnMicros, intervalMicros) + 1) * intervalMicros;
  }

  static ShardState readFrom(Decoder decoder) {
    ShardState shard = new ShardState(decoder.getInt(), decoder.getLong());
    Arrays.setAll(shard.slots, slot -> SlotState.readFrom(decoder));

    for (int count = decoder.getInt(); count > 0; count--) {
      shard.applications.put(decoder.getLong(), Digest.readFrom(decoder));
    }
    shard.divergence = Rollout.getText(decoder);
    shard.view = View.readFrom(decoder);
    shard.checkpoint = Checkpoint.readFrom(decoder);

    shard.lastBatchMicros = decoder.getLong();
    shard.lastTurnMicros = decoder.getLong();
    shard.rebuildStartedAtMicros = decoder.getLong();
    shard.rebuildFinishedAtMicros = decoder.getLong();
    shard.reactiveRefillMicros = decoder.getLong();

    shard.truncatedAtMicros = decoder.getCounter();
    shard.replayIndex = decoder.getLong();
    shard.forks = decoder.getList(Fork.MAX_COUNT, Fork::readFrom);
    shard.olderCheckpoints.restoreFrom(decoder);
    return shard;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(id).putLong(createdAtMicros);
    Arrays.stream(slots).forEach(encoder::put);

    encoder.putInt(applications.size());
    applications.forEach((index, version) -> encoder.putLong(index).put(version));
    Rollout.putText(encoder, divergence);
    encoder.put(view).put(checkpoint).putLong(lastBatchMicros).putLong(lastTurnMicros);
    encoder.putLong(rebuildStartedAtMicros).putLong(rebuildFinishedAtMicros);
    encoder.putLong(reactiveRefillMicros).putLong(truncatedAtMicros).putLong(replayIndex);
    encoder.putList(forks).put(olderCheckpoints);
  }
}
