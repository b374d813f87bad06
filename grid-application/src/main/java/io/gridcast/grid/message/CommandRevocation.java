package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * An element of the answer to {@link GridQuery.ListCommandRevocations}.
 *
 * @param isRevoked whether the command is unclaimed, and its console's credential is revoked
 */
public record CommandRevocation(long commandNumber, boolean isRevoked) implements Encodable {
  static CommandRevocation readFrom(Decoder decoder) {
    return new CommandRevocation(decoder.getCounter(), decoder.getBoolean());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(commandNumber).putBoolean(isRevoked);
  }
}
