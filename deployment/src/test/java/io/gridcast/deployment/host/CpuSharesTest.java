package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridcast.deployment.host.CpuShares.Observation;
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
  @ValueSource(strings = {"FLOODING", "EQUIVOCATING", "BAD_DATA"})
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView(String evidence)
      throws IOException {
    List<String> shares = new ArrayList<>();
    try (CpuShares cpuShares =
        new CpuShares((endpoint, share) -> shares.add(endpoint + "=" + share))) {
      for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
        cpuShares.updateShares(List.of(new Observation(3, 0, 0, Member.State.MEMBER, suspicion)));
        assertThat(shares).as(suspicion).isEmpty();
      }

      cpuShares.updateShares(List.of(new Observation(3, 0, 0, Member.State.MEMBER, evidence)));
      assertThat(shares).containsExactly("3_0=0.125");

      cpuShares.updateShares(List.of(new Observation(3, 0, 0, Member.State.JOINING, evidence)));
      assertThat(shares).containsExactly("3_0=0.125", "3_0=1.0");
    }
  }

  @Test
  void givesABusyGroupABoundedLargerShareUntilItsLoadEnds() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    try (CpuShares cpuShares = new CpuShares(shares::put)) {
      cpuShares.updateShares(createObservations(5000, 7));
      assertThat(shares).isEmpty();

      cpuShares.updateShares(createObservations(1_000_000, 7));
      assertThat(shares).containsOnlyKeys(new ReplicaEndpoint(0, 0), new ReplicaEndpoint(0, 1));
      assertThat(shares.get(new ReplicaEndpoint(0, 0))).isCloseTo(8 / 4.5, within(1e-9));

      for (int poll = 0; poll < 30; poll++) {
        cpuShares.updateShares(createObservations(1_000_000, 7));
      }
      assertThat(shares.get(new ReplicaEndpoint(0, 0))).isBetween(1.0, 1.25);
    }
  }

  private static List<Observation> createObservations(long firstIndex, long secondIndex) {
    return List.of(
        new Observation(0, firstIndex, 0, Member.State.MEMBER, ""),
        new Observation(1, secondIndex, 0, Member.State.MEMBER, ""));
  }
}
