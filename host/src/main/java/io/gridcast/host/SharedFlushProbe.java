package io.gridcast.host;

import io.gridcast.provisioning.files.BlockDevices;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Checks that an fdatasync of one file makes the direct overwrites of all other files durable.
 * POSIX does not promise that. journal/shared-flush.md has the reasons for each condition.
 */
final class SharedFlushProbe {
  private static final String FILE_NAME = "flush-probe";
  private static final int SYNC_COUNT = 8;

  /** Indexes in a block device's stat file. A mapped device counts a flush as a write. */
  private static final int WRITE_COUNT_FIELD = 4;

  private static final int FLUSH_COUNT_FIELD = 15;

  private SharedFlushProbe() {}

  /** Returns why replicas under {@code directory} cannot rely on a shared flush. */
  static Optional<String> findFailure(Path directory) {
    try {
      String type = Files.getFileStore(directory).type();
      if (!type.equals("ext4")) {
        return Optional.of("file system type=" + type + " is not known to overwrite in place");
      }
      try {
        return probeFile(directory, Path.of("/sys/dev/block", BlockDevices.findDevice(directory)));
      } finally {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
      }
    } catch (IOException | UncheckedIOException e) {
      return Optional.of(e.toString());
    }
  }

  /** {@code device} is the sysfs directory of the device that holds {@code directory}. */
  static Optional<String> probeFile(Path directory, Path device) throws IOException {
    try (DiskFile file = FileSystemDisk.openWritable(directory).openFile(FILE_NAME);
        FileChannel channel = FileChannel.open(directory.resolve(FILE_NAME))) {
      // With data=journal or encryption, ext4 accepts O_DIRECT and writes to the page cache.
      if (!file.writeDirect(0, List.of(ByteBuffer.allocate(DiskFile.BLOCK_BYTES)))
          || channel.map(FileChannel.MapMode.READ_ONLY, 0, DiskFile.BLOCK_BYTES).isLoaded()) {
        return Optional.of("direct writes do not bypass the page cache");
      }
      file.sync();
      long initialCount = countRequests(device);
      for (int count = 0; count < SYNC_COUNT; count++) {
        channel.force(false);
      }
      return countRequests(device) - initialCount >= SYNC_COUNT || isWriteThrough(device)
          ? Optional.empty()
          : Optional.of(
              "fdatasync of an unchanged file does not flush device=" + device.getFileName());
    }
  }

  private static long countRequests(Path device) throws IOException {
    String[] fields = Files.readString(device.resolve("stat")).strip().split(" +", -1);
    return Long.parseLong(fields[WRITE_COUNT_FIELD])
        + (fields.length > FLUSH_COUNT_FIELD ? Long.parseLong(fields[FLUSH_COUNT_FIELD]) : 0);
  }

  private static boolean isWriteThrough(Path device) throws IOException {
    return Files.readString(device.resolve("queue/write_cache")).strip().equals("write through");
  }
}
