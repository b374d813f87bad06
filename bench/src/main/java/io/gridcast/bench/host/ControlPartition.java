package io.gridcast.bench.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The files through which the benchmark partitions a wormhole from the control channel. They are
 * beside the wormhole's configuration: one for each active partition, and a count of dropped
 * frames.
 */
record ControlPartition(Path directory) {
  private static final String MARKER_PREFIX = "partition-";
  private static final String COUNT_FILE = "dropped-frames";

  void startPartition(int fault) throws IOException {
    Files.writeString(directory.resolve(MARKER_PREFIX + fault), "");
  }

  void endPartition(int fault) throws IOException {
    Files.deleteIfExists(directory.resolve(MARKER_PREFIX + fault));
  }

  boolean isPartitioned() {
    String[] markers = directory.toFile().list((parent, name) -> name.startsWith(MARKER_PREFIX));
    return markers != null && markers.length > 0;
  }

  long readDroppedCount() throws IOException {
    Path file = directory.resolve(COUNT_FILE);
    return Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
  }

  void writeDroppedCount(long count) throws IOException {
    Path temporaryFile =
        Files.writeString(directory.resolve(COUNT_FILE + ".tmp"), Long.toString(count));
    Files.move(temporaryFile, directory.resolve(COUNT_FILE), StandardCopyOption.ATOMIC_MOVE);
  }
}
