package io.gridcast.grid.message;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The parts that all encodings of the grid application share. */
public final class GridFormat {
  /** The first byte of every message, result, event and stored value. */
  public static final int VERSION = 1;

  public static final int MAX_ATTACHMENT_BYTES = 64 * 1024;
  static final byte[] NO_BYTES = new byte[0];

  private GridFormat() {}

  /** Reads one value that spans {@code bytes}, or throws {@link MalformedDataException}. */
  public static <T> T decode(byte[] bytes, Function<Decoder, T> reader) {
    try {
      return Decoder.decode(bytes, reader);
    } catch (IllegalArgumentException e) { // From the validation in a constructor.
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
  }

  public static Encoder putVersion(Encoder encoder) {
    return encoder.putByte(VERSION);
  }

  /** Reads the version byte and returns {@code decoder}. */
  public static Decoder checkVersion(Decoder decoder) {
    decoder.expectVersion("grid format", VERSION);
    return decoder;
  }

  /** Reads the index of a substation or console. */
  public static int getIndex(Decoder decoder) {
    return decoder.getBoundedInt("clientIndex", Integer.MAX_VALUE);
  }

  public static Encoder putClient(Encoder encoder, ClientId client) {
    return encoder.putEnum(client.role()).putInt(client.index());
  }

  public static ClientId getClient(Decoder decoder) {
    return new ClientId(decoder.getEnum(Role.values()), getIndex(decoder));
  }

  static String getUnit(Decoder decoder) {
    String unit = getShortText(decoder);
    checkText("unit", unit, PointDefinition.MAX_UNIT_BYTES);
    return unit;
  }

  static Encoder putDouble(Encoder encoder, double value) {
    return encoder.putLong(Double.doubleToLongBits(value));
  }

  static double getDouble(Decoder decoder) {
    return Double.longBitsToDouble(decoder.getLong());
  }

  /** Reads an optional number that is present. Zero is encoded by omission, so it is refused. */
  static long getFlaggedCounter(Decoder decoder, String name) {
    long value = decoder.getCounter();
    checkRange(name, value, 1, 1L << 62);
    return value;
  }

  /** A command's checksum ends its claim or result, and is omitted if it is 0. */
  static void putChecksum(Encoder encoder, long checksum) {
    if (checksum != 0) {
      encoder.putInt((int) checksum);
    }
  }

  static long getChecksum(Decoder decoder) {
    if (decoder.getRemaining() == 0) {
      return 0;
    }
    long checksum = Integer.toUnsignedLong(decoder.getInt());
    checkRange("checksum", checksum, 1, 0xffffffffL);
    return checksum;
  }

  /**
   * The flag {@link CommandReference#hasAddedIdentity} follows a checksum, and only if it is set.
   */
  static void putAddedIdentityFlag(Encoder encoder, boolean hasAddedIdentity) {
    if (hasAddedIdentity) {
      encoder.putByte(1);
    }
  }

  static boolean getAddedIdentityFlag(Decoder decoder) {
    if (decoder.getRemaining() == 0) {
      return false;
    }
    checkRange("hasAddedIdentity", decoder.getByte(), 1, 1);
    return true;
  }

  /** An attachment has no length prefix: it extends to the end of the message. */
  static byte[] getAttachment(Decoder decoder) {
    return decoder.getFixedBytes(decoder.getRemaining());
  }

  public static Encoder putOptional(Encoder encoder, @Nullable Encodable value) {
    return value == null ? encoder.putBoolean(false) : encoder.putBoolean(true).put(value);
  }

  /** Writes text of at most 255 bytes. */
  static Encoder putShortText(Encoder encoder, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return encoder.putByte(bytes.length).putFixedBytes(bytes);
  }

  static String getShortText(Decoder decoder) {
    return decodeText(decoder.getFixedBytes(decoder.getByte()));
  }

  /** An empty refusal is encoded by omission. */
  public static void putRefusal(Encoder encoder, String refusal) {
    if (!refusal.isEmpty()) {
      encoder.putBytes(refusal.getBytes(StandardCharsets.UTF_8));
    }
  }

  public static String getRefusal(Decoder decoder) {
    String refusal = decodeText(decoder.getBytes(CommandResult.MAX_DETAIL_BYTES));
    checkRange("refusalLength", refusal.length(), 1, CommandResult.MAX_DETAIL_BYTES);
    return refusal;
  }

  static String decodeText(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    // Malformed input decodes to the replacement character.
    if (text.indexOf(0xfffd) >= 0 && !Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes)) {
      throw new MalformedDataException("text is not valid UTF-8");
    }
    return text;
  }

  /** Refuses control characters, so that the text is safe to print on a terminal. */
  static void checkText(String name, String text, int maxBytes) {
    if (text.length() > maxBytes / 3) { // No char takes more bytes.
      checkRange(name + "Bytes", text.getBytes(StandardCharsets.UTF_8).length, 0, maxBytes);
    }
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (isUnprintable(codePoint)) {
        throw new IllegalArgumentException(
            name + " contains a control character or invalid Unicode");
      }
      index += Character.charCount(codePoint);
    }
  }

  static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(name + "=" + value + " is outside " + min + ".." + max);
    }
  }

  static void checkCounter(String name, long value) {
    checkRange(name, value, 0, 1L << 62);
  }

  static void checkIndex(String name, int value) {
    checkRange(name, value, 0, Integer.MAX_VALUE);
  }

  static void checkFinite(double value) {
    if (!Double.isFinite(value)) {
      throw new IllegalArgumentException("value=" + value + " is not a finite number");
    }
  }

  static void checkAttachment(byte[] attachment) {
    checkRange("attachmentBytes", attachment.length, 0, MAX_ATTACHMENT_BYTES);
  }

  // Fixed ranges only: Unicode tables differ between JDK versions, and replicas must agree.
  private static boolean isUnprintable(int codePoint) {
    return Character.isISOControl(codePoint)
        || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE);
  }
}
