package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encoding of results that are a list of values, or at most one value. */
public final class GridResults {
  private GridResults() {}

  /** Encodes a list from the encodings of its elements. */
  public static byte[] encodeList(List<byte[]> elements) {
    int size = 1 + Integer.BYTES + elements.stream().mapToInt(element -> element.length).sum();
    Encoder encoder = GridFormat.putVersion(new Encoder(size)).putInt(elements.size());
    elements.forEach(encoder::putFixedBytes);
    return encoder.toBytes();
  }

  public static byte[] encodeOptional(byte @Nullable [] element) {
    return encodeList(element == null ? List.of() : List.of(element));
  }

  static <T> List<T> decodeList(byte[] bytes, int maxCount, Function<Decoder, T> reader) {
    return GridFormat.decode(
        bytes, decoder -> GridFormat.checkVersion(decoder).getList(maxCount, reader));
  }

  static <T> Optional<T> decodeOptional(byte[] bytes, Function<Decoder, T> reader) {
    return decodeList(bytes, 1, reader).stream().findFirst();
  }
}
