package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedImages;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall.CheckpointVote;
import io.gridcast.wormhole.tools.Alarms;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** Group 0 runs an application whose version 0 is faulty. Group 1 must not notice. */
class DivergenceScenarioTest {
  private static final byte TRIGGER = 100;

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT.withShardCount(2));
  private final RawClient client = scenario.createRawClient();
  private long sequence;

  /** Appends each update's byte to one row. {@code fault} supplies the byte for the trigger. */
  private record AppendingApplication(
      SimulatedReplica replica, ToIntFunction<SimulatedReplica> fault) implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      byte[] row = answerQuery(message, transaction);
      row = Arrays.copyOf(row, row.length + 1);
      byte value = message.payload()[0];
      row[row.length - 1] = value == TRIGGER ? (byte) fault.applyAsInt(replica) : value;
      transaction.put(new byte[1], row);
      return row;
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return Objects.requireNonNullElse(state.get(new byte[1]), new byte[0]);
    }
  }

  @Test
  void reportsDivergedGroupAndReplaysItWithCorrectedVersion() {
    installFault(replica -> replica.getSlot() % 3);
    long triggerIndex = sendUpdate(TRIGGER).get(0).logIndex();
    sendUpdate(2);
    String message = waitForAlarm(AlarmType.DIVERGED).message();
    assertThat(message).contains("shard=0").endsWith("agreeing_slots=[[0,3,6],[1,4],[2,5]]");
    assertRangeContains(message, triggerIndex);
    assertThat(scenario.getCoverage("DIVERGED")).as("audit events").isOne();
    replayAndExpect(1, TRIGGER, 2);
  }

  @Test
  void reportsSingleDivergedReplicaAfterItsSuccessorHasJoined() {
    installFault(replica -> replica.getSlot() == 6 ? 0 : TRIGGER);
    SimulatedReplica diverging = scenario.getReplica(6);
    long triggerIndex = sendUpdate(TRIGGER).get(0).logIndex();
    sendUpdate(2);
    scenario.waitForSuccessor(diverging);
    assertRangeContains(waitForAlarm(AlarmType.REPLICA_DIVERGED).message(), triggerIndex);
    assertThat(scenario.getCoverage("DIVERGED")).isZero();
  }

  @Test
  void reportsThreeMembersThatContradictACheckpointUntilTheVersionChanges() {
    Set<SimulatedReplica> minority = new HashSet<>();
    installFault(replica -> minority.contains(replica) ? 0 : TRIGGER);
    List.of(1, 3, 5).forEach(slot -> minority.add(scenario.getReplica(slot)));
    long triggerIndex = sendUpdate(TRIGGER).get(0).logIndex();
    sendUpdate(2);
    waitForAlarm(AlarmType.DIVERGED);
    long checkpointIndex = getShardStatus(0).checkpointIndex();
    List.of(3, 4, 5).forEach(this::sendUpdate);

    assertThat(getShardStatus(0).checkpointIndex()).isGreaterThan(checkpointIndex);
    String message = findAlarms(AlarmType.DIVERGED).get(0).message();
    assertThat(message).contains("confirmed_results_may_be_lost").endsWith("slots=[1,3,5]");
    assertRangeContains(message, triggerIndex);
    assertThat(scenario.getCoverage("DIVERGED")).as("audit events").isOne();

    Image image = scenario.cell.getImages().buildImage(1, false);
    scenario.faults.pinImage(0, image);
    scenario.waitUntil(
        "the pin", () -> scenario.getStatus().rollout().pinnedImage().equals(image.digest()));
    for (int slot = 0; slot < 7; slot++) {
      SimulatedReplica predecessor = scenario.getReplica(slot);
      scenario.faults.orderRebuild(0, 0, slot);
      scenario.waitForSuccessor(predecessor);
    }
    List.of(6, 7, 8, 9).forEach(this::sendUpdate);
    assertThat(findAlarms(AlarmType.DIVERGED)).isEmpty();
  }

  @Test
  void doesNotReportTheGroupForTwoMembersThatContradictACheckpoint() {
    installFault(replica -> replica.getSlot() >= 5 ? 0 : TRIGGER);
    List.of((int) TRIGGER, 2, 3, 4, 5, 6).forEach(this::sendUpdate);

    waitForAlarm(AlarmType.REPLICA_DIVERGED);
    assertThat(scenario.getCoverage("DIVERGED")).isZero();
  }

  @Test
  void replaysGroupWhoseApplicationKillsEveryReplica() {
    installFault(
        replica -> {
          replica.setCallFilter(call -> null);
          replica.kill();
          return 0;
        });
    sendUpdate(TRIGGER);
    waitForAlarm(AlarmType.CRASH_LOOP);
    replayAndExpect(1, TRIGGER);
  }

  @Test
  void replaysGroupWhoseApplicationDoesNotReturn() {
    installFault(
        replica -> {
          replica.pause();
          return 0;
        });
    sendUpdate(TRIGGER);
    waitForAlarm(AlarmType.STALLED);
    replayAndExpect(1, TRIGGER);
  }

  @Test
  void reportsSplitOfFiveMembersAsUndecidedUntilFurtherMembersVote() {
    installFault(replica -> replica.getSlot() < 4 ? replica.getSlot() / 2 : TRIGGER);
    List<Fault> outages = List.of(scenario.faults.killWormhole(2), scenario.faults.killWormhole(3));
    sendUpdate(TRIGGER);
    sendUpdate(2);
    waitForAlarm(AlarmType.DIVERGENCE_UNDECIDED);
    assertThat(findAlarms(AlarmType.DIVERGED)).isEmpty();

    outages.forEach(Fault::end);
    waitForAlarm(AlarmType.DIVERGED);
    assertThat(findAlarms(AlarmType.DIVERGENCE_UNDECIDED)).isEmpty();
    replayAndExpect(1, TRIGGER, 2);
  }

  @Test
  void ignoresTwoHostileVotesThatPreventCheckpointOfFiveMembers() {
    Fault outage = scenario.faults.killWormhole(2);
    scenario.faults.killWormhole(3);
    for (int slot = 0; slot < 2; slot++) {
      Digest root = new Digest(slot, 1, 1, 1);
      scenario
          .compromiseReplica(slot)
          .setCallFilter(
              call ->
                  call instanceof CheckpointVote vote
                      ? new CheckpointVote(new Checkpoint(vote.checkpoint().index(), root))
                      : call);
    }
    scenario.runTraffic(10, 2 * Nanos.SECOND);
    long checkpointIndex = getShardStatus(0).checkpointIndex();
    scenario.runTraffic(10, 5 * Nanos.SECOND);
    assertThat(getShardStatus(0).checkpointIndex()).isEqualTo(checkpointIndex);
    assertThat(scenario.getCoverage("DIVERGED")).isZero();

    waitForAlarm(AlarmType.DIVERGENCE_UNDECIDED);
    outage.end();
    scenario.waitUntil("a checkpoint", () -> getShardStatus(0).checkpointIndex() > checkpointIndex);
    assertThat(findAlarms(AlarmType.DIVERGENCE_UNDECIDED)).isEmpty();
  }

  /** Restarts group 0 outside the simulator's checks of agreement, and applies the update 1. */
  @Test
  void replayIsAChangeOfHistoryForTheGroupsRunningClient() {
    installFault(replica -> replica.getSlot() % 3);
    SimulatedClient subscriber =
        new SimulatedClient(scenario.environment, scenario.group, ClientId.ofSubstation(1000));
    scenario.waitUntil("the lease", () -> subscriber.getStatus().isReady());
    sendUpdate(TRIGGER);
    sendUpdate(2);
    waitForAlarm(AlarmType.DIVERGED);

    replayAndExpect(1, TRIGGER, 2);

    scenario.waitUntil("the notice", () -> scenario.getCoverage("HISTORY_CHANGE") > 0);
    assertThat(scenario.getCoverage("HISTORY_CHANGE")).as("group 1 has none").isOne();
  }

  private void installFault(ToIntFunction<SimulatedReplica> fault) {
    scenario.workload.getClients(0).forEach(checked -> checked.getProcess().kill());
    scenario.shard.setWrapperFactory(
        replica -> {
          scenario.shard.compromiseReplica(replica);
          return new ReplicaWrapper() {
            @Override
            public StateMachine createApplication(Digest version, StateMachine checked) {
              boolean isFaulty = version.equals(SimulatedImages.getVersion(0));
              return new AppendingApplication(replica, isFaulty ? fault : unused -> TRIGGER);
            }
          };
        });
    List<SimulatedReplica> predecessors = scenario.shard.getReplicas();
    predecessors.forEach(SimulatedReplica::kill);
    predecessors.forEach(scenario::waitForSuccessor);
    assertThat(sendUpdate(1)).isNotEmpty();
  }

  private void replayAndExpect(int... expectedValues) {
    View otherView = getShardStatus(1).view();
    ShardStatus stopped = getShardStatus(0);
    Image image = scenario.cell.getImages().buildImage(1, false);
    scenario.faults.pinImage(0, image);
    scenario.waitUntil(
        "the pin", () -> scenario.getStatus().rollout().pinnedImage().equals(image.digest()));
    scenario
        .cell
        .getHost(6)
        .getWormhole()
        .orElseThrow()
        .submitCommand(core -> core.getOrders().orderReplay(0));
    scenario.waitUntil(
        "7 members on the corrected image",
        () ->
            scenario.shard.getReplicas().stream()
                    .filter(
                        replica ->
                            scenario.shard.isMember(replica) && replica.getImage().equals(image))
                    .count()
                == 7);
    sendUpdate(3);
    assertThat(sendUpdate(4))
        .hasSize(7)
        .allSatisfy(
            reply ->
                assertThat(reply.outcomes().get(0).value())
                    .hasSize(expectedValues.length + 2)
                    .startsWith(expectedValues)
                    .endsWith(3, 4));
    assertThat(getShardStatus(0).checkpointIndex()).isGreaterThan(stopped.lastIndex());

    assertThat(Alarms.listAlarms(scenario.getStatus())).isEmpty();
    assertThat(getShardStatus(1).view()).isEqualTo(otherView);
    assertThat(getShardStatus(1).applications()).containsExactly(SimulatedImages.getVersion(0));
  }

  /** Returns the replies that arrive within one checkpoint interval. */
  private List<ReplicaFrame.Reply> sendUpdate(int value) {
    int replyCount = client.getReplies().size();
    Operation update = new Operation(Operation.Kind.UPDATE, new byte[] {(byte) value});
    client.sendRequest(Faults.ALL_HOSTS, client.signRequest(1, ++sequence, update));
    scenario.cell.runFor(Nanos.SECOND);
    return client.getReplies().stream().skip(replyCount).toList();
  }

  private Alarm waitForAlarm(AlarmType type) {
    scenario.waitUntil("alarm=" + type, () -> !findAlarms(type).isEmpty());
    return findAlarms(type).get(0);
  }

  private List<Alarm> findAlarms(AlarmType type) {
    return Alarms.listAlarms(scenario.getStatus()).stream()
        .filter(alarm -> alarm.type() == type)
        .toList();
  }

  private ShardStatus getShardStatus(int shard) {
    return scenario.getStatus().shards().get(shard);
  }

  private static void assertRangeContains(String message, long index) {
    String[] bounds = message.replaceAll(".*indexes=(\\d+)\\.\\.(\\d+).*", "$1 $2").split(" ", -1);
    assertThat(index).isBetween(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
  }
}
