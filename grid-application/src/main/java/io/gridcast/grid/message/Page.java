package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A part of a list. It can be empty although more follows.
 *
 * @param remainder the range to read next, or null at the end of the list
 * @param <T> the type of the entries
 */
public record Page<T extends Encodable>(List<T> entries, @Nullable PointRange remainder)
    implements Encodable {
  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putOptional(GridFormat.putVersion(encoder).putList(entries), remainder);
  }

  static <T extends Encodable> Page<T> decode(byte[] bytes, Function<Decoder, T> reader) {
    return GridFormat.decode(
        bytes,
        decoder ->
            new Page<>(
                GridFormat.checkVersion(decoder).getList(bytes.length, reader),
                decoder.getBoolean()
                    ? PointRange.readBody(GridFormat.getIndex(decoder), decoder)
                    : null));
  }
}
