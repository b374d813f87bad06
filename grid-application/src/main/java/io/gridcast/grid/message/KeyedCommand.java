package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A command with an idempotency key. The group accepts one command for each key of a console, and
 * answers a repetition with the first one's receipt or refusal. The group stream has the plain
 * command.
 *
 * @param key 1 to {@link #MAX_KEY_BYTES} bytes of UTF-8, without control characters
 */
public record KeyedCommand(String key, Command command)
    implements GridUpdate<KeyedCommand.Receipt> {
  public static final int MAX_KEY_BYTES = 128;

  /** A group retains this many of each console's keys. */
  public static final int RETAINED_KEY_COUNT = 16_384;

  private static final String DUPLICATE_PREFIX = "duplicate key of command ";

  /** The receipt of the key's command, and whether an earlier message has submitted that. */
  public record Receipt(Command.Receipt command, boolean isDuplicate) {}

  public KeyedCommand {
    if (key.isEmpty()) {
      throw new IllegalArgumentException("idempotencyKey is empty");
    }
    GridFormat.checkText("idempotencyKey", key, MAX_KEY_BYTES);
  }

  /** The group rejects a repetition with this reason, so that the group stream omits it. */
  public static String formatDuplicateReason(Command.Receipt first) {
    return DUPLICATE_PREFIX
        + first.commandNumber()
        + "/"
        + first.expiryMicros()
        + "/"
        + first.checksum();
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return new Receipt(command.decodeResult(bytes), false);
  }

  @Override
  public @Nullable Receipt decodeRejection(String reason, long timestampMicros) {
    return parseDuplicateReason(reason);
  }

  static @Nullable Receipt parseDuplicateReason(String reason) {
    if (!reason.startsWith(DUPLICATE_PREFIX)) {
      return null;
    }
    String[] fields = reason.substring(DUPLICATE_PREFIX.length()).split("/", -1);
    return new Receipt(
        new Command.Receipt(
            Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2])),
        true);
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putShortText(RequestType.KEYED_COMMAND.writeHeader(encoder), key).put(command);
  }

  static KeyedCommand readBody(Decoder decoder) {
    String key = GridFormat.getShortText(decoder);
    return new KeyedCommand(key, Command.readNested(decoder));
  }
}
