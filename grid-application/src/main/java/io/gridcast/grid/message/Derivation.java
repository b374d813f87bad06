package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What the group knows about a value that it has derived from a gateway's frame.
 *
 * @param evidence null in an event that was retained from a release which recorded none
 * @param possibleRepeat whether its alarm may repeat an earlier alarm of the same change
 * @param topicalMillis see {@link ConnectionStatus#topicalMillis}
 */
public record Derivation(@Nullable Evidence evidence, boolean possibleRepeat, int topicalMillis)
    implements Encodable {
  public Derivation {
    ConnectionStatus.checkTopicalMillis(topicalMillis);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putBoolean(evidence != null);
    if (evidence != null) {
      encoder.putEnum(evidence);
    }
    encoder.putBoolean(possibleRepeat).putInt(topicalMillis);
  }

  static Derivation readFrom(Decoder decoder) {
    return new Derivation(
        decoder.getBoolean() ? decoder.getEnum(Evidence.values()) : null,
        decoder.getBoolean(),
        decoder.getInt());
  }
}
