package io.gridcast.simulator;

import static io.gridcast.simulator.BackupCell.ADMINISTRATOR;
import static io.gridcast.simulator.BackupCell.KEY_COUNT;
import static io.gridcast.simulator.BackupCell.SUBSTATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Digest;
import io.gridcast.client.EventListener;
import io.gridcast.client.RevokedException;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.backup.ShardBackup;
import io.gridcast.storage.backup.ShardRestore;
import io.gridcast.storage.transfer.ShardConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of one simulated cell, and restores into another. */
class BackupScenarioTest {
  private static final ClientId REVOKED = ClientId.ofSubstation(51);
  private static final Attack[] ATTACKS = {
    Attack.createDefault(AttackKind.CORRUPT_STATE),
    Attack.createDefault(AttackKind.LIE),
    Attack.createDefault(AttackKind.FALSE_ACK)
  };

  private final SimulatedDirectory disk = new SimulatedDirectory(DiskDevice.createFaultless());

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void holdsEveryConfirmedWriteBesideTwoHostileSources(long seed) {
    BackupCell source = new BackupCell(seed, ATTACKS);
    source.startTraffic();
    source.writeValues(KEY_COUNT, 1);
    long corruptionCount = source.countActions(AttackKind.CORRUPT_STATE);
    ShardBackup first = runBackup(source);
    assertThat(source.countActions(AttackKind.CORRUPT_STATE)).isGreaterThan(corruptionCount);
    assertThat(runBackup(source).getFetchedBytes()).isLessThan(first.getFetchedBytes() / 4);
    long lastIndex = source.writeValues(KEY_COUNT, 2);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, seed + 100, ATTACKS);

    assertThat(runRestore(target, snapshot)).isNull();

    target.assertValues(2);
    assertThat(target.writeValues(1, 3)).isGreaterThan(lastIndex);
  }

  @Test
  void rejectsStaleRootOnWhichTwoMembersAgree() {
    BackupCell cell = startSource(1);
    GroupSnapshot stale = runBackup(cell).listSnapshots().get(0);
    long lastIndex = cell.writeValues(1, 2);
    List<SimulatedProcess> threads =
        cell.scenario.shard.getReplicas().stream()
            .map(SimulatedReplica::getTransferThread)
            .toList();
    threads.stream().skip(2).forEach(SimulatedProcess::pause);
    BackupClient administrator = cell.startClient(ADMINISTRATOR);
    ShardBackup backup = administrator.startBackup(disk);
    cell.scenario.cell.runFor(500 * Nanos.MILLISECOND);
    byte[] forged =
        new TransferStatus(0, administrator.lastTransferId, stale.root(), stale.lastIndex(), 0)
            .encode();
    for (SimulatedProcess thread : threads.subList(0, 2)) {
      assertThat(cell.scenario.environment.getLinks().getLinks(thread))
          .singleElement()
          .satisfies(link -> link.send(forged));
    }
    cell.scenario.cell.runFor(Nanos.SECOND);
    assertThat(backup.isComplete()).isFalse();

    threads.stream().skip(2).forEach(SimulatedProcess::resume);

    assertThat(administrator.waitForTransfer()).isNull();
    assertThat(backup.listSnapshots().get(0).lastIndex()).isGreaterThan(lastIndex);
  }

  @Test
  void restoredTimerFiresOnce() {
    byte[] key = {BackupCell.TIMER_KEY};
    BackupCell source = new BackupCell(1);
    source.startClient(BackupCell.SUBSTATION).callGroup(new Operation(Operation.Kind.UPDATE, key));
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    Operation query = new Operation(Operation.Kind.QUERY, key);
    assertThat(source.startClient(BackupCell.SUBSTATION).callGroup(query).value()).hasSize(1);
    BackupCell target = startLaterCell(source, 2);

    assertThat(runRestore(target, snapshot)).isNull();
    target.scenario.cell.runFor(31 * Nanos.SECOND);

    assertThat(target.startClient(BackupCell.SUBSTATION).callGroup(query).value()).hasSize(2);
  }

  @Test
  void keepsTheOtherGroupTimely() {
    BackupCell source = startSource(1);
    source.startTraffic();
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, 2);
    target.startTraffic();

    assertThat(runRestore(target, snapshot)).isNull();
    target.assertValues(1);

    for (BackupCell cell : List.of(source, target)) {
      assertThat(cell.otherClients)
          .anyMatch(client -> client.getResultCount() > 0)
          .allMatch(client -> client.getMaxLatencyNanos() <= Scenario.DEADLINE_NANOS);
    }
  }

  /** The fault follows the record's commit by 0 to 22 ms, which spans the next checkpoint. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 4, 7, 11})
  void keepsCommittedAdoptionThroughPowerFailureWithoutTheAdministrator(long seed) {
    BackupCell source = startSource(seed);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, seed + 100);
    // These get no file, so the record needs the votes of the 2 slots that then delete theirs.
    List.of(4, 5, 6).forEach(slot -> target.scenario.getReplica(slot).getTransferThread().pause());
    BackupClient administrator = target.startClient(ADMINISTRATOR);
    administrator.startRestore(disk, snapshot);
    Digest record =
        Digest.compute(
            MemberRecord.create(0, RecordHeader.Kind.ADOPT, 0, snapshot.encode())
                .header()
                .encode());
    runInSmallSteps(target, () -> target.scenario.countCommits(record) > 0);
    target.scenario.cell.runFor(2 * seed * Nanos.MILLISECOND);

    administrator.process.kill();
    for (int slot : AttackedGroup.HOSTILE_SLOTS) {
      target.scenario.compromiseReplica(slot);
      target.scenario.faults.loseReplicaDisk(0, slot, false);
    }
    target.cutAllPower();
    target.waitForMembers();

    target.assertValues(1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatedRestoreCompletesAfterRandomKills(long seed) {
    BackupCell source = startSource(seed);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, seed + 100, seed % 2 == 0 ? ATTACKS : new Attack[0]);
    target.startTraffic();
    SeededRandom random = target.scenario.environment.getRandom();
    for (int attempt = 0; attempt < 3; attempt++) {
      BackupClient administrator = target.startClient(ADMINISTRATOR);
      administrator.startRestore(disk, snapshot);
      target.scenario.cell.runFor(
          random.nextLogUniform(10 * Nanos.MILLISECOND, 500 * Nanos.MILLISECOND));
      switch (random.nextInt(4)) {
        case 0 -> administrator.process.kill();
        case 1 -> target.scenario.faults.killReplica(0, 2 + random.nextInt(5));
        case 2 -> target.scenario.faults.orderRebuild(6, 0, 2 + random.nextInt(5));
        default -> target.cutAllPower();
      }
      target.scenario.cell.runFor(random.nextLogUniform(Nanos.MILLISECOND, Nanos.SECOND));
      administrator.process.kill();
      target.waitForMembers();
    }

    assertThat(runRestore(target, snapshot)).isNull();

    target.cutAllPower();
    target.waitForMembers();
    target.assertValues(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"order", "upload", "commit", "completion"})
  void restoreSurvivesLossOfEveryHostLink(String phase) {
    BackupCell source = startSource(1);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, 2, ATTACKS);
    BackupClient administrator = target.startClient(ADMINISTRATOR);
    ShardRestore restore = administrator.startRestore(disk, snapshot);
    Digest record =
        Digest.compute(
            MemberRecord.create(0, RecordHeader.Kind.ADOPT, 0, snapshot.encode())
                .header()
                .encode());
    runInSmallSteps(
        target,
        () ->
            switch (phase) {
              case "order" -> administrator.lastTransferId != 0;
              case "upload" ->
                  target
                          .scenario
                          .environment
                          .getLinks()
                          .getLinks(target.scenario.getReplica(6).getTransferThread())
                          .size()
                      > 0;
              case "commit" -> target.scenario.countCommits(record) > 0;
              default -> restore.isComplete();
            });

    target.scenario.faults.cutAllHostLinks(4 * Nanos.SECOND);
    target.waitForMembers();
    administrator.process.kill();

    assertThat(runRestore(target, snapshot)).isNull();
    target.assertValues(1);
  }

  @Test
  void backupContinuesWithNewerCheckpointAfterPowerFailure() {
    BackupCell source = startSource(1);
    BackupClient administrator = source.startClient(ADMINISTRATOR);
    ShardBackup backup = administrator.startBackup(disk);
    runInSmallSteps(source, () -> backup.getFetchedBytes() > 0);
    administrator.process.pause();
    source.cutAllPower();
    source.waitForMembers();
    for (int count = 0; count < 4; count++) {
      source.writeValues(KEY_COUNT, 2);
      source.scenario.cell.runFor(10 * Nanos.SECOND);
    }
    administrator.process.resume();

    assertThat(administrator.waitForTransfer()).isNull();

    BackupCell target = startLaterCell(source, 2);
    assertThat(runRestore(target, backup.listSnapshots().get(0))).isNull();
    target.assertValues(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiresOldCommandsAndKeepsRevocationsOfTheSameAuthority(boolean hasSameKeys) {
    BackupCell source = startSource(1);
    revokeClient(source, REVOKED);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, hasSameKeys ? 1 : 2);
    ClientId revokedLater = ClientId.ofSubstation(52);
    revokeClient(target, revokedLater);

    assertThat(runRestore(target, snapshot)).isNull();

    Operation query = new Operation(Operation.Kind.QUERY, new byte[1]);
    assertThatThrownBy(() -> target.startClient(revokedLater).callGroup(query))
        .isInstanceOf(RevokedException.class);
    if (hasSameKeys) {
      assertThatThrownBy(() -> target.startClient(REVOKED).callGroup(query))
          .isInstanceOf(RevokedException.class);
    } else {
      assertThat(target.startClient(REVOKED).callGroup(query).value()).isNotEmpty();
    }
    target.writeValues(1, 2);
    OutboxReader outbox = new OutboxReader(target, StreamStart.OLDEST);
    assertThat(outbox.expiredCount).isEqualTo(KEY_COUNT);
    assertThat(outbox.liveSequences).containsExactly(KEY_COUNT + 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tellsOldCursorsOfTheRestore(boolean hasSameKeys) {
    BackupCell source = startSource(1);
    StreamStart covered = new OutboxReader(source, StreamStart.OLDEST).getPosition();
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    source.writeValues(1, 2);
    StreamStart lost = new OutboxReader(source, covered).getPosition();
    BackupCell target = startLaterCell(source, hasSameKeys ? 1 : 2);

    assertThat(runRestore(target, snapshot)).isNull();
    target.writeValues(2, 3);

    if (hasSameKeys) {
      assertThat(new OutboxReader(target, covered).liveSequences)
          .containsExactly(KEY_COUNT + 1L, KEY_COUNT + 2L);
    } else {
      assertThat(new OutboxReader(target, covered).failure)
          .contains("the keys are new", "holds the cursor's last event");
    }
    assertThat(new OutboxReader(target, lost).failure)
        .containsAnyOf("may lack the cursor's last event", "a restore from backups");
  }

  @Test
  void updateDuringRestoreRefusesItAndFreesTheStagedFiles() {
    BackupCell source = startSource(1);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, 2);
    BackupClient administrator = target.startClient(ADMINISTRATOR);
    ShardRestore restore = administrator.startRestore(disk, snapshot);
    runInSmallSteps(target, () -> restore.getProgress().completeBytes() > 0);
    administrator.process.pause();
    target.writeValues(KEY_COUNT, 7);
    administrator.process.resume();

    assertThat(administrator.waitForTransfer()).contains("the group has data");

    target.assertValues(7);
    for (SimulatedReplica replica : target.scenario.shard.getReplicas()) {
      assertThat(replica.getDirectory().getFiles().listFiles())
          .noneMatch(name -> name.contains(snapshot.root().toString()));
    }
  }

  @Test
  void refusesSnapshotThatTheGroupCannotRun() {
    BackupCell source = startSource(1);
    source.scenario.cell.runFor(20 * Nanos.SECOND);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = new BackupCell(2);
    Map<String, StateSummary> summaries =
        new TreeMap<>(
            Map.of(
                "is of application=", new StateSummary(Limits.STATE_VERSION, snapshot.root(), 0),
                "stateVersion=4", new StateSummary(4, Digest.ZERO, 0),
                "state_mib=", new StateSummary(Limits.STATE_VERSION, Digest.ZERO, 1L << 50),
                "clocks", snapshot.summary()));

    summaries.forEach(
        (reason, summary) ->
            assertThat(
                    runRestore(
                        target,
                        new GroupSnapshot(
                            0,
                            snapshot.root(),
                            snapshot.lastIndex(),
                            snapshot.timestampMicros(),
                            snapshot.historyId(),
                            snapshot.forks(),
                            snapshot.authorityKey(),
                            summary)))
                .contains(reason));
  }

  @Test
  void backupFromTheFutureNeedsARestartBesidesLaterClocks() {
    BackupCell source = startSource(1);
    setClocksOneHourAhead(source);
    restartWormholes(source);
    GroupSnapshot snapshot = runBackup(source).listSnapshots().get(0);
    BackupCell target = startLaterCell(source, 2);
    assertThat(runRestore(target, snapshot)).contains("the backup's cell was ahead, so wait");

    Fault skew = setClocksOneHourAhead(target);
    assertThat(runRestore(target, snapshot)).contains("restart the whole cell");
    restartWormholes(target);
    assertThat(runRestore(target, snapshot)).isNull();
    skew.end();

    target.assertValues(1);
  }

  private static Fault setClocksOneHourAhead(BackupCell cell) {
    return Fault.combineFaults(
        Faults.ALL_HOSTS.stream()
            .map(host -> cell.scenario.faults.skewClock(host, 3_600_000_000L))
            .toList());
  }

  private static void restartWormholes(BackupCell cell) {
    Fault.combineFaults(Faults.ALL_HOSTS.stream().map(cell.scenario.faults::killWormhole).toList())
        .end();
    cell.scenario.cell.runFor(5 * Nanos.SECOND);
    cell.waitForMembers();
  }

  @Test
  void servesStateOnlyToAnAdministratorWithAnOpenTransfer() {
    BackupCell cell = startSource(1);
    Digest root = runBackup(cell).listSnapshots().get(0).root();
    Operation export =
        new Operation(
            Operation.Kind.TRANSFER,
            new TransferOrder(TransferOrder.Step.EXPORT, 1, null).encode());
    BackupClient console = cell.startClient(ClientId.ofConsole(50));
    assertThatThrownBy(() -> console.callGroup(export))
        .hasMessageContaining("is not an administrator");
    ClientId revokedId = new ClientId(Role.ADMINISTRATOR, 1);
    BackupClient revoked = cell.startClient(revokedId);
    revoked.callGroup(export);
    assertThat(countServedBytes(cell, revoked, root)).isPositive();

    revokeClient(cell, revokedId);

    for (BackupClient client : List.of(revoked, console, cell.startClient(ADMINISTRATOR))) {
      assertThat(countServedBytes(cell, client, root)).isZero();
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("gridcast.restoreSeeds", 8));
  }

  private static long countServedBytes(BackupCell cell, BackupClient client, Digest root) {
    ShardConnection connection =
        client.createConnection(new SimulatedDirectory(DiskDevice.createFaultless()));
    connection.updateView(
        cell.scenario.shard.getLog().getView(), client.process.getMonotonicNanos());
    connection.startDownload(0, root);
    client.process.setPoller(connection::poll);
    cell.scenario.cell.runFor(Nanos.SECOND);
    return connection.getFetchedBytes();
  }

  private static BackupCell startSource(long seed) {
    BackupCell cell = new BackupCell(seed);
    cell.writeValues(KEY_COUNT, 1);
    cell.scenario.waitUntil(
        "links", () -> cell.otherClients.stream().allMatch(client -> client.getStatus().isReady()));
    return cell;
  }

  private static BackupCell startLaterCell(BackupCell earlier, long seed, Attack... attacks) {
    BackupCell cell = new BackupCell(seed, attacks);
    cell.scenario.cell.runFor(earlier.scenario.environment.getNowNanos());
    return cell;
  }

  private static void runInSmallSteps(BackupCell cell, BooleanSupplier condition) {
    for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
      assertThat(stepCount).as("steps of 0.1 ms").isLessThan(300_000);
      cell.scenario.cell.runFor(100 * Nanos.MICROSECOND);
    }
  }

  private static void revokeClient(BackupCell cell, ClientId client) {
    cell.startClient(ADMINISTRATOR).callGroup(new RosterEntry(client, 2, false).toOperation());
  }

  private ShardBackup runBackup(BackupCell cell) {
    BackupClient administrator = cell.startClient(ADMINISTRATOR);
    ShardBackup backup = administrator.startBackup(disk);
    assertThat(administrator.waitForTransfer()).isNull();
    return backup;
  }

  private @Nullable String runRestore(BackupCell cell, GroupSnapshot snapshot) {
    BackupClient administrator = cell.startClient(ADMINISTRATOR);
    administrator.startRestore(disk, snapshot);
    return administrator.waitForTransfer();
  }

  /** Reads the substation's outbox for a second. */
  private static final class OutboxReader implements EventListener {
    final List<Long> liveSequences = new ArrayList<>();
    int expiredCount;
    String failure = "";
    private @Nullable StreamCursor cursor;

    OutboxReader(BackupCell cell, StreamStart start) {
      BackupClient client = cell.startClient(SUBSTATION);
      client.core.subscribe(StreamId.OUTBOX, start, this, cause -> failure = cause.toString());
      cell.scenario.cell.runFor(Nanos.SECOND);
      client.process.kill();
    }

    StreamStart getPosition() {
      return StreamStart.at(Objects.requireNonNull(cursor));
    }

    @Override
    public void onStart(StreamCursor start) {
      cursor = start;
    }

    @Override
    public void onEvent(Event event) {
      liveSequences.add(event.sequence());
      cursor = Objects.requireNonNull(cursor).advancePast(event);
    }

    @Override
    public void onExpired(Event event) {
      expiredCount++;
    }
  }
}
