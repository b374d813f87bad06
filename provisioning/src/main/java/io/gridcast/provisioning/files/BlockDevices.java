package io.gridcast.provisioning.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the disk below a directory. */
public final class BlockDevices {
  private BlockDevices() {}

  /** Returns MAJOR:MINOR of the disk that holds {@code directory}. Partitions have no limits. */
  public static String findDevice(Path directory) throws IOException {
    Path device = Path.of("/sys/dev/block", getDeviceNumber(directory));
    if (!Files.exists(device)) {
      throw new IOException("directory=" + directory + " is not on a block device");
    }
    boolean isPartition = Files.exists(device.resolve("partition"));
    return Files.readString(device.resolve(isPartition ? "../dev" : "dev")).strip();
  }

  /** Returns MAJOR:MINOR of the file system that holds {@code directory}. */
  public static String getDeviceNumber(Path directory) throws IOException {
    long number = (Long) Files.getAttribute(directory, "unix:dev");
    return ((number >> 8) & 0xfff) + ":" + ((number & 0xff) | ((number >> 12) & 0xfff00));
  }
}
