package io.gridcast.bench.disk;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.host.ChildProcesses;
import io.gridcast.host.LaunchOptions;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Puts the state directories of this machine's hosts on devices with the workload's delays and
 * seeded state. A workload that has neither uses the machine's own file system.
 */
public final class HostDisks implements AutoCloseable {
  /** An image is sparse, so its size only has to exceed what the hosts may write. */
  private static final long BASE_VOLUME_BYTES = 256L << 30;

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
   * @param startEpochSeconds at most a day ahead, and equal for all hosts of a cell
   */
  public void prepareHosts(List<HostBundle> hosts, long startEpochSeconds, Consumer<String> log)
      throws IOException {
    if (workload.hasSeededState()) {
      if (workload.extensionJar() != null) {
        throw new BenchException("seeded = true cannot be combined with an extension");
      }
      checkEnvironment("seeded = true", "mkfs.xfs");
      // Files share blocks only within a file system.
      Path volume = dataDirectory.resolve("volume");
      boolean isNew = mountVolume("hosts", volume, hosts.size());
      for (HostBundle host : hosts) {
        Programs.runProgram(
            "mount",
            "--bind",
            FileTrees.createPrivateDirectory(volume.resolve(host.host().name())),
            prepareMountPoint(host.getStateDirectory()));
        mountPoints.push(host.getStateDirectory());
      }
      if (isNew) {
        long startNanos = System.nanoTime();
        long seedEpochMicros =
            TimeUnit.SECONDS.toMicros(startEpochSeconds) - TimeUnit.DAYS.toMicros(1);
        new StateSeeder(workload, volume.resolve("templates")).seedHosts(hosts, seedEpochMicros);
        log.accept("seeded the state in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
      }
    } else if (workload.disk().isDelayed()) {
      checkEnvironment("a delay in [disk]", "mkfs.ext4");
      for (HostBundle host : hosts) {
        mountVolume(host.host().name(), host.getStateDirectory(), 1);
      }
    }
  }

  @Override
  public void close() throws IOException {
    while (!mountPoints.isEmpty()) {
      LoopVolume.unmountPath(mountPoints.pop());
    }
  }

  /** Returns whether it has created the file system. */
  private boolean mountVolume(String name, Path directory, int hostCount) throws IOException {
    Path image = dataDirectory.resolve(name + ".image");
    boolean isNew = !Files.exists(image);
    if (isNew) {
      long stateBytes = workload.topology().groupCount() * workload.getMaxStateBytes();
      LoopVolume.createImage(
          image, BASE_VOLUME_BYTES + 2L * hostCount * stateBytes, workload.hasSeededState());
    }
    LoopVolume.mountImage(image, workload.disk(), prepareMountPoint(directory));
    mountPoints.push(directory);
    FileTrees.createPrivateDirectory(directory);
    return isNew;
  }

  /** A run that was killed has left its mounts. */
  private static Path prepareMountPoint(Path directory) throws IOException {
    String field = " " + directory.toString().replace(" ", "\\040") + " ";
    if (Files.readString(Path.of("/proc/self/mounts")).contains(field)) {
      Programs.runProgram("umount", "--no-canonicalize", directory);
    }
    return FileTrees.createPrivateDirectory(directory);
  }

  private static void checkEnvironment(String key, String program) throws IOException {
    if (!FileTrees.isRoot() || !ChildProcesses.isInstalled(program)) {
      throw new BenchException(key + " needs root, and " + program + " on PATH");
    }
  }
}
