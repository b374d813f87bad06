package io.gridcast.bench.host;

import io.gridcast.bench.IdleTimer;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackReport;
import io.gridcast.hostile.OrderChannel;
import io.gridcast.hostile.StolenKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One fault on one incarnation, carried out by the test kit's code inside the replica. */
final class InjectedFault {
  private final Fault fault;
  private final IncarnationId replica;
  private final long startMicros;
  private final long baselineCount;
  private final IdleTimer idleTimer;
  private long actionCount;
  private @Nullable StolenKeys stolenKeys;

  /** {@code report} is the incarnation's last, whose counts earlier faults have caused. */
  InjectedFault(
      Fault fault, IncarnationId replica, long startMicros, Optional<AttackReport> report) {
    this.fault = fault;
    this.replica = replica;
    this.startMicros = startMicros;
    idleTimer = new IdleTimer(startMicros);
    baselineCount = report.map(this::getCount).orElse(0L);
  }

  /** Root on a host combines the attacks that could change an answer or remove a correct member. */
  static List<AttackKind> listAttackKinds(Fault fault) {
    return fault.kind() == FaultKind.HOSTILE_HOST
        ? List.of(AttackKind.LIE, AttackKind.EQUIVOCATE, AttackKind.FORGE, AttackKind.FALSE_ACCUSE)
        : List.of(AttackKind.valueOf(fault.kind().name()));
  }

  static Optional<AttackReport> readReport(List<Path> directories, IncarnationId replica)
      throws IOException {
    for (Path directory : directories) {
      Optional<AttackReport> report = OrderChannel.readReport(directory);
      if (report.isPresent() && report.get().incarnation() == replica.incarnation()) {
        return report;
      }
    }
    return Optional.empty();
  }

  Fault getFault() {
    return fault;
  }

  IncarnationId getReplica() {
    return replica;
  }

  long getActionCount() {
    return actionCount;
  }

  Optional<StolenKeys> findStolenKeys() {
    return Optional.ofNullable(stolenKeys);
  }

  /** Reads what the replica has reported in one of {@code directories}. */
  void readProgress(List<Path> directories) throws IOException {
    if (fault.kind() != FaultKind.STOLEN_KEYS) {
      readReport(directories, replica)
          .ifPresent(report -> actionCount = getCount(report) - baselineCount);
    } else if (stolenKeys == null) {
      // The theft is no action; only the later use of the key is.
      for (Path directory : directories) {
        StolenKeys.read(directory)
            .filter(keys -> keys.incarnation() == replica.incarnation())
            .ifPresent(keys -> stolenKeys = keys);
      }
    }
  }

  /** Samples the progress, of a kind that needs no rebuild in order to act. */
  void sampleIdleTime(long nowMicros) {
    if (fault.kind() != FaultKind.STOLEN_KEYS
        && fault.kind() != FaultKind.EVADE_REBUILD
        && !fault.kind().needsJoiner()) {
      idleTimer.recordSample(actionCount, nowMicros);
    }
  }

  HostRecord.Strike createStrike(long endMicros, long actions, long acceptedCount, String detail) {
    String unit =
        switch (fault.kind()) {
          case STOLEN_KEYS -> " connections opened with its key after its removal";
          case PARTITION -> " frames dropped";
          default -> " frames or calls sent, altered or withheld";
        };
    return new HostRecord.Strike(
        fault.index(),
        HostContext.nameSlot(replica),
        List.of(replica),
        startMicros,
        endMicros,
        actions,
        acceptedCount,
        idleTimer.getMaxIdleMicros(),
        "incarnation " + replica.incarnation() + ": " + actions + unit + detail);
  }

  private long getCount(AttackReport report) {
    return fault.kind().isAttack()
        ? listAttackKinds(fault).stream()
            .mapToLong(kind -> report.actionCounts().getOrDefault(kind, 0L))
            .sum()
        : report.partitionDroppedFrames();
  }
}
