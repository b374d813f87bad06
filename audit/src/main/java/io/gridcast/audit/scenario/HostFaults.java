package io.gridcast.audit.scenario;

import io.gridcast.audit.recorder.Clock;
import io.gridcast.host.Host;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Faults of a host's processes and disk. */
final class HostFaults {
  private static final String DATA_FILE_PATTERN =
      ".*/(segment-[01]|snapshot|batches-[0-9]+|state-[0-9a-z]+-[0-9a-f]{64})";

  private static final long THROTTLE_PAUSE_MILLIS = 20;

  private HostFaults() {}

  /** Sends {@code signal}, such as STOP, to the hosts' wormholes and replicas. */
  static void sendSignal(String signal, List<Host> hosts) throws IOException, InterruptedException {
    sendSignal(
        signal,
        hosts.stream()
            .flatMap(
                host ->
                    Stream.concat(
                        Stream.of(host.findWormholeProcess().orElseThrow()),
                        host.listReplicaProcesses().stream())));
  }

  private static void sendSignal(String signal, Stream<ProcessHandle> processes)
      throws IOException, InterruptedException {
    // A process that has exited since it was listed is no error.
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\" 2>/dev/null || true", signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    runCommand(command);
  }

  static void signalReplicas(String signal, List<Host> hosts)
      throws IOException, InterruptedException {
    sendSignal(signal, hosts.stream().flatMap(host -> host.listReplicaProcesses().stream()));
  }

  static void killProcess(long pid) {
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Pauses the host's wormhole repeatedly, each time for less than the election timeout. */
  static void throttleWormhole(Host host, Duration duration)
      throws IOException, InterruptedException {
    ProcessHandle wormhole = host.findWormholeProcess().orElseThrow();
    long endMicros = Clock.readMicros() + duration.toMillis() * 1000;
    while (Clock.readMicros() < endMicros) {
      sendSignal("STOP", Stream.of(wormhole));
      Thread.sleep(THROTTLE_PAUSE_MILLIS);
      sendSignal("CONT", Stream.of(wormhole));
    }
  }

  /** Unlinks the cell log, the batch logs and the state files of a running host. */
  static void deleteDataFiles(Host host) throws IOException, InterruptedException {
    for (Path directory : listDataDirectories(host)) {
      runCommand(
          List.of(
              "find",
              directory.toString(),
              "-ignore_readdir_race",
              "-regextype",
              "posix-extended",
              "-regex",
              DATA_FILE_PATTERN,
              "-delete"));
    }
  }

  /** Flips a bit in the middle of the written part of each cell log segment of a stopped host. */
  static void corruptCellLog(Host host) throws IOException {
    List<Path> segments =
        FileTrees.listDirectory(getCellLogDirectory(host)).stream()
            .filter(file -> file.getFileName().toString().startsWith("segment-"))
            .toList();
    if (segments.isEmpty()) {
      throw new IOException("slot=" + host.getBundle().getSlot() + " has no cell log segment");
    }
    for (Path segment : segments) {
      byte[] content = Files.readAllBytes(segment);
      int writtenLength = content.length;
      while (writtenLength > 0 && content[writtenLength - 1] == 0) {
        writtenLength--;
      }
      if (writtenLength > 0) {
        content[writtenLength / 2] ^= 1;
        Files.write(segment, content);
      }
    }
  }

  /** Copies a stopped host's disk, with its owners. */
  static void saveDisk(Host host, Path backup) throws IOException, InterruptedException {
    Files.createDirectories(backup);
    for (Path directory : listDataDirectories(host)) {
      runCommand(List.of("cp", "-a", directory.toString(), backup.toString()));
    }
  }

  static void restoreDisk(Host host, Path backup) throws IOException {
    for (Path directory : listDataDirectories(host)) {
      FileTrees.deleteTree(directory);
      Files.move(backup.resolve(directory.getFileName()), directory);
    }
  }

  static void eraseDisk(Host host) throws IOException {
    for (Path directory : listDataDirectories(host)) {
      for (Path child : FileTrees.listDirectory(directory)) {
        FileTrees.deleteTree(child);
      }
    }
  }

  private static List<Path> listDataDirectories(Host host) {
    return List.of(getCellLogDirectory(host), host.getBundle().getReplicasDirectory());
  }

  private static Path getCellLogDirectory(Host host) {
    return host.findWormholeBundle().orElseThrow().getWormholeDataDirectory();
  }

  private static void runCommand(List<String> command) throws IOException, InterruptedException {
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException("command=" + command + " exited with code=" + exitCode);
    }
  }
}
