package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.HexFormat;

/**
 * Names one history of a cell. A format and a forced cold start each begin a new one. Terms, view
 * numbers, log indexes and stream positions are comparable only within one history.
 */
public record HistoryId(long value) implements Encodable {
  /** The history of data that release 0.1.0 wrote, which had no identifiers. */
  public static final HistoryId UPGRADED = new HistoryId(0);

  public static HistoryId readFrom(Decoder decoder) {
    return new HistoryId(decoder.getLong());
  }

  public static HistoryId parseHex(String text) {
    return Decoder.decode(HexFormat.of().parseHex(text), HistoryId::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(value);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
