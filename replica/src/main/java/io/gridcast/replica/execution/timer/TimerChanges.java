package io.gridcast.replica.execution.timer;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.replica.execution.Call;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The timers that one call sets and cancels. Their owner is the call's sender. */
public final class TimerChanges implements Encodable {
  public static final long CANCELLED = -1;

  private final TreeMap<byte[], Long> dueMicrosByKey = new TreeMap<>(Arrays::compareUnsigned);

  /** Returns null if {@code dueMicros} is {@link #CANCELLED}. */
  static @Nullable PendingTimer createTimer(byte[] key, long dueMicros, @Nullable ClientId owner) {
    return dueMicros < 0 ? null : new PendingTimer(key, dueMicros, dueMicros, owner);
  }

  /** Returns the call's previous change of {@code key}, if any. */
  @Nullable Long putChange(byte[] key, long dueMicros) {
    return dueMicrosByKey.put(key, dueMicros);
  }

  /** Passes each key to {@code writer}, with its new timer or null. */
  public void applyChanges(Call call, BiConsumer<byte[], @Nullable PendingTimer> writer) {
    // Timers that set each other for a past time would otherwise precede all others for ever.
    long minOrderMicros = call.kind() == Call.Kind.TIMER ? call.origin().timestampMicros() : 0;
    dueMicrosByKey.forEach(
        (key, dueMicros) -> {
          PendingTimer timer = createTimer(key, dueMicros, call.origin().sender());
          writer.accept(key, timer == null ? null : timer.withMinOrderMicros(minOrderMicros));
        });
  }

  public static TimerChanges readFrom(Decoder decoder) {
    TimerChanges changes = new TimerChanges();
    for (int count = decoder.getBoundedInt("count", decoder.getRemaining()); count > 0; count--) {
      changes.putChange(decoder.getBytes(DueTimer.MAX_KEY_BYTES), decoder.getLong());
    }
    return changes;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(dueMicrosByKey.size());
    dueMicrosByKey.forEach((key, dueMicros) -> encoder.putBytes(key).putLong(dueMicros));
  }
}
