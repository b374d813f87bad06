package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * What the group knows about a value that it has derived from a gateway's frame.
 *
 * @param possibleRepeat whether its alarm may repeat an earlier alarm of the same change
 * @param topicalMillis see {@link ConnectionStatus#topicalMillis}
 */
public record Derivation(Evidence evidence, boolean possibleRepeat, int topicalMillis)
    implements Encodable {
  public Derivation {
    ConnectionStatus.checkTopicalMillis(topicalMillis);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(evidence).putBoolean(possibleRepeat).putInt(topicalMillis);
  }

  static Derivation readFrom(Decoder decoder) {
    return new Derivation(
        decoder.getEnum(Evidence.values()), decoder.getBoolean(), decoder.getInt());
  }
}
