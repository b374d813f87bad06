package io.gridcast.wormhole.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A log file that is renamed with the suffix ".1" when it is full, replacing the one before. */
public record BoundedFile(Path path, long maxBytes) {
  /** A failure is reported and survived: ordering and rebuilds matter more than their log. */
  public void appendBytes(byte[] bytes) {
    try {
      rotateIfFull();
      Files.write(path, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      System.err.println("cannot append to file=" + path + ": " + e);
    }
  }

  public void appendLine(String line) {
    appendBytes((line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  void rotateIfFull() throws IOException {
    if (Files.exists(path) && Files.size(path) >= maxBytes) {
      Files.move(path, Path.of(path + ".1"), StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
