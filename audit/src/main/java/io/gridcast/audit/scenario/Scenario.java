package io.gridcast.audit.scenario;

import static io.gridcast.hostile.AttackKind.CENSOR;
import static io.gridcast.hostile.AttackKind.CORRUPT_STATE;
import static io.gridcast.hostile.AttackKind.EQUIVOCATE;
import static io.gridcast.hostile.AttackKind.FALSE_ACCUSE;
import static io.gridcast.hostile.AttackKind.FALSE_ACK;
import static io.gridcast.hostile.AttackKind.FLOOD;
import static io.gridcast.hostile.AttackKind.FORGE;
import static io.gridcast.hostile.AttackKind.GARBAGE;
import static io.gridcast.hostile.AttackKind.LIE;
import static io.gridcast.hostile.AttackKind.SILENT;
import static io.gridcast.hostile.AttackKind.SLOW;
import static io.gridcast.hostile.AttackKind.STOLEN_KEYS;

import io.gridcast.audit.history.History;
import io.gridcast.audit.history.Phase;
import io.gridcast.audit.recorder.Clock;
import io.gridcast.audit.recorder.Recorder;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.hostile.Impostor;
import io.gridcast.hostile.StolenKeys;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.Health;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/** Runs a cell on this machine, and records it through a fixed sequence of faults. */
public final class Scenario {
  private static final int GROUP_COUNT = 2;
  private static final int REBUILD_INTERVAL_SECONDS = 20;
  private static final long PAUSE_MICROS = 5_000_000;
  private static final long PAUSE_REPEAT_MILLIS = 100;
  private static final int RECOVERY_TIMEOUT_SECONDS = 60;
  private static final long POLL_MILLIS = 100;

  /** A swap takes at least this long, so a shorter delay ends within it or just after it. */
  private static final int MAX_SWAP_FAULT_DELAY_MILLIS = 1000;

  /**
   * The result of a run.
   *
   * @param failures faults that had no effect, and recoveries that timed out
   */
  public record Outcome(History history, List<String> failures) {}

  private interface Step {
    void runStep() throws IOException, InterruptedException;
  }

  /** A planned rebuild whose two processes run. */
  private record Swap(Host host, long predecessorPid, long successorPid) {}

  private interface SwapFault {
    void injectFault(Swap swap) throws IOException, InterruptedException;
  }

  private final LocalCell cell;
  private final Random random;
  private final Adversary adversary;
  private final StallReporter stallReporter = new StallReporter();
  private final List<Phase> phases = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final OrderingPaths orderingPaths = new OrderingPaths();
  private long phaseStartMicros = Clock.readMicros();

  private Scenario(LocalCell cell, Adversary adversary, long seed) {
    random = new Random(seed);
    this.cell = cell;
    this.adversary = adversary;
  }

  /**
   * Runs the scenario in {@code directory}.
   *
   * @param negativeControl instead has 3 replicas lie, which must make the checker fail
   */
  public static Outcome runScenario(
      Path directory,
      double groupRatePerSecond,
      long seed,
      boolean negativeControl,
      boolean hasSeparateWormholes)
      throws IOException, InterruptedException {
    Inventory inventory =
        Inventory.createLocal(
                GROUP_COUNT, Ports.findFreeRange(Inventory.getLocalPortCount(GROUP_COUNT)))
            .withRecovery(
                RecoverySpec.DEFAULT.withInterval(REBUILD_INTERVAL_SECONDS).withStateMib(0));
    if (hasSeparateWormholes) {
      List<HostSpec> hosts = new ArrayList<>();
      for (HostSpec host : inventory.hosts()) {
        hosts.add(host.withWormhole("127.1.0." + (hosts.size() + 1), host.controlAddress()));
      }
      inventory = inventory.withHosts(hosts);
    }
    Deployment deployment = Deployment.createDevelopment(directory, inventory, null);
    LaunchOptions options =
        LaunchOptions.DEFAULT.withMainClasses(
            IsolatedWormholeMain.class.getName(),
            HostileReplicaMain.class.getName(),
            HostileReplicaMain.class,
            IsolatedWormholeMain.class,
            GridUpdate.class);
    try (LocalCell cell = LocalCell.start(deployment, options, Isolation.createLocal());
        Recorder recorder = new Recorder(deployment, groupRatePerSecond, seed)) {
      cell.waitUntilReady(Duration.ofSeconds(RECOVERY_TIMEOUT_SECONDS));
      recorder.startLoad();
      Scenario scenario =
          new Scenario(
              cell, new Adversary(cell, groupRatePerSecond, seed, negativeControl ? 3 : 2), seed);
      scenario.runPhase("warm-up", false, () -> scenario.holdFaults(8));
      scenario.runPhase("no fault", true, () -> scenario.holdFaults(4));
      if (negativeControl) {
        scenario.runThreeLiars();
      } else {
        scenario.runSingleHostFaults();
        scenario.runSwapFaults();
        scenario.runAttacks();
        scenario.runOperationsBesideLiars(recorder);
        try (RevokedClient revoked = new RevokedClient(deployment)) {
          Step checkRefusals = () -> scenario.failures.addAll(revoked.listUnrefusedCalls());
          scenario.runPhase("2 liars, a client revoked", true, checkRefusals);
          scenario.runCellFaults();
          scenario.runCombinedFaults();
          scenario.runPhase("2 liars, the revoked client returns", false, checkRefusals);
        }
      }
      scenario.checkAttackEffects();
      History history = recorder.finishRecording(scenario.phases);
      scenario.orderingPaths.findFailure(history).ifPresent(scenario.failures::add);
      return new Outcome(history, scenario.failures);
    }
  }

  private void runThreeLiars() throws IOException, InterruptedException {
    adversary.setAttacks(LIE);
    runPhase("3 liars", false, () -> holdFaults(3));
    adversary.setAttacks();
    runPhase("no fault", false, () -> holdFaults(2));
  }

  private void runSingleHostFaults() throws IOException, InterruptedException {
    runPhase(
        "coordinator killed",
        true,
        () -> restartHosts(List.of(findCoordinator()), () -> holdFaults(2)));
    runPhase("coordinator paused", true, () -> pauseHosts(List.of(findCoordinator()), 4));
    runPhase(
        "coordinator cut off",
        true,
        () -> isolateHosts(Set.of(findCoordinator().getBundle().getSlot())));
    runPhase(
        "coordinator slow",
        true,
        () -> HostFaults.throttleWormhole(findCoordinator(), Duration.ofSeconds(6)));
  }

  private void runSwapFaults() throws IOException, InterruptedException {
    runSwapFault("successor killed", true, swap -> HostFaults.killProcess(swap.successorPid));
    runSwapFault("predecessor killed", true, swap -> HostFaults.killProcess(swap.predecessorPid));
    runSwapFault("host killed", true, swap -> restartHosts(List.of(swap.host), () -> {}));
    runSwapFault(
        "coordinator killed", true, swap -> restartHosts(List.of(findCoordinator()), () -> {}));
  }

  /** Injects {@code fault} at a random time in the next planned rebuild. */
  private void runSwapFault(String name, boolean deadlinePromised, SwapFault fault)
      throws IOException, InterruptedException {
    runPhase(
        "in a swap: " + name,
        deadlinePromised,
        () -> {
          List<Swap> swaps = new ArrayList<>();
          waitForRecovery(status -> findSwap(status).map(swaps::add).isPresent());
          for (Swap swap : swaps) {
            Thread.sleep(random.nextInt(MAX_SWAP_FAULT_DELAY_MILLIS));
            System.err.println("  isSwapPending=" + findSwap(cell.getStatus()).isPresent());
            fault.injectFault(swap);
          }
          holdFaults(1);
          waitForRecovery(status -> status.isReady() && !hasSuccessor(status));
        });
  }

  private Optional<Swap> findSwap(DeploymentStatus status) {
    for (GroupReport group : status.groups()) {
      for (ReplicaReport replica : group.replicas()) {
        Long predecessorPid = replica.pid();
        Long successorPid = replica.successor() == null ? null : replica.successor().pid();
        if (predecessorPid != null && successorPid != null) {
          Host host = cell.getHosts().get(replica.committed().slot());
          return Optional.of(new Swap(host, predecessorPid, successorPid));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasSuccessor(DeploymentStatus status) {
    return status.groups().stream()
        .flatMap(group -> group.replicas().stream())
        .anyMatch(replica -> replica.successor() != null);
  }

  private void runOperationsBesideLiars(Recorder recorder)
      throws IOException, InterruptedException {
    adversary.setAttacks(LIE, FALSE_ACK);
    recorder.setLargeRecords(true);
    runPhase("2 liars, records of 64 KiB", true, () -> holdFaults(5));
    recorder.setLargeRecords(false);
    runPhase("2 liars, a rollout", true, this::rollOutImage);
  }

  /** Completes the rollout in group 0. Group 1 enters the later phases with both images. */
  private void rollOutImage() throws IOException, InterruptedException {
    Host host = findCoordinator();
    NewImage image =
        NewImage.prepareImage(
            host.getBundle(), cell.getDeployment().getDirectory().resolve("new-application.jar"));
    host.getAdminClient()
        .pinImage(host.getBundle().getImageStore().readVerifiedImage(image.digest()), false);
    holdFaults(1);
    for (int slot = 0; slot < cell.getHosts().size(); slot++) {
      rebuildSlot(slot);
    }
    waitForRecovery(
        status ->
            status.findGroup(0).orElseThrow().getApplication().equals(image.applicationVersion()));
  }

  private void runAttacks() throws IOException, InterruptedException {
    runPhase("2 hostile: stolen keys", true, this::impersonateRebuiltReplica);
    adversary.setAttacks(CORRUPT_STATE);
    runPhase(
        "2 hostile: corrupt state, during a rebuild",
        true,
        () -> {
          holdFaults(1);
          rebuildSlot(4);
        });
    runAttack(CENSOR, SLOW);
    runAttack(LIE, FALSE_ACK, FALSE_ACCUSE);
    runAttack(EQUIVOCATE, FORGE);
    runAttack(FLOOD, GARBAGE);
    runAttack(SILENT);
  }

  /** These faults affect a majority of the hosts, so they promise no deadline. */
  private void runCellFaults() throws IOException, InterruptedException {
    List<Host> hosts = cell.getHosts();
    adversary.setAttacks();
    runPhase("4 replicas paused", false, () -> pauseReplicas(hosts.subList(3, 7)));
    runPhase(
        "all data files deleted, then all killed",
        false,
        () -> {
          for (Host host : hosts) {
            HostFaults.deleteDataFiles(host);
          }
          holdFaults(8);
          if (cell.getStatus().getAlarms().stream()
              .noneMatch(alarm -> alarm.alarm().type() == AlarmType.FILES_RESTORED)) {
            failures.add("no alarm of type=FILES_RESTORED 8 s after the deletion");
          }
          restartHosts(hosts, () -> {});
        });
    runPhase(
        "all killed, a bit flipped in each segment",
        false,
        () ->
            restartHosts(
                hosts,
                () -> {
                  for (Host host : hosts) {
                    HostFaults.corruptCellLog(host);
                  }
                }));
  }

  private void pauseReplicas(List<Host> hosts) throws IOException, InterruptedException {
    waitForRecovery(DeploymentStatus::isReady);
    // A planned rebuild starts a replica on these hosts, which would restore the quorum unpaused.
    long endMicros = Clock.readMicros() + PAUSE_MICROS;
    while (Clock.readMicros() < endMicros) {
      HostFaults.signalReplicas("STOP", hosts);
      Thread.sleep(PAUSE_REPEAT_MILLIS);
    }
    List<Health> healths = cell.getStatus().groups().stream().map(GroupReport::getHealth).toList();
    if (!healths.equals(Collections.nCopies(GROUP_COUNT, Health.UNAVAILABLE))) {
      failures.add("expected UNAVAILABLE with 4 paused replicas, but healths=" + healths);
    }
    HostFaults.signalReplicas("CONT", hosts);
    holdFaults(1);
    waitForRecovery(DeploymentStatus::isReady);
  }

  /** These faults leave fewer than 4 correct members at times, so they promise safety alone. */
  private void runCombinedFaults() throws IOException, InterruptedException {
    List<Host> hosts = cell.getHosts();
    Host victim = hosts.get(5);
    Path backup = cell.getDeployment().getDirectory().resolve("backup");
    adversary.setAttacks(LIE, FALSE_ACK, CORRUPT_STATE);
    runPhase(
        "2 liars, a disk rolled back",
        false,
        () -> {
          restartHosts(List.of(victim), () -> HostFaults.saveDisk(victim, backup));
          holdFaults(2);
          restartHosts(List.of(victim), () -> HostFaults.restoreDisk(victim, backup));
        });
    runPhase(
        "2 liars, the coordinator's disk erased",
        false,
        () -> {
          Host coordinator = findCoordinator();
          restartHosts(List.of(coordinator), () -> HostFaults.eraseDisk(coordinator));
        });
    runSwapFault("2 liars, all killed", false, swap -> restartHosts(hosts, () -> {}));
    runPhase("2 liars, 3 hosts cut off", false, () -> isolateHosts(Set.of(3, 4, 6)));
    runPhase("2 liars, all hosts paused", false, () -> pauseHosts(hosts, 2));
    runPhase(
        "2 liars, all killed, 1 old and 1 empty disk",
        false,
        () -> {
          restartHosts(List.of(victim), () -> HostFaults.saveDisk(victim, backup));
          holdFaults(2);
          restartHosts(
              hosts,
              () -> {
                HostFaults.restoreDisk(victim, backup);
                HostFaults.eraseDisk(hosts.get(6));
              });
        });
    runPhase("2 liars, recovered", false, () -> holdFaults(3));
  }

  private void runAttack(AttackKind... kinds) throws IOException, InterruptedException {
    adversary.setAttacks(kinds);
    String names = Arrays.toString(kinds).toLowerCase(Locale.ROOT).replaceAll("[\\[\\]]", "");
    runPhase("2 hostile: " + names, true, () -> holdFaults(5));
  }

  private void runPhase(String name, boolean deadlinePromised, Step step)
      throws IOException, InterruptedException {
    System.err.println(Instant.now() + " " + name);
    step.runStep();
    long endMicros = Clock.readMicros();
    phases.add(new Phase(name, phaseStartMicros, endMicros, deadlinePromised));
    phaseStartMicros = endMicros;
    DeploymentStatus status = cell.getStatus();
    System.err.println(stallReporter.formatStalls(status));
    // isReady() accepts a halted host, and a hostile replica in a crash loop performs no attack.
    status.getAlarms().stream()
        .filter(
            alarm ->
                Set.of(
                        AlarmType.FORK,
                        AlarmType.CRASH_LOOP,
                        AlarmType.DIVERGED,
                        AlarmType.REPLICA_DIVERGED)
                    .contains(alarm.alarm().type()))
        .forEach(alarm -> failures.add("phase=\"" + name + "\" ended with alarm=" + alarm.alarm()));
  }

  /** Uses the keys of group 0's first slot after its rebuild. */
  private void impersonateRebuiltReplica() throws IOException, InterruptedException {
    adversary.setAttacks(STOLEN_KEYS);
    holdFaults(1);
    StolenKeys keys =
        StolenKeys.read(
                cell.getHosts()
                    .get(0)
                    .getBundle()
                    .getReplicaDirectory(0, getSlot(cell.getStatus(), 0).committed().endpoint()))
            .orElseThrow();
    rebuildSlot(0);
    Impostor impostor = Impostor.start(keys, cell.getDeployment().getGroupDescriptor(0));
    try (impostor) {
      holdFaults(3);
    }
    String counts =
        "stolen key: attempts=%d answered=%d"
            .formatted(impostor.getActionCount(), impostor.getAcceptedCount());
    System.err.println(counts);
    if (impostor.getActionCount() == 0 || impostor.getAcceptedCount() > 0) {
      failures.add(counts);
    }
  }

  private void rebuildSlot(int slot) throws IOException, InterruptedException {
    long rebuildCount = findCoordinator().getAdminClient().orderRebuild(0, slot, true);
    waitForRecovery(
        status -> status.isReady() && getSlot(status, slot).isRebuiltSince(rebuildCount));
  }

  private static ReplicaReport getSlot(DeploymentStatus status, int slot) {
    return status.findGroup(0).orElseThrow().replicas().get(slot);
  }

  private void restartHosts(List<Host> hosts, Step whileStopped)
      throws IOException, InterruptedException {
    Host.stopHosts(hosts);
    whileStopped.runStep();
    for (Host host : hosts) {
      host.start();
    }
    for (Host host : hosts) {
      host.waitUntilStarted();
    }
    waitForRecovery(DeploymentStatus::isReady);
  }

  private void pauseHosts(List<Host> hosts, int seconds) throws IOException, InterruptedException {
    HostFaults.sendSignal("STOP", hosts);
    Thread.sleep(seconds * 1000L);
    HostFaults.sendSignal("CONT", hosts);
    holdFaults(1);
    waitForRecovery(DeploymentStatus::isReady);
  }

  private void isolateHosts(Set<Integer> slots) throws IOException, InterruptedException {
    adversary.isolateHosts(slots);
    holdFaults(4);
    if (cell.getStatus().isReady()) {
      failures.add("cutting off slots=" + slots + " had no effect");
    }
    adversary.isolateHosts(Set.of());
    holdFaults(1);
    waitForRecovery(DeploymentStatus::isReady);
  }

  private Host findCoordinator() throws IOException, InterruptedException {
    DeploymentStatus status =
        cell.waitForStatus(
            candidate -> candidate.hosts().stream().anyMatch(HostReport::isCoordinator),
            Duration.ofSeconds(RECOVERY_TIMEOUT_SECONDS));
    return cell.getHosts()
        .get(
            status.hosts().stream()
                .filter(HostReport::isCoordinator)
                .findFirst()
                .orElseThrow()
                .bundle()
                .getSlot());
  }

  private void holdFaults(int seconds) throws IOException, InterruptedException {
    pollStatus(status -> false, seconds);
  }

  private void waitForRecovery(Predicate<DeploymentStatus> condition)
      throws IOException, InterruptedException {
    if (!pollStatus(condition, RECOVERY_TIMEOUT_SECONDS)) {
      failures.add(
          "no recovery within %d s in phase %d: %s"
              .formatted(
                  RECOVERY_TIMEOUT_SECONDS,
                  phases.size() + 1,
                  cell.getStatus().describeProgress()));
    }
  }

  /** Keeps the adversary's orders current until {@code condition} holds or the timeout elapses. */
  private boolean pollStatus(Predicate<DeploymentStatus> condition, int timeoutSeconds)
      throws IOException, InterruptedException {
    long deadlineMicros = Clock.readMicros() + timeoutSeconds * 1_000_000L;
    while (Clock.readMicros() < deadlineMicros) {
      DeploymentStatus status = cell.getStatus();
      adversary.updateOrders(status.groups());
      orderingPaths.recordCounters(status);
      if (condition.test(status)) {
        return true;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return false;
  }

  private void checkAttackEffects() {
    System.err.println("most actions of one hostile replica: " + adversary.getMaxActionCounts());
    adversary
        .getMaxActionCounts()
        .forEach(
            (kind, actionCount) -> {
              if (actionCount == 0) {
                failures.add("attack kind=" + kind + " performed no action");
              }
            });
  }
}
