package io.gridcast.replica.delivery;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that belongs to a shard and to none of its groups. It depends on the log
 * alone, so the checkpoint indexes are known before any group has applied the entries.
 */
public final class ShardLogState {
  /** Bounds what a joiner replays, and the batches that are kept for it. */
  private static final int MAX_REPLAY_BYTES = 32 << 20;

  private final AgreedLimits limits = new AgreedLimits(GroupLimits.DEFAULT);
  private final HistoryHash history = new HistoryHash();
  private final ReplayDetector replayDetector = new ReplayDetector();
  private final long checkpointIntervalMicros;
  private final long checkpointPhaseMicros;
  private long lastIndex;
  private long lastMicros;
  private long epochMicros;
  private long truncatedAtMicros;
  private long checkpointIndex;
  private long checkpointMicros;
  private long replayBytes;
  private boolean isCheckpointDue;
  private @Nullable Placement placement;
  private View view = View.INITIAL;

  public ShardLogState(int shard, long checkpointIntervalMicros) {

    this.checkpointIntervalMicros = checkpointIntervalMicros;
    // Fibonacci hashing spreads the checkpoints of a host's shards over the interval.
    checkpointPhaseMicros =
        (long) ((shard * 0.6180339887498949 % 1) * (double) checkpointIntervalMicros);
  }

  /**
   * Returns the metadata of a shard that begins with stored groups. Under the default limits, its
   * first views could drop events that {@code limits} retain.
   */
  public static byte[] encodeInitial(GroupLimits limits) {
    return encodeMetadata(0, 0, 0, Digest.ZERO, new AgreedLimits(limits), View.INITIAL)
        .putBoolean(false)
        .toBytes();
  }

  /** Continues from the checkpoint at {@code index}. A new shard has empty {@code metadata}. */
  public void resumeFrom(long index, byte[] metadata) {
    lastIndex = index;
    checkpointIndex = index;
    Decoder decoder = new Decoder(metadata);
    if (metadata.length > 0) {
      decoder.expectVersion("shard state", Limits.STATE_VERSION);
      lastMicros = decoder.getLong();
      checkpointMicros = lastMicros;
      epochMicros = decoder.getLong();
      truncatedAtMicros = decoder.getLong();
      history.resumeFrom(Digest.readFrom(decoder));
      limits.restoreFrom(decoder);
      view = View.readFrom(decoder);
      placement = decoder.getBoolean() ? Placement.readFrom(decoder) : null;
    }
    replayDetector.resumeFrom(index, decoder);
  }

  /** Takes the next entry, which commits no batch. */
  public void addEntry(LogEntry entry) {
    if (entry.index() != lastIndex + 1) {
      throw new IllegalStateException(
          "entry index=" + entry.index() + " does not follow lastIndex=" + lastIndex);
    }
    lastIndex = entry.index();
    lastMicros = entry.timestampMicros();
    history.addEntry(entry);
    replayDetector.addEntry(entry);
    isCheckpointDue =
        lastIndex - checkpointIndex >= Budgets.CHECKPOINT_INTERVAL_ENTRIES
            || getCheckpointPeriod(lastMicros) != getCheckpointPeriod(checkpointMicros)
            || entry instanceof LogEntry.ApplicationActivated;
    if (entry instanceof LogEntry.ViewCommitted change) {
      limits.applyView(change);
      view = change.view();
      epochMicros = change.epochMicros();
      truncatedAtMicros = change.truncatedAtMicros();
      isCheckpointDue |= hasStoppedReplica(change.view());
    }
  }

  /** Takes the next entry, with its batch. */
  void addBatch(LogEntry entry, CommittedBatch batch) {
    addEntry(entry);
    replayBytes += batch.getTotalBytes();
    RecordHeader header = batch.header();
    isCheckpointDue |=
        replayBytes >= MAX_REPLAY_BYTES
            || (header != null && header.kind() == RecordHeader.Kind.ADOPT)
            || (header != null
                && header.kind() == RecordHeader.Kind.CHECKPOINT
                && header.subject() == checkpointIndex);
  }

  /** Takes the placement in the last entry, and returns false if that is obsolete. */
  boolean tryCommitPlacement(Placement candidate) {
    if (placement != null && !candidate.supersedes(placement)) {
      return false;
    }
    placement = candidate;
    isCheckpointDue = true;
    return true;
  }

  long getCheckpointIndex() {
    return checkpointIndex;
  }

  ReplayDetector getReplayDetector() {
    return replayDetector;
  }

  View getView() {
    return view;
  }

  @Nullable Placement findPlacement() {
    return placement;
  }

  /** Returns whether the shard has had no entry. */
  boolean isInitial() {
    return lastMicros == 0;
  }

  /** Returns whether a checkpoint must be taken before the next entry. */
  public boolean isCheckpointDue() {
    return isCheckpointDue;
  }

  /** Returns the metadata of a checkpoint. Its root then covers the whole log, so a fork shows. */
  public byte[] sealCheckpoint() {
    replayBytes = 0;
    isCheckpointDue = false;
    checkpointIndex = lastIndex;
    checkpointMicros = lastMicros;
    Encoder encoder =
        encodeMetadata(
            lastMicros, epochMicros, truncatedAtMicros, history.finishBlock(), limits, view);
    encoder.putBoolean(placement != null);
    if (placement != null) {
      encoder.put(placement);
    }
    return encoder.put(replayDetector).toBytes();
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getEpochMicros() {
    return epochMicros;
  }

  long getTruncatedAtMicros() {
    return truncatedAtMicros;
  }

  public GroupLimits getLimits() {
    return limits.getLimits();
  }

  public Digest getHistoryDigest() {
    return history.computeDigest();
  }

  /**
   * A host may erase a stopped replica's oversized directory only once a checkpoint includes the
   * view. An idle shard would not take one otherwise.
   */
  private static boolean hasStoppedReplica(View view) {
    return IntStream.range(0, Thresholds.SLOT_COUNT).filter(view::isMember).count()
            >= Thresholds.QUORUM
        && view.slots().stream()
            .anyMatch(member -> member.state() == Member.State.DOWN && member.incarnation() > 0);
  }

  private static Encoder encodeMetadata(
      long lastMicros,
      long epochMicros,
      long truncatedAtMicros,
      Digest historyDigest,
      AgreedLimits limits,
      View view) {
    return new Encoder(256)
        .putByte(Limits.STATE_VERSION)
        .putLong(lastMicros)
        .putLong(epochMicros)
        .putLong(truncatedAtMicros)
        .put(historyDigest)
        .put(limits)
        .put(view);
  }

  private long getCheckpointPeriod(long timestampMicros) {
    return (timestampMicros + checkpointPhaseMicros) / checkpointIntervalMicros;
  }
}
