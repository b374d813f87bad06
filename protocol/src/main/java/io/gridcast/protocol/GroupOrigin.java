package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import java.util.ArrayList;
import java.util.List;

/**
 * What a group brought into its shard, so that its positions outlive the logs that it has left. For
 * a client, the group's arrival in a shard is one more fork of the group's log.
 *
 * @param indexOffset a group index minus the index in the shard's log
 * @param viewOffset the same for view numbers
 * @param epochMicros whatever was given an expiry before this time has expired
 * @param forks the group's most recent forks in group indexes, oldest first. The last is its
 *     arrival. A group that began with its shard has none.
 * @param earlierHistories those that a restore into another history has left, oldest first
 */
public record GroupOrigin(
    long indexOffset,
    long viewOffset,
    long epochMicros,
    List<Fork> forks,
    List<EarlierHistory> earlierHistories,
    Times times)
    implements Encodable {
  private static final int MAX_EARLIER_HISTORIES = 16;
  private static final Fork NO_ARRIVAL = new Fork(0, Fork.ROOT_ID);

  /** The origin of a group that began with its shard. */
  public static final GroupOrigin INITIAL = new GroupOrigin(0, 0, 0, List.of(), List.of());

  /** A history that held the group until {@code end}, the group's arrival in the next one. */
  public record EarlierHistory(HistoryId historyId, Fork end) implements Encodable {
    private static EarlierHistory readFrom(Decoder decoder) {
      return new EarlierHistory(HistoryId.readFrom(decoder), Fork.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.put(historyId).put(end);
    }
  }

  /**
   * The times that the ids of the forks do not give.
   *
   * @param arrivalMicros the agreed time of the group's arrival in its shard, or 0
   * @param restoreMicros that of its last restore from a backup, or 0
   * @param hasOwnEpoch whether the shard's epochs before the arrival do not concern the group
   */
  public record Times(long arrivalMicros, long restoreMicros, boolean hasOwnEpoch) {
    /** Release 0.4.0 stored times as the ids of forks, and an own epoch as a repeated arrival. */
    private static Times readReleased(List<Fork> forks, List<EarlierHistory> histories) {
      int count = forks.size();
      return new Times(
          Fork.getBranchId(forks),
          histories.isEmpty() ? 0 : histories.get(histories.size() - 1).end().id(),
          count > 1 && forks.get(count - 2).equals(forks.get(count - 1)));
    }
  }

  public GroupOrigin {
    forks = keepLast(forks, Fork.MAX_COUNT);
    earlierHistories = keepLast(earlierHistories, MAX_EARLIER_HISTORIES);
  }

  /** Creates an origin whose forks have no random ids. */
  public GroupOrigin(
      long indexOffset,
      long viewOffset,
      long epochMicros,
      List<Fork> forks,
      List<EarlierHistory> earlierHistories) {
    this(
        indexOffset,
        viewOffset,
        epochMicros,
        forks,
        earlierHistories,
        Times.readReleased(forks, earlierHistories));
  }

  /** Returns the group's last index before its shard, and the id of the branch that began there. */
  public Fork getArrival() {
    return forks.isEmpty() ? NO_ARRIVAL : forks.get(forks.size() - 1);
  }

  /** Returns the agreed time of the group's last restore from a backup, or 0. */
  public long getRestoreMicros() {
    return times.restoreMicros;
  }

  /** Returns the group's epoch in a shard whose own is {@code shardEpochMicros}. */
  public long getGroupEpochMicros(long shardEpochMicros) {
    return times.hasOwnEpoch && shardEpochMicros < times.arrivalMicros
        ? epochMicros
        : Math.max(shardEpochMicros, epochMicros);
  }

  /** Returns this origin for a group that the shard's epochs before its arrival do not concern. */
  public GroupOrigin withOwnEpoch() {
    Times newTimes = new Times(times.arrivalMicros, times.restoreMicros, true);
    return new GroupOrigin(indexOffset, viewOffset, epochMicros, forks, earlierHistories, newTimes);
  }

  /** Both origins must be of one branch of a shard, along which the agreed time never decreases. */
  public boolean isLaterThan(GroupOrigin other) {
    return times.arrivalMicros > other.times.arrivalMicros;
  }

  /**
   * Returns the group's most recent forks in group indexes, given those of its shard. None of the
   * shard's withdraws what the group brought.
   */
  public List<Fork> listForks(List<Fork> shardForks) {
    Fork arrival = getArrival();
    List<Fork> result = new ArrayList<>(forks);
    for (Fork fork : listForksSinceArrival(shardForks)) {
      long lastIndex = Math.max(arrival.lastIndex(), fork.lastIndex() + indexOffset);
      // A cell's shards share the id of a cold start, and a group can enter one branch twice.
      result.add(
          arrival.hasRandomId()
              ? Fork.createRandom(lastIndex, fork.id() ^ arrival.id())
              : new Fork(lastIndex, fork.id()));
    }
    return keepLast(result, Fork.MAX_COUNT);
  }

  /** Starts with the branch that applied the arrival, which a replay may have applied again. */
  private List<Fork> listForksSinceArrival(List<Fork> shardForks) {
    Fork arrival = getArrival();
    if (!arrival.hasRandomId()) { // Stored cursors name the forks that their release has listed.
      return shardForks.stream().filter(fork -> fork.id() >= arrival.id()).toList();
    }
    int first = shardForks.size() - 1;
    while (first > 0 && shardForks.get(first).lastIndex() + indexOffset >= arrival.lastIndex()) {
      first--;
    }
    return shardForks.subList(Math.max(0, first), shardForks.size());
  }

  /** Returns this stored origin with the forks of the snapshot that has it. */
  public GroupOrigin withSnapshotForks(List<Fork> snapshotForks) {
    return new GroupOrigin(0, 0, 0, snapshotForks, earlierHistories, times);
  }

  /** Enters a shard at an {@code arrival} whose id is its agreed time, as an upgrade does. */
  public GroupOrigin enterShard(
      List<Fork> shardForks,
      Fork arrival,
      long shardIndex,
      long newViewOffset,
      long newEpochMicros) {
    return withSnapshotForks(listForks(shardForks))
        .enterShard(
            arrival,
            arrival.id(),
            shardIndex,
            newViewOffset,
            Math.max(epochMicros, newEpochMicros));
  }

  /**
   * Returns the origin of this group, whose forks must be complete, in its next shard.
   *
   * @param arrival the group's last index, and the id of the branch that begins
   * @param shardIndex the last index of the next shard's log at the arrival
   */
  public GroupOrigin enterShard(
      Fork arrival, long arrivalMicros, long shardIndex, long newViewOffset, long newEpochMicros) {
    List<Fork> newForks = new ArrayList<>(forks);
    newForks.add(arrival);
    return new GroupOrigin(
        arrival.lastIndex() - shardIndex,
        newViewOffset,
        newEpochMicros,
        newForks,
        earlierHistories,
        new Times(arrivalMicros, times.restoreMicros, false));
  }

  /** Returns this origin for an arrival from {@code historyId} in another history. */
  public GroupOrigin withEarlierHistory(HistoryId historyId) {
    List<EarlierHistory> histories = new ArrayList<>(earlierHistories);
    histories.add(new EarlierHistory(historyId, getArrival()));
    Times newTimes = new Times(times.arrivalMicros, times.arrivalMicros, times.hasOwnEpoch);
    return new GroupOrigin(indexOffset, viewOffset, epochMicros, forks, histories, newTimes);
  }

  /** The origin must end its input, since a row of release 0.4.0 lacks the last fields. */
  public static GroupOrigin readFrom(Decoder decoder) {
    GroupOrigin head =
        new GroupOrigin(
            decoder.getLong(),
            decoder.getLong(),
            decoder.getCounter(),
            Varint.readList(decoder, Fork.MAX_COUNT, Fork::readFrom),
            Varint.readList(decoder, MAX_EARLIER_HISTORIES, EarlierHistory::readFrom));
    if (decoder.getRemaining() == 0) {
      return head;
    }
    Times times = new Times(decoder.getCounter(), decoder.getCounter(), decoder.getBoolean());
    if (times.equals(head.times)) {
      throw new MalformedDataException("the origin repeats its default times=" + times);
    }
    return new GroupOrigin(
        head.indexOffset,
        head.viewOffset,
        head.epochMicros,
        head.forks,
        head.earlierHistories,
        times);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(indexOffset).putLong(viewOffset).putLong(epochMicros);
    Varint.writeList(encoder, forks);
    Varint.writeList(encoder, earlierHistories);
    if (!times.equals(Times.readReleased(forks, earlierHistories))) {
      encoder
          .putLong(times.arrivalMicros)
          .putLong(times.restoreMicros)
          .putBoolean(times.hasOwnEpoch);
    }
  }

  private static <T> List<T> keepLast(List<T> values, int maxCount) {
    return List.copyOf(values.subList(Math.max(0, values.size() - maxCount), values.size()));
  }
}
