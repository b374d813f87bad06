package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridcast.host.CpuShares.Observation;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CpuSharesTest {
  private static final Duration DEADLINE = Duration.ofMinutes(2);

  @ParameterizedTest
  @ValueSource(strings = {"FLOODING", "BAD_DATA"})
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView(String evidence)
      throws IOException {
    List<String> shares = new ArrayList<>();
    CpuShares cpuShares =
        new CpuShares((endpoint, share) -> shares.add(endpoint + "=" + share), DEADLINE);
    for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
      cpuShares.updateShares(
          List.of(new Observation(3, 1, 0, Member.State.MEMBER, suspicion, -1, false, false)), 0);
      assertThat(shares).as(suspicion).isEmpty();
    }

    cpuShares.updateShares(
        List.of(new Observation(3, 1, 0, Member.State.MEMBER, evidence, -1, false, false)), 0);
    assertThat(shares).containsExactly("3_0=0.125");

    cpuShares.updateShares(
        List.of(new Observation(3, 1, 0, Member.State.JOINING, evidence, -1, false, false)), 0);
    assertThat(shares).containsExactly("3_0=0.125", "3_0=1.0");
  }

  @Test
  void givesAShardWithoutGroupsTheShareOfOneGroup() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    new CpuShares(shares::put, DEADLINE)
        .updateShares(
            List.of(
                new Observation(0, 0, 0, Member.State.MEMBER, "", -1, false, false),
                new Observation(1, 3, 0, Member.State.MEMBER, "", -1, false, false)),
            0);

    assertThat(shares).containsEntry(new ReplicaEndpoint(0, 0), 0.5);
  }

  @Test
  void dividesTheSharesByTheGroupsOfEachShard() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    new CpuShares(shares::put, DEADLINE)
        .updateShares(
            List.of(
                new Observation(0, 1, 0, Member.State.MEMBER, "", -1, false, false),
                new Observation(1, 3, 0, Member.State.MEMBER, "", -1, false, false)),
            0);

    assertThat(shares)
        .containsEntry(new ReplicaEndpoint(0, 0), 0.5)
        .containsEntry(new ReplicaEndpoint(1, 0), 1.5);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 20, 1",
    "200, 0, 2",
    "20, 200, 2",
    "1000000, 0, 3",
    "0, 9223372036854775807, 3",
    "-500, -9223372036854775808, 1"
  })
  void givesAShardAboveTheMedianLoadABoundedMultipleAndTheOthersNoLess(
      long entryCount, long messageCount, double expectedShare) throws IOException {
    Map<ReplicaEndpoint, Double> shares =
        computeSharesAfter(Map.of(2, new ShardLoads.Totals(entryCount, messageCount)));

    assertThat(shares.getOrDefault(new ReplicaEndpoint(2, 0), 1.0))
        .isCloseTo(expectedShare, within(0.001));
    assertThat(shares.keySet()).isSubsetOf(new ReplicaEndpoint(2, 0), new ReplicaEndpoint(2, 1));
  }

  @Test
  void keepsTheShareOfABusyShardBesideAnInflatedReport() throws IOException {
    Map<ReplicaEndpoint, Double> shares =
        computeSharesAfter(
            Map.of(1, new ShardLoads.Totals(0, Long.MAX_VALUE), 2, new ShardLoads.Totals(0, 200)));

    assertThat(shares).containsEntry(new ReplicaEndpoint(2, 0), 2.0);
  }

  /** Returns the changed shares of 5 shards, after 2 s in which only {@code busyShards} worked. */
  private static Map<ReplicaEndpoint, Double> computeSharesAfter(
      Map<Integer, ShardLoads.Totals> busyShards) throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    CpuShares cpuShares = new CpuShares(shares::put, DEADLINE);
    Map<Integer, ShardLoads.Totals> totals = new HashMap<>();
    List<Observation> observations = new ArrayList<>();
    for (int shard = 0; shard < 5; shard++) {
      totals.put(shard, new ShardLoads.Totals(0, 0));
      observations.add(new Observation(shard, 1, 0, Member.State.MEMBER, "", -1, false, false));
    }
    cpuShares.getLoads().addSample(totals, 0);
    totals.putAll(busyShards);
    cpuShares.getLoads().addSample(totals, TimeUnit.SECONDS.toNanos(2));
    cpuShares.updateShares(observations, TimeUnit.SECONDS.toNanos(2));
    return shares;
  }

  @Test
  void dividesAThirdOfTheHostAmongJoinersAndSources() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    List<Observation> observations = new ArrayList<>();
    for (int shard = 0; shard < 60; shard++) {
      observations.add(new Observation(shard, 1, 0, Member.State.MEMBER, "", -1, false, false));
    }
    CpuShares cpuShares = new CpuShares(shares::put, DEADLINE);
    observations.set(3, new Observation(3, 1, 0, Member.State.JOINING, "", 0, true, false));
    cpuShares.updateShares(observations, 0);
    assertThat(shares).isEqualTo(Map.of(new ReplicaEndpoint(3, 0), 31.0));

    observations.set(3, new Observation(3, 1, 0, Member.State.MEMBER, "", -1, false, false));
    observations.set(4, new Observation(4, 1, 0, Member.State.MEMBER, "", 1, true, false));
    observations.set(5, new Observation(5, 1, 1, Member.State.MEMBER, "", -1, true, false));
    cpuShares.updateShares(observations, 0);
    assertThat(shares)
        .isEqualTo(
            Map.of(
                new ReplicaEndpoint(3, 0),
                1.0,
                new ReplicaEndpoint(4, 0),
                6.0,
                new ReplicaEndpoint(4, 1),
                21.0,
                new ReplicaEndpoint(5, 1),
                6.0));
  }

  @ParameterizedTest
  @CsvSource({"120, 5", "8, 1"})
  void throttlesAStartingSuccessorForABoundedTime(int deadlineSeconds, int startingSeconds)
      throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    CpuShares cpuShares = new CpuShares(shares::put, Duration.ofSeconds(deadlineSeconds));
    ReplicaEndpoint successor = new ReplicaEndpoint(0, 1);
    cpuShares.updateShares(
        List.of(new Observation(0, 1, 0, Member.State.MEMBER, "", -1, false, true)), 0);
    assertThat(shares).isEqualTo(Map.of(successor, 0.25));

    List<Observation> rebuild =
        List.of(new Observation(0, 1, 0, Member.State.MEMBER, "", 1, true, true));
    long endNanos = TimeUnit.SECONDS.toNanos(startingSeconds);
    cpuShares.updateShares(rebuild, 0);
    cpuShares.updateShares(rebuild, endNanos - 1);
    assertThat(shares).containsEntry(successor, 0.25);

    cpuShares.updateShares(rebuild, endNanos);
    assertThat(shares).containsEntry(successor, 1.4);
  }

  @Test
  void endsTheThrottleWhenTheShardNeedsOrAdmitsTheJoiner() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    CpuShares cpuShares = new CpuShares(shares::put, DEADLINE);
    ReplicaEndpoint joiner = new ReplicaEndpoint(0, 0);
    Observation starting = new Observation(0, 1, 0, Member.State.JOINING, "", 0, true, true);
    for (Observation next :
        List.of(
            new Observation(0, 1, 0, Member.State.JOINING, "", 0, true, false),
            new Observation(0, 1, 0, Member.State.MEMBER, "", -1, false, true))) {
      cpuShares.updateShares(List.of(starting), 0);
      assertThat(shares).containsEntry(joiner, 0.25);
      assertThat(cpuShares.getPollInterval()).isEqualTo(Duration.ofMillis(100));

      cpuShares.updateShares(List.of(next), 0);
      assertThat(shares.get(joiner)).isGreaterThanOrEqualTo(1);
    }
  }
}
