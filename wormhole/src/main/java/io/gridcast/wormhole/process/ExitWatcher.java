package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Notices that processes are about to exit. A killed process waits for a CPU and frees its memory
 * before its sockets close, which takes up to 400 ms on a busy host. Its status in {@code /proc}
 * shows the kill at once. See journal/crash-detection.md.
 */
final class ExitWatcher {
  private static final byte[] MEMORY_FIELD = "\nVmSize:".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] PENDING_FIELD = "\nSigPnd:\t".getBytes(StandardCharsets.US_ASCII);

  /** Of the 16 hexadecimal digits of a signal mask, this one has SIGKILL as its lowest bit. */
  private static final int SIGKILL_DIGIT_INDEX = 13;

  /**
   * A read of the status takes 18 µs, so a process that made a call within this time is skipped.
   */
  private static final long RECENT_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private record Watch(FileChannel status, LongSupplier heardAtNanos, Runnable onExit) {}

  private final Queue<Watch> watches = new ConcurrentLinkedQueue<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(4096);

  /** Does nothing if the process cannot be read; its socket still reports the exit. */
  void watchProcess(long pid, LongSupplier heardAtNanos, Runnable onExit) {
    try {
      watches.add(
          new Watch(FileChannel.open(Path.of("/proc/" + pid + "/status")), heardAtNanos, onExit));
    } catch (IOException e) {
      System.err.println("wormhole: cannot watch pid=" + pid + ": " + e);
    }
  }

  /** Runs the callback of each process that has begun to exit, once. */
  synchronized void reportExits() {
    watches.removeIf(this::reportIfExiting);
  }

  private boolean reportIfExiting(Watch watch) {
    if (watch.heardAtNanos().getAsLong() > BootClock.getNanos() - RECENT_CALL_NANOS
        || !isExiting(watch.status())) {
      return false;
    }
    watch.onExit().run();
    try {
      watch.status().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  private boolean isExiting(FileChannel status) {
    try {
      return isExiting(buffer.array(), status.read(buffer.clear(), 0));
    } catch (IOException e) {
      return true; // The process has been reaped.
    }
  }

  /**
   * A fatal signal, or an exit call on another thread, leaves SIGKILL pending for the first thread.
   * Once that thread has run, it has no memory.
   */
  static boolean isExiting(byte[] status, int length) {
    int maskOffset = findValue(status, length - SIGKILL_DIGIT_INDEX - 1, PENDING_FIELD);
    return maskOffset >= 0
        && (Character.digit(status[maskOffset + SIGKILL_DIGIT_INDEX], 16) % 2 == 1
            || findValue(status, length, MEMORY_FIELD) < 0);
  }

  /** Returns the offset after {@code field}, or -1. It allocates nothing, since it runs often. */
  private static int findValue(byte[] status, int length, byte[] field) {
    for (int start = 0, end = field.length; end <= length; start++, end++) {
      if (status[start] == field[0] && Arrays.equals(status, start, end, field, 0, field.length)) {
        return end;
      }
    }
    return -1;
  }
}
