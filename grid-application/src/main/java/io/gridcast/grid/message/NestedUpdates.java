package io.gridcast.grid.message;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;

/** Embeds an update in another encoding, with the length prefix that its attachment needs. */
final class NestedUpdates {
  private NestedUpdates() {}

  static void write(Encoder encoder, GridUpdate<?> update) {
    encoder.putBytes(update.encode());
  }

  static <T> T read(Decoder decoder, Class<T> expectedType) {
    GridUpdate<?> update = GridUpdate.decode(decoder.getBytes(StateMachine.MAX_PAYLOAD_BYTES));
    if (!expectedType.isInstance(update)) {
      throw new MalformedDataException("nested update is not a " + expectedType.getSimpleName());
    }
    return expectedType.cast(update);
  }
}
