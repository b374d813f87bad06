package io.gridcast.wormhole.process;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.tools.AuditParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Appends the audit events that a wormhole prints, leaving out those that an earlier boot wrote. It
 * runs in the launcher.
 */
public final class AuditLog {
  private static final long MAX_FILE_BYTES = 8 << 20;

  private static final int MAX_UNWRITTEN_LINES = 16_384;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final Pattern LINE_PREFIX =
      Pattern.compile(AuditEvent.VERSION + " index=(\\d{1,18}) time_us=(\\d{1,18}) ");

  private final BoundedFile file;
  private final Executor worker;

  /** Lines that wait for a failed write to be repeated. Only the worker uses it. */
  private final Deque<String> unwrittenLines = new ArrayDeque<>();

  private long droppedLineCount;
  private boolean isFailing;
  private long recoveredIndex = -1;
  private long recoveredMicros;

  AuditLog(Path path, Executor worker) {
    this.file = new BoundedFile(path, MAX_FILE_BYTES);
    this.worker = worker;
    try {
      if (Files.exists(path)) {
        recoverLastLine(path);
      }
    } catch (IOException e) {
      System.err.println("cannot recover file=" + path + ", so lines may repeat: " + e);
    }
  }

  /** Older lines are in a file with the suffix ".1". */
  public static Path getFile(Path logDirectory) {
    return logDirectory.resolve("audit.log");
  }

  /**
   * Returns when {@code wormholeOutput} has ended and is written. It never stops reading, since a
   * full pipe would stop the wormhole's snapshots.
   */
  public static void copyEvents(
      InputStream wormholeOutput, Path logDirectory, Consumer<String> onOtherLine) {
    ExecutorService worker =
        Executors.newSingleThreadExecutor(task -> EventLoop.createThread("audit-log", task));
    AuditLog log = new AuditLog(getFile(logDirectory), worker);
    try (BufferedReader lines =
        new BufferedReader(new InputStreamReader(wormholeOutput, StandardCharsets.UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        try {
          log.recordEvent(AuditParser.parseLine(line));
        } catch (IllegalArgumentException notAnEvent) {
          onOtherLine.accept(line);
        }
      }
    } catch (IOException ignored) {
      // Killing the process has closed the pipe.
    }
    CompletableFuture.runAsync(worker::shutdown, worker).join();
  }

  void recordEvent(AuditEvent event) {
    if (event.cellIndex() > recoveredIndex || event.timestampMicros() > recoveredMicros) {
      worker.execute(() -> addLine(event.formatLine()));
    }
  }

  private void addLine(String line) {
    if (unwrittenLines.size() == MAX_UNWRITTEN_LINES) {
      droppedLineCount++;
    } else if (unwrittenLines.add(line) && unwrittenLines.size() == 1) {
      writeLines();
    }
  }

  private void writeLines() {
    try {
      for (; !unwrittenLines.isEmpty(); unwrittenLines.remove()) {
        appendWholeLine(unwrittenLines.element());
      }
    } catch (IOException e) {
      if (!isFailing) {
        System.err.println("cannot append to file=" + file.path() + ", retrying: " + e);
      }
      isFailing = true;
      CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, worker)
          .execute(this::writeLines);
      return;
    }
    if (isFailing) {
      System.err.println(
          "file=%s is written again; droppedLineCount=%s".formatted(file.path(), droppedLineCount));
    }
    isFailing = false;
    droppedLineCount = 0;
  }

  /** A line that a full disk has cut short is removed, so that its repetition can be parsed. */
  private void appendWholeLine(String line) throws IOException {
    file.rotateIfFull();
    try (FileChannel channel =
        FileChannel.open(file.path(), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      long size = channel.size();
      ByteBuffer bytes = StandardCharsets.UTF_8.encode(line + "\n");
      try {
        while (bytes.hasRemaining()) {
          channel.write(bytes);
        }
      } catch (IOException e) {
        channel.truncate(size);
        throw e;
      }
    }
  }

  /** Cuts off a line that a power failure left incomplete. */
  private void recoverLastLine(Path path) throws IOException {
    String text;
    try {
      text = Files.readString(path, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      Path keptPath = Path.of(path + ".unreadable");
      System.err.println("moving file=" + path + " to " + keptPath + ": " + e);
      Files.move(path, keptPath, StandardCopyOption.ATOMIC_MOVE);
      return;
    }
    int endIndex = text.lastIndexOf('\n');
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(endIndex + 1L);
    }
    Matcher lastLine =
        LINE_PREFIX.matcher(text.substring(text.lastIndexOf('\n', endIndex - 1) + 1, endIndex + 1));
    if (lastLine.lookingAt()) { // Otherwise lines repeat.
      recoveredIndex = Long.parseLong(lastLine.group(1));
      recoveredMicros = Long.parseLong(lastLine.group(2));
    }
  }
}
