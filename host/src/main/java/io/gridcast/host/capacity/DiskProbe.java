package io.gridcast.host.capacity;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** Measures how fast a disk stores incompressible data. */
final class DiskProbe {
  private static final Duration MAX_DURATION = Duration.ofMillis(250);
  private static final long MAX_FILE_BYTES = 256 << 20;
  private static final int WRITE_BYTES = 4 << 20;
  private static final int ALIGNMENT_BYTES = 1 << 16;

  private static final Duration MAX_RESULT_AGE = Duration.ofMinutes(1);
  private static final Map<Object, Result> RESULTS_BY_DEVICE = new HashMap<>();

  private record Result(long bytesPerSecond, long expiryNanos) {}

  private DiskProbe() {}

  /** Like {@link #measureWriteRate}, but hosts that share a process and a disk share one probe. */
  static synchronized long getRecentWriteRate(Path directory) throws IOException {
    Object device = Files.getAttribute(directory, "unix:dev");
    Result result = RESULTS_BY_DEVICE.get(device);
    if (result == null || result.expiryNanos < BootClock.getNanos()) {
      result =
          new Result(measureWriteRate(directory), BootClock.getNanos() + MAX_RESULT_AGE.toNanos());
      RESULTS_BY_DEVICE.put(device, result);
    }
    return result.bytesPerSecond;
  }

  /** Returns the bytes per second that a temporary file in {@code directory} takes, synced. */
  static long measureWriteRate(Path directory) throws IOException {
    long maxBytes = Math.min(MAX_FILE_BYTES, directory.toFile().getUsableSpace() / 4);
    if (maxBytes < WRITE_BYTES) {
      throw new IOException("directory=" + directory + " has too little free space for a probe");
    }
    ByteBuffer data =
        ByteBuffer.allocateDirect(WRITE_BYTES + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
    SplittableRandom random = new SplittableRandom();
    while (data.hasRemaining()) {
      data.putLong(random.nextLong());
    }
    Path file = directory.resolve("rate-probe");
    try (FileChannel channel = openFile(file)) {
      Files.delete(file);
      long startNanos = BootClock.getNanos();
      long byteCount = 0;
      do {
        byteCount += channel.write(data.clear());
      } while (byteCount < maxBytes && BootClock.getNanos() - startNanos < MAX_DURATION.toNanos());
      channel.force(false);
      return Math.round(byteCount * 1e9 / (BootClock.getNanos() - startNanos));
    }
  }

  /** Bypasses the page cache where the file system allows that, as a state transfer does. */
  private static FileChannel openFile(Path file) throws IOException {
    Files.write(file, new byte[0]);
    try {
      // javac warns about a plain reference to this class.
      Object direct =
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      return FileChannel.open(file, StandardOpenOption.WRITE, (OpenOption) direct);
    } catch (ReflectiveOperationException
        | IOException
        | UnsupportedOperationException noDirectIo) {
      return FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    }
  }
}
