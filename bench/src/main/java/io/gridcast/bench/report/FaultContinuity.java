package io.gridcast.bench.report;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.HostRecord.Strike;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.wormhole.api.Budgets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the parts of a fault's time in which it could have acted and did not. */
final class FaultContinuity {
  /** Replicas report their actions once a second, and an attacker may be short of CPU. */
  private static final long MAX_IDLE_MICROS = RunClock.toMicros(5);

  /** A flooder waits about this long for the cell's budget of rebuilds. */
  private static final double THROTTLED_IDLE_SECONDS = 30;

  /** No Poisson arrival within this many mean intervals has a probability of 3 in 10 million. */
  private static final double MAX_IDLE_ARRIVALS = 15;

  /** A joiner can complete a small state before it has asked every source. */
  private static final int MAX_UNAFFECTED_TRANSFERS = 2;

  private final Workload workload;
  private final MembershipHistory membership;
  private final Fault fault;
  private final List<Strike> strikes;
  private final List<Strike> floodStrikes;
  private final long endMicros;
  private final List<String> interruptions = new ArrayList<>();

  private FaultContinuity(
      Workload workload,
      MembershipHistory membership,
      Fault fault,
      List<Strike> strikes,
      List<Strike> allStrikes) {
    this.workload = workload;
    this.membership = membership;
    this.fault = fault;
    this.strikes = strikes;
    floodStrikes =
        allStrikes.stream()
            .filter(strike -> workload.faults().get(strike.fault()).kind() == FaultKind.FLOOD)
            .toList();
    endMicros = RunClock.toMicros(fault.endSeconds());
  }

  /** Describes each interruption of {@code fault}, on the targets that {@code strikes} name. */
  static List<String> listInterruptions(
      Workload workload,
      MembershipHistory membership,
      Fault fault,
      List<Strike> strikes,
      List<Strike> allStrikes) {
    FaultContinuity continuity =
        new FaultContinuity(workload, membership, fault, strikes, allStrikes);
    strikes.forEach(continuity::checkIdleTime);
    if (fault.kind().isAttack()) {
      continuity.checkIncarnations();
    }
    if (fault.kind().needsJoiner()) {
      workload.listShards(fault).forEach(continuity::checkTransfers);
    }
    return continuity.interruptions;
  }

  /** Many attacks only react to messages, so a shard with few of them gets more time. */
  private void checkIdleTime(Strike strike) {
    double maxIdleSeconds = RunClock.toSeconds(MAX_IDLE_MICROS);
    if (!strike.victims().isEmpty()) {
      double share = fault.kind() == FaultKind.CENSOR ? workload.traffic().commandFraction() : 1;
      maxIdleSeconds +=
          MAX_IDLE_ARRIVALS / (share * workload.getShardRate(getVictim(strike).shard()));
    }
    maxIdleSeconds += isThrottledForFlooding(strike) ? THROTTLED_IDLE_SECONDS : 0;
    double idleSeconds = RunClock.toSeconds(strike.maxIdleMicros());
    if (idleSeconds > maxIdleSeconds) {
      interruptions.add(strike.target() + ": no action for " + idleSeconds + " s");
    }
  }

  /**
   * A host throttles a flooder, which then falls behind the log. It has no vote or reply to falsify
   * until its rebuild, while its flood must go on.
   */
  private boolean isThrottledForFlooding(Strike strike) {
    return (fault.kind() == FaultKind.EQUIVOCATE || fault.kind() == FaultKind.LIE)
        && strike.actionCount() > 0
        && floodStrikes.stream()
            .anyMatch(
                flood ->
                    flood.victims().equals(strike.victims())
                        && flood.startMicros() < strike.endMicros()
                        && strike.startMicros() < flood.endMicros());
  }

  private void checkIncarnations() {
    Map<IncarnationId, List<Strike>> strikesByVictim =
        strikes.stream().collect(Collectors.groupingBy(FaultContinuity::getVictim));
    Set<List<Integer>> dueSlots = new HashSet<>();
    strikesByVictim
        .keySet()
        .forEach(victim -> dueSlots.add(List.of(victim.shard(), victim.slot())));
    Map<List<Integer>, List<Strike>> predecessorStrikes = new HashMap<>();
    membership
        .getAdmissionMicros()
        .forEach(
            (replica, admissionMicros) -> {
              List<Integer> slot = List.of(replica.shard(), replica.slot());
              List<Strike> own = strikesByVictim.getOrDefault(replica, List.of());
              if (dueSlots.contains(slot)) {
                checkStart(replica, admissionMicros, own);
              }
              if (!own.isEmpty() && !fault.reinfect()) {
                dueSlots.remove(slot);
              }
              List<Strike> previous = predecessorStrikes.put(slot, own);
              if (fault.kind() == FaultKind.STOLEN_KEYS
                  && previous != null
                  && !previous.isEmpty()) {
                checkKeyUse(previous, admissionMicros, getEndMicros(replica));
              }
            });
  }

  private void checkStart(IncarnationId replica, long admissionMicros, List<Strike> own) {
    long dueMicros = Math.max(admissionMicros, RunClock.toMicros(fault.startSeconds()));
    long delayMicros =
        own.stream().mapToLong(Strike::startMicros).reduce(getEndMicros(replica), Math::min)
            - dueMicros;
    if (delayMicros > MAX_IDLE_MICROS) {
      interruptions.add(
          replica + " was a correct member for " + RunClock.toSeconds(delayMicros) + " s");
    }
  }

  /** A key is used while the successor is a member, at the latest once the old lease has ended. */
  private void checkKeyUse(
      List<Strike> thefts, long successorStartMicros, long successorEndMicros) {
    if (successorEndMicros - successorStartMicros > MAX_IDLE_MICROS + Budgets.LEASE_NANOS / 1000
        && thefts.stream()
            .allMatch(
                theft ->
                    theft.actionCount() == 0
                        && theft.endMicros() - theft.startMicros() > MAX_IDLE_MICROS)) {
      interruptions.add("the key of " + getVictim(thefts.get(0)) + " was never used");
    }
  }

  private void checkTransfers(int shard) {
    List<Strike> own =
        strikes.stream().filter(strike -> getVictim(strike).shard() == shard).toList();
    long unaffectedCount = 0;
    for (MembershipHistory.Rebuild rebuild : membership.listRebuilds()) {
      if (rebuild.removed().shard() != shard) {
        continue;
      }
      List<Strike> sources =
          own.stream()
              .filter(
                  strike ->
                      strike.startMicros() < rebuild.startMicros()
                          && rebuild.endMicros() < strike.endMicros())
              .toList();
      if (!sources.isEmpty() && sources.stream().allMatch(strike -> strike.actionCount() == 0)) {
        unaffectedCount++;
      }
    }
    if (unaffectedCount > MAX_UNAFFECTED_TRANSFERS) {
      interruptions.add("shard " + shard + ": no action in " + unaffectedCount + " rebuilds");
    }
  }

  private long getEndMicros(IncarnationId replica) {
    return Math.min(endMicros, membership.getRemovalMicros().getOrDefault(replica, endMicros));
  }

  private static IncarnationId getVictim(Strike strike) {
    return strike.victims().get(0);
  }
}
