package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** A substation that was given another group than its number implies. */
public record SubstationAssignment(int substation, int group) implements Encodable {
  /** Keeps a placement within the metadata of a checkpoint. */
  public static final int MAX_COUNT = 4096;

  static SubstationAssignment readFrom(Decoder decoder) {
    return new SubstationAssignment(
        Varint.readInt(decoder, "substation", Integer.MAX_VALUE),
        Varint.readInt(decoder, "group", Integer.MAX_VALUE));
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(Varint.write(encoder, substation), group);
  }
}
