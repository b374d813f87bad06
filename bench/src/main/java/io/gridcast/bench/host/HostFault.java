package io.gridcast.bench.host;

import io.gridcast.bench.Tasks;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The kinds that strike a whole host, or its wormhole alone. */
final class HostFault extends ScheduledFault {
  private final AttackController attacks;

  HostFault(HostContext context, Fault fault, AttackController attacks) {
    super(context, fault);
    this.attacks = attacks;
  }

  @Override
  List<Path> listCandidateDirectories() {
    return isCandidate()
        ? Stream.of(context.getWormholeBundle(), context.getBundle())
            .flatMap(bundle -> bundle.listDataDirectories().stream())
            .distinct()
            .toList()
        : List.of();
  }

  @Override
  boolean selectTargets() {
    return fault.selectSlots(this::rankHosts).contains(context.getSlot());
  }

  @Override
  void strikeTargets() throws IOException, InterruptedException {
    switch (fault.kind()) {
      case PAUSE_HOST, PAUSE_WORMHOLE -> pauseHost();
      case PARTITION_HOST -> partitionHost();
      default -> killHost();
    }
  }

  /** Ranks the coordinator first, then the following hosts; a host that cannot tell ranks last. */
  private List<Integer> rankHosts() {
    int coordinator = context.control().findCoordinator();
    int firstSlot = coordinator >= 0 ? coordinator : context.getSlot() + 1;
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .mapToObj(offset -> (firstSlot + offset) % Thresholds.SLOT_COUNT)
        .toList();
  }

  private List<ProcessHandle> selectProcesses(List<ProcessHandle> processes) {
    boolean isWormholeAlone =
        fault.kind() == FaultKind.KILL_WORMHOLE || fault.kind() == FaultKind.PAUSE_WORMHOLE;
    return isWormholeAlone ? processes.stream().limit(1).toList() : processes;
  }

  private void pauseHost() throws IOException, InterruptedException {
    List<ProcessHandle> processes = selectProcesses(context.control().listProcesses());
    List<IncarnationId> victims = context.listReplicas();
    long startMicros = context.clock().getMicros();
    context.control().pauseProcesses(processes);
    boolean isStopped =
        Tasks.waitUntil(
            EFFECT_TIMEOUT, () -> processes.stream().noneMatch(ProcessFiles::isRunning));
    long stoppedCount = processes.stream().filter(ProcessFiles::isStopped).count();
    recordStrike(
        victims,
        startMicros,
        isStopped ? stoppedCount : 0,
        stoppedCount + " of " + processes.size() + " processes stopped");
    sleepUntilEnd();
    List<ProcessHandle> running = context.control().resumeProcesses(processes);
    if (!running.isEmpty()) {
      recordStrike(victims, startMicros, 0, "pids " + running + " ran before the end");
    }
  }

  private void killHost() throws IOException, InterruptedException {
    HostControl control = context.control();
    control.holdStop();
    List<ProcessHandle> processes = control.listProcesses();
    List<IncarnationId> victims = context.listReplicas();
    long startMicros = context.clock().getMicros();
    selectProcesses(processes).forEach(ProcessHandle::destroyForcibly);
    // After kill_wormhole this also shows that the replicas died with their wormhole.
    boolean tookEffect =
        Tasks.waitUntil(EFFECT_TIMEOUT, () -> processes.stream().allMatch(ProcessFiles::hasExited));
    long exitedCount = processes.stream().filter(ProcessFiles::hasExited).count();
    StringBuilder evidence =
        new StringBuilder(exitedCount + " of " + processes.size() + " processes exited");
    processes.forEach(ProcessHandle::destroyForcibly);
    control.getHost().stop();
    if (fault.kind() == FaultKind.EMPTY_DISK_HOST || isStaleDisk()) {
      context.audit().readNewLines();
      for (Path directory : listCandidateDirectories()) {
        Optional<String> replacement = diskImage.replaceContent(directory, isStaleDisk());
        tookEffect &= replacement.isPresent();
        evidence.append("; ").append(replacement.orElse("nothing replaced in " + directory));
      }
      exitedCount++; // The disk counts also if an overlapping fault had killed the processes.
    }
    recordStrike(victims, startMicros, tookEffect ? exitedCount : 0, evidence.toString());
    sleepUntilEnd();
    control.releaseStop();
  }

  /** The attack controller partitions the replicas at the same time. */
  private void partitionHost() throws IOException, InterruptedException {
    ControlPartition partition =
        new ControlPartition(context.getWormholeBundle().getWormholeRunDirectory());
    List<IncarnationId> victims = context.listReplicas();
    long startMicros = context.clock().getMicros();
    long droppedBefore = partition.readDroppedCount();
    partition.startPartition(fault.index());
    attacks.partitionAllReplicas(fault);
    recordStrike(victims, startMicros, 0, "the partition did not end");
    sleepUntilEnd();
    long droppedCount = partition.readDroppedCount() - droppedBefore;
    partition.endPartition(fault.index());
    long replicaDroppedCount = attacks.countActions(fault);
    recordStrike(
        Stream.concat(victims.stream(), context.listReplicas().stream()).distinct().toList(),
        startMicros,
        droppedCount > 0 && replicaDroppedCount > 0 ? droppedCount + replicaDroppedCount : 0,
        "dropped "
            + droppedCount
            + " control frames and "
            + replicaDroppedCount
            + " replica frames");
  }

  private void recordStrike(
      List<IncarnationId> victims, long startMicros, long actionCount, String evidence) {
    context.recordStrike(
        fault, "host " + context.index(), victims, startMicros, actionCount, evidence);
  }
}
