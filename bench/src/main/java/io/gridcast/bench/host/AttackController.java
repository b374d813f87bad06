package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Decides when this host's replicas are hostile or partitioned. Thread-safe. */
final class AttackController {
  private static final long TICK_MICROS = 50_000;

  private final HostContext context;
  private final List<Fault> unresolvedFaults = new ArrayList<>();
  private final Map<Integer, SlotAttacker> attackers = new TreeMap<>();
  private final Set<IncarnationId> attackedReplicas = ConcurrentHashMap.newKeySet();

  AttackController(HostContext context) {
    this.context = context;
    for (Fault fault : context.workload().faults()) {
      boolean persists = fault.reinfect() || fault.kind() == FaultKind.PARTITION;
      double lastSeconds = persists ? fault.endSeconds() : fault.startSeconds();
      if (fault.kind().targetsReplicas()
          && fault.kind().needsInstrumentedReplica()
          && RunClock.toMicros(lastSeconds) > context.resumedMicros()) {
        unresolvedFaults.add(fault);
      }
    }
  }

  /** Follows the audit log and gives orders until {@code isFinished}. */
  void runAttacks(BooleanSupplier isFinished) throws IOException, InterruptedException {
    ThreadPriorities.raiseCurrentThread();
    try {
      do {
        long tick = Math.floorDiv(context.clock().getMicros(), TICK_MICROS) + 1;
        context.clock().sleepUntil(tick * TICK_MICROS);
        advanceTime();
      } while (!isFinished.getAsBoolean());
    } finally {
      stopImpostors();
    }
  }

  /** Returns whether {@code replica} has run hostile code, so that its reports mean nothing. */
  boolean isAttacked(IncarnationId replica) {
    return attackedReplicas.contains(replica);
  }

  synchronized void partitionAllReplicas(Fault fault) throws IOException {
    context.getBundle().getShardIds().forEach(shard -> addFault(fault, shard));
    advanceTime();
  }

  synchronized long countActions(Fault fault) {
    return attackers.values().stream().mapToLong(attacker -> attacker.countActions(fault)).sum();
  }

  private synchronized void advanceTime() throws IOException {
    context.audit().readNewLines();
    for (Fault fault : List.copyOf(unresolvedFaults)) {
      if (context.clock().getMicros()
          >= RunClock.toMicros(fault.startSeconds()) - HostContext.LEAD_MICROS) {
        unresolvedFaults.remove(fault);
        context.selectShards(fault).forEach(shard -> addFault(fault, shard));
      }
    }
    long nowMicros = context.clock().getMicros();
    for (SlotAttacker attacker : attackers.values()) {
      attacker.advanceTime(nowMicros);
    }
  }

  private synchronized void stopImpostors() {
    attackers.values().forEach(SlotAttacker::stopImpostor);
  }

  private void addFault(Fault fault, int shard) {
    attackers
        .computeIfAbsent(shard, unused -> new SlotAttacker(context, shard, attackedReplicas))
        .addFault(fault);
  }
}
