package io.gridcast.wormhole.process;

import io.gridcast.wormhole.admin.AuditEvent;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Appends audit events in the background, leaving out those that an earlier boot wrote. */
final class AuditLog {
  private static final long MAX_FILE_BYTES = 8 << 20;

  private final BoundedFile file;
  private final Executor worker;
  private final @Nullable AuditEvent lastOfEarlierBoot;

  AuditLog(Path path, Executor worker) throws IOException {
    this.file = new BoundedFile(path, MAX_FILE_BYTES);
    this.worker = worker;
    lastOfEarlierBoot = Files.exists(path) ? recoverLastEvent(path) : null;
  }

  void recordEvent(AuditEvent event) {
    if (lastOfEarlierBoot == null
        || event.cellIndex() > lastOfEarlierBoot.cellIndex()
        || event.timestampMicros() > lastOfEarlierBoot.timestampMicros()) {
      worker.execute(() -> file.appendLine(event.formatLine()));
    }
  }

  /** Cuts off a line that a power failure left incomplete. */
  private static @Nullable AuditEvent recoverLastEvent(Path path) throws IOException {
    String text;
    try {
      text = Files.readString(path, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      Path keptPath = Path.of(path + ".unreadable");
      System.err.println("wormhole: moving file=" + path + " to " + keptPath + ": " + e);
      Files.move(path, keptPath, StandardCopyOption.ATOMIC_MOVE);
      return null;
    }
    int endIndex = text.lastIndexOf('\n');
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(endIndex + 1L);
    }
    try {
      return endIndex < 0
          ? null
          : AuditEvent.parseLine(
              text.substring(text.lastIndexOf('\n', endIndex - 1) + 1, endIndex));
    } catch (IllegalArgumentException e) {
      return null; // Repeated lines are better than a wormhole that does not start.
    }
  }
}
