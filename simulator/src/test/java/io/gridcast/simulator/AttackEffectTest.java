package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.AttackedGroup.FirstProposers;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.InvariantViolation;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the attacks achieve, and how the group answers them, with seed 1. */
@ParameterizedClass(name = "hasDirectVotes={0}")
@ValueSource(booleans = {true, false})
class AttackEffectTest {
  private final AttackedGroup shard;
  private final Scenario scenario;

  AttackEffectTest(boolean hasDirectVotes) {
    shard = new AttackedGroup(hasDirectVotes, FirstProposers.HOSTILE_SLOTS);
    scenario = shard.scenario;
  }

  @Test
  void threeLiarsMakeClientsAcceptWrongAnswers() {
    shard.startAttack(List.of(0, 1, 2), Attack.createDefault(AttackKind.LIE));

    assertThatThrownBy(() -> shard.measureLatencies(Nanos.SECOND))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining(Invariant.RIGHT_ANSWERS.name());
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "GARBAGE"})
  void excludesAnAttackerThatAllCanDetect(AttackKind kind) {
    SimulatedReplica attacker = scenario.getReplica(0);
    shard.startAttack(List.of(0), Attack.createDefault(kind));
    shard.measureLatencies(Nanos.SECOND);

    scenario.waitForSuccessor(attacker);
  }

  @Test
  void excludesAFlooderThatOnlyExceedsItsFetchCredit() {
    SimulatedReplica attacker = scenario.getReplica(0);
    shard.startAttack(List.of(0), Attack.createDefault(AttackKind.FLOOD));
    shard.measureLatencies(8 * Nanos.SECOND);

    assertThat(scenario.getReplica(4).getCounter(ReplicaCounter.REJECTED_OVER_BUDGET)).isPositive();
    scenario.waitForSuccessor(attacker);
  }

  @Test
  void equivocatorsMakeThreeMembersFetch() {
    long[] initialCounts =
        IntStream.range(0, Thresholds.SLOT_COUNT).mapToLong(this::countFetches).toArray();
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.EQUIVOCATE));
    RawClient accomplice = scenario.createRawClient();
    accomplice.sendRequest(List.of(0), scenario.signUpdate(accomplice, 1, 0));
    shard.measureLatencies(300 * Nanos.MILLISECOND);

    assertThat(
            IntStream.range(2, Thresholds.SLOT_COUNT)
                .filter(slot -> countFetches(slot) > initialCounts[slot]))
        .hasSize(3);
  }

  @Test
  void forgedRequestsAreRejectedForTheirSignatures() {
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.FORGE));
    shard.measureLatencies(7 * Nanos.SECOND);

    assertThat(countCorrectMembersWith(ReplicaCounter.REJECTED_SIGNATURE)).isPositive();
    assertThat(countCorrectMembersWith(ReplicaCounter.REJECTED_UNAUTHORIZED)).isEqualTo(5);
  }

  @Test
  void membersThatProposeOutOfTurnGetAlmostNoVotes() {
    List<Integer> lastRanks = List.of(5, 6);
    lastRanks.forEach(scenario::rebuildSlot);
    Set<Digest> hostileDigests = recordProposals(lastRanks);
    shard.startAttack(lastRanks, Attack.createDefault(AttackKind.FLOOD));
    shard.measureLatencies(3 * Nanos.SECOND);

    assertThat(hostileDigests).isNotEmpty();
    assertThat(scenario.shard.getLog().getEntries())
        .noneMatch(
            entry ->
                entry instanceof LogEntry.BatchCommitted commit
                    && hostileDigests.contains(commit.digest()));
    assertThat(shard.countActions(AttackKind.FLOOD)).isGreaterThan(100);
  }

  @Test
  void silentReplicaSendsWhatItsOtherKindsAdd() {
    shard.startAttack(
        List.of(0), Attack.createDefault(AttackKind.SILENT), Attack.createDefault(AttackKind.LIE));
    int messageCount = shard.measureLatencies(Nanos.SECOND).length;

    assertThat(shard.countActions(AttackKind.SILENT)).isGreaterThan(messageCount);
    assertThat(shard.countActions(AttackKind.LIE)).isGreaterThan(2L * messageCount);
  }

  @Test
  void partitionedReplicasCatchUpAfterTheOrderEnds() {
    scenario.shard.getMembership().recordDisturbance(0, 0);
    scenario.shard.getMembership().recordDisturbance(1, 0);
    shard.giveOrder(AttackedGroup.HOSTILE_SLOTS, List.of(), true);
    shard.measureLatencies(Nanos.SECOND);
    SimulatedReplica partitioned = scenario.getReplica(0);
    assertThat(partitioned.isCurrent()).isFalse();

    shard.giveOrder(AttackedGroup.HOSTILE_SLOTS, List.of(), false);
    scenario.waitForConvergence();
    assertThat(scenario.getReplica(0)).isSameAs(partitioned);
    assertThat(shard.getHostileReplica(0).createReport(0).partitionDroppedFrames()).isPositive();
  }

  @Test
  void bulkLoadCausesNoAccusationAndLatencyRecoversAfterIt() {
    long[] normalNanos = shard.measureLatencies(Nanos.SECOND);
    Fault slowDisks = scenario.faults.slowDisk(0, 40 * Nanos.MILLISECOND);
    shard.submitLargeQueries(24);
    scenario.cell.runFor(4 * Nanos.SECOND);
    slowDisks.end();
    shard.measureLatencies(Nanos.SECOND);

    assertThat(countCorrectMembersWith(ReplicaCounter.REJECTED_OVER_BUDGET)).isZero();
    assertThat(countCorrectMembersWith(ReplicaCounter.ACCUSATIONS)).isZero();
    long[] recoveredNanos = shard.measureLatencies(Nanos.SECOND);
    assertThat(recoveredNanos[recoveredNanos.length - 1])
        .isLessThan(2 * normalNanos[normalNanos.length - 1]);
  }

  @Test
  void lateProposerIsBypassedAndNotAccusedWhetherOrNotTheGroupIsBusy() {
    shard.startAttack(List.of(0), new Attack(AttackKind.SLOW, OptionalDouble.of(300), 0));
    for (int round = 0; round < 24; round++) {
      shard.submitLargeQueries(1);
      scenario.cell.runFor(Nanos.SECOND / 3);
    }

    long[] latencies = shard.measureLatencies(8 * Nanos.SECOND);

    assertThat(latencies[latencies.length - 1]).isLessThan(10 * Nanos.MILLISECOND);
    assertThat(countCorrectMembersWith(ReplicaCounter.ACCUSATIONS)).isZero();
  }

  /** Returns a set that gets the digest of each later proposal of the replicas in {@code slots}. */
  private Set<Digest> recordProposals(List<Integer> slots) {
    Set<Digest> digests = new HashSet<>();
    byte proposalType = new PeerFrame.Proposal(new byte[0]).encode()[0];
    scenario.cell.addFrameObserver(
        (link, frame) -> {
          if (slots.stream()
                  .anyMatch(
                      slot -> link.getProcess().equals(scenario.getReplica(slot).getProcess()))
              && frame[0] == proposalType) {
            digests.add(
                Digest.compute(
                    ((PeerFrame.Proposal) Decoder.decode(frame, PeerFrame::readFrom)).batch()));
          }
        });
    return digests;
  }

  private long countFetches(int slot) {
    return scenario.getReplica(slot).getCounter(ReplicaCounter.FETCHED_BATCHES);
  }

  private long countCorrectMembersWith(ReplicaCounter counter) {
    return scenario.shard.getReplicas().stream()
        .filter(replica -> !replica.isHostile() && replica.getCounter(counter) > 0)
        .count();
  }
}
