package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileClient;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.testing.ExpectedFailure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads far above a group's normal rate, in simulated time. */
class StormScenarioTest {
  private static final int NORMAL_RATE = 83;

  /** A group switches to proposals at 60 times the normal rate. */
  private static final CellSettings LOW_DIRECT_RATE =
      CellSettings.DEFAULT.withMaxDirectRequestsPerSecond(4000);

  @ParameterizedTest
  @CsvSource({"SLOW,CENSOR,1,30", "EQUIVOCATE,LIE,2,200", "FLOOD,SILENT,3,30"})
  void tenfoldRateWithHostileMembersAndClientsMeetsTheDeadline(
      AttackKind first, AttackKind second, long seed, long maxP99Millis) {
    AttackedGroup.BurstLatencies storm = measureStorm(first, second, seed);

    assertThat(storm.getUpdatePercentile(99)).isLessThan(maxP99Millis * Nanos.MILLISECOND);
    assertThat(storm.getUpdatePercentile(100)).isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(storm.getMaxCommandNanos()).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  @ExpectedFailure("weakened-fault-tests")
  void tenfoldRateWithEquivocatorsAndHostileClientsKeepsP99Below30Millis() {
    assertThat(measureStorm(AttackKind.EQUIVOCATE, AttackKind.LIE, 2).getUpdatePercentile(99))
        .isLessThan(30 * Nanos.MILLISECOND);
  }

  private static AttackedGroup.BurstLatencies measureStorm(
      AttackKind first, AttackKind second, long seed) {
    AttackedGroup shard = new AttackedGroup(CellSettings.DEFAULT, 14, seed);
    shard.scenario.cell.limitCpu(1, 0);
    shard.startAttack(
        AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(first), Attack.createDefault(second));
    List<HostileClient.Tactic> tactics = List.of(HostileClient.Tactic.values());
    for (int index = 0; index < 3; index++) {
      shard.startHostileClient(index, tactics.get((3 * index + (int) seed) % tactics.size()));
    }
    return shard.measureBurst(10 * NORMAL_RATE, (seed == 1 ? 10 : 2) * Nanos.SECOND);
  }

  /** {@code maxRequestCount} is one second of the client's allowance, and its burst. */
  @ParameterizedTest
  @CsvSource({"LARGE,44", "MANY_OPERATIONS,27"})
  void clientThatMakesEveryMemberProposeGetsAtMostItsRate(
      HostileClient.Tactic tactic, int maxRequestCount) {
    AttackedGroup shard = new AttackedGroup(true);
    long initialCount = shard.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES);
    Faults.ALL_HOSTS.forEach(host -> shard.scenario.faults.slowDisk(host, 20 * Nanos.MILLISECOND));
    shard.startHostileClient(0, tactic);

    shard.measureLatencies(Nanos.SECOND);

    assertThat(shard.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES) - initialCount)
        .isPositive()
        .isLessThanOrEqualTo(maxRequestCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void shortBurstOfTwentyFiveTimesTheRateStaysFast(long seed) {
    AttackedGroup shard = new AttackedGroup(CellSettings.DEFAULT, 30, seed);
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW));

    AttackedGroup.BurstLatencies burst = shard.measureBurst(25 * NORMAL_RATE, Nanos.SECOND / 2);

    assertThat(burst.getUpdatePercentile(99)).isLessThan(20 * Nanos.MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"25,1,20,25", "25,2,20,25", "60,3,50,100", "60,4,50,100"})
  void shortBurstAndTheSwitchesThatItCausesAddNoTimeout(
      int multiplier, long seed, long maxP99Millis, long maxMillis) {
    assertBurstLatencies(LOW_DIRECT_RATE, multiplier, seed, maxP99Millis, maxMillis);
  }

  /** Each burst is above the direct rate, so the group switches to proposals and back. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void switchesToProposalsKeepTheStrictLimits(long seed) {
    AttackedGroup shard =
        assertBurstLatencies(
            CellSettings.DEFAULT.withMaxDirectRequestsPerSecond(1500), 25, seed, 20, 25);

    assertThat(shard.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isPositive();
  }

  @Test
  void shortBurstOfSixtyTimesTheRateIsAsFastAsOneOfTwentyFive() {
    for (long seed = 3; seed <= 34; seed++) {
      assertBurstLatencies(CellSettings.DEFAULT, 60, seed, 20, 25);
    }
  }

  private static AttackedGroup assertBurstLatencies(
      CellSettings settings, int multiplier, long seed, long maxP99Millis, long maxMillis) {
    AttackedGroup shard = new AttackedGroup(settings, 30, seed);
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW));

    for (int round = 0; round < 3; round++) {
      for (int rate : new int[] {multiplier * NORMAL_RATE, 12 * NORMAL_RATE}) {
        AttackedGroup.BurstLatencies burst = shard.measureBurst(rate, Nanos.SECOND / 4);
        assertThat(burst.getUpdatePercentile(99))
            .as("p99, seed=%d rate=%d", seed, rate)
            .isLessThan(maxP99Millis * Nanos.MILLISECOND);
        assertThat(burst.getUpdatePercentile(100))
            .as("maximum, seed=%d rate=%d", seed, rate)
            .isLessThan(maxMillis * Nanos.MILLISECOND);
      }
    }
    return shard;
  }

  @Test
  void busyGroupProposesAllButCommandsUntilTheLoadEnds() {
    AttackedGroup shard = new AttackedGroup(LOW_DIRECT_RATE, 30);
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.CENSOR));
    shard.measureBurst(5000, Nanos.SECOND / 5);
    long initialBatchCount = shard.countBatches();
    AttackedGroup.BurstLatencies busy = shard.measureBurst(5000, Nanos.SECOND / 2);
    assertThat(shard.countBatches() - initialBatchCount).isLessThan(1000);
    assertThat(busy.commandNanos()[busy.commandNanos().length / 2])
        .isLessThan(5 * Nanos.MILLISECOND);

    shard.measureBurst(NORMAL_RATE, Nanos.SECOND / 2);
    long proposalCount = shard.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES);
    shard.measureBurst(1500, Nanos.SECOND / 2);
    assertThat(shard.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(proposalCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowDisksProvokeNoHedgesOrFetches(boolean hasDirectVotes) {
    AttackedGroup shard =
        new AttackedGroup(
            hasDirectVotes ? CellSettings.DEFAULT : CellSettings.DEFAULT.withoutDirectVotes(), 30);
    Scenario scenario = shard.scenario;
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.slowDisk(host, 20 * Nanos.MILLISECOND));
    shard.measureBurst(500, 2 * Nanos.SECOND);
    List<ReplicaCounter> counters =
        List.of(
            hasDirectVotes ? ReplicaCounter.PROPOSED_BATCHES : ReplicaCounter.HEDGED_BATCHES,
            ReplicaCounter.ACCUSATIONS);
    long initialCount = counters.stream().mapToLong(scenario::sumCounter).sum();
    Map<Digest, byte[]> fetchedBatches = recordFetchedBatches(scenario);

    shard.measureBurst(500, 2 * Nanos.SECOND);

    assertThat(counters.stream().mapToLong(scenario::sumCounter).sum() - initialCount)
        .as("for 1,000 messages")
        .isZero();
    // A member that merges more slowly than a quorum must fetch the compaction record.
    Set<Digest> requestDigests = new HashSet<>(fetchedBatches.keySet());
    fetchedBatches.forEach(
        (digest, bytes) -> {
          if (RecordHeader.isRecord(bytes)) {
            RecordHeader header = Decoder.decode(bytes, RecordHeader::readFrom);
            assertThat(header.kind()).isEqualTo(RecordHeader.Kind.COMPACTION);
            requestDigests.remove(digest);
            header.chunkDigests().forEach(requestDigests::remove);
          }
        });
    assertThat(requestDigests).as("fetched batches of requests").isEmpty();
  }

  /** Returns a map that receives each batch that a replica serves to another from now on. */
  private static Map<Digest, byte[]> recordFetchedBatches(Scenario scenario) {
    Map<Digest, byte[]> batches = new HashMap<>();
    List<SimulatedProcess> replicas =
        scenario.shard.getReplicas().stream().map(SimulatedReplica::getProcess).toList();
    scenario
        .environment
        .getLinks()
        .setObserver(
            (sender, frame) -> {
              if (replicas.contains(sender.getProcess())
                  && replicas.contains(sender.getRemoteProcess())
                  && Decoder.decode(frame, PeerFrame::readFrom)
                      instanceof PeerFrame.Fetched fetched) {
                batches.put(fetched.digest(), fetched.batch());
              }
            });
    return batches;
  }
}
