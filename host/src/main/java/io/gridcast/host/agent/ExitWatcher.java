package io.gridcast.host.agent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Notices that processes are about to exit. A killed process waits for a CPU and frees its memory
 * before its sockets close, which takes up to 400 ms on a busy host. Its status in {@code /proc}
 * shows the kill at once. See journal/crash-detection.md.
 */
final class ExitWatcher {
  private static final String MEMORY_FIELD = "\nVmSize:";
  private static final String PENDING_FIELD = "\nSigPnd:\t";

  /** Of the 16 hexadecimal digits of a signal mask, this one has SIGKILL as its lowest bit. */
  private static final int SIGKILL_DIGIT_INDEX = 13;

  private record Watch(FileChannel status, Runnable onExit) {}

  private final Queue<Watch> watches = new ConcurrentLinkedQueue<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(4096);

  /** Does nothing if the process cannot be read; its socket still reports the exit. */
  void watchProcess(long pid, Runnable onExit) {
    try {
      watches.add(new Watch(FileChannel.open(Path.of("/proc/" + pid + "/status")), onExit));
    } catch (IOException e) {
      System.err.println("agent: cannot watch pid=" + pid + ": " + e);
    }
  }

  /** Runs the callback of each process that has begun to exit, once. */
  synchronized void reportExits() {
    watches.removeIf(this::reportIfExiting);
  }

  synchronized void close() throws IOException {
    for (Watch watch : watches) {
      watch.status().close();
    }
    watches.clear();
  }

  private boolean reportIfExiting(Watch watch) {
    if (!isExiting(watch.status())) {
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
      int length = Math.max(0, status.read(buffer.clear(), 0));
      return isExiting(new String(buffer.array(), 0, length, StandardCharsets.ISO_8859_1));
    } catch (IOException e) {
      return true; // The process has been reaped.
    }
  }

  /**
   * A fatal signal, or an exit call on another thread, leaves SIGKILL pending for the first thread.
   * Once that thread has run, it has no memory.
   */
  static boolean isExiting(String status) {
    int fieldOffset = status.indexOf(PENDING_FIELD);
    int digitOffset = fieldOffset + PENDING_FIELD.length() + SIGKILL_DIGIT_INDEX;
    return fieldOffset >= 0
        && digitOffset < status.length()
        && (Character.digit(status.charAt(digitOffset), 16) % 2 == 1
            || !status.contains(MEMORY_FIELD));
  }
}
