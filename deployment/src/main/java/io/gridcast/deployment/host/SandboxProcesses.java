package io.gridcast.deployment.host;

import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.process.ProcessTree;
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
 * @param wrapper the wormhole's child, with which the sandbox dies
 * @param processes their directories in that procfs
 */
record SandboxProcesses(ReplicaEndpoint endpoint, ProcessHandle wrapper, List<Path> processes) {
  interface KillListener {
    void onKilled(int group, String message);
  }

  /** An unlinked file that a process keeps open or mapped. */
  record UnlinkedFile(Object device, BasicFileAttributes attributes) {}

  /** Lists the sandboxes of {@code wormhole}, whose file systems are mounted on {@code root}. */
  static List<SandboxProcesses> listSandboxes(ProcessHandle wormhole, Path root) {
    List<SandboxProcesses> sandboxes = new ArrayList<>();
    for (ProcessHandle child : ProcessTree.listChildren(wormhole)) {
      String directory = "/proc/" + child.pid();
      List<String> arguments =
          List.of(KernelFiles.readText(Path.of(directory, "cmdline")).split("\0", -1));
      int index = arguments.lastIndexOf("--group");
      int endpointIndex = arguments.lastIndexOf("--endpoint");
      if (index >= 0 && endpointIndex > index && endpointIndex + 2 < arguments.size()) {
        sandboxes.add(
            new SandboxProcesses(
                new ReplicaEndpoint(
                    Integer.parseInt(arguments.get(index + 1)),
                    Integer.parseInt(arguments.get(endpointIndex + 1))),
                child,
                listProcesses(Path.of(directory, "root", root.toString(), "proc"))));
      }
    }
    return sandboxes;
  }

  /** Returns false if the sandbox had already exited. */
  boolean kill(String reason, KillListener listener) {
    boolean wasAlive = wrapper.destroyForcibly();
    if (wasAlive) {
      listener.onKilled(
          endpoint.group(), "killed the replica of group=" + endpoint.group() + ": " + reason);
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
    return processes.stream()
        .flatMap(process -> KernelFiles.listEntries(process.resolve("fd")).stream())
        .limit(maxCount)
        .toList();
  }

  /**
   * Returns the unlinked files among {@code descriptors} and the mappings, each inode once. It
   * leaves out those of root, such as a JDK that was upgraded.
   */
  List<UnlinkedFile> listUnlinkedFiles(List<Path> descriptors) {
    List<Path> links = new ArrayList<>(descriptors);
    processes.stream()
        .flatMap(process -> listUnlinkedMappings(process).stream())
        .limit(1 << 16)
        .forEach(links::add);
    Map<Object, UnlinkedFile> files = new HashMap<>();
    for (Path link : links) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(link, BasicFileAttributes.class);
        if (attributes.isRegularFile()
            && Files.getAttribute(link, "unix:nlink").equals(0)
            && !Files.getAttribute(link, "unix:uid").equals(0)) {
          files.put(
              attributes.fileKey(),
              new UnlinkedFile(Files.getAttribute(link, "unix:dev"), attributes));
        }
      } catch (IOException ignored) {
        // It was closed after the listing.
      }
    }
    return List.copyOf(files.values());
  }

  /** The names in map_files are the address ranges of maps, without leading zeros. */
  private static List<Path> listUnlinkedMappings(Path process) {
    return List.of(KernelFiles.readText(process.resolve("maps")).split("\n", -1)).stream()
        .filter(line -> line.endsWith(" (deleted)"))
        .map(line -> line.substring(0, line.indexOf(' ')).replaceAll("\\b0+\\B", ""))
        .map(process.resolve("map_files")::resolve)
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
