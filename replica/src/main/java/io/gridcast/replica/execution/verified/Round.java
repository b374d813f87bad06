package io.gridcast.replica.execution.verified;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Effects;
import java.util.List;

/**
 * The calls at the head of the queue, on whose effects the members vote next.
 *
 * @param index the entry that opened it
 */
public record Round(long index, List<Call> calls, GroupLimits limits) {
  public static final int MAX_CALLS = 1024;

  /** A result ends with the call whose effects take it past this size. */
  public static final int MAX_RESULT_BYTES = 512 * 1024;

  /** Returns the body of a {@code RESULT} record, from the encoded effects of the first calls. */
  public byte[] encodeResult(List<byte[]> encodedEffects) {
    int byteCount = 2 * Long.BYTES + Integer.BYTES;
    for (byte[] effects : encodedEffects) {
      byteCount += Integer.BYTES + effects.length;
    }
    Encoder encoder = new Encoder(byteCount);
    encoder.putLong(calls.get(0).number()).putLong(calls.get(0).origin().logIndex());
    encoder.putInt(encodedEffects.size());
    for (byte[] effects : encodedEffects) {
      encoder.putBytes(effects);
    }
    return encoder.toBytes();
  }

  /** Returns the encoded effects in the body of a {@code RESULT} record of this round. */
  List<byte[]> decodeResult(byte[] body) {
    Decoder decoder = new Decoder(body);
    // A replay with a version of the other mode can give an old round's index to other calls.
    if (decoder.getLong() != calls.get(0).number()
        || decoder.getLong() != calls.get(0).origin().logIndex()) {
      throw new MalformedDataException("the result is not for the calls of round=" + index);
    }
    List<byte[]> encodedEffects =
        decoder.getList(calls.size(), item -> item.getBytes(Effects.MAX_ENCODED_BYTES));
    if (encodedEffects.isEmpty() || decoder.getRemaining() > 0) {
      throw new MalformedDataException(
          "the result has callCount="
              + encodedEffects.size()
              + " and trailingBytes="
              + decoder.getRemaining());
    }
    return encodedEffects;
  }
}
