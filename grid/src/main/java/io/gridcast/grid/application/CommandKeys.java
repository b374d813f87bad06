package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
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

/** Records each console's latest idempotency keys, with the receipts of their commands. */
final class CommandKeys {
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
      Decoder row = GridFormat.checkVersion(new Decoder(stored));
      Command.Receipt first = new Command.Receipt(row.getLong(), row.getLong(), row.getLong());
      throw new RejectedMessageException(
          Arrays.equals(content, row.getFixedBytes(row.getRemaining()))
              ? KeyedCommand.formatDuplicateReason(first)
              : "the idempotency key was used for a different command, with commandNumber="
                  + first.commandNumber());
    }

    byte[] payload = command.encode();
    transaction.setStreamPayload(payload);
    byte[] result =
        applier.apply(
            new Message(
                message.sender(),
                message.logIndex(),
                message.timestampMicros(),
                message.epochMicros(),
                payload));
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
