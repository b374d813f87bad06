package io.gridcast.replica.process;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the running application call in a mapped file, for the next incarnation. A process that
 * runs out of memory or is killed executes no handler, but its stores remain in the page cache.
 */
final class CallMarker {
  static final String FILE_NAME = "call.marker";

  /** "GCCALL" and the format's version. */
  private static final long HEADER = 0x4743_4341_4c4c_0001L;

  /** One exit during a call can be a coincidence, such as a restart of the host. */
  private static final int MIN_CONSECUTIVE_EXITS = 2;

  private static final int INDEX_OFFSET = 8;
  private static final int ROLE_OFFSET = 16;
  private static final int CLIENT_OFFSET = 20;
  private static final int EXIT_COUNT_OFFSET = 24;
  private static final int VERSION_OFFSET = 28;
  private static final int FILE_BYTES = 32;

  /**
   * One application call.
   *
   * @param logIndex 0 for the check of a subscription, which has no log entry
   * @param sender null for a view
   */
  record Call(long logIndex, @Nullable ClientId sender) {
    String formatLocation() {
      return "index=" + logIndex + " sender=" + (sender == null ? "none" : sender);
    }
  }

  private final ByteBuffer content;
  private final int exitCount;
  private final Call lastCall;
  private final int lastVersionHash;

  private CallMarker(ByteBuffer content) {
    this.content = content;
    exitCount = content.getLong(0) == HEADER ? content.getInt(EXIT_COUNT_OFFSET) : 0;
    int role = content.getInt(ROLE_OFFSET);
    int client = content.getInt(CLIENT_OFFSET);
    boolean hasSender = role >= 0 && role < Role.values().length && client >= 0;
    lastCall =
        new Call(
            Math.max(0, content.getLong(INDEX_OFFSET)),
            hasSender ? new ClientId(Role.values()[role], client) : null);
    lastVersionHash = content.getInt(VERSION_OFFSET);
    content.putLong(0, HEADER);
    clearCall();
  }

  /** Falls back to memory if the file is unusable, since a diagnostic must not prevent a start. */
  static CallMarker open(Path directory) {
    try (FileChannel file =
        FileChannel.open(
            directory.resolve(FILE_NAME),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      if (file.size() < FILE_BYTES) {
        file.write(ByteBuffer.allocate(FILE_BYTES)); // On a full disk, a store to a hole faults.
      }
      return new CallMarker(file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES));
    } catch (IOException unusable) {
      return new CallMarker(ByteBuffer.allocate(FILE_BYTES));
    }
  }

  /**
   * Returns the predecessor's last call, if it was to the version with {@code versionHash}, and
   * consecutive incarnations have ended inside a call.
   */
  Optional<Call> findFatalCall(int versionHash) {
    return exitCount >= MIN_CONSECUTIVE_EXITS && versionHash == lastVersionHash
        ? Optional.of(lastCall)
        : Optional.empty();
  }

  void setCall(Call call, int versionHash) {
    content.putInt(VERSION_OFFSET, versionHash);
    ClientId sender = call.sender();
    content.putLong(INDEX_OFFSET, call.logIndex());
    content.putInt(ROLE_OFFSET, sender == null ? -1 : sender.role().ordinal());
    content.putInt(CLIENT_OFFSET, sender == null ? -1 : sender.index());
    content.putInt(EXIT_COUNT_OFFSET, exitCount + 1);
  }

  void clearCall() {
    content.putInt(EXIT_COUNT_OFFSET, 0);
  }
}
