package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The log entry at which consecutive operations of a request applied.
 *
 * @param endIndex the index of the first operation after them
 */
public record ReplyPart(int endIndex, long logIndex, long timestampMicros) implements Encodable {
  public static ReplyPart readFrom(Decoder decoder) {
    return new ReplyPart(
        Varint.readInt(decoder, "endIndex", Limits.MAX_OPERATIONS_PER_REQUEST),
        Varint.readCounter(decoder),
        decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(Varint.write(encoder, endIndex), logIndex).putLong(timestampMicros);
  }
}
