package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.Tasks;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The kinds {@code kill}, {@code pause}, {@code empty_disk}, {@code stale_disk} and {@code
 * rebuild}.
 */
final class ReplicaFault extends ScheduledFault {
  private final Set<Integer> remainingShards = new TreeSet<>();
  private final Map<ProcessHandle, Pause> pausedProcesses = new HashMap<>();
  private final Map<IncarnationId, Path> directories = new HashMap<>();
  private Map<IncarnationId, ProcessHandle> targets = Map.of();

  private record Pause(IncarnationId replica, long startMicros) {}

  ReplicaFault(HostContext context, Fault fault) {
    super(context, fault);
  }

  @Override
  List<Path> listCandidateDirectories() {
    return listInstanceProcesses().stream()
        .filter(
            replica ->
                isCandidate() && context.workload().listShards(fault).contains(replica.shard()))
        .map(
            replica -> context.getBundle().getReplicaDirectory(replica.shard(), replica.endpoint()))
        .toList();
  }

  @Override
  boolean selectTargets() {
    remainingShards.addAll(context.selectShards(fault));
    if (remainingShards.isEmpty()) {
      return false;
    }
    findTargets();
    return true;
  }

  @Override
  void strikeTargets() throws IOException, InterruptedException {
    if (fault.kind() == FaultKind.REBUILD) {
      orderRebuilds();
      return;
    }
    strikeProcesses();
    // A slot that is between two incarnations is struck as soon as its process runs.
    while (!remainingShards.isEmpty()
        && context.clock().getMicros() < RunClock.toMicros(fault.endSeconds())) {
      Thread.sleep(200);
      findTargets();
      strikeProcesses();
    }
    if (!pausedProcesses.isEmpty()) {
      sleepUntilEnd();
      for (ProcessHandle running :
          context.control().resumeProcesses(List.copyOf(pausedProcesses.keySet()))) {
        Pause pause = Objects.requireNonNull(pausedProcesses.get(running));
        context.recordStrike(
            fault,
            HostContext.nameSlot(pause.replica),
            List.of(pause.replica),
            pause.startMicros,
            0,
            "pid " + running.pid() + " ran before the end");
      }
    }
  }

  private List<WormholeExport.ReplicaProcess> listInstanceProcesses() {
    Map<Integer, WormholeExport.ReplicaProcess> byShard = new LinkedHashMap<>();
    context
        .control()
        .findStatus()
        .map(WormholeStatus::replicas)
        .orElse(List.of())
        .forEach(replica -> byShard.putIfAbsent(replica.shard(), replica));
    return List.copyOf(byShard.values());
  }

  private void findTargets() {
    targets = new LinkedHashMap<>();
    for (WormholeExport.ReplicaProcess replica : listInstanceProcesses()) {
      if (replica.pid() != 0 && remainingShards.contains(replica.shard())) {
        IncarnationId id =
            new IncarnationId(replica.shard(), context.getSlot(), replica.incarnation());
        ProcessHandle.of(replica.pid()).ifPresent(process -> targets.put(id, process));
        directories.put(
            id, context.getBundle().getReplicaDirectory(replica.shard(), replica.endpoint()));
      }
    }
  }

  private void strikeProcesses() throws IOException, InterruptedException {
    targets.values().removeIf(ProcessFiles::hasExited);
    List<ProcessHandle> processes = List.copyOf(targets.values());
    if (processes.isEmpty()) {
      return;
    }
    long startMicros = context.clock().getMicros();
    Map<IncarnationId, Optional<String>> diskEvidence = new HashMap<>();
    if (fault.kind() == FaultKind.PAUSE) {
      context.control().pauseProcesses(processes);
      targets.forEach(
          (replica, process) -> pausedProcesses.put(process, new Pause(replica, startMicros)));
    } else {
      if (fault.kind() != FaultKind.KILL) {
        // The wormhole restarts a killed replica at once, so its disk is replaced before the kill.
        context.control().pauseProcesses(processes);
        Tasks.waitUntil(EFFECT_TIMEOUT, () -> processes.stream().allMatch(ProcessFiles::isStopped));
        for (IncarnationId replica : targets.keySet()) {
          Path directory = Objects.requireNonNull(directories.get(replica));
          diskEvidence.put(replica, diskImage.replaceContent(directory, isStaleDisk()));
        }
      }
      processes.forEach(ProcessHandle::destroyForcibly);
    }
    for (Map.Entry<IncarnationId, ProcessHandle> target : targets.entrySet()) {
      recordEffect(
          target.getKey(),
          target.getValue(),
          startMicros,
          diskEvidence.getOrDefault(
              target.getKey(), Optional.of("incarnation " + target.getKey().incarnation())));
    }
  }

  private void recordEffect(
      IncarnationId replica, ProcessHandle process, long startMicros, Optional<String> diskEvidence)
      throws InterruptedException {
    boolean isPause = fault.kind() == FaultKind.PAUSE;
    boolean isSignalled =
        Tasks.waitUntil(
            EFFECT_TIMEOUT,
            () -> isPause ? ProcessFiles.isStopped(process) : ProcessFiles.hasExited(process));
    String state = isPause ? "stopped" : "exited";
    context.recordStrike(
        fault,
        HostContext.nameSlot(replica),
        List.of(replica),
        startMicros,
        isSignalled && diskEvidence.isPresent() ? 1 : 0,
        "pid "
            + process.pid()
            + (isSignalled ? " " : " has not ")
            + state
            + "; "
            + diskEvidence.orElse("no file was replaced"));
    remainingShards.remove(replica.shard());
  }

  private void orderRebuilds() {
    for (IncarnationId replica : context.listReplicas()) {
      if (remainingShards.contains(replica.shard())) {
        long startMicros = context.clock().getMicros();
        String failure = null;
        try {
          // On another machine, the WormholeDriver gives the order.
          if (context.getWormholeBundle().runsWormhole()) {
            context
                .control()
                .getHost()
                .getAdminClient()
                .orderRebuild(replica.shard(), replica.slot(), true);
          }
        } catch (IOException | RefusedException e) {
          failure = "the order failed: " + e.getMessage();
        }
        context.recordStrike(
            fault,
            HostContext.nameSlot(replica),
            List.of(replica),
            startMicros,
            failure == null ? 1 : 0,
            Objects.requireNonNullElse(failure, "the wormhole accepted the order"));
      }
    }
  }
}
