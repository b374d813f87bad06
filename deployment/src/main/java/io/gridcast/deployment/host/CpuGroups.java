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

/**
 * The control groups that divide a machine's CPU time, below the caller's own. Each replica has a
 * foreground group with one share, however many processes it starts. A host's replicas share one
 * background group with half a share. The sandbox moves a joiner between the two. No group is idle:
 * a starved thread can hold a kernel lock that others need. See journal/background-cpu.md.
 * Thread-safe.
 */
final class CpuGroups implements AutoCloseable {
  private static final double BACKGROUND_SHARE = 0.5;
  private static final Path MOUNT_POINT = Path.of("/sys/fs/cgroup");

  private final List<Path> createdGroups = new ArrayList<>();
  private final Map<Integer, ShareSetter> settersByHost = new HashMap<>();

  /** Gives the replica of {@code group} a fraction of one share. */
  interface ShareSetter {
    void setShare(int group, double fraction) throws IOException;
  }

  /** The caller's control group. */
  private record Parent(Path directory, boolean isVersion2) {}

  /**
   * Creates or reuses the groups of a host's replicas. It throws if the caller may not use the CPU
   * controller.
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
    writeShare(Path.of(prefix + "background"), parent, BACKGROUND_SHARE);
    ShareSetter setter = (group, fraction) -> writeShare(Path.of(prefix + group), parent, fraction);
    for (int group : groups) {
      createGroup(Path.of(prefix + group), parent);
      setter.setShare(group, 1);
    }
    settersByHost.put(hostId, setter);
    String threadFile = parent.isVersion2 ? "/cgroup.threads" : "/tasks";
    return List.of(prefix + "{group}/cgroup.procs", prefix + "background" + threadFile);
  }

  synchronized Optional<ShareSetter> findShareSetter(int hostId) {
    return Optional.ofNullable(settersByHost.get(hostId));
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

  private static void writeShare(Path group, Parent parent, double fraction) throws IOException {
    int defaultWeight = parent.isVersion2 ? 100 : 1024;
    writeSetting(
        group.resolve(parent.isVersion2 ? "cpu.weight" : "cpu.shares"),
        Long.toString(Math.round(fraction * defaultWeight)));
  }

  private static void writeSetting(Path file, String value) throws IOException {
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
