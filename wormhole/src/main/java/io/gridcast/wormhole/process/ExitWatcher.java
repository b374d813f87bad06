package io.gridcast.wormhole.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Notices that processes have begun to exit. The kernel frees a process's memory before it closes
 * its sockets, at the process's own priority, which takes up to 400 ms on a busy host. Its size in
 * {@code /proc} is 0 from the start. See journal/crash-detection.md.
 */
final class ExitWatcher {
  private record Watch(FileChannel statistics, Runnable onExit) {}

  private final Queue<Watch> watches = new ConcurrentLinkedQueue<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1);

  /** Does nothing if the process cannot be read; its socket still reports the exit. */
  void watchProcess(long pid, Runnable onExit) {
    try {
      watches.add(new Watch(FileChannel.open(Path.of("/proc/" + pid + "/statm")), onExit));
    } catch (IOException e) {
      System.err.println("wormhole: cannot watch pid=" + pid + ": " + e);
    }
  }

  /** Runs the callback of each process that has begun to exit, once. */
  synchronized void reportExits() {
    watches.removeIf(this::reportIfExiting);
  }

  private boolean reportIfExiting(Watch watch) {
    if (!isExiting(watch.statistics())) {
      return false;
    }
    watch.onExit().run();
    try {
      watch.statistics().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  private boolean isExiting(FileChannel statistics) {
    try {
      return statistics.read(buffer.clear(), 0) == 1 && buffer.get(0) == '0';
    } catch (IOException e) {
      return true; // The process has been reaped.
    }
  }
}
