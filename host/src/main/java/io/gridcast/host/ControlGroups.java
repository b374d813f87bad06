package io.gridcast.host;

import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One host's control groups for one controller, below the caller's own group. With cgroup v2, all
 * controllers share the same directories.
 */
final class ControlGroups implements AutoCloseable {
  private static final Path MOUNT_POINT = Path.of("/sys/fs/cgroup");
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(10);
  private static final String PREFIX = "gridcast-" + ProcessHandle.current().pid() + "-";
  private static final String LAUNCHER_GROUP = PREFIX + "0-launcher";

  /** The owner's process ID, the host ID, and the replica's group. */
  private static final Pattern NAME = Pattern.compile("gridcast-(\\d{1,9})-\\d+-\\w+");

  private final Parent parent;
  private final int hostId;
  private final List<Path> createdGroups = new ArrayList<>();

  /** The kind of the created groups. Threaded groups of v2 have only the CPU controller. */
  enum Mode {
    V1,
    V2_DOMAIN,
    V2_THREADED
  }

  /** The control group in which the caller was started. */
  private record Parent(Path directory, Mode mode) {}

  private ControlGroups(Parent parent, int hostId) {
    this.parent = parent;
    this.hostId = hostId;
  }

  /**
   * Creates a group for each of {@code names}, and removes those of owners that were killed. It
   * throws if the caller may not use the controller.
   *
   * @param controller its name in cgroup v2
   * @param hostId unique in this process
   */
  static ControlGroups create(String controller, int hostId, List<?> names) throws IOException {
    Parent parent = prepareParent(controller.equals("io") ? "blkio" : controller);
    removeStaleGroups(parent.directory);
    if (parent.mode != Mode.V1) {
      writeFile(parent.directory.resolve("cgroup.subtree_control"), "+" + controller);
    }
    ControlGroups groups = new ControlGroups(parent, hostId);
    try {
      for (Object name : names) {
        groups.createGroup(name);
      }
      return groups;
    } catch (IOException e) {
      groups.close();
      throw e;
    }
  }

  boolean isVersion2() {
    return parent.mode != Mode.V1;
  }

  Path getDirectory(Object name) {
    return parent.directory.resolve(PREFIX + hostId + "-" + name);
  }

  /** Returns the file with which a single-threaded process moves itself at the lowest cost. */
  Path getEntryFile(Object name) {
    String fileName =
        switch (parent.mode) {
          case V1 -> "tasks";
          case V2_DOMAIN -> "cgroup.procs";
          case V2_THREADED -> "cgroup.threads";
        };
    return getDirectory(name).resolve(fileName);
  }

  void writeSetting(Object name, String fileName, Object value) throws IOException {
    writeFile(getDirectory(name).resolve(fileName), value.toString());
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

  private synchronized void createGroup(Object name) throws IOException {
    createdGroups.add(Files.createDirectories(getDirectory(name)));
    if (parent.mode == Mode.V2_THREADED) {
      writeSetting(name, "cgroup.type", "threaded");
    }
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

  private static void writeFile(Path file, String value) throws IOException {
    try {
      Files.writeString(file, value, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new IOException("cannot write " + value + " to " + file + ": " + e.getMessage(), e);
    }
  }

  /** A line is {@code ID:CONTROLLERS:PATH}. That of version 2 is last, and names no controller. */
  private static synchronized Parent prepareParent(String version1Controller) throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
      String[] fields = line.split(":/?", 3);
      if (fields[1].isEmpty()) {
        Path directory = MOUNT_POINT.resolve(fields[2].replace(LAUNCHER_GROUP, ""));
        return new Parent(directory, vacateGroup(directory) ? Mode.V2_DOMAIN : Mode.V2_THREADED);
      } else if (List.of(fields[1].split(",", -1)).contains(version1Controller)) {
        return new Parent(MOUNT_POINT.resolve(version1Controller).resolve(fields[2]), Mode.V1);
      }
    }
    throw new IOException("the kernel lacks controller=" + version1Controller);
  }

  /**
   * A parent of domain groups must hold no process, so this moves the caller and its descendants to
   * a child. Returns false, and moves nothing, if the group also holds other processes.
   */
  private static boolean vacateGroup(Path directory) throws IOException {
    if (!Files.exists(directory.resolve("cgroup.type"))) {
      return true; // The root group is exempt.
    }
    List<String> pids = Files.readAllLines(directory.resolve("cgroup.procs"));
    List<String> ownPids =
        Stream.concat(Stream.of(ProcessHandle.current()), ProcessHandle.current().descendants())
            .map(process -> Long.toString(process.pid()))
            .toList();
    if (!ownPids.containsAll(pids)) {
      return false;
    }
    Path launcherGroup = Files.createDirectories(directory.resolve(LAUNCHER_GROUP));
    for (String pid : pids) {
      writeFile(launcherGroup.resolve("cgroup.procs"), pid);
    }
    return true;
  }
}
