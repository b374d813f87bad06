package io.gridcast.replica.delivery;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.LogEntry;

/**
 * Tells, as replicated state, whether a replay may have replaced the version that first applied the
 * current entries. A replay begins at the last committed checkpoint. It leaves one of two marks:
 * that checkpoint names another version than the active one, or a later activation names the active
 * one. It ends before the commit of a later checkpoint.
 */
final class ReplayDetector implements Encodable {
  private static final long NO_REPLAY = 0;

  private Digest version = Digest.ZERO;

  /** The first entry that may be replayed. */
  private long replayIndex = NO_REPLAY;

  /** Sets the version of the checkpoint that {@link #resumeFrom} gets. */
  void setVersion(Digest activeVersion) {
    version = activeVersion;
  }

  /** A shard's first checkpoint names no version, so a replay from it cannot be ruled out. */
  void resumeFrom(long index, Decoder decoder) {
    boolean hasSameVersion = decoder.getRemaining() > 0 && Digest.readFrom(decoder).equals(version);
    replayIndex = hasSameVersion ? decoder.getLong() : index + 1;
  }

  void addEntry(LogEntry entry) {
    if (entry instanceof LogEntry.ApplicationActivated activation) {
      if (activation.version().equals(version)) {
        replayIndex = activation.index();
      }
      version = activation.version();
    } else if (entry instanceof LogEntry.CheckpointCommitted commit
        && commit.checkpoint().index() >= replayIndex) {
      replayIndex = NO_REPLAY;
    }
  }

  boolean mayBeInReplay() {
    return replayIndex != NO_REPLAY;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(version).putLong(replayIndex);
  }
}
