package io.gridcast.bench.disk;

import static io.gridcast.bench.Programs.runProgram;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.workload.Workload;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/**
 * A file system in a sparse image. Unmounting it also releases its loop device and ends its FUSE
 * server, since nothing else refers to them.
 */
final class LoopVolume {
  /**
   * The server inherits the descriptor that mount(2) was given. The line says that it is mounted.
   * The server is detached, so that an interrupted run can still save its logs.
   */
  private static final String SERVER_SCRIPT =
      """
      exec 0<>/dev/fuse &&
        mount -ic -t fuse -o fd=0,rootmode=100000,user_id=0,group_id=0 gridcast-bench "$1" &&
        shift && echo && setsid --fork nice -n -39 "$@"
      """;

  private LoopVolume() {}

  /** Only XFS shares blocks between files. Otherwise it is ext4, which hosts usually have. */
  static void createImage(Path image, long byteCount, boolean sharesBlocks) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
      file.setLength(byteCount);
    }
    if (sharesBlocks) {
      runProgram("mkfs.xfs", "-qK", "-m", "reflink=1", "-s", "size=4096", "-l", "size=256m", image);
    } else {
      runProgram("mkfs.ext4", "-qF", "-b", 4096, "-T", "largefile", "-J", "size=128", image);
    }
  }

  /**
   * Writes go to {@code overlay}, which is {@code image} itself unless several devices share that.
   */
  static void mountImage(Path image, Path overlay, Workload.Disk delays, Path directory)
      throws IOException {
    if (!delays.isDelayed() && overlay.equals(image)) {
      mountLoopDevice(image, directory);
      return;
    }
    Files.write(overlay, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    Path delayedImage = Files.write(Path.of(overlay + ".delayed"), new byte[0]);
    startServer(image, overlay, delays, delayedImage);
    try {
      mountLoopDevice(delayedImage, directory);
    } finally {
      unmountPath(delayedImage);
    }
  }

  /** Detaches the file system at once. The kernel releases it when its last user has ended. */
  static void unmountPath(Path path) throws IOException {
    runProgram("umount", "--lazy", "--no-canonicalize", path);
  }

  /** Direct I/O keeps a second page cache from answering for the device. */
  private static void mountLoopDevice(Path file, Path directory) throws IOException {
    String device =
        runProgram(
            "losetup",
            "--find",
            "--show",
            "--direct-io=on",
            "--sector-size",
            OverlayImage.SECTOR_BYTES,
            file);
    try {
      // ext4 would otherwise zero its inode tables during the run. XFS refuses a second equal UUID.
      boolean isExt4 =
          runProgram("blkid", "-p", "-o", "value", "-s", "TYPE", device).equals("ext4");
      runProgram(
          "mount",
          "-o",
          isExt4 ? "noinit_itable" : "nouuid",
          device,
          FileTrees.createPrivateDirectory(directory));
    } finally {
      runProgram("losetup", "--detach", device); // It takes effect when the device is unused.
    }
  }

  private static void startServer(Path image, Path overlay, Workload.Disk delays, Path delayedImage)
      throws IOException {
    String mainClass = DelayedImageMain.class.getName();
    Process server =
        new ProcessBuilder(
                "bash",
                "-c",
                SERVER_SCRIPT,
                "delayed-image",
                delayedImage.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmx512m",
                "-XX:MaxDirectMemorySize=128m",
                "-cp",
                Jars.locateClass(mainClass).toString(),
                mainClass,
                image.toString(),
                overlay.toString(),
                formatNanos(delays.readDelayMillis()),
                formatNanos(delays.syncDelayMillis()),
                formatNanos(
                    delays.operationsPerSecond() > 0 ? 1000 / delays.operationsPerSecond() : 0))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (server.getInputStream().read() < 0) {
      throw new BenchException("this workload's disks need FUSE, but /dev/fuse cannot be mounted");
    }
  }

  private static String formatNanos(double millis) {
    return Long.toString(Math.round(millis * TimeUnit.MILLISECONDS.toNanos(1)));
  }
}
