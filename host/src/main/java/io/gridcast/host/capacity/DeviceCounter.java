package io.gridcast.host.capacity;

import io.gridcast.provisioning.files.BlockDevices;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A kernel's count of the bytes that a device has moved. An absent counter has the rate 0. */
final class DeviceCounter {
  private static final int WRITTEN_SECTORS_FIELD = 6;
  private static final int SECTOR_BYTES = 512;

  private final @Nullable Path file;
  private final int fieldIndex;
  private final int unitBytes;
  private long lastCount = Long.MAX_VALUE;
  private long lastNanos;

  DeviceCounter(@Nullable Path file, int fieldIndex, int unitBytes) {
    this.file = file;
    this.fieldIndex = fieldIndex;
    this.unitBytes = unitBytes;
  }

  /** Counts what is written to the disk that holds {@code directory}. */
  static DeviceCounter openDisk(Path directory) {
    try {
      Path file = Path.of("/sys/dev/block", BlockDevices.findDevice(directory), "stat");
      return new DeviceCounter(file, WRITTEN_SECTORS_FIELD, SECTOR_BYTES);
    } catch (IOException noBlockDevice) {
      return new DeviceCounter(null, 0, 0);
    }
  }

  /** Counts what the interface with {@code address} receives. */
  static DeviceCounter openLink(InetAddress address) throws IOException {
    NetworkInterface link = NetworkInterface.getByInetAddress(address);
    return new DeviceCounter(
        link == null ? null : Path.of("/sys/class/net", link.getName(), "statistics/rx_bytes"),
        0,
        1);
  }

  /** Returns the bytes per second since the previous call, or 0 at the first. */
  long sampleRate(long nowNanos) {
    if (file == null) {
      return 0;
    }
    try {
      long count = Long.parseLong(Files.readString(file).strip().split(" +", -1)[fieldIndex]);
      double rate = Math.max(0, count - lastCount) * 1e9 * unitBytes / (nowNanos - lastNanos);
      lastCount = count;
      lastNanos = nowNanos;
      return Math.round(rate);
    } catch (IOException absent) {
      return 0;
    }
  }
}
