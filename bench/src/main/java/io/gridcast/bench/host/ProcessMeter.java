package io.gridcast.bench.host;

import io.gridcast.bench.result.HostRecord;
import io.gridcast.host.Host;
import java.io.File;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures the CPU time, memory, threads, descriptors and disk space of one host's processes. */
final class ProcessMeter {
  /** Reading a proportional set size walks the process's page tables, so few are read at a time. */
  private static final int PSS_SAMPLE_COUNT = 2;

  private final Host host;
  private Map<List<Long>, ProcessFiles.Stat> processes = Map.of();
  private long wormholeCpuMillis;
  private long replicaCpuMillis;
  private Map<List<Long>, Long> writtenBytesByProcess = Map.of();
  private int nextPssIndex;

  ProcessMeter(Host host) {
    this.host = host;
  }

  /** Adds each process's CPU time since the last call, so totals include those that have exited. */
  void sampleProcesses() {
    Map<List<Long>, ProcessFiles.Stat> current = new HashMap<>();
    host.findWormholeProcess()
        .ifPresent(wormhole -> wormholeCpuMillis += sampleProcess(wormhole.pid(), current));
    for (ProcessHandle process : host.listReplicaProcesses()) {
      replicaCpuMillis += sampleProcess(process.pid(), current);
    }
    // The kernel's list of children can omit a live process while a sibling exits.
    processes.forEach(
        (key, stat) -> {
          if (!current.containsKey(key)
              && ProcessFiles.readStat(stat.pid())
                  .filter(now -> now.startTicks() == stat.startTicks())
                  .isPresent()) {
            current.put(key, stat);
          }
        });
    processes = current;
  }

  long getWormholeCpuMillis() {
    return wormholeCpuMillis;
  }

  long getReplicaCpuMillis() {
    return replicaCpuMillis;
  }

  /** Returns what the replicas have written to storage devices since the last call. */
  long sampleWrittenBytes() {
    Map<List<Long>, Long> previous = writtenBytesByProcess;
    writtenBytesByProcess = new HashMap<>();
    long addedBytes = 0;
    long wormholePid = host.findWormholeProcess().map(ProcessHandle::pid).orElse(0L);
    for (Map.Entry<List<Long>, ProcessFiles.Stat> process : processes.entrySet()) {
      // A wrapper has one thread, and inherits the count of a JVM that has exited.
      if (process.getValue().threadCount() > 1 && process.getValue().pid() != wormholePid) {
        long previousBytes = previous.getOrDefault(process.getKey(), 0L);
        long totalBytes =
            Math.max(
                previousBytes,
                ProcessFiles.readField(process.getValue().pid(), "io", "write_bytes"));
        writtenBytesByProcess.put(process.getKey(), totalBytes);
        addedBytes += totalBytes - previousBytes;
      }
    }
    return addedBytes;
  }

  HostRecord.Resources measureResources(long second, List<Long> memberPids) {
    List<Long> pssKib = new ArrayList<>();
    for (int count = 0; count < Math.min(PSS_SAMPLE_COUNT, memberPids.size()); count++) {
      pssKib.add(
          ProcessFiles.readField(
              memberPids.get(nextPssIndex++ % memberPids.size()), "smaps_rollup", "Pss"));
    }
    pssKib.removeIf(value -> value == 0);
    Collection<ProcessFiles.Stat> stats = processes.values();
    return new HostRecord.Resources(
        second,
        stats.stream()
            .mapToLong(stat -> ProcessFiles.readField(stat.pid(), "status", "VmRSS"))
            .sum(),
        stats.stream().mapToLong(ProcessFiles.Stat::threadCount).sum(),
        stats.stream().mapToLong(stat -> ProcessFiles.countDescriptors(stat.pid())).sum(),
        sumFileBytes(
                host.findWormholeBundle()
                    .orElse(host.getBundle())
                    .getWormholeDataDirectory()
                    .toFile())
            + sumFileBytes(host.getBundle().getReplicasDirectory().toFile()),
        pssKib);
  }

  private long sampleProcess(long pid, Map<List<Long>, ProcessFiles.Stat> current) {
    ProcessFiles.Stat stat = ProcessFiles.readStat(pid).orElse(null);
    if (stat == null) {
      return 0;
    }
    List<Long> key = List.of(pid, stat.startTicks());
    ProcessFiles.Stat previous = processes.get(key);
    current.put(key, stat);
    return Math.max(0, stat.cpuMillis() - (previous == null ? 0 : previous.cpuMillis()));
  }

  /** Unlike {@code Files.walk}, this tolerates files that are deleted meanwhile. */
  private static long sumFileBytes(File file) {
    File[] entries = Files.isSymbolicLink(file.toPath()) ? null : file.listFiles();
    return entries == null
        ? file.length()
        : Arrays.stream(entries).mapToLong(ProcessMeter::sumFileBytes).sum();
  }
}
