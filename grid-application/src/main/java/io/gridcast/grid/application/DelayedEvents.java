package io.gridcast.grid.application;

import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointUpdate;
import org.jspecify.annotations.Nullable;

/**
 * A {@code topicalMillis} counts from its event's time, which is later than the call's if that has
 * waited behind an extension. This subtracts the wait.
 */
final class DelayedEvents {
  private DelayedEvents() {}

  /** {@code topic} is null in the group stream. */
  static byte[] adjustPayload(@Nullable String topic, byte[] payload, long delayMicros) {
    try {
      if (topic != null) {
        return GridEvent.decodeIfGrid(topic, payload) instanceof GridEvent.Alarm alarm
            ? alarm.withUpdate(adjustUpdate(alarm.update(), delayMicros)).encode()
            : payload;
      }
      GridUpdate<?> update = GridUpdate.decode(payload);
      if (update instanceof ConnectionStatus status) {
        int topicalMillis = subtractDelay(status.topicalMillis(), delayMicros);
        return new ConnectionStatus(status.connectionId(), status.leaseEffect(), topicalMillis)
            .encode();
      }
      if (update instanceof LateUpdate late) {
        return new LateUpdate(adjustUpdate(late.update(), delayMicros)).encode();
      }
      return update instanceof PointUpdate point
          ? adjustUpdate(point, delayMicros).encode()
          : payload;
    } catch (MalformedDataException e) {
      return payload; // A worker, which runs the extension's code, may have supplied it.
    }
  }

  private static PointUpdate adjustUpdate(PointUpdate update, long delayMicros) {
    Derivation derivation = update.derivation();
    return derivation == null
        ? update
        : update.withDerivation(
            new Derivation(
                derivation.evidence(),
                derivation.possibleRepeat(),
                subtractDelay(derivation.topicalMillis(), delayMicros)));
  }

  private static int subtractDelay(int topicalMillis, long delayMicros) {
    return (int) (Math.max(0, topicalMillis * 1000L - delayMicros) / 1000);
  }
}
