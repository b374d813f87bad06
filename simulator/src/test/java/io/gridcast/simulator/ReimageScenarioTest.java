package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.host.reimage.ReimageCore;
import io.gridcast.host.reimage.ReimageState;
import io.gridcast.host.reimage.ReimageState.Phase;
import io.gridcast.hostile.AttackKind;
import io.gridcast.provisioning.config.ReimageSpec;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.cluster.SimulatedWormhole;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.core.StatusBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launchers' schedule of reinstallations, on a cell of 2 shards. */
class ReimageScenarioTest extends GrowthFixture {
  private static final ReimageSpec SCHEDULE =
      new ReimageSpec(List.of("fence"), ReimageSpec.MIN_PERIOD_SECONDS);
  private static final ReimageSpec NO_SCHEDULE = new ReimageSpec(List.of("fence"), 0);
  private static final long POLL_NANOS = 250 * Nanos.MILLISECOND;
  private static final int HOST = 5;

  private final List<Launcher> launchers = new ArrayList<>();

  /** The launcher beside one wormhole. Its fence command empties the host's disks. */
  private final class Launcher implements ReimageCore.Ports {
    final int host;
    final ReimageCore core;
    final List<Long> fenceMicros = new ArrayList<>();
    ReimageState state = ReimageState.INITIAL;
    String commandFailure = "";
    boolean isInstallerBroken;
    Optional<String> alarm = Optional.empty();

    Launcher(int host, ReimageSpec spec) {
      this.host = host;
      core = new ReimageCore(spec, host, this);
    }

    @Override
    public void storeState(ReimageState newState) {
      state = newState;
    }

    @Override
    public void setFence(boolean isFenced) {
      scenario.cell.getHost(host).getWormhole().orElseThrow().setFenced(isFenced);
    }

    @Override
    public Optional<String> pollCommand() {
      if (commandFailure.isEmpty()) {
        for (SimulatedShard shard : scenario.cell.getShards()) {
          assertThat(shard.getReplicas(host)).isEmpty();
          scenario.faults.loseReplicaDisk(shard.getId(), host, false);
        }
        scenario.cell.getHost(host).getLinkFaults().changeOutageCount(isInstallerBroken ? 1 : 0);
        fenceMicros.add(state.attemptMicros());
      }
      return Optional.of(commandFailure);
    }

    boolean hasAlarm() {
      return alarm.isPresent();
    }

    void poll(SimulatedWormhole wormhole) {
      CoreExport export = wormhole.getCore().exportState();
      alarm = core.findAlarm(state, export.nowMicros());
      try {
        core.poll(state, StatusBuilder.buildStatus(export), export.nowMicros());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Test
  void reinstallsEachHostWithinItsBoundBesideHostileMembers() {
    startLaunchers(
        SCHEDULE, List.of(AttackKind.LIE, AttackKind.FALSE_ACCUSE, AttackKind.FALSE_ACK));
    scenario.workload.setRate(5);

    runUntil(
        () -> {
          assertThat(launchers).allMatch(launcher -> launcher.alarm.isEmpty());
          assertThat(launchers)
              .filteredOn(launcher -> launcher.state.phase() != Phase.IDLE)
              .hasSizeLessThan(2);
          return launchers.stream().allMatch(launcher -> launcher.fenceMicros.size() >= 2);
        });

    for (Launcher launcher : launchers) {
      assertThat(launcher.fenceMicros.get(1) - launcher.fenceMicros.get(0))
          .isBetween(
              TimeUnit.SECONDS.toMicros(130),
              TimeUnit.MICROSECONDS.convert(SCHEDULE.getMaxInterval()));
    }
    runUntil(() -> launchers.stream().allMatch(launcher -> launcher.state.phase() == Phase.IDLE));
    finishRun();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void reinstallationDelaysNoMessage(int messagesPerSecond) {
    Launcher launcher = startLaunchers(NO_SCHEDULE, List.of());
    scenario.sendMessages(20);
    scenario.workload.setRate(messagesPerSecond);

    reinstallHost(launcher);

    scenario.waitForConvergence();
    scenario.assertTimely();
  }

  @Test
  void fencesNoHostWhileThreeOthersCannotHearTheControlChannel() {
    Launcher launcher = startLaunchers(NO_SCHEDULE, List.of());
    Faults.blockTraffic(
        scenario.environment.getControlChannel().getConditions(),
        Faults.ALL_HOSTS,
        List.of(1, 2, 3));
    scenario.cell.runFor(5 * Nanos.SECOND);
    launcher.state = launcher.state.withPhase(Phase.REQUESTED, "");
    long endNanos = scenario.environment.getNowNanos() + 30 * Nanos.SECOND;

    runUntil(
        () -> {
          assertThat(launcher.state.phase()).isEqualTo(Phase.REQUESTED);
          return scenario.environment.getNowNanos() > endNanos;
        });
  }

  /** The last commits are on this host's disk and 3 others, of which 2 may be hostile. */
  @Test
  void keepsTheDisksUntilOtherMembersHaveTheirCommits() {
    Launcher launcher = startLaunchers(NO_SCHEDULE, List.of());
    launcher.state = launcher.state.withHold(true); // Its request then starts at once.
    List<Integer> lateHosts = List.of(2, 3, 4);
    List<Fault> pauses =
        lateHosts.stream().map(slot -> scenario.faults.pauseReplica(0, slot)).toList();
    scenario.sendMessages(20);
    launcher.state = launcher.state.withPhase(Phase.REQUESTED, "");

    runUntil(() -> launcher.state.phase() == Phase.UNFENCING);

    assertThat(launcher.fenceMicros).isEmpty();
    assertThat(launcher.state.failure()).contains("no checkpoint");
    pauses.forEach(Fault::end);
    launcher.state = launcher.state.withHold(false);
    runUntil(() -> launcher.state.phase() == Phase.IDLE);
    scenario.waitForConvergence();
    reinstallHost(launcher);
    cutAllPower();
    List.of(0, 1).forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, false));
    finishRun();
  }

  @Test
  void failingCommandLeavesTheHostFencedAlsoAfterItsWormholeLosesTheFence() {
    Launcher launcher = startLaunchers(NO_SCHEDULE, List.of());
    launcher.commandFailure = "fence_command exited with code=1";
    launcher.state = launcher.state.withPhase(Phase.REQUESTED, "");
    scenario.workload.setRate(20);
    runUntil(launcher::hasAlarm);
    assertThat(launcher.alarm.orElseThrow()).contains("stays fenced", "code=1");
    assertThat(scenario.shard.getReplicas(HOST)).isEmpty();

    launcher.setFence(false);
    scenario.waitForConvergence();
    launcher.commandFailure = "";
    runUntil(() -> launcher.state.phase() != Phase.INSTALLING);

    assertThat(launcher.state.phase()).isEqualTo(Phase.CHECKPOINTING);
    runUntil(() -> launcher.state.phase() == Phase.IDLE);
    assertThat(launcher.fenceMicros).hasSize(1);
    finishRun();
  }

  @Test
  void simultaneousRequestsRunOneAfterAnother() {
    startLaunchers(NO_SCHEDULE, List.of());
    scenario.workload.setRate(5);
    launchers.forEach(launcher -> launcher.state = launcher.state.withPhase(Phase.REQUESTED, ""));

    runUntil(
        () -> {
          assertThat(countMembers()).isGreaterThanOrEqualTo(6);
          return launchers.stream().allMatch(launcher -> launcher.state.phase() == Phase.IDLE);
        });

    assertThat(launchers).allMatch(launcher -> launcher.fenceMicros.size() == 1);
    scenario.waitForConvergence();
    scenario.assertTimely();
  }

  @Test
  void brokenInstallerCostsAtMostTwoHosts() {
    startLaunchers(SCHEDULE, List.of());
    launchers.forEach(launcher -> launcher.isInstallerBroken = true);

    runUntil(() -> launchers.stream().anyMatch(Launcher::hasAlarm));

    assertThat(countMembers()).isEqualTo(5);
  }

  private long countMembers() {
    return Faults.ALL_HOSTS.stream().filter(scenario.shard.getLog().getView()::isMember).count();
  }

  @Test
  void missedWindowRaisesTheAlarmAndAnOperatorsFenceKeepsTheDisks() {
    Launcher launcher = startLaunchers(SCHEDULE, List.of());
    List<Launcher> held = launchers.subList(0, 3);
    for (Launcher other : held) {
      other.state = other.state.withHold(true);
      other.setFence(true);
    }
    scenario.cell.runFor(Nanos.SECOND);

    runUntil(launcher::hasAlarm);

    assertThat(launcher.alarm.orElseThrow()).contains("not reinstalled for ageSeconds=151");
    assertThat(launchers).allMatch(other -> other.fenceMicros.isEmpty());
    assertThat(held).noneMatch(Launcher::hasAlarm);
    scenario.sendMessages(5);
    scenario.assertTimely();
  }

  @Test
  void moveAndRolloutContinueThroughReinstallationsAndAPowerFailure() {
    Launcher launcher = startLaunchers(NO_SCHEDULE, List.of());
    scenario.workload.setRate(20);
    Image image = scenario.cell.getImages().buildImage(1, false);
    scenario.faults.pinImage(0, image);
    int target = 0;
    for (GroupMove.Step step :
        List.of(GroupMove.Step.FREEZING, GroupMove.Step.ADOPTING, GroupMove.Step.COMPLETING)) {
      target = 1 - target;
      signMove(target);
      GroupMove move = pauseMoveAt(step);
      reinstallHost(launcher);
      administrator.process.resume();
      waitForStep(move, GroupMove.Step.COMPLETE);
    }
    assertThat(scenario.getStatus().shards().get(0).slots().get(HOST).image())
        .isEqualTo(image.digest());

    for (Phase phase : List.of(Phase.CHECKPOINTING, Phase.INSTALLING, Phase.UNFENCING)) {
      launcher.state = launcher.state.withPhase(Phase.REQUESTED, "");
      runUntil(() -> launcher.state.phase() == phase);
      cutAllPower();
      runUntil(() -> launcher.state.phase() == Phase.IDLE);
      scenario.waitForConvergence();
    }
    assertThat(launcher.fenceMicros).hasSize(6);
    finishRun();
  }

  private Launcher startLaunchers(ReimageSpec spec, List<AttackKind> kinds) {
    startCell(1, 1, false, kinds);
    Faults.ALL_HOSTS.forEach(host -> launchers.add(new Launcher(host, spec)));
    return launchers.get(HOST);
  }

  private void reinstallHost(Launcher launcher) {
    int fenceCount = launcher.fenceMicros.size();
    launcher.state = launcher.state.withPhase(Phase.REQUESTED, "");
    runUntil(() -> launcher.state.phase() == Phase.IDLE);
    assertThat(launcher.fenceMicros).hasSize(fenceCount + 1);
  }

  private void runUntil(BooleanSupplier condition) {
    for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
      assertThat(pollCount * POLL_NANOS).isLessThan(3 * SCHEDULE.getPeriod().toNanos());
      for (Launcher launcher : launchers) {
        scenario.cell.getHost(launcher.host).getWormhole().ifPresent(launcher::poll);
      }
      scenario.cell.runFor(POLL_NANOS);
    }
  }
}
