package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;

/**
 * The number or the name of a point within its substation. Numbers sort before names.
 *
 * @param number the point's number, or -1 if it has a name
 * @param name the point's name, or empty if it has a number
 */
public record PointId(int number, String name) implements Encodable {
  public static final int MAX_NAME_BYTES = 128;

  public PointId {
    if (name.isEmpty()) {
      GridFormat.checkIndex("pointNumber", number);
    } else {
      GridFormat.checkRange("pointNumber", number, -1, -1);
      GridFormat.checkText("pointName", name, MAX_NAME_BYTES);
      if (isNumeric(name) || name.startsWith(" ") || name.endsWith(" ")) {
        throw new IllegalArgumentException(
            "pointName='" + name + "' has only digits, or a leading or trailing space");
      }
    }
  }

  public static PointId ofNumber(int number) {
    return new PointId(number, "");
  }

  /**
   * Parses decimal digits as a number, and any other text as a name, both after {@link
   * InputText#normalizeText}. The constructor takes a name exactly as it is.
   */
  public static PointId parse(String text) {
    String stripped = InputText.normalizeText(text);
    if (stripped.isEmpty()) {
      throw new IllegalArgumentException("point is empty; expected a number or a name");
    }
    if (!isNumeric(stripped)) {
      return new PointId(-1, Normalizer.normalize(stripped, Normalizer.Form.NFC));
    }
    try {
      return ofNumber(Integer.parseInt(stripped));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "pointNumber=" + stripped + " exceeds " + Integer.MAX_VALUE, e);
    }
  }

  public boolean hasNumber() {
    return number >= 0;
  }

  public static PointId readFrom(Decoder decoder) {
    int number = decoder.getInt();
    return number >= 0
        ? ofNumber(number)
        : new PointId(number, GridFormat.decodeText(getName(decoder)));
  }

  /** A name is terminated by a zero byte, so that encodings sort as the names do. */
  @Override
  public void writeTo(Encoder encoder) {
    if (hasNumber()) {
      encoder.putInt(number);
    } else {
      putName(encoder, name);
    }
  }

  /** Writes the encoding of the point that has {@code name}. */
  static Encoder putName(Encoder encoder, String name) {
    return encoder.putInt(-1).putFixedBytes(name.getBytes(StandardCharsets.UTF_8)).putByte(0);
  }

  /** An empty name is omitted, so the field that follows must not start with the byte 0xff. */
  static Encoder putOptionalName(Encoder encoder, String name) {
    return name.isEmpty() ? encoder : putName(encoder, name);
  }

  static String readOptionalName(Decoder decoder) {
    return decoder.peekByte() == 0xff ? readName(decoder) : "";
  }

  static String readName(Decoder decoder) {
    PointId point = readFrom(decoder);
    if (point.hasNumber()) {
      throw new MalformedDataException("point=" + point + " is not a name");
    }
    return point.name;
  }

  @Override
  public String toString() {
    return hasNumber() ? Integer.toString(number) : name;
  }

  private static byte[] getName(Decoder decoder) {
    byte[] name = new byte[MAX_NAME_BYTES + 1];
    for (int length = 0; length < name.length; length++) {
      name[length] = (byte) decoder.getByte();
      if (name[length] == 0) {
        return Arrays.copyOf(name, length);
      }
    }
    throw new MalformedDataException("pointNameBytes exceeds " + MAX_NAME_BYTES);
  }

  private static boolean isNumeric(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }
}
