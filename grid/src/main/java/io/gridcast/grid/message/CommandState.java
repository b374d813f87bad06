package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * An accepted command, without its attachment.
 *
 * @param claimed whether the substation has been granted a {@link CommandClaim}
 * @param result the substation's report, or null if there is none yet
 */
public record CommandState(
    GridEvent.CommandIssued issued, boolean claimed, @Nullable CommandResult result)
    implements Encodable {
  public static CommandState readFrom(Decoder decoder) {
    GridFormat.checkVersion(decoder);
    return new CommandState(
        GridEvent.CommandIssued.readBody(decoder),
        decoder.getBoolean(),
        decoder.getBoolean() ? NestedUpdates.read(decoder, CommandResult.class) : null);
  }

  @Override
  public void writeTo(Encoder encoder) {
    issued.writeBody(GridFormat.putVersion(encoder));
    encoder.putBoolean(claimed).putBoolean(result != null);
    if (result != null) {
      NestedUpdates.write(encoder, result);
    }
  }
}
