package io.gridcast.bench.host;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.host.Host;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.RefusedException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The part of a run on a separate wormhole's machine. Its host writes the results. */
public final class WormholeDriver {
  /** The host notes which incarnations an order replaces before the order arrives. */
  private static final long ORDER_DELAY_MICROS = 100_000;

  private static final Set<FaultKind> UNSUPPORTED_KINDS =
      Set.of(
          FaultKind.KILL_WORMHOLE,
          FaultKind.PAUSE_WORMHOLE,
          FaultKind.PARTITION_HOST,
          FaultKind.PARTITION_SITE);

  private WormholeDriver() {}

  /** Throws if {@code fault} needs the host and its wormhole on one machine. */
  public static void checkFault(Fault fault) {
    if (UNSUPPORTED_KINDS.contains(fault.kind())
        || (fault.kind() == FaultKind.REBUILD && fault.selectsWorst())) {
      throw new BenchException(fault + " cannot be combined with --wormholes");
    }
  }

  /** Orders the workload's rebuilds, and returns when the load has finished. */
  public static void runWormhole(
      Workload workload, Host host, RunClock clock, LoadStatus load, Consumer<String> log)
      throws IOException, InterruptedException {
    HostBundle bundle = host.getBundle();
    List<Fault> rebuilds =
        workload.listFaults(FaultKind.REBUILD).stream()
            .filter(fault -> fault.slots().contains(bundle.getSlot()))
            .filter(fault -> RunClock.toMicros(fault.startSeconds()) > clock.getMicros())
            .sorted(Comparator.comparingDouble(Fault::startSeconds))
            .toList();
    for (Fault fault : rebuilds) {
      clock.sleepUntil(RunClock.toMicros(fault.startSeconds()) + ORDER_DELAY_MICROS);
      for (int shard : workload.listShards(fault)) {
        try {
          if (bundle.getShardIds().contains(shard)) {
            host.getAdminClient().orderRebuild(shard, bundle.getSlot(), true);
          }
        } catch (IOException | RefusedException e) {
          log.accept(fault + " failed in shard=" + shard + ": " + e.getMessage());
        }
      }
    }
    clock.sleepUntil(RunClock.toMicros(workload.durationSeconds()));
    host.findWormholeProcess()
        .flatMap(process -> process.info().totalCpuDuration())
        .ifPresent(time -> log.accept("the wormhole has used cpuMillis=" + time.toMillis()));
    while (!load.isFinished()) {
      clock.sleepUntil(clock.getMicros() + RunClock.MICROS_PER_SECOND);
    }
  }
}
