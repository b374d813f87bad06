package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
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
    List<EarlierHistory> earlierHistories)
    implements Encodable {
  /** The origin of a group that began with its shard. */
  public static final GroupOrigin INITIAL = new GroupOrigin(0, 0, 0, List.of(), List.of());

  private static final int MAX_EARLIER_HISTORIES = 16;
  private static final Fork NO_ARRIVAL = new Fork(0, 0);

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

  public GroupOrigin {
    forks = keepLast(forks, Fork.MAX_COUNT);
    earlierHistories = keepLast(earlierHistories, MAX_EARLIER_HISTORIES);
  }

  /** Returns the group's last index before its shard, and the agreed time of its arrival there. */
  public Fork getArrival() {
    return forks.isEmpty() ? NO_ARRIVAL : forks.get(forks.size() - 1);
  }

  /** Returns the agreed time of the group's last restore from a backup, or 0. */
  public long getRestoreMicros() {
    return earlierHistories.isEmpty()
        ? 0
        : earlierHistories.get(earlierHistories.size() - 1).end().startMicros();
  }

  /** Returns the group's epoch in a shard whose own is {@code shardEpochMicros}. */
  public long getGroupEpochMicros(long shardEpochMicros) {
    return hasOwnEpoch() && shardEpochMicros < getArrival().startMicros()
        ? epochMicros
        : Math.max(shardEpochMicros, epochMicros);
  }

  /** See {@link #withOwnEpoch}. */
  public boolean hasOwnEpoch() {
    return forks.size() > 1 && forks.get(forks.size() - 2).equals(getArrival());
  }

  /**
   * Returns this origin for a group that the shard's epochs before its arrival do not concern. It
   * lists the arrival twice, which release 0.4.0 decodes, and which withdraws no further entry.
   */
  public GroupOrigin withOwnEpoch() {
    List<Fork> newForks = new ArrayList<>(forks);
    newForks.add(getArrival());
    return new GroupOrigin(indexOffset, viewOffset, epochMicros, newForks, earlierHistories);
  }

  public boolean isLaterThan(GroupOrigin other) {
    return getArrival().startMicros() > other.getArrival().startMicros();
  }

  /**
   * Returns the group's most recent forks in group indexes, given those of its shard. The shard's
   * forks before the arrival say nothing about the group, and none withdraws what the group
   * brought.
   */
  public List<Fork> listForks(List<Fork> shardForks) {
    Fork arrival = getArrival();
    List<Fork> result = new ArrayList<>(forks);
    for (Fork fork : shardForks) {
      if (fork.startMicros() >= arrival.startMicros()) {
        long lastIndex = Math.max(arrival.lastIndex(), fork.lastIndex() + indexOffset);
        result.add(new Fork(lastIndex, fork.startMicros()));
      }
    }
    return keepLast(result, Fork.MAX_COUNT);
  }

  /**
   * Returns the origin of this group in its next shard.
   *
   * @param shardForks those of the log that the group leaves, in that log's indexes
   * @param arrival the group's last index, and an agreed time that no entry or fork of the old log
   *     follows, and no later entry or fork of the next one precedes
   * @param shardIndex the last index of the next shard's log at the arrival
   */
  public GroupOrigin enterShard(
      List<Fork> shardForks,
      Fork arrival,
      long shardIndex,
      long newViewOffset,
      long newEpochMicros) {
    List<Fork> newForks = new ArrayList<>(listForks(shardForks));
    newForks.add(arrival);
    return new GroupOrigin(
        arrival.lastIndex() - shardIndex,
        newViewOffset,
        Math.max(epochMicros, newEpochMicros),
        newForks,
        earlierHistories);
  }

  /** Returns this origin for an arrival from {@code historyId} in another history. */
  public GroupOrigin withEarlierHistory(HistoryId historyId) {
    List<EarlierHistory> histories = new ArrayList<>(earlierHistories);
    histories.add(new EarlierHistory(historyId, getArrival()));
    return new GroupOrigin(indexOffset, viewOffset, epochMicros, forks, histories);
  }

  public static GroupOrigin readFrom(Decoder decoder) {
    return new GroupOrigin(
        decoder.getLong(),
        decoder.getLong(),
        decoder.getCounter(),
        Varint.readList(decoder, Fork.MAX_COUNT, Fork::readFrom),
        Varint.readList(decoder, MAX_EARLIER_HISTORIES, EarlierHistory::readFrom));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(indexOffset).putLong(viewOffset).putLong(epochMicros);
    Varint.writeList(encoder, forks);
    Varint.writeList(encoder, earlierHistories);
  }

  private static <T> List<T> keepLast(List<T> values, int maxCount) {
    return List.copyOf(values.subList(Math.max(0, values.size() - maxCount), values.size()));
  }
}
