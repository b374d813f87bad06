package io.gridcast.deployment.host;

import io.gridcast.deployment.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The control groups that divide the CPU time among one host's replicas, below the caller's own.
 * Each replica has a foreground group with one share, however many processes it starts. Joiners
 * share a background group with half a share, until the sandbox moves them. No group is idle: a
 * starved thread can hold a kernel lock that others need. See journal/background-cpu.md.
 */
final class CpuGroups implements AutoCloseable {
  private static final String BACKGROUND = "background";
  private static final double BACKGROUND_SHARE = 0.5;
  private static final Path MOUNT_POINT = Path.of("/sys/fs/cgroup");
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(10);

  /** The owner's process ID, the host ID, and the replica's group. */
  private static final Pattern NAME = Pattern.compile("gridcast-(\\d{1,9})-\\d+-\\w+");

  private final Parent parent;
  private final int hostId;
  private final List<Path> createdGroups = new ArrayList<>();

  /** The caller's control group. */
  private record Parent(Path directory, boolean isVersion2) {}

  private CpuGroups(Parent parent, int hostId) {
    this.parent = parent;
    this.hostId = hostId;
  }

  /**
   * Creates a host's groups, and removes those of owners that were killed. It throws if the caller
   * may not use the CPU controller.
   *
   * @param hostId unique in this process
   */
  static CpuGroups create(int hostId, List<Integer> groups) throws IOException {
    Parent parent = findParent();
    removeStaleGroups(parent.directory);
    if (parent.isVersion2) {
      writeSetting(parent.directory.resolve("cgroup.subtree_control"), "+cpu");
    }
    CpuGroups cpuGroups = new CpuGroups(parent, hostId);
    try {
      cpuGroups.createGroup(BACKGROUND, BACKGROUND_SHARE);
      for (int group : groups) {
        cpuGroups.createGroup(Integer.toString(group), 1);
      }
      return cpuGroups;
    } catch (IOException e) {
      cpuGroups.close();
      throw e;
    }
  }

  /** Returns the file that moves a process, with the wormhole's placeholder for the group. */
  Path getForegroundFile() {
    return getDirectory("{group}").resolve("cgroup.procs");
  }

  /** Returns the file that moves a thread. */
  Path getBackgroundFile() {
    return getDirectory(BACKGROUND).resolve(parent.isVersion2 ? "cgroup.threads" : "tasks");
  }

  Path getDirectory(String suffix) {
    return parent.directory.resolve(
        "gridcast-" + ProcessHandle.current().pid() + "-" + hostId + "-" + suffix);
  }

  /** Gives the replica of {@code group} a fraction of one share. */
  void setShare(int group, double fraction) throws IOException {
    writeShare(getDirectory(Integer.toString(group)), fraction);
  }

  /** Removes the groups. The kernel refuses that until their killed threads have exited. */
  @Override
  public synchronized void close() {
    ChildProcesses.waitUntil(
        () -> {
          createdGroups.removeIf(group -> group.toFile().delete() || !Files.exists(group));
          return createdGroups.isEmpty();
        },
        REMOVAL_TIMEOUT);
  }

  private synchronized void createGroup(String suffix, double fraction) throws IOException {
    Path group = Files.createDirectories(getDirectory(suffix));
    createdGroups.add(group);
    if (parent.isVersion2) {
      writeSetting(group.resolve("cgroup.type"), "threaded");
    }
    writeShare(group, fraction);
  }

  private void writeShare(Path group, double fraction) throws IOException {
    int defaultWeight = parent.isVersion2 ? 100 : 1024;
    writeSetting(
        group.resolve(parent.isVersion2 ? "cpu.weight" : "cpu.shares"),
        Long.toString(Math.round(fraction * defaultWeight)));
  }

  /** A live owner's group is also empty during a rebuild, so emptiness does not make one stale. */
  private static void removeStaleGroups(Path directory) throws IOException {
    for (Path group : FileTrees.listDirectory(directory)) {
      Matcher name = NAME.matcher(String.valueOf(group.getFileName()));
      if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
        group.toFile().delete();
      }
    }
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
