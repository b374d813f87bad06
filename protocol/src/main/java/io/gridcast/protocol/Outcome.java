package io.gridcast.protocol;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** The result of one operation: its value, or the UTF-8 text of its error. */
public record Outcome(boolean succeeded, byte[] value) implements Encodable {
  public static Outcome readFrom(Decoder decoder) {
    int header =
        Varint.readInt(decoder, "lengthAndFlag", 2 * StateMachine.MAX_QUERY_RESULT_BYTES + 1);
    return new Outcome(header % 2 == 1, decoder.getFixedBytes(header / 2));
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(encoder, 2L * value.length + (succeeded ? 1 : 0)).putFixedBytes(value);
  }
}
