package io.gridcast.protocol;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** The result of one operation: its value, or the UTF-8 text of its error. */
public record Outcome(boolean succeeded, byte[] value) implements Encodable {
  /** The error of the remaining operations of a request that expired while partly applied. */
  public static final String EXPIRED_REASON = "not applied: the message has expired in the queue";

  /** The error of the remaining operations of a request that was revoked while partly applied. */
  public static final String REVOKED_REASON =
      "not applied: the sender's credential has been revoked";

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
