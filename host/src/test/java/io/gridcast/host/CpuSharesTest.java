package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.host.CpuShares.Observation;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuSharesTest {

  @ParameterizedTest
  @ValueSource(strings = {"FLOODING", "BAD_DATA"})
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView(String evidence)
      throws IOException {
    List<String> shares = new ArrayList<>();
    CpuShares cpuShares = new CpuShares((endpoint, share) -> shares.add(endpoint + "=" + share));
    for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
      cpuShares.updateShares(
          List.of(new Observation(3, 1, 0, Member.State.MEMBER, suspicion, -1, false)));
      assertThat(shares).as(suspicion).isEmpty();
    }

    cpuShares.updateShares(
        List.of(new Observation(3, 1, 0, Member.State.MEMBER, evidence, -1, false)));
    assertThat(shares).containsExactly("3_0=0.125");

    cpuShares.updateShares(
        List.of(new Observation(3, 1, 0, Member.State.JOINING, evidence, -1, false)));
    assertThat(shares).containsExactly("3_0=0.125", "3_0=1.0");
  }

  @Test
  void dividesTheSharesByTheGroupsOfEachShard() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    new CpuShares(shares::put)
        .updateShares(
            List.of(
                new Observation(0, 1, 0, Member.State.MEMBER, "", -1, false),
                new Observation(1, 3, 0, Member.State.MEMBER, "", -1, false)));

    assertThat(shares)
        .containsEntry(new ReplicaEndpoint(0, 0), 0.5)
        .containsEntry(new ReplicaEndpoint(1, 0), 1.5);
  }

  @Test
  void dividesAThirdOfTheHostAmongJoinersAndSources() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    List<Observation> observations = new ArrayList<>();
    for (int shard = 0; shard < 60; shard++) {
      observations.add(new Observation(shard, 1, 0, Member.State.MEMBER, "", -1, false));
    }
    CpuShares cpuShares = new CpuShares(shares::put);
    observations.set(3, new Observation(3, 1, 0, Member.State.JOINING, "", 0, true));
    cpuShares.updateShares(observations);
    assertThat(shares).isEqualTo(Map.of(new ReplicaEndpoint(3, 0), 31.0));

    observations.set(3, new Observation(3, 1, 0, Member.State.MEMBER, "", -1, false));
    observations.set(4, new Observation(4, 1, 0, Member.State.MEMBER, "", 1, true));
    observations.set(5, new Observation(5, 1, 1, Member.State.MEMBER, "", -1, true));
    cpuShares.updateShares(observations);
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
}
