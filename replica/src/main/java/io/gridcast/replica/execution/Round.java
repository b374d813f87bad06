package io.gridcast.replica.execution;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupLimits;
import java.util.List;

/**
 * The calls at the head of the queue, on whose effects the members vote next.
 *
 * @param index the entry that opened it
 * @param generation local to this replica: results that were computed for a round remain valid for
 *     later rounds of its generation, as long as the earlier calls are decided as computed
 */
public record Round(long index, long generation, List<Call> calls, GroupLimits limits) {
  public static final int MAX_CALLS = 1024;

  /** A result ends with the call whose effects take it past this size. */
  public static final int MAX_RESULT_BYTES = 512 * 1024;

  /** Returns the body of a {@code RESULT} record, from the encoded effects of the first calls. */
  public static byte[] encodeResult(List<byte[]> encodedEffects) {
    int byteCount = Integer.BYTES;
    for (byte[] effects : encodedEffects) {
      byteCount += Integer.BYTES + effects.length;
    }
    Encoder encoder = new Encoder(byteCount).putInt(encodedEffects.size());
    for (byte[] effects : encodedEffects) {
      encoder.putBytes(effects);
    }
    return encoder.toBytes();
  }

  /** Returns the encoded effects in the body of a {@code RESULT} record of this round. */
  List<byte[]> decodeResult(byte[] body) {
    List<byte[]> encodedEffects =
        Decoder.decode(body, in -> in.getList(calls.size(), item -> item.getBytes(body.length)));
    if (encodedEffects.isEmpty()) {
      throw new MalformedDataException("the result of round=" + index + " has no call");
    }
    return encodedEffects;
  }
}
