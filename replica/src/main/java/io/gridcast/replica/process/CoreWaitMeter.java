package io.gridcast.replica.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** Reads how long a thread has been runnable without a core, in nanoseconds. */
final class CoreWaitMeter {
  private static final Path FILE = Path.of("/proc/thread-self/schedstat");

  private CoreWaitMeter() {}

  /** The meter reads 0 on a kernel that keeps no scheduler statistics. */
  static LongSupplier openForThisThread() throws IOException {
    if (!Files.isReadable(FILE)) {
      return () -> 0;
    }
    RandomAccessFile file = new RandomAccessFile(FILE.toFile(), "r");
    byte[] bytes = new byte[80];
    return () -> {
      try {
        file.seek(0);
        String line = new String(bytes, 0, file.read(bytes), StandardCharsets.US_ASCII);
        return Long.parseLong(line.split(" ", -1)[1]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }
}
