package io.gridcast.simulator.fault;

import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.NetworkConditions;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Injects faults with random parameters, within the fault bounds, and ends them again. */
public final class FaultInjector {
  private static final List<FaultKind> HOST_DISK_FAULTS =
      List.of(
          FaultKind.EMPTY_HOST_DISK,
          FaultKind.STALE_HOST_DISK,
          FaultKind.DAMAGE_LOG_BLOCKS,
          FaultKind.UNREADABLE_LOG_BLOCKS,
          FaultKind.FOREIGN_DISK);
  private static final List<FaultKind> LAST_COPY_FAULTS =
      List.of(
          FaultKind.EMPTY_REPLICA_DISK,
          FaultKind.STALE_HOST_DISK,
          FaultKind.POWER_OFF_HOST,
          FaultKind.STALE_REPLICA_DISK);
  private static final long MAX_CLOCK_SKEW_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final long MAX_SUSPENSION_MICROS = TimeUnit.MINUTES.toMicros(20);

  private final Cell cell;
  private final Environment environment;
  private final Faults faults;
  private final Workload workload;
  private final SeededRandom random;
  private final Set<Runnable> pendingEnds = new LinkedHashSet<>();
  private boolean isClockSkewed;
  private boolean hasConstantlySlowDisk;
  private boolean isForcingStart;
  private boolean hasEnded;

  public FaultInjector(Cell cell, Workload workload, SeededRandom random) {
    this.cell = cell;
    this.workload = workload;
    this.random = random;
    environment = cell.getEnvironment();
    faults = new Faults(cell);
  }

  /** Injects a fault at {@code host}, unless it would exceed a bound. */
  public void injectFault(FaultKind kind, int host, long durationNanos) {
    injectFault(kind, random.nextInt(cell.getShards().size()), host, durationNanos);
  }

  void injectFault(FaultKind kind, int shard, int host, long durationNanos) {
    if (hasEnded || !isWithinBounds(kind, shard, host)) {
      return;
    }
    environment.addCoverage(kind.name(), 1);
    environment
        .getTrace()
        .recordEvent(
            "FAULT",
            kind
                + " host="
                + host
                + " group="
                + shard
                + " for "
                + Nanos.formatSeconds(durationNanos));
    List<Integer> side = List.of(host);
    Fault fault;
    switch (kind) {
      case PARTITION_LINKS,
          PARTITION_CONTROL_CHANNEL,
          PARTITION_ONE_WAY,
          DEGRADE_CONTROL_CHANNEL,
          POWER_OFF_CELL,
          LONG_OUTAGE,
          FORCE_COLD_START,
          STEP_CELL_CLOCK,
          SUSPEND_ALL_MACHINES,
          ENDANGER_LAST_COPY -> {
        side = Faults.ALL_HOSTS;
        fault = injectCellFault(kind, shard, host, durationNanos);
      }
      case PAUSE_CLIENT,
          RESTART_CLIENT,
          EVICT_SESSION,
          MESSAGE_STORM,
          ORDER_REBUILD,
          ROLL_OUT_IMAGE -> {
        side = List.of();
        fault = injectExternalEvent(kind, shard, host);
      }
      default -> fault = injectHostFault(kind, shard, host);
    }
    scheduleEnd(kind + " host=" + host, faults.trackDisturbance(side, fault), durationNanos);
  }

  /** Ends every fault that is in effect, and ignores later injections. */
  public void endAllFaults() {
    hasEnded = true;
    List.copyOf(pendingEnds).forEach(Runnable::run);
  }

  private boolean isWithinBounds(FaultKind kind, int shard, int host) {
    return switch (kind) {
      case EMPTY_REPLICA_DISK, STALE_REPLICA_DISK, DAMAGE_REPLICA_DISK ->
          cell.getShard(shard).getMembership().canLoseDisk(host);
      case EMPTY_HOST_DISK,
          STALE_HOST_DISK,
          DAMAGE_WORMHOLE_DISK,
          DAMAGE_LOG_BLOCKS,
          UNREADABLE_LOG_BLOCKS,
          FOREIGN_DISK ->
          canLoseHostDisk(host);
      case CONSTANTLY_SLOW_DISK -> !hasConstantlySlowDisk;
      case FORCE_COLD_START ->
          !isForcingStart && cell.getHosts().stream().noneMatch(SimulatedHost::isWormholeDiskLost);
      case SKEW_CLOCK -> !isClockSkewed;
      default -> true;
    };
  }

  private boolean canLoseHostDisk(int host) {
    return !isForcingStart
        && cell.getHost(host).canLoseWormholeDisk()
        && cell.getShards().stream().allMatch(shard -> shard.getMembership().canLoseDisk(host));
  }

  private Fault injectHostFault(FaultKind kind, int shard, int host) {
    return switch (kind) {
      case KILL_REPLICA ->
          runInstantFault(
              () ->
                  random.shuffleElements(cell.getShard(shard).getReplicas(host)).stream()
                      .limit(1)
                      .forEach(SimulatedReplica::kill));
      case PAUSE_REPLICA -> faults.pauseReplica(shard, host);
      case EMPTY_REPLICA_DISK, STALE_REPLICA_DISK ->
          runInstantFault(
              () -> faults.loseReplicaDisk(shard, host, kind == FaultKind.STALE_REPLICA_DISK));
      case DAMAGE_REPLICA_DISK ->
          runInstantFault(() -> faults.damageReplicaDisk(shard, host, drawBitCount()));
      case STALL_JOINER -> {
        faults.killReplica(shard, host);
        yield faults.stallJoiners(shard, host);
      }
      case KILL_WORMHOLE -> faults.killWormhole(host);
      case CUT_HOST_LINK -> faults.cutHostLink(host, random.nextBoolean(0.5));
      case PAUSE_WORMHOLE -> faults.pauseWormhole(host);
      case PAUSE_HOST -> faults.pauseHost(host);
      case POWER_OFF_HOST,
          EMPTY_HOST_DISK,
          STALE_HOST_DISK,
          DAMAGE_WORMHOLE_DISK,
          DAMAGE_LOG_BLOCKS,
          UNREADABLE_LOG_BLOCKS,
          FOREIGN_DISK ->
          cutPower(kind, host);
      case CONSTANTLY_SLOW_DISK -> {
        hasConstantlySlowDisk = true;
        cell.getHost(host).delayLogSyncs(random.nextUniform(Nanos.SECOND / 4, Nanos.SECOND));
        yield Fault.INSTANT;
      }
      case SLOW_DISK ->
          faults.slowDisk(host, random.nextLogUniform(Nanos.MILLISECOND, 300 * Nanos.MILLISECOND));
      case SKEW_CLOCK -> skewClock(host);
      case FAIL_SYNCS -> faults.failSyncs(host);
      case FULL_DISK ->
          random.nextBoolean(0.5) ? faults.fillDisk(host) : faults.fillDiskAndReserve(host);
      case FULL_DISK_IN_REPLACEMENT -> faults.fillDiskInReplacement(host);
      case PARTITION_HOST -> partitionHost(host);
      case DELAY_LINKS ->
          Faults.delayTraffic(environment.getLinks().getConditions(), host, drawDelayNanos());
      case RESET_LINKS ->
          runInstantFault(
              () ->
                  environment
                      .getLinks()
                      .resetLinks(environment.getMachine(host), () -> random.nextBoolean(0.5)));
      default -> throw new IllegalArgumentException("kind=" + kind + " is no fault of one host");
    };
  }

  private Fault injectCellFault(FaultKind kind, int shard, int host, long durationNanos) {
    NetworkConditions control = environment.getControlChannel().getConditions();
    return switch (kind) {
      case PARTITION_LINKS -> faults.partitionLinks(drawSide(Faults.ALL_MACHINES, host, 1, 4));
      case PARTITION_CONTROL_CHANNEL ->
          faults.partitionControlChannel(drawSide(Faults.ALL_HOSTS, host, 1, 3));
      case PARTITION_ONE_WAY -> {
        NetworkConditions network =
            random.nextBoolean(0.7) ? control : environment.getLinks().getConditions();
        List<Integer> side = drawSide(Faults.ALL_HOSTS, host, 1, 3);
        List<Integer> others =
            random
                .shuffleElements(Faults.exclude(Faults.ALL_HOSTS, side))
                .subList(random.nextInt(3), Thresholds.SLOT_COUNT - side.size());
        yield random.nextBoolean(0.5)
            ? Faults.blockTraffic(network, side, others)
            : Faults.blockTraffic(network, others, side);
      }
      case DEGRADE_CONTROL_CHANNEL ->
          Fault.combineFaults(
              List.of(
                  faults.degradeControlChannel(
                      random.nextInt(50) / 100.0, random.nextInt(30) / 100.0),
                  Faults.delayTraffic(control, host, drawDelayNanos())));
      case STEP_CELL_CLOCK -> {
        long stepMicros =
            (2L * random.nextInt(2) - 1) * random.nextLogUniform(1_000_000, MAX_CLOCK_SKEW_MICROS);
        yield Fault.combineFaults(
            Faults.ALL_HOSTS.stream().map(index -> faults.skewClock(index, stepMicros)).toList());
      }
      case SUSPEND_ALL_MACHINES ->
          runInstantFault(
              () ->
                  faults.suspendAllMachines(
                      random.nextLogUniform(1_000_000, MAX_SUSPENSION_MICROS) * Nanos.MICROSECOND));
      case ENDANGER_LAST_COPY -> endangerLastCopy(cell.getShard(shard), host, durationNanos);
      case FORCE_COLD_START -> forceColdStart(host, durationNanos);
      case LONG_OUTAGE -> stopCellBeyondBound(host);
      case POWER_OFF_CELL -> cutCellPower(host, durationNanos);
      default -> throw new IllegalArgumentException("kind=" + kind + " is no fault of the cell");
    };
  }

  private Fault injectExternalEvent(FaultKind kind, int shard, int slot) {
    SimulatedClient client = random.chooseElement(workload.getClients());
    return switch (kind) {
      case PAUSE_CLIENT -> Faults.pauseProcess(client.getProcess());
      case ROLL_OUT_IMAGE -> runInstantFault(() -> rollOutImage(slot, shard));
      case EVICT_SESSION -> runInstantFault(client::evictSession);
      case MESSAGE_STORM -> runInstantFault(workload::submitStorm);
      case RESTART_CLIENT -> runInstantFault(client::restartProcess);
      default ->
          runInstantFault(
              () -> faults.orderRebuild(random.nextInt(Thresholds.SLOT_COUNT), shard, slot));
    };
  }

  /** The versions are few, so that some rollouts return to an earlier one. */
  private void rollOutImage(int viaHost, int shard) {
    faults.pinImage(
        viaHost, cell.getImages().buildImage(random.nextInt(4), random.nextBoolean(0.2)));
    Faults.ALL_HOSTS.forEach(slot -> faults.orderRebuild(viaHost, shard, slot));
  }

  /** Cuts off 3 correct replicas, lets the others commit, and strikes at all of those but one. */
  private Fault endangerLastCopy(SimulatedShard shard, int sparedSlot, long durationNanos) {
    List<Integer> slots =
        random.shuffleElements(Faults.exclude(Faults.ALL_HOSTS, List.of(sparedSlot)));
    slots.removeIf(slot -> shard.getReplica(slot).filter(SimulatedReplica::isHostile).isPresent());
    int cutCount = Thresholds.SLOT_COUNT - Thresholds.QUORUM;
    long writeNanos =
        Math.min(durationNanos, random.nextLogUniform(5 * Nanos.MILLISECOND, Nanos.SECOND));
    workload.submitBurst(10, writeNanos / 2);
    for (int slot : slots.subList(cutCount, slots.size())) {
      FaultKind kind = random.chooseElement(LAST_COPY_FAULTS);
      long outageNanos = random.nextLogUniform(Nanos.MILLISECOND, Nanos.SECOND);
      environment
          .getScheduler()
          .scheduleAfter(writeNanos, () -> injectFault(kind, shard.getId(), slot, outageNanos));
    }
    return faults.partitionLinks(slots.subList(0, cutCount));
  }

  /** Hosts return one by one. The last may come too late for the cold start. */
  private Fault cutCellPower(int lastHost, long durationNanos) {
    int hostCount = random.nextBoolean(0.7) ? Thresholds.SLOT_COUNT : Thresholds.QUORUM;
    long lateNanos =
        random.nextBoolean(0.4)
            ? (environment.getSettings().coldStartTimeoutMillis() + 500) * Nanos.MILLISECOND
            : 0;
    for (int host : drawSide(Faults.ALL_HOSTS, lastHost, hostCount, Thresholds.SLOT_COUNT)) {
      FaultKind kind = FaultKind.POWER_OFF_HOST;
      if (random.nextBoolean(0.2) && canLoseHostDisk(host)) {
        kind = random.chooseElement(HOST_DISK_FAULTS);
      }
      long outageNanos =
          random.nextUniform(0, Math.min(durationNanos, Nanos.SECOND))
              + (host == lastHost ? lateNanos : 0);
      environment.getTrace().recordEvent("FAULT", "  " + kind + " host=" + host);
      scheduleEnd(kind + " host=" + host, cutPower(kind, host), outageNanos);
    }
    return Fault.INSTANT;
  }

  /** The machine of {@code poweredHost} stays up, so the agreed time includes the outage. */
  private Fault stopCellBeyondBound(int poweredHost) {
    List<Fault> outages = new ArrayList<>();
    for (int host : Faults.ALL_HOSTS) {
      outages.add(
          host == poweredHost || random.nextBoolean(0.5)
              ? faults.killWormhole(host)
              : cutPower(FaultKind.POWER_OFF_HOST, host));
    }
    faults.suspendAllMachines(
        CoreSettingsRules.getExposureBound(environment.getSettings().toCoreSettings(0)).toNanos()
            + random.nextLogUniform(1_000_000, MAX_SUSPENSION_MICROS) * Nanos.MICROSECOND);
    return Fault.combineFaults(outages);
  }

  /** With every disk intact any 4 hosts hold all commits, so the checkers stay in force. */
  private Fault forceColdStart(int viaHost, long durationNanos) {
    isForcingStart = true;
    cell.getHosts().forEach(SimulatedHost::beginForcedStart);
    List<Integer> present =
        drawSide(Faults.ALL_HOSTS, viaHost, Thresholds.QUORUM, Thresholds.QUORUM + 1);
    long absenceNanos = 2 * Nanos.SECOND + durationNanos;
    for (int host : Faults.ALL_HOSTS) {
      scheduleEnd(
          "the outage of host=" + host,
          cutPower(FaultKind.POWER_OFF_HOST, host),
          present.contains(host) ? 0 : absenceNanos);
    }
    environment
        .getScheduler()
        .scheduleAfter(Nanos.SECOND / 4, () -> faults.forceColdStart(viaHost));
    // A restart withdraws the order, and the others then forget it within 3 election timeouts.
    scheduleEnd("the order", () -> faults.killWormhole(viaHost).end(), absenceNanos);
    scheduleEnd(
        "the forced start",
        () -> {
          isForcingStart = false;
          cell.getHosts().forEach(SimulatedHost::endForcedStart);
        },
        absenceNanos + Nanos.SECOND);
    return Fault.INSTANT;
  }

  private Fault cutPower(FaultKind kind, int host) {
    Fault outage = faults.cutPower(host, random.nextInt(3) / 2.0);
    if (kind == FaultKind.DAMAGE_WORMHOLE_DISK) {
      cell.getHost(host).damageWormholeDisk(drawBitCount());
    } else if (kind == FaultKind.DAMAGE_LOG_BLOCKS) {
      cell.getHost(host).damageLogBlocks();
    } else if (kind == FaultKind.UNREADABLE_LOG_BLOCKS) {
      cell.getHost(host).makeLogBlocksUnreadable();
    } else if (kind == FaultKind.FOREIGN_DISK) {
      cell.getHost(host).attachForeignDisk(random);
      environment.getScheduler().scheduleAfter(0, outage::end);
      return cell.getHost(host)::detachForeignDisk;
    } else if (kind != FaultKind.POWER_OFF_HOST) {
      faults.loseHostDisk(host, kind == FaultKind.STALE_HOST_DISK);
    }
    return outage;
  }

  /** Cuts the host off both networks, in one direction or in both. */
  private Fault partitionHost(int host) {
    List<Integer> side = List.of(host);
    List<Integer> others = Faults.exclude(Faults.ALL_MACHINES, side);
    int direction = random.nextInt(4);
    List<Fault> blocks = new ArrayList<>();
    for (NetworkConditions network :
        List.of(
            environment.getLinks().getConditions(),
            environment.getControlChannel().getConditions())) {
      blocks.add(direction == 0 ? Fault.INSTANT : Faults.blockTraffic(network, side, others));
      blocks.add(direction == 1 ? Fault.INSTANT : Faults.blockTraffic(network, others, side));
    }
    return Fault.combineFaults(blocks);
  }

  private Fault skewClock(int host) {
    isClockSkewed = true;
    if (random.nextBoolean(0.5)) { // As when virtual machines are suspended.
      long pauseNanos = random.nextLogUniform(10 * Nanos.MILLISECOND, 5 * Nanos.SECOND);
      for (int paused : random.nextBoolean(0.5) ? List.of(host) : Faults.ALL_HOSTS) {
        scheduleEnd("the pause of host=" + paused, faults.pauseHost(paused), pauseNanos);
      }
    }
    Fault skew =
        faults.skewClock(
            host,
            (random.nextBoolean(0.5) ? 1 : -1)
                * random.nextLogUniform(10_000, MAX_CLOCK_SKEW_MICROS));
    return Fault.combineFaults(List.of(skew, () -> isClockSkewed = false));
  }

  /** Returns {@code first} and other random machines. */
  private List<Integer> drawSide(List<Integer> machines, int first, int minCount, int maxCount) {
    List<Integer> side = random.shuffleElements(Faults.exclude(machines, List.of(first)));
    side.add(0, first);
    side = side.subList(0, (int) random.nextUniform(minCount, maxCount));
    environment.getTrace().recordEvent("FAULT", "  machines=" + side);
    return side;
  }

  private long drawDelayNanos() {
    return random.nextLogUniform(Nanos.MILLISECOND, 400 * Nanos.MILLISECOND);
  }

  private int drawBitCount() {
    return (int) random.nextLogUniform(1, 64);
  }

  private static Fault runInstantFault(Runnable action) {
    action.run();
    return Fault.INSTANT;
  }

  private void scheduleEnd(String description, Fault fault, long durationNanos) {
    Runnable end =
        new Runnable() {
          @Override
          public void run() {
            if (pendingEnds.remove(this)) {
              environment.getTrace().recordEvent("FAULT", "end of " + description);
              fault.end();
            }
          }
        };
    if (fault != Fault.INSTANT) {
      pendingEnds.add(end);
      environment.getScheduler().scheduleAfter(durationNanos, end);
    }
  }
}
