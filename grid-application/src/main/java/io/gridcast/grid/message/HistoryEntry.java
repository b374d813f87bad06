package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * An alarm, command, result or operator action of one substation, without its attachment.
 *
 * @param sequence counts the substation's history entries, from 1. It jumps at a restore.
 */
public record HistoryEntry(long sequence, long timestampMicros, GridEvent event)
    implements Encodable {
  /**
   * A sequence is the entry's count plus a multiple of this, which a restore or an epoch raises.
   */
  public static final long SEQUENCE_BASE_STEP = 1_000_000;

  /** Returns whether the substation has had no entry between {@code previous} and this one. */
  public boolean isSuccessorOf(HistoryEntry previous) {
    return (sequence - previous.sequence) % SEQUENCE_BASE_STEP == 1;
  }

  public static HistoryEntry readFrom(Decoder decoder) {
    GridFormat.checkVersion(decoder);
    return new HistoryEntry(
        decoder.getCounter(), decoder.getCounter(), GridEvent.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).putLong(sequence).putLong(timestampMicros).put(event);
  }
}
