package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.BlockDevices;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that an fdatasync survives a power failure, as far as the kernel can tell.
 * journal/durable-syncs.md has the reason for each rule.
 */
final class SyncDurability {
  private static final int SYNC_COUNT = 32;

  /** The index in a block device's stat file, since Linux 5.5. */
  private static final int FLUSH_COUNT_FIELD = 15;

  /** The directory that has {@code sys} and {@code proc}. */
  private final Path kernelRoot;

  SyncDurability(Path kernelRoot) {
    this.kernelRoot = kernelRoot;
  }

  /** Returns the failure of the first data directory that does not pass, and its remedy. */
  static Optional<String> findHostFailure(HostBundle bundle) throws IOException {
    Set<Object> checkedDevices = new HashSet<>();
    for (Path directory : StartChecks.listDirectories(bundle, bundle.listDataDirectories())) {
      Path existing = StartChecks.getExistingDirectory(directory);
      Optional<String> failure =
          checkedDevices.add(Files.getAttribute(existing, "unix:dev"))
              ? new SyncDurability(Path.of("/")).findFailure(existing)
              : Optional.empty();
      if (failure.isPresent()) {
        return Optional.of(
            "a sync in directory=%s may not survive a power failure, since %s. Move the directory"
                .formatted(directory, failure.get()));
      }
    }
    return Optional.empty();
  }

  /** Returns why a sync in {@code directory} cannot be shown to be durable. */
  Optional<String> findFailure(Path directory) {
    try {
      checkDirectory(directory);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString());
    }
  }

  private void checkDirectory(Path directory) throws IOException {
    Path device = kernelRoot.resolve("sys/dev/block/" + BlockDevices.getDeviceNumber(directory));
    String name = Files.exists(device) ? device.toRealPath().getFileName().toString() : "-";
    Path ext4Options = kernelRoot.resolve("proc/fs/ext4/" + name + "/options");
    boolean isExt4 = Files.exists(ext4Options);
    if (!isExt4 && !Files.exists(kernelRoot.resolve("sys/fs/xfs/" + name))) {
      throw new IOException(
          "file system type="
              + Files.getFileStore(directory).type()
              + " is not ext4 or XFS on a block device");
    }
    List<Path> disks = new ArrayList<>();
    checkDevice(device, disks);
    if (!isExt4 || !needsFlush(disks.get(0))) {
      return;
    }
    // Unlike /proc/mounts, it also lists the superblock's defaults.
    if (Files.readAllLines(ext4Options).contains("nobarrier")) {
      throw new IOException("device=" + name + " has a write cache, and is mounted with nobarrier");
    }
    if (readAttribute(kernelRoot, "sys/fs/ext4/" + name + "/journal_task").equals("<none>")
        && !doesEachSyncFlush(directory, disks)) {
      throw new IOException(
          "ext4 on device=" + name + " has no journal, and its syncs were not seen to flush");
    }
  }

  /** Checks that a flush passes each layer, and adds their disks to {@code disks}, top first. */
  private void checkDevice(Path device, List<Path> disks) throws IOException {
    Path disk = getDisk(device);
    disks.add(disk);
    List<Path> lowerDevices = FileTrees.listDirectory(disk.resolve("slaves"));
    int firstLowerIndex = disks.size();
    for (Path lower : lowerDevices) {
      checkDevice(lower, disks);
    }
    String backingFile = readAttribute(disk, "loop/backing_file");
    if (!backingFile.isEmpty()) {
      checkDirectory(Objects.requireNonNull(Path.of(backingFile).toRealPath().getParent()));
    }
    if (needsFlush(disk)) {
      return;
    }
    boolean hasCache = !backingFile.isEmpty() || isCacheHidden(disk);
    for (Path lower : disks.subList(firstLowerIndex, disks.size())) {
      hasCache |= needsFlush(lower);
    }
    if (hasCache) {
      throw new IOException(
          "device=" + disk.getFileName() + " has a write cache, but write_cache=write through");
    } else if (lowerDevices.isEmpty() && !Files.exists(disk.resolve("device"))) {
      throw new IOException("device=" + disk.getFileName() + " is virtual, and takes no flush");
    }
  }

  private static Path getDisk(Path device) throws IOException {
    Path realPath = device.toRealPath();
    return Files.exists(realPath.resolve("partition"))
        ? Objects.requireNonNull(realPath.getParent())
        : realPath;
  }

  private static boolean needsFlush(Path disk) throws IOException {
    return !readAttribute(disk, "queue/write_cache").equals("write through");
  }

  /** Writing to write_cache changes only the kernel's view, which then drops all flushes. */
  private static boolean isCacheHidden(Path disk) throws IOException {
    List<Path> drivers = new ArrayList<>(FileTrees.listDirectory(disk.resolve("device/scsi_disk")));
    drivers.add(disk);
    for (Path driver : drivers) {
      if (readAttribute(driver, "cache_type").startsWith("write back")) {
        return true;
      }
    }
    return readAttribute(disk, "queue/fua").equals("1");
  }

  /**
   * Syncs a clean inode, as an overwrite leaves it, so that it works on a full disk too. Other
   * writers' flushes would have to hit every sync.
   */
  private static boolean doesEachSyncFlush(Path directory, List<Path> disks) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      for (int count = 0; count < SYNC_COUNT; count++) {
        long flushCount = countFlushes(disks);
        channel.force(false);
        if (countFlushes(disks) == flushCount) {
          return false;
        }
      }
    }
    return true;
  }

  /** A mapped device counts no flushes, but those below it do. */
  private static long countFlushes(List<Path> disks) throws IOException {
    long flushCount = 0;
    for (Path disk : disks) {
      String[] fields = readAttribute(disk, "stat").split(" +", -1);
      flushCount +=
          fields.length > FLUSH_COUNT_FIELD ? Long.parseLong(fields[FLUSH_COUNT_FIELD]) : 0;
    }
    return flushCount;
  }

  /** Returns an empty string if the attribute is absent. */
  private static String readAttribute(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file) ? Files.readString(file).strip() : "";
  }
}
