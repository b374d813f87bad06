package io.gridcast.replica.execution.snapshot;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The times of a group's last truncations and forced starts, newest first. */
public record Truncations(List<Long> timesMicros) {
  /** The earlier ones serve a queued call of an earlier epoch. */
  private static final int MAX_COUNT = 16;

  public static Truncations decodeRow(byte @Nullable [] row) {
    return new Truncations(
        row == null
            ? List.of()
            : Decoder.decode(row, decoder -> decoder.getList(MAX_COUNT, Decoder::getCounter)));
  }

  /** Returns the row with a further truncation. */
  byte[] encodeWith(long timeMicros) {
    List<Encodable> newTimes =
        Stream.concat(Stream.of(timeMicros), timesMicros.stream())
            .limit(MAX_COUNT)
            .<Encodable>map(time -> encoder -> encoder.putLong(time))
            .toList();
    return new Encoder(64).putList(newTimes).toBytes();
  }

  /** Returns the last truncation that a call of the epoch {@code epochMicros} follows, or 0. */
  public long getLastMicros(long epochMicros) {
    return timesMicros.stream().filter(time -> time <= epochMicros).findFirst().orElse(0L);
  }
}
