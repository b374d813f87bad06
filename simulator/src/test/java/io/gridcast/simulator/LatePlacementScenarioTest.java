package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.replica.GroupCounters;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SharedPlacement;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cell starts after a format, and only one host has the placement of a complete move. */
class LatePlacementScenarioTest {
  private static final int GROUP = 0;
  private static final int UNMOVED_GROUP = 1;
  private static final int SOURCE = 0;
  private static final int TARGET = 1;
  private static final int CURRENT_HOST = 6;

  private final Environment environment =
      new Environment(
          CellSettings.DEFAULT.withLayout(new CellSettings.Layout(2, 1, false)),
          new SeededRandom(1),
          Trace.Level.NONE,
          line -> {});
  private final Cell cell = startCell(environment);
  private final Faults faults = new Faults(cell);

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void targetServesTheGroupIfTheHostIsInTime() {
    cell.runFor(10 * Nanos.SECOND);

    assertThat(listServingShards()).containsExactly(TARGET);
  }

  @Test
  void targetServesTheGroupIfTheHostIsLate() {
    Fault outage = faults.cutPower(CURRENT_HOST, 0);
    cell.runFor(10 * Nanos.SECOND);

    outage.end();
    cell.runFor(20 * Nanos.SECOND);

    assertThat(listServingShards()).containsExactly(TARGET);
  }

  @Test
  void atMostOneShardServesTheGroupIfTheHostIsLateForTheSourceAlone() {
    faults.stallJoiners(SOURCE, CURRENT_HOST);
    List<Fault> stalls =
        Faults.ALL_HOSTS.stream().map(slot -> faults.stallJoiners(TARGET, slot)).toList();
    cell.runUntil(() -> !listServingShards().isEmpty(), 20 * Nanos.SECOND);

    stalls.forEach(Fault::end);
    cell.runUntil(() -> listServingShards().size() > 1, 20 * Nanos.SECOND);

    assertThat(listServingShards()).hasSizeLessThan(2);
  }

  @Test
  void groupsAreNotPausedAndBeginForTheFirstClientWhileAHostIsDown() {
    faults.cutPower(CURRENT_HOST, 0);
    cell.runFor(20 * Nanos.SECOND);
    assertThat(cell.getShard(SOURCE).getReplicas())
        .flatMap(SimulatedReplica::getGroupCounters)
        .noneMatch(GroupCounters::isPaused);

    new Workload(cell).setRate(50);

    assertThat(cell.runUntil(this::hasConfirmedWrite, 2 * Nanos.SECOND)).isTrue();
  }

  @Test
  void targetFoundsNoGroupThatTheSourceHasServed() {
    faults.stallJoiners(SOURCE, CURRENT_HOST);
    List<Fault> stalls =
        Faults.ALL_HOSTS.stream().map(slot -> faults.stallJoiners(TARGET, slot)).toList();
    new Workload(cell).setRate(50);
    assertThat(cell.runUntil(this::hasConfirmedWrite, 20 * Nanos.SECOND)).isTrue();

    stalls.forEach(Fault::end);

    assertThat(cell.runUntil(() -> listServingShards().contains(TARGET), 20 * Nanos.SECOND))
        .isFalse();
    assertThat(cell.getShard(TARGET).getReplicas())
        .as("the group that never moved")
        .hasSize(Thresholds.SLOT_COUNT)
        .allMatch(replica -> replica.servesGroup(UNMOVED_GROUP));
  }

  @Test
  void sourceFoundsNoGroupThatTheTargetHasServed() {
    faults.stallJoiners(SOURCE, CURRENT_HOST);
    List<Fault> stalls =
        Faults.ALL_HOSTS.stream().map(slot -> faults.stallJoiners(SOURCE, slot)).toList();
    new Workload(cell).setRate(50);
    assertThat(cell.runUntil(() -> !listServingShards().isEmpty(), 20 * Nanos.SECOND)).isTrue();

    stalls.forEach(Fault::end);

    assertThat(cell.runUntil(() -> listServingShards().contains(SOURCE), 20 * Nanos.SECOND))
        .isFalse();
    assertThat(hasConfirmedWrite()).isTrue();
  }

  private boolean hasConfirmedWrite() {
    return cell.getShard(SOURCE).getFirstGroup().getHistory().getAcknowledgedCount() > 0;
  }

  private static Cell startCell(Environment environment) {
    environment.useSharedPlacement();
    SharedPlacement shared = environment.findSharedPlacement().orElseThrow();
    shared.offerToHost(
        CURRENT_HOST,
        shared.signAssignment(
            new GroupAssignment(GROUP, 2, SOURCE, TARGET, GroupAssignment.Phase.COMPLETE)));
    return new Cell(environment);
  }

  private List<Integer> listServingShards() {
    return cell.getShards().stream()
        .filter(
            shard ->
                shard.getReplicas().stream()
                        .filter(replica -> shard.isMember(replica) && replica.servesGroup(GROUP))
                        .count()
                    >= Thresholds.QUORUM)
        .map(SimulatedShard::getId)
        .toList();
  }
}
