package io.gridcast.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures all processes of one replica's sandbox, through the procfs of its PID namespace.
 *
 * @param wrapper the agent's child, with which the sandbox dies
 * @param processes their directories in that procfs
 */
record SandboxProcesses(ReplicaEndpoint endpoint, ProcessHandle wrapper, List<Path> processes) {
  interface KillListener {
    void onKilled(int shard, String message);
  }

  /** An unlinked file that a process keeps open or mapped. */
  record UnlinkedFile(Path link, Object device, BasicFileAttributes attributes) {}

  /** Lists the sandboxes below {@code wrappers}. See sandbox.sh for the path of their procfs. */
  static List<SandboxProcesses> listSandboxes(List<ProcessHandle> wrappers) {
    List<SandboxProcesses> sandboxes = new ArrayList<>();
    for (ProcessHandle child : wrappers) {
      String directory = "/proc/" + child.pid();
      List<String> arguments =
          List.of(KernelFiles.readText(Path.of(directory, "cmdline")).split("\0", -1));
      int index = arguments.lastIndexOf("--shard");
      int endpointIndex = arguments.lastIndexOf("--endpoint");
      if (index >= 0 && endpointIndex > index && endpointIndex + 2 < arguments.size()) {
        sandboxes.add(
            new SandboxProcesses(
                new ReplicaEndpoint(
                    Integer.parseInt(arguments.get(index + 1)),
                    Integer.parseInt(arguments.get(endpointIndex + 1))),
                child,
                listProcesses(Path.of(directory, "root/../sandbox/proc"))));
      }
    }
    return sandboxes;
  }

  /** Returns false if the sandbox had already exited. */
  boolean kill(String reason, KillListener listener) {
    boolean wasAlive = wrapper.destroyForcibly();
    if (wasAlive) {
      listener.onKilled(
          endpoint.shard(), "killed the replica of shard=" + endpoint.shard() + ": " + reason);
    }
    return wasAlive;
  }

  /** Returns the memory that the kernel cannot reclaim by dropping cached pages. */
  long measureMemoryBytes() {
    return sumFields("status", "RssAnon:", "RssShmem:", "VmPTE:", "VmSwap:") << 10;
  }

  long sumFields(String fileName, String... keys) {
    return processes.stream()
        .mapToLong(process -> KernelFiles.sumFields(process.resolve(fileName), keys))
        .sum();
  }

  List<Path> listDescriptors(int maxCount) {
    return listLinks("fd", maxCount);
  }

  /** Does not read the file maps, whose length the replica chooses through its paths. */
  List<Path> listMappings(int maxCount) {
    return listLinks("map_files", maxCount);
  }

  /**
   * Returns the unlinked files among the targets of {@code links}, each inode once. It leaves out
   * those of root, such as a JDK that was upgraded. A sealed file has the group of a replica.
   */
  static List<UnlinkedFile> listUnlinkedFiles(List<Path> links) {
    Map<Object, UnlinkedFile> files = new HashMap<>();
    for (Path link : links) {
      try {
        if (!Files.getAttribute(link, "unix:nlink").equals(0)) {
          continue; // Nearly all of a large state's thousands of files end here, after one call.
        }
        BasicFileAttributes attributes = Files.readAttributes(link, BasicFileAttributes.class);
        if (attributes.isRegularFile()
            && !Files.readAttributes(link, "unix:uid,gid").equals(Map.of("uid", 0, "gid", 0))) {
          files.put(
              attributes.fileKey(),
              new UnlinkedFile(link, Files.getAttribute(link, "unix:dev"), attributes));
        }
      } catch (IOException ignored) {
        // It was closed after the listing.
      }
    }
    return List.copyOf(files.values());
  }

  private List<Path> listLinks(String directoryName, int maxCount) {
    return processes.stream()
        .flatMap(process -> KernelFiles.listEntries(process.resolve(directoryName)).stream())
        .limit(maxCount)
        .toList();
  }

  /** Leaves out PID 1, which is the sandbox's own shell. */
  private static List<Path> listProcesses(Path procDirectory) {
    return KernelFiles.listEntries(procDirectory).stream()
        .filter(path -> Character.isDigit(String.valueOf(path.getFileName()).charAt(0)))
        .filter(path -> !path.endsWith("1"))
        .map(SandboxProcesses::findLiveThread)
        .toList();
  }

  /** A process whose first thread has exited shows its memory and files only under the others. */
  private static Path findLiveThread(Path process) {
    if (Files.exists(process.resolve("exe"))) {
      return process;
    }
    return KernelFiles.listEntries(process.resolve("task")).stream()
        .map(thread -> process.resolveSibling(String.valueOf(thread.getFileName())))
        .reduce(process, (first, second) -> second);
  }
}
