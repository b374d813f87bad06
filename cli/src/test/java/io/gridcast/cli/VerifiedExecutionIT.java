package io.gridcast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.hostile.OrderChannel;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.admin.CellStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@link FaultyApplication} on real processes, in a shard of 2 groups. No assertion depends on
 * latency.
 */
@Timeout(600)
class VerifiedExecutionIT {
  private static final List<Integer> HOSTILE_SLOTS = List.of(5, 6);
  private static final int REBUILT_SLOT = 0;
  private static final SendOptions OPTIONS =
      SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(60)).withTimeout(Duration.ofSeconds(90));

  /** A quorum may happen to compute one value, so either outcome is right. */
  private static final List<String> AMBIGUOUS_CASES =
      List.of("identity hashes", "NaN bits", "serialized set");

  /** On a busy machine, a timeout can precede the other causes. */
  private static final List<Map.Entry<String, String>> CAUSES_BY_REJECTED_CASE =
      List.of(
          Map.entry("reflective clock", "mismatch"),
          Map.entry("JDK loop", "timeout"),
          Map.entry("reflective exit", "exit"),
          Map.entry("stack overflow", "stack"),
          Map.entry("exhausted memory", "memory"));

  @TempDir Path directory;
  private final ClientRuntime runtime = ClientRuntime.start();
  private final List<String> confirmedRows = new CopyOnWriteArrayList<>();
  private LocalCell cell;

  /** A faulty call throttles its sender, so each has its own. */
  private int nextSubstation;

  @BeforeEach
  void startCell() throws Exception {
    Inventory local =
        Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)))
            .withShardsPerCell(1);
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"),
            local.withClients(64, 1, 1).withRecovery(local.recovery().withInterval(0)),
            writeJar());
    LaunchOptions options =
        LaunchOptions.DEFAULT.withMainClasses(
            LaunchOptions.DEFAULT.wormholeMainClass(),
            HostileReplicaMain.class.getName(),
            HostileReplicaMain.class,
            GridUpdate.class);
    cell = LocalCell.start(deployment, options, Isolation.createLocal());
    cell.waitUntilReady(Installation.TIMEOUT);
  }

  @AfterEach
  void stopCell() throws IOException {
    runtime.close();
    cell.close();
  }

  @Test
  void faultyCallsLoseNoConfirmedWriteAcrossARebuildAndAPowerFailure() throws Exception {
    checkTrainingLog();
    GroupClient writer = connectSubstation();
    GroupClient neighbor =
        runtime.connect(cell.getDeployment().getClientBundle(ClientId.ofSubstation(1)), 1);
    List<String> neighborRows = new CopyOnWriteArrayList<>();
    AtomicBoolean isWriting = new AtomicBoolean(true);
    CompletableFuture<Void> writes =
        CompletableFuture.allOf(
            writeRows(writer, confirmedRows, isWriting),
            writeRows(neighbor, neighborRows, isWriting));
    try {
      startAttack(AttackKind.LIE, AttackKind.EQUIVOCATE, AttackKind.FALSE_ACK);
      long rebuildCount = orderRebuild();
      runRejectedCases();
      cell.waitForStatus(
          status -> getReplica(status, REBUILT_SLOT).isRebuiltSince(rebuildCount),
          Installation.TIMEOUT);
      runAmbiguousCases();
    } finally {
      isWriting.set(false);
    }
    writes.get();

    failPowerDuringAnEndlessCall();
    startAttack(AttackKind.SILENT);
    recordRow(sendCase(writer, "standard streams").get());
    runRejectedCases();
    runAmbiguousCases();

    assertThat(readRows(connectSubstation(), confirmedRows.size()))
        .containsExactlyInAnyOrderElementsOf(confirmedRows);
    assertThat(readRows(neighbor, neighborRows.size())).isNotEmpty().isEqualTo(neighborRows);
    assertThat(listAlarms()).noneMatch(alarm -> alarm.type().name().contains("DIVERGED"));
  }

  private static CompletableFuture<Void> writeRows(
      GroupClient writer, List<String> rows, AtomicBoolean isWriting) {
    return CompletableFuture.runAsync(
        () -> {
          while (isWriting.get()) {
            rows.add(new String(sendCase(writer, "plain").join().value(), UTF_8));
          }
        });
  }

  /** The application aborts the 3 sample updates once, at each of 4 replicas. */
  private void checkTrainingLog() throws IOException {
    HostBundle host = cell.getHosts().get(0).getBundle();
    Path image = host.getImageStore().getImageDirectory(host.image());
    assertThat(Files.readAllLines(Path.of(image + ".cache", "training.log")))
        .filteredOn(line -> line.endsWith("cause=guard"))
        .hasSizeBetween(1, 3 * 4);
  }

  private void runRejectedCases() throws Exception {
    List<Long> incarnations = listUndisturbedIncarnations();
    for (Map.Entry<String, String> faultyCase : CAUSES_BY_REJECTED_CASE) {
      GroupClient sender = connectSubstation();
      assertThat(sendCase(sender, faultyCase.getKey()))
          .as(faultyCase.getKey())
          .failsWithin(Installation.TIMEOUT)
          .withThrowableOfType(ExecutionException.class)
          .withCauseInstanceOf(RejectedException.class);
      String expected =
          ".*group=0 index=\\d+ sender=%s cause=(%s|timeout)"
              .formatted(sender.getClientId(), faultyCase.getValue());
      Installation.waitUntil(
          "the alarm " + expected,
          () ->
              listAlarms().stream()
                  .filter(alarm -> alarm.type() == CellStatus.AlarmType.APPLICATION_FAILED)
                  .anyMatch(alarm -> alarm.message().matches(expected)));
    }
    assertThat(listUndisturbedIncarnations()).isEqualTo(incarnations);
  }

  private void runAmbiguousCases() throws Exception {
    for (String caseName : AMBIGUOUS_CASES) {
      try {
        recordRow(sendCase(connectSubstation(), caseName).get());
      } catch (ExecutionException e) {
        assertThat(e).as(caseName).hasCauseInstanceOf(RejectedException.class);
      }
    }
  }

  /** The call has the same lack of effect, whether the restart finds it in the queue or not. */
  private void failPowerDuringAnEndlessCall() throws Exception {
    GroupClient sender = connectSubstation();
    Result previous = sendCase(sender, "plain").get();
    recordRow(previous);
    CompletableFuture<Result> endlessCall = sendCase(sender, "JDK loop");
    cell.waitForStatus(
        status -> status.groups().get(0).committed().lastIndex() > previous.logIndex(),
        Installation.TIMEOUT);
    Host.stopHosts(cell.getHosts());
    for (Host host : cell.getHosts()) {
      host.start();
    }
    cell.waitUntilReady(Installation.TIMEOUT);
    assertThat(endlessCall)
        .failsWithin(Installation.TIMEOUT)
        .withThrowableOfType(ExecutionException.class);
  }

  private void startAttack(AttackKind... kinds) throws Exception {
    List<Attack> attacks = List.of(kinds).stream().map(Attack::createDefault).toList();
    GroupClient client = connectSubstation();
    for (int slot : HOSTILE_SLOTS) {
      ReplicaReport replica = getReplica(cell.getStatus(), slot);
      Path dataDirectory = Objects.requireNonNull(replica.dataDirectory());
      long incarnation = replica.committed().incarnation();
      OrderChannel.writeOrder(
          dataDirectory, new AttackOrder(incarnation, attacks, false, HOSTILE_SLOTS, 100, 1));
      Installation.waitUntil(
          "an attack by slot=" + slot,
          () -> {
            recordRow(sendCase(client, "plain").get());
            return OrderChannel.readReport(dataDirectory)
                .filter(report -> report.incarnation() == incarnation)
                .filter(report -> report.actionCounts().getOrDefault(kinds[0], 0L) > 0)
                .isPresent();
          });
    }
  }

  private long orderRebuild() throws IOException {
    long rebuildCount = getReplica(cell.getStatus(), REBUILT_SLOT).committed().rebuildCount();
    cell.getHosts().get(REBUILT_SLOT).getAdminClient().orderRebuild(0, REBUILT_SLOT, true);
    return rebuildCount;
  }

  /** Reads one row more than was confirmed, which must be absent. */
  private static List<String> readRows(GroupClient reader, int confirmedCount) {
    List<CompletableFuture<Result>> results = new ArrayList<>();
    for (int index = 0; index <= confirmedCount; index++) {
      results.add(reader.query(Integer.toString(index).getBytes(UTF_8), OPTIONS));
      results.get(Math.max(0, index - 256)).join(); // Bounds the queries in flight.
    }
    return results.stream()
        .map(result -> new String(result.join().value(), UTF_8))
        .filter(row -> !row.isEmpty())
        .toList();
  }

  private List<Long> listUndisturbedIncarnations() throws IOException {
    return cell.getStatus().groups().get(0).replicas().stream()
        .map(ReplicaReport::committed)
        .filter(slot -> slot.slot() != REBUILT_SLOT && !HOSTILE_SLOTS.contains(slot.slot()))
        .map(slot -> slot.incarnation())
        .toList();
  }

  private List<CellStatus.Alarm> listAlarms() throws IOException {
    return cell.getStatus().getAlarms().stream().map(DeploymentStatus.CellAlarm::alarm).toList();
  }

  private GroupClient connectSubstation() throws IOException {
    ClientId client = ClientId.ofSubstation(2 * nextSubstation++); // The even ones are in group 0.

    return runtime.connect(cell.getDeployment().getClientBundle(client), 0);
  }

  private void recordRow(Result result) {
    confirmedRows.add(new String(result.value(), UTF_8));
  }

  private static CompletableFuture<Result> sendCase(GroupClient client, String caseName) {
    return client.update(caseName.getBytes(UTF_8), OPTIONS);
  }

  private static ReplicaReport getReplica(DeploymentStatus status, int slot) {
    return status.groups().get(0).replicas().get(slot);
  }

  private Path writeJar() throws IOException {
    String className = FaultyApplication.class.getName();
    String classFile = className.replace('.', '/') + ".class";
    Path jar = directory.resolve("faulty.jar");
    try (InputStream input = FaultyApplication.class.getResourceAsStream("/" + classFile)) {
      Jars.writeEntries(
          Map.of(
              classFile,
              input.readAllBytes(),
              "META-INF/services/" + StateMachine.class.getName(),
              className.getBytes(UTF_8)),
          jar);
    }
    return jar;
  }
}
