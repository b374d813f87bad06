package io.gridcast.replica.process;

import io.gridcast.replica.ThreadClock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Reads how long a thread has run, and how long it has been runnable without a core. */
final class CoreWaitMeter implements ThreadClock {
  private static final Path FILE = Path.of("/proc/thread-self/schedstat");

  private final RandomAccessFile file;
  private final LongSupplier busyTime;
  private final byte[] bytes = new byte[80];

  private CoreWaitMeter(RandomAccessFile file, LongSupplier busyTime) {
    this.busyTime = busyTime;
    this.file = file;
  }

  /** The meter reads 0 on a kernel that keeps no scheduler statistics. */
  static ThreadClock openForThisThread(LongSupplier busyTime) throws IOException {
    return Files.isReadable(FILE)
        ? new CoreWaitMeter(new RandomAccessFile(FILE.toFile(), "r"), busyTime)
        : () -> 0;
  }

  @Override
  public long getRunNanos() {
    return readField(0);
  }

  @Override
  public long getWaitNanos() {
    return readField(1);
  }

  @Override
  public long getBusyNanos() {
    return busyTime.getAsLong();
  }

  private long readField(int index) {
    try {
      file.seek(0);
      String line = new String(bytes, 0, file.read(bytes), StandardCharsets.US_ASCII);
      return Long.parseLong(line.split(" ", -1)[index]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
