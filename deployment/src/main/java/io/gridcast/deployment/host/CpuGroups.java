package io.gridcast.deployment.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * The control groups that divide a machine's CPU time, below the caller's own. Each replica has a
 * foreground group with one share, however many processes it starts. A host's replicas share one
 * background group, which runs only on idle CPUs. The sandbox moves the threads between the two.
 * See journal/background-cpu.md. Thread-safe.
 */
final class CpuGroups implements AutoCloseable {
  private static final Path MOUNT_POINT = Path.of("/sys/fs/cgroup");

  private final List<Path> createdGroups = new ArrayList<>();
  private final Map<Integer, String> pathPrefixesByHost = new HashMap<>();

  /** The caller's control group. */
  private record Parent(Path directory, boolean isVersion2) {}

  /**
   * Creates or reuses the groups of a host's replicas. It throws if the caller may not use the CPU
   * controller, or if the kernel is older than 5.15.
   *
   * @param hostId unique on this machine
   * @return the file that moves a process to a foreground group, with the wormhole's placeholder
   *     for the group, and the file that moves a thread to the background group
   */
  synchronized List<String> createGroups(int hostId, List<Integer> groups) throws IOException {
    Parent parent = findParent();
    if (parent.isVersion2) {
      writeSetting(parent.directory.resolve("cgroup.subtree_control"), "+cpu");
    }
    String prefix = parent.directory.resolve("gridcast-" + hostId + "-").toString();
    createGroup(Path.of(prefix + "background"), parent);
    writeSetting(Path.of(prefix + "background", "cpu.idle"), "1");
    for (int group : groups) {
      createGroup(Path.of(prefix + group), parent);
    }
    pathPrefixesByHost.put(hostId, prefix);
    String threadFile = parent.isVersion2 ? "/cgroup.threads" : "/tasks";
    return List.of(prefix + "{group}/cgroup.procs", prefix + "background" + threadFile);
  }

  /** Returns the {@code cpu.idle} file of each replica's foreground group, if the host has them. */
  synchronized Optional<IntFunction<Path>> findIdleFiles(int hostId) {
    return Optional.ofNullable(pathPrefixesByHost.get(hostId))
        .map(prefix -> group -> Path.of(prefix + group, "cpu.idle"));
  }

  /** Removes the groups. The kernel keeps one that still has a thread. */
  @Override
  public synchronized void close() {
    createdGroups.forEach(group -> group.toFile().delete());
    createdGroups.clear();
  }

  private void createGroup(Path group, Parent parent) throws IOException {
    createdGroups.add(Files.isDirectory(group) ? group : Files.createDirectory(group));
    if (parent.isVersion2) {
      writeSetting(group.resolve("cgroup.type"), "threaded");
    }
  }

  static void writeSetting(Path file, String value) throws IOException {
    try {
      Files.writeString(file, value, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new IOException("cannot write " + value + " to " + file + ": " + e.getMessage(), e);
    }
  }

  /** A line is {@code ID:CONTROLLERS:PATH}. That of version 2 is last, and names no controller. */
  private static Parent findParent() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
      String[] fields = line.split(":/?", 3);
      if (fields[1].isEmpty()) {
        return new Parent(MOUNT_POINT.resolve(fields[2]), true);
      } else if (List.of(fields[1].split(",", -1)).contains("cpu")) {
        return new Parent(MOUNT_POINT.resolve("cpu").resolve(fields[2]), false);
      }
    }
    throw new IOException("the kernel has no CPU controller");
  }
}
