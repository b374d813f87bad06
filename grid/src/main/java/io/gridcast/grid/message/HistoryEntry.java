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
