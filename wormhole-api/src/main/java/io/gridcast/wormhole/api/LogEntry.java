package io.gridcast.wormhole.api;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;

/** A committed entry of one shard's log. */
public sealed interface LogEntry extends WormholeNotice {
  /** Returns the position in the shard's log. Positions start at 1 and have no gaps. */
  long index();

  /** Returns the agreed time since the Unix epoch, which never decreases. */
  long timestampMicros();

  /** A quorum voted for {@code digest}. */
  record BatchCommitted(long index, long timestampMicros, Digest digest) implements LogEntry {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(2).putLong(index).putLong(timestampMicros).put(digest);
    }
  }

  /**
   * A new view. It voids all open votes for batches.
   *
   * @param epochMicros see {@link ViewCertificate}; a view precedes the epoch's first batch
   * @param joinerSettings the opaque settings from the hello of the joiner that it names, or 0
   * @param truncatedAtMicros the epoch that the shard's last truncation or forced start began, or 0
   */
  record ViewCommitted(
      long index,
      long timestampMicros,
      long epochMicros,
      View view,
      long joinerSettings,
      long truncatedAtMicros)
      implements LogEntry {
    /** Creates a view of a shard that was never truncated. */
    public ViewCommitted(
        long index, long timestampMicros, long epochMicros, View view, long joinerSettings) {
      this(index, timestampMicros, epochMicros, view, joinerSettings, 0);
    }

    /** Returns whether a truncation or a forced start began this view's epoch. */
    public boolean followsTruncation() {
      return truncatedAtMicros != 0 && truncatedAtMicros == epochMicros;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(3).putLong(index).putLong(timestampMicros).putLong(epochMicros).put(view);
      encoder.putLong(joinerSettings).putLong(truncatedAtMicros);
    }
  }

  /** A quorum synced {@code checkpoint}, and no earlier entry names a later checkpoint. */
  record CheckpointCommitted(long index, long timestampMicros, Checkpoint checkpoint)
      implements LogEntry {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(4).putLong(index).putLong(timestampMicros).put(checkpoint);
    }
  }

  /** Later entries are applied with the application {@code version}. A checkpoint is due here. */
  record ApplicationActivated(long index, long timestampMicros, Digest version)
      implements LogEntry {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(6).putLong(index).putLong(timestampMicros).put(version);
    }
  }
}
