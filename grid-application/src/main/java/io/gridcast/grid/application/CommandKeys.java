package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.KeyedCommand;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Records each console's latest idempotency keys, with their commands' receipts or refusals. */
final class CommandKeys {
  /** Marks the row of a refused command, which has the reason in place of a receipt. */
  private static final long NO_COMMAND_NUMBER = 0;

  /** A reply holds no more. */
  private static final int MAX_REASON_CHARS = StateMachine.MAX_UPDATE_RESULT_BYTES / 3;

  private CommandKeys() {}

  /** Passes the plain command to {@code applier}, unless its key has been used. */
  static byte[] applyOnce(
      KeyedCommand keyed,
      Message message,
      Transaction transaction,
      Function<Message, byte[]> applier) {
    if (message.sender().role() != Role.CONSOLE) {
      throw new RejectedMessageException(message.sender() + " may not send a command");
    }
    int console = message.sender().index();
    Command command = keyed.command();
    byte[] key =
        new Encoder(64)
            .putFixedBytes(Table.COMMAND_KEYS.createKey(console))
            .putFixedBytes(keyed.key().getBytes(StandardCharsets.UTF_8))
            .toBytes();
    byte[] content = encodeContent(command);
    byte[] stored = transaction.get(key);
    if (stored != null) {
      throw new RejectedMessageException(describeFirstUse(stored, content));
    }

    byte[] payload = command.encode();
    transaction.setStreamPayload(payload);
    byte[] result;
    try {
      result =
          applier.apply(
              new Message(
                  message.sender(),
                  message.logIndex(),
                  message.timestampMicros(),
                  message.epochMicros(),
                  payload));
    } catch (RejectedMessageException e) {
      // A delayed attempt must not be accepted after the program has seen this refusal.
      String reason = String.valueOf(e.getMessage());
      Encoder row = GridFormat.putVersion(new Encoder(128)).putLong(NO_COMMAND_NUMBER);
      row.putBytes(
          reason
              .substring(0, Math.min(reason.length(), MAX_REASON_CHARS))
              .getBytes(StandardCharsets.UTF_8));
      transaction.put(key, row.putFixedBytes(content).toBytes());
      retainKey(console, key, transaction);
      transaction.keepEffectsOnRejection();
      throw e;
    }
    Command.Receipt receipt = command.decodeResult(result).withChecksumOf(console, command);
    Encoder row = GridFormat.putVersion(new Encoder(64)).putLong(receipt.commandNumber());
    transaction.put(
        key,
        row.putLong(receipt.expiryMicros())
            .putLong(receipt.checksum())
            .putFixedBytes(content)
            .toBytes());
    retainKey(console, key, transaction);
    return result;
  }

  /** Returns the reason for rejecting a command with {@code content}, whose key has that row. */
  private static String describeFirstUse(byte[] stored, byte[] content) {
    Decoder row = GridFormat.checkVersion(new Decoder(stored));
    long commandNumber = row.getLong();
    boolean isRefused = commandNumber == NO_COMMAND_NUMBER;
    String firstAnswer =
        isRefused
            ? new String(row.getBytes(row.getRemaining()), StandardCharsets.UTF_8)
            : KeyedCommand.formatDuplicateReason(
                new Command.Receipt(commandNumber, row.getLong(), row.getLong()));
    return Arrays.equals(content, row.getFixedBytes(row.getRemaining()))
        ? firstAnswer
        : "the idempotency key was used for a different command, "
            + (isRefused ? "which was refused" : "with commandNumber=" + commandNumber);
  }

  private static void retainKey(int console, byte[] key, Transaction transaction) {
    byte[] countKey = Table.COMMAND_KEY_ORDER.createKey(console);
    byte[] stored = transaction.get(countKey);
    long keyCount =
        1 + (stored == null ? 0 : GridFormat.checkVersion(new Decoder(stored)).getLong());
    transaction.put(countKey, GridFormat.putVersion(new Encoder(9)).putLong(keyCount).toBytes());
    byte[] evictedKey =
        Table.COMMAND_KEY_ORDER.putRetained(
            transaction, console, keyCount, key, KeyedCommand.RETAINED_KEY_COUNT);
    if (evictedKey != null) {
      transaction.delete(evictedKey);
    }
  }

  /** Omits the deadline, which differs between attempts, and bounds the attachment's size. */
  private static byte[] encodeContent(Command command) {
    CRC32C checksum = new CRC32C();
    checksum.update(command.attachment());
    byte[] attachment = new Encoder(4).putInt((int) checksum.getValue()).toBytes();
    return command.withDeadline(0).withAttachment(attachment).encode();
  }
}
