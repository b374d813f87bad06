package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.Tasks;
import io.gridcast.bench.disk.DiskLatencyProbe;
import io.gridcast.bench.disk.HostDisks;
import io.gridcast.bench.floor.FloorFrame;
import io.gridcast.bench.floor.FloorHost;
import io.gridcast.bench.result.HostJournal;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.SlowMessage;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.host.Host;
import io.gridcast.host.LaunchOptions;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.process.CommitTracer;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries out one host's share of a run: its faults, its samples and its journal. */
public final class HostDriver {
  private final HostContext context;
  private final AttackController attacks;
  private final HostSampler sampler;
  private volatile boolean finished;

  private HostDriver(HostContext context) {
    this.context = context;
    attacks = new AttackController(context);
    sampler = new HostSampler(context, attacks::isAttacked);
  }

  /** Returns how to start hosts: with the test kit's main classes only if the faults need them. */
  public static LaunchOptions createLaunchOptions(Workload workload, Consumer<String> log) {
    LaunchOptions product = LaunchOptions.DEFAULT;
    LaunchOptions options = product;
    if (workload.hasFault(FaultKind::needsInstrumentedReplica)) {
      options =
          product.withMainClasses(
              workload.hasFault(FaultKind.PARTITION_HOST::equals)
                  ? PartitionedWormholeMain.class.getName()
                  : product.wormholeMainClass(),
              HostileReplicaMain.class.getName(),
              HostileReplicaMain.class,
              PartitionedWormholeMain.class,
              GridUpdate.class);
    }
    long traceMicros = SlowMessage.getThresholdMicros(workload.expectations().deadlineMillis());
    return HostDisks.adaptOptions(
        new LaunchOptions(
            options.wormholeMainClass(),
            options.replicaMainClass(),
            options.extraClassPath(),
            List.of(
                "-D" + CommitTracer.THRESHOLD_PROPERTY + "=" + traceMicros,
                "-D" + CommitTracer.SAMPLE_PROPERTY + "=" + workload.breaksDownTime()),
            false,
            log),
        workload);
  }

  /**
   * Runs until the load has finished, and leaves {@code host}, which was started, running.
   *
   * @param resumed whether an earlier driver of this host ended in mid-run
   */
  public static void runHost(
      Workload workload,
      Host host,
      RunClock clock,
      LoadStatus load,
      boolean resumed,
      Path outputDirectory)
      throws IOException, InterruptedException {
    int index = getHostIndex(host.getBundle());
    try (HostJournal journal = new HostJournal(outputDirectory, index, clock, resumed);
        AuditFollower audit =
            new AuditFollower(
                host.findWormholeBundle().orElse(host.getBundle()).getLogDirectory(),
                host.getBundle().getSlot(),
                journal)) {
      long resumedMicros = resumed ? clock.getMicros() : Long.MIN_VALUE;
      new HostDriver(
              new HostContext(
                  workload,
                  index,
                  new HostControl(host),
                  clock,
                  journal,
                  audit,
                  load,
                  resumedMicros))
          .runTasks();
    }
  }

  public static int getHostIndex(HostBundle bundle) {
    return bundle.host().cell() * Thresholds.SLOT_COUNT + bundle.getSlot();
  }

  private void runTasks() throws IOException, InterruptedException {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (Fault fault : context.workload().faults()) {
      if (fault.kind() == FaultKind.HOSTILE_HOST) {
        tasks.add(Tasks.startThread("bench-fault", new LinkAttack(context, fault)::runFault));
      } else if (fault.kind() == FaultKind.PARTITION_SITE) {
        tasks.add(Tasks.startThread("bench-fault", new SiteFault(context, fault)::runFault));
      } else if (fault.kind().targetsHosts()) {
        tasks.add(
            Tasks.startThread("bench-fault", new HostFault(context, fault, attacks)::runFault));
      } else if (fault.kind().targetsReplicas() && !fault.kind().needsInstrumentedReplica()) {
        tasks.add(Tasks.startThread("bench-fault", new ReplicaFault(context, fault)::runFault));
      }
    }
    tasks.add(Tasks.startThread("bench-attacks", () -> attacks.runAttacks(() -> finished)));
    tasks.add(Tasks.startThread("bench-meter", this::measureMachine));
    tasks.add(Tasks.startThread("bench-floor", this::runFloorProbe));
    tasks.add(Tasks.startThread("bench-sampler", this::sampleUntilFinished));
    Tasks.joinAll(tasks);
    sampler.recordFinalState();
    HostLogs.journalSlowCommits(context);
    context.audit().readNewLines();
    context
        .journal()
        .append(
            DiskLatencyProbe.measureLatency(
                context.index(), context.getBundle().getStateDirectory()));
    context.journal().append(new HostRecord.End(context.clock().getMicros()));
    context.journal().sync();
  }

  private void measureMachine() throws InterruptedException {
    boolean timesThreads = context.workload().breaksDownTime();
    MachineMeter meter =
        new MachineMeter(() -> timesThreads ? context.control().listProcesses() : List.of());
    context
        .journal()
        .append(
            new HostRecord.Machine(
                context.index(),
                meter.measureRun(context.clock(), context.workload().durationSeconds())));
  }

  private void runFloorProbe() throws IOException, InterruptedException {
    HostBundle bundle = context.getBundle();
    try (FloorHost probe =
        new FloorHost(
            context.workload().network(),
            FloorFrame.listHostAddresses(bundle.inventory(), bundle.host().cell()),
            context.getSlot(),
            bundle.getStateDirectory().resolve("floor-probe"),
            context.clock())) {
      context
          .journal()
          .append(probe.runUntil(RunClock.toMicros(context.workload().durationSeconds())));
    }
  }

  private void sampleUntilFinished() throws IOException, InterruptedException {
    long second = Math.floorDiv(context.clock().getMicros(), RunClock.MICROS_PER_SECOND);
    do {
      sampler.sampleSecond(second);
      if (context.control().restartIfExited()) {
        String evidence = "host " + context.index() + " at " + second + " s; see its log";
        context
            .journal()
            .append(new HostRecord.WormholeExit(context.clock().getMicros(), evidence));
      }
      context.journal().sync();
    } while (second++ < context.workload().durationSeconds() || !context.load().isFinished());
    finished = true;
  }
}
