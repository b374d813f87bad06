package io.gridcast.bench.disk;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.Programs;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.host.LaunchOptions;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Puts the state directories of this machine's hosts on devices with the workload's delays and
 * seeded state. A workload that has neither uses the machine's own file system.
 */
public final class HostDisks implements AutoCloseable {
  /** An image is sparse, so its size only has to exceed what the hosts may write. */
  private static final long BASE_VOLUME_BYTES = 256L << 30;

  /** A run stops when only this fraction of the initially free space remains. */
  private static final int RESERVE_DIVISOR = 4;

  private static final long SPACE_CHECK_INTERVAL_MILLIS = 500;

  private final Timer spaceWatcher = new Timer("bench-free-space", true);
  private final Workload workload;
  private final Path dataDirectory;
  private final Deque<Path> mountPoints = new ArrayDeque<>();

  public HostDisks(Workload workload, Path dataDirectory) {
    this.workload = workload;
    this.dataDirectory = dataDirectory;
  }

  /**
   * Returns {@code options} with {@link SeededReplicaMain}, if {@code workload} has seeded state.
   */
  public static LaunchOptions adaptOptions(LaunchOptions options, Workload workload) {
    if (!workload.hasSeededState()) {
      return options;
    }
    List<Path> classPath = new ArrayList<>(options.extraClassPath());
    classPath.add(Jars.locateClass(SeededReplicaMain.class.getName()));
    List<String> jvmOptions = new ArrayList<>(options.extraJvmOptions());
    jvmOptions.add(
        "-D" + SeededReplicaMain.GROUP_COUNT_PROPERTY + "=" + workload.topology().groupCount());
    jvmOptions.add(
        "-D"
            + SeededReplicaMain.HOSTILE_PROPERTY
            + "="
            + workload.hasFault(FaultKind::needsInstrumentedReplica));
    return new LaunchOptions(
        options.wormholeMainClass(),
        SeededReplicaMain.class.getName(),
        classPath.stream().distinct().toList(),
        jvmOptions,
        options.restartWormhole(),
        options.log());
  }

  /** Returns the time that the first start may take to verify the seeded state, at 128 MiB/s. */
  public static Duration getVerificationTimeout(Workload workload) {
    long stateBytes = workload.topology().groupCount() * workload.getMaxStateBytes();
    return Duration.ofSeconds(workload.hasSeededState() ? stateBytes >> 27 : 0);
  }

  /**
   * Mounts the devices before {@code hosts} are opened. A resumed run keeps their content.
   *
   * @param wormholes the bundles with the wormholes of {@code hosts}, or none if those are on other
   *     machines. A separate one shares its host's device.
   * @param startEpochSeconds at most a day ahead, and equal for all hosts of a cell
   */
  public void prepareHosts(
      List<HostBundle> hosts,
      List<HostBundle> wormholes,
      long startEpochSeconds,
      Consumer<String> log)
      throws IOException {
    if (workload.hasSeededState() || workload.disk().isDelayed()) {
      watchFreeSpace(log);
    }
    if (workload.hasSeededState()) {
      if (workload.extensionJar() != null) {
        throw new BenchException("seeded = true cannot be combined with an extension");
      }
      Programs.checkEnvironment("seeded = true", "mkfs.xfs");
      prepareSeededHosts(hosts, wormholes, startEpochSeconds, log);
    } else if (workload.disk().isDelayed()) {
      Programs.checkEnvironment("a delay in [disk]", "mkfs.ext4");
      for (HostBundle host : hosts) {
        Path image = dataDirectory.resolve(host.host().name() + ".image");
        createImageIfAbsent(image);
        mountState(host, image, image, workload.disk());
      }
      linkWormholes(hosts, wormholes);
    }
  }

  @Override
  public void close() throws IOException {
    spaceWatcher.cancel();
    while (!mountPoints.isEmpty()) {
      LoopVolume.unmountPath(mountPoints.pop());
    }
  }

  /**
   * The hosts of one machine each get a device of their own over one image. On a common device,
   * their syncs would wait for each other's flushes and reads.
   */
  private void prepareSeededHosts(
      List<HostBundle> hosts,
      List<HostBundle> wormholes,
      long startEpochSeconds,
      Consumer<String> log)
      throws IOException {
    Path image = dataDirectory.resolve("seeded.image");
    boolean isNew = createImageIfAbsent(image);
    long startNanos = System.nanoTime();
    StateSeeder seeder = new StateSeeder(workload, hosts.get(0));
    if (isNew) {
      mountState(hosts.get(0), image, image, new Workload.Disk(0, 0, 0));
      seeder.seedShards();
      Programs.runProgram("umount", mountPoints.element()); // It waits until the image is complete.
      mountPoints.pop();
    }
    for (HostBundle host : hosts) {
      Path overlay =
          hosts.size() == 1 ? image : dataDirectory.resolve(host.host().name() + ".overlay");
      mountState(host, image, overlay, workload.disk());
    }
    linkWormholes(hosts, wormholes);
    for (HostBundle wormhole : isNew ? wormholes : List.<HostBundle>of()) {
      seeder.writeCellLog(
          wormhole, TimeUnit.SECONDS.toMicros(startEpochSeconds) - TimeUnit.DAYS.toMicros(1));
    }
    log.accept("seeded the state in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
  }

  private static void linkWormholes(List<HostBundle> hosts, List<HostBundle> wormholes)
      throws IOException {
    for (int index = 0; index < wormholes.size(); index++) {
      Path link = wormholes.get(index).getStateDirectory();
      Path hostState = hosts.get(index).getStateDirectory();
      if (!link.equals(hostState) && !Files.isSymbolicLink(link)) {
        Files.createSymbolicLink(
            link, FileTrees.createPrivateDirectory(hostState.resolve("separate-wormhole")));
      }
    }
  }

  /** Returns whether it has created the file system. */
  private boolean createImageIfAbsent(Path image) throws IOException {
    boolean isNew = !Files.exists(image);
    if (isNew) {
      long stateBytes = workload.topology().groupCount() * workload.getMaxStateBytes();
      LoopVolume.createImage(image, BASE_VOLUME_BYTES + stateBytes, workload.hasSeededState());
    }
    return isNew;
  }

  /**
   * The images are larger than the disk that holds them, and a replica that cannot reuse its files
   * writes a whole shard. Exiting runs the cleanup, which deletes them.
   */
  private void watchFreeSpace(Consumer<String> log) {
    File directory = dataDirectory.toFile();
    long reserveBytes = directory.getUsableSpace() / RESERVE_DIVISOR;
    TimerTask check =
        new TimerTask() {
          @Override
          public void run() {
            long freeBytes = directory.getUsableSpace();
            if (freeBytes < reserveBytes) {
              log.accept(
                  "directory=%s has freeBytes=%d, below reserveBytes=%d"
                      .formatted(directory, freeBytes, reserveBytes));
              Runtime.getRuntime().exit(2);
            }
          }
        };
    spaceWatcher.schedule(check, 0, SPACE_CHECK_INTERVAL_MILLIS);
  }

  private void mountState(HostBundle host, Path image, Path overlay, Workload.Disk delays)
      throws IOException {
    Path directory = prepareMountPoint(host.getStateDirectory());
    LoopVolume.mountImage(image, overlay, delays, directory);
    mountPoints.push(directory);
    FileTrees.createPrivateDirectory(directory);
  }

  /** A run that was killed has left its mounts. */
  private static Path prepareMountPoint(Path directory) throws IOException {
    String field = " " + directory.toString().replace(" ", "\\040") + " ";
    if (Files.readString(Path.of("/proc/self/mounts")).contains(field)) {
      Programs.runProgram("umount", "--no-canonicalize", directory);
    }
    return FileTrees.createPrivateDirectory(directory);
  }
}
