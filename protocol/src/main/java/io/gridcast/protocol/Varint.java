package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Unsigned LEB128 numbers, for the frames on a client's link. Only the shortest form is accepted.
 */
public final class Varint {
  /** As for {@link Decoder#getCounter}. */
  private static final long MAX_COUNTER = 1L << 62;

  private Varint() {}

  public static Encoder write(Encoder encoder, long value) {
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      encoder.putByte((int) (rest & 0x7f) | 0x80);
      rest >>>= 7;
    }
    return encoder.putByte((int) rest);
  }

  static int getEncodedSize(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  static void writeList(Encoder encoder, List<? extends Encodable> values) {
    int count = values.size();
    write(encoder, count);
    for (int index = 0; index < count; index++) {
      values.get(index).writeTo(encoder);
    }
  }

  public static long readCounter(Decoder decoder) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      int octet = decoder.getByte();
      value |= (long) (octet & 0x7f) << shift;
      if (value > MAX_COUNTER || (octet == 0 && shift > 0)) {
        break;
      }
      if (octet < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException(
        "varint=" + value + " exceeds 2^62 or is not in its shortest form");
  }

  static int readInt(Decoder decoder, String name, int max) {
    long value = readCounter(decoder);
    if (value > max) {
      throw new MalformedDataException(name + "=" + value + " is outside 0.." + max);
    }
    return (int) value;
  }

  static <T> List<T> readList(Decoder decoder, int maxCount, Function<Decoder, T> reader) {
    int count = readInt(decoder, "count", Math.min(maxCount, decoder.getRemaining()));
    List<T> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      values.add(reader.apply(decoder));
    }
    return values;
  }
}
