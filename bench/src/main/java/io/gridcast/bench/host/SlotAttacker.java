package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.host.AuditFollower.ReplicaInstance;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.Impostor;
import io.gridcast.hostile.OrderChannel;
import io.gridcast.hostile.StolenKeys;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives orders to the successive incarnations of this host's slot in one shard. */
final class SlotAttacker {
  private final HostContext context;
  private final int shard;

  private final Set<IncarnationId> attackedReplicas;

  /** The faults that may still take an incarnation. */
  private final List<Fault> pendingFaults = new ArrayList<>();

  private final List<InjectedFault> injectedFaults = new ArrayList<>();
  private final Map<Fault, Long> finishedActionCounts = new HashMap<>();
  private final Map<Fault, List<Integer>> accompliceSlots = new HashMap<>();
  private final Map<IncarnationId, AttackOrder> lastOrders = new HashMap<>();

  /** A removed incarnation whose key is not yet in use, and the one whose key is. */
  private @Nullable KeyTheft unusedTheft;

  private @Nullable KeyUse keyUse;

  private record KeyTheft(InjectedFault injectedFault, StolenKeys keys, long removalMicros) {}

  private record KeyUse(KeyTheft theft, Impostor impostor) {}

  /** It adds each incarnation that runs hostile code to {@code attackedReplicas}. */
  SlotAttacker(HostContext context, int shard, Set<IncarnationId> attackedReplicas) {
    this.context = context;
    this.shard = shard;
    this.attackedReplicas = attackedReplicas;
  }

  void addFault(Fault fault) {
    pendingFaults.add(fault);
    if (fault.kind().isAttack()) {
      accompliceSlots.put(fault, context.selectSlots(fault, shard));
    }
  }

  long countActions(Fault fault) {
    return finishedActionCounts.getOrDefault(fault, 0L)
        + injectedFaults.stream()
            .filter(injectedFault -> injectedFault.getFault().equals(fault))
            .mapToLong(InjectedFault::getActionCount)
            .sum();
  }

  void advanceTime(long nowMicros) throws IOException {
    ReplicaInstance instance = context.audit().findInstance(shard).orElse(null);
    if (instance != null) {
      List<ReplicaInstance> incarnations = context.audit().listIncarnations(shard);
      List<IncarnationId> running = incarnations.stream().map(ReplicaInstance::replica).toList();
      lastOrders.keySet().retainAll(running);
      followInjectedFaults(running, nowMicros);
      for (ReplicaInstance incarnation : incarnations) {
        startInjectedFaults(incarnation, nowMicros);
        writeOrder(incarnation.replica());
      }
      useStolenKeys(instance, nowMicros);
    }
  }

  void stopImpostor() {
    if (keyUse != null) {
      Impostor impostor = keyUse.impostor;
      impostor.close();
      context
          .journal()
          .append(
              keyUse.theft.injectedFault.createStrike(
                  keyUse.theft.removalMicros,
                  impostor.getActionCount(),
                  impostor.getAcceptedCount(),
                  impostor.describeLastAnswer()));
      keyUse = null;
    }
  }

  private static boolean hasEnded(Fault fault, long nowMicros) {
    return nowMicros >= RunClock.toMicros(fault.endSeconds());
  }

  private void followInjectedFaults(List<IncarnationId> running, long nowMicros)
      throws IOException {
    for (InjectedFault injectedFault : List.copyOf(injectedFaults)) {
      boolean wasIdle = injectedFault.getActionCount() == 0;
      injectedFault.readProgress(context.listDirectories(shard));
      boolean isRemoved = !running.contains(injectedFault.getReplica());
      if (isRemoved) {
        injectedFault
            .findStolenKeys()
            .ifPresent(keys -> unusedTheft = new KeyTheft(injectedFault, keys, nowMicros));
      }
      injectedFault.sampleIdleTime(nowMicros);
      if (isRemoved || hasEnded(injectedFault.getFault(), nowMicros)) {
        injectedFaults.remove(injectedFault);
        finishedActionCounts.merge(
            injectedFault.getFault(), injectedFault.getActionCount(), Long::sum);
        recordStrike(injectedFault, nowMicros);
      } else if (wasIdle && injectedFault.getActionCount() > 0) {
        recordStrike(injectedFault, nowMicros); // In case the host loses power before the end.
      }
    }
  }

  /** An attack takes a member. A fault that {@link Fault#stallsJoiners} takes every incarnation. */
  private void startInjectedFaults(ReplicaInstance instance, long nowMicros) throws IOException {
    pendingFaults.removeIf(fault -> hasEnded(fault, nowMicros));
    for (Fault fault : List.copyOf(pendingFaults)) {
      boolean isAttack = fault.kind().isAttack();
      if (nowMicros >= RunClock.toMicros(fault.startSeconds())
          && (instance.state() == Member.State.MEMBER || fault.stallsJoiners())
          && !listFaults(instance.replica()).contains(fault)) {
        IncarnationId replica = instance.replica();
        InjectedFault injectedFault =
            new InjectedFault(
                fault,
                replica,
                nowMicros,
                InjectedFault.readReport(context.listDirectories(shard), replica));
        injectedFaults.add(injectedFault);
        recordStrike(injectedFault, nowMicros);
        if (isAttack) {
          attackedReplicas.add(replica);
        }
        if (isAttack && !fault.reinfect()) {
          pendingFaults.remove(fault);
        }
      }
    }
  }

  private List<Fault> listFaults(IncarnationId replica) {
    return injectedFaults.stream()
        .filter(injectedFault -> injectedFault.getReplica().equals(replica))
        .map(InjectedFault::getFault)
        .toList();
  }

  private void writeOrder(IncarnationId replica) throws IOException {
    List<Fault> faults = listFaults(replica);
    if (faults.isEmpty() && !lastOrders.containsKey(replica)) {
      return;
    }
    List<Fault> attacks = faults.stream().filter(fault -> fault.kind().isAttack()).toList();
    AttackOrder order =
        new AttackOrder(
            replica.incarnation(),
            attacks.stream()
                .flatMap(
                    fault ->
                        InjectedFault.listAttackKinds(fault).stream()
                            .map(kind -> new Attack(kind, fault.delayMillis(), fault.multiplier())))
                .toList(),
            attacks.size() < faults.size(),
            attacks.stream()
                .flatMap(fault -> accompliceSlots.getOrDefault(fault, List.of()).stream())
                .distinct()
                .sorted()
                .toList(),
            context.workload().getShardRate(shard),
            context.workload().seed() + shard);
    if (!order.equals(lastOrders.get(replica))) {
      try {
        // The audit log names no endpoint, and the other incarnation ignores the order.
        for (Path directory : context.listDirectories(shard)) {
          OrderChannel.writeOrder(directory, order);
        }
        lastOrders.put(replica, order);
      } catch (NoSuchFileException directoryErased) {
        return; // The next call tries again.
      }
    }
  }

  /** Once the successor is a member, every member must refuse the old key. */
  private void useStolenKeys(ReplicaInstance instance, long nowMicros) {
    if (unusedTheft != null
        && instance.state() == Member.State.MEMBER
        && !mayViewsBeDelayed(unusedTheft.removalMicros, nowMicros)) {
      if (!hasEnded(unusedTheft.injectedFault.getFault(), nowMicros)) {
        stopImpostor();
        keyUse =
            new KeyUse(
                unusedTheft,
                Impostor.start(
                    unusedTheft.keys,
                    context
                        .getBundle()
                        .getGroupDescriptor(context.workload().shards().listGroups(shard).get(0))));
      }
      unusedTheft = null;
    }
    if (keyUse != null && hasEnded(keyUse.theft.injectedFault.getFault(), nowMicros)) {
      stopImpostor();
    }
  }

  /**
   * A member that is paused, or cut off from the cell's log, learns of a removal late. The promise
   * is that the key is refused once its lease has ended.
   */
  private boolean mayViewsBeDelayed(long removalMicros, long nowMicros) {
    return nowMicros < removalMicros + Budgets.LEASE_NANOS / 1000
        && context.workload().faults().stream()
            .filter(fault -> fault.kind().targetsHosts() || fault.kind() == FaultKind.PAUSE)
            .anyMatch(
                fault ->
                    nowMicros >= RunClock.toMicros(fault.startSeconds())
                        && !hasEnded(fault, nowMicros - RunClock.MICROS_PER_SECOND));
  }

  /** The strike of a partitioned host is recorded for the host as a whole. */
  private void recordStrike(InjectedFault injectedFault, long nowMicros) {
    if (injectedFault.getFault().kind() != FaultKind.PARTITION_HOST) {
      context
          .journal()
          .append(injectedFault.createStrike(nowMicros, injectedFault.getActionCount(), 0, ""));
    }
  }
}
