package io.gridcast.gateway.outstation;

import java.nio.ByteBuffer;

/**
 * The value of one information object in the monitoring direction.
 *
 * @param qualityBits the bits BL, SB, NT and IV, at their positions in the quality descriptor
 */
public record PointValue(Type type, int address, double value, int qualityBits) {
  public static final int NOT_TOPICAL_BIT = 0x40;
  public static final int INVALID_BIT = 0x80;

  /** The representation of a value. */
  public enum Type {
    SINGLE(1, 30, 1),
    DOUBLE(3, 31, 1),
    BIT_STRING(7, 33, 5),
    FLOAT(13, 36, 5);

    final int untaggedTypeId;
    final int taggedTypeId;
    final int elementBytes;

    Type(int untaggedTypeId, int taggedTypeId, int elementBytes) {
      this.untaggedTypeId = untaggedTypeId;
      this.taggedTypeId = taggedTypeId;
      this.elementBytes = elementBytes;
    }
  }

  /** Creates a value with good quality. */
  public PointValue(Type type, int address, double value) {
    this(type, address, value, 0);
  }

  public PointValue withValue(double newValue) {
    return new PointValue(type, address, newValue, qualityBits);
  }

  public PointValue withQualityBits(int newQualityBits) {
    return new PointValue(type, address, value, newQualityBits);
  }

  void writeElement(ByteBuffer output) {
    switch (type) {
      case SINGLE, DOUBLE -> output.put((byte) ((int) value | qualityBits));
      case BIT_STRING -> output.putInt((int) (long) value).put((byte) qualityBits);
      case FLOAT -> output.putFloat((float) value).put((byte) qualityBits);
    }
  }
}
