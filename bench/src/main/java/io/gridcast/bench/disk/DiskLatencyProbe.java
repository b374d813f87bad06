package io.gridcast.bench.disk;

import io.gridcast.bench.result.HostRecord;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.FileSystemDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures the median latencies of the device that holds a directory. */
public final class DiskLatencyProbe {
  private static final String FILE_NAME = "latency-probe";
  private static final int MAX_SAMPLE_COUNT = 31;
  private static final long MAX_PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private DiskLatencyProbe() {}

  /** Times an uncached read of one block, and an overwrite of it with a sync. */
  public static HostRecord.DiskLatency measureLatency(int host, Path directory) {
    Disk disk = FileSystemDisk.openWritable(directory);
    byte[] block = new byte[DiskFile.BLOCK_BYTES];
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      double syncMillis =
          measureMedianMillis(
              () -> {
                file.write(0, block, 0, block.length);
                file.sync();
              });
      double readMillis = measureMedianMillis(() -> file.readDirect(0, ByteBuffer.wrap(block)));
      return new HostRecord.DiskLatency(host, readMillis, syncMillis);
    } finally {
      disk.deleteFile(FILE_NAME);
    }
  }

  private static double measureMedianMillis(Runnable operation) {
    operation.run(); // The first one allocates the block, or opens a descriptor.
    List<Long> sampleNanos = new ArrayList<>();
    long endNanos = System.nanoTime() + MAX_PHASE_NANOS;
    do {
      long startNanos = System.nanoTime();
      operation.run();
      sampleNanos.add(System.nanoTime() - startNanos);
    } while (sampleNanos.size() < MAX_SAMPLE_COUNT && System.nanoTime() - endNanos < 0);
    Collections.sort(sampleNanos);
    return TimeUnit.NANOSECONDS.toMicros(sampleNanos.get(sampleNanos.size() / 2)) / 1000.0;
  }
}
