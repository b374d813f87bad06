package io.gridcast.protocol.log;

import io.gridcast.base.BootClock;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A log whose writers never wait for its reader. One thread writes whole lines from a bounded
 * queue. A full queue drops its oldest lines, and a notice with their count replaces them.
 */
public final class NonBlockingLog extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;
  static final int MAX_LINE_BYTES = 64 << 10;

  /** What is kept for a reader that is too slow for the whole queue at exit. */
  private static final int FINAL_BYTES = 4096;

  private static final long EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final OutputStream sink;
  private final long exitTimeoutNanos;

  // Guarded by this.
  private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
  private final Queue<byte[]> lines = new ArrayDeque<>();
  private int queuedBytes;
  private long droppedLineCount;
  private boolean isBusy;
  private long busySinceNanos;
  private boolean isExiting;
  private long exitStartNanos;

  NonBlockingLog(OutputStream sink, long exitTimeoutNanos) {
    this.sink = sink;
    this.exitTimeoutNanos = exitTimeoutNanos;
    Thread writer = new Thread(this::writeLines, "log");
    writer.setDaemon(true);
    writer.start();
  }

  /** Replaces {@link System#err}. Call it once, at the start of {@code main}. */
  public static NonBlockingLog replaceStandardError() {
    NonBlockingLog log =
        new NonBlockingLog(new FileOutputStream(FileDescriptor.err), EXIT_TIMEOUT_NANOS);
    System.setErr(new PrintStream(log, false, StandardCharsets.UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(log::drainForExit, "log-shutdown"));
    return log;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      partialLine.write(bytes[index]);
      if (bytes[index] == '\n') {
        enqueueLine();
      } else if (partialLine.size() == MAX_LINE_BYTES) {
        partialLine.write('\n');
        enqueueLine();
      }
    }
    if (isExiting) { // Shutdown hooks run concurrently, and the JVM halts after the last one.
      awaitFinalLines();
    }
  }

  /**
   * Waits for the queued lines, so that they precede what the caller prints on another stream. It
   * returns at once if the reader lags by more than 50 ms.
   */
  public synchronized void awaitRecentLines() {
    awaitIdle(busySinceNanos + MAX_LAG_NANOS);
  }

  /** Waits up to 2 s for the queued lines. {@link Runtime#halt} needs an explicit call. */
  public synchronized void drainForExit() {
    isExiting = true;
    exitStartNanos = BootClock.getNanos();
    if (partialLine.size() > 0) {
      enqueueLine();
    }
    awaitFinalLines();
  }

  private void enqueueLine() {
    lines.add(partialLine.toByteArray());
    queuedBytes += partialLine.size();
    partialLine.reset();
    dropOldestLines(MAX_QUEUED_BYTES);
    if (!isBusy) {
      isBusy = true;
      busySinceNanos = BootClock.getNanos();
      notifyAll();
    }
  }

  private void dropOldestLines(int maxBytes) {
    while (queuedBytes > maxBytes && lines.size() > 1) {
      queuedBytes -= lines.remove().length;
      droppedLineCount++;
    }
  }

  /** One timeout covers all lines of a stall, however many the shutdown hooks log. */
  private void awaitFinalLines() {
    long startNanos = Math.max(exitStartNanos, busySinceNanos);
    awaitIdle(startNanos + exitTimeoutNanos / 2);
    dropOldestLines(FINAL_BYTES);
    awaitIdle(startNanos + exitTimeoutNanos);
  }

  private void awaitIdle(long deadlineNanos) {
    try {
      while (isBusy && deadlineNanos - BootClock.getNanos() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeLines() {
    long unreportedCount = 0;
    String separator = "";
    try {
      while (true) {
        byte[] line;
        synchronized (this) {
          line = takeLine();
          unreportedCount += droppedLineCount;
          droppedLineCount = 0;
        }
        try {
          if (unreportedCount > 0) {
            String notice =
                separator
                    + "log: droppedLineCount="
                    + unreportedCount
                    + " because standard error was blocked or not writable\n";
            sink.write(notice.getBytes(StandardCharsets.UTF_8));
            unreportedCount = 0;
            separator = "";
          }
          sink.write(line);
        } catch (IOException e) {
          unreportedCount++;
          separator = "\n"; // A full disk may have taken a part of the line.
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private byte[] takeLine() throws InterruptedException {
    while (lines.isEmpty()) {
      isBusy = false;
      notifyAll();
      wait();
    }
    queuedBytes -= lines.element().length;
    return lines.remove();
  }
}
