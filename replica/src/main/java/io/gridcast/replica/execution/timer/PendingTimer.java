package io.gridcast.replica.execution.timer;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.StateQuota;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A timer that is set, and has not fired.
 *
 * @param orderMicros its sort key among the pending timers, at least {@code dueMicros}
 * @param owner null for the timer of a view
 */
public record PendingTimer(byte[] key, long dueMicros, long orderMicros, @Nullable ClientId owner)
    implements Encodable {
  public static PendingTimer decode(byte[] bytes) {
    return Decoder.decode(
        bytes,
        decoder ->
            new PendingTimer(
                decoder.getBytes(DueTimer.MAX_KEY_BYTES),
                decoder.getLong(),
                decoder.getLong(),
                decoder.getBoolean() ? ClientIds.read(decoder) : null));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putBytes(key).putLong(dueMicros).putLong(orderMicros).putBoolean(owner != null);
    if (owner != null) {
      ClientIds.write(encoder, owner);
    }
  }

  PendingTimer withMinOrderMicros(long minMicros) {
    return new PendingTimer(key, dueMicros, Math.max(orderMicros, minMicros), owner);
  }

  public boolean hasOwner(@Nullable ClientId client) {
    return Objects.equals(owner, client);
  }

  /** Returns what the timer adds to its owner's usage. */
  int getRowBytes() {
    return StateQuota.getRowBytes(TimerRows.getTimerKey(key), encode());
  }

  public DueTimer toTimer(Origin origin) {
    return new DueTimer(
        key.clone(),
        dueMicros,
        owner,
        origin.logIndex(),
        origin.timestampMicros(),
        origin.epochMicros());
  }
}
