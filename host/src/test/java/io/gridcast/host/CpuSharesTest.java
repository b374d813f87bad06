package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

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
  private final List<Double> backgroundShares = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"FLOODING", "BAD_DATA"})
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView(String evidence)
      throws IOException {
    List<String> shares = new ArrayList<>();
    try (CpuShares cpuShares =
        new CpuShares(
            (endpoint, share) -> shares.add(endpoint + "=" + share), backgroundShares::add)) {
      for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
        cpuShares.updateShares(
            List.of(new Observation(3, 0, 0, Member.State.MEMBER, suspicion, -1, false, false)));
        assertThat(shares).as(suspicion).isEmpty();
      }

      cpuShares.updateShares(
          List.of(new Observation(3, 0, 0, Member.State.MEMBER, evidence, -1, false, false)));
      assertThat(shares).containsExactly("3_0=0.125");

      cpuShares.updateShares(
          List.of(new Observation(3, 0, 0, Member.State.JOINING, evidence, -1, false, false)));
      assertThat(shares).containsExactly("3_0=0.125", "3_0=1.0");
    }
  }

  @Test
  void givesABusyGroupABoundedLargerShareUntilItsLoadEnds() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    try (CpuShares cpuShares = new CpuShares(shares::put, backgroundShares::add)) {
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

  @Test
  void dividesAThirdOfTheHostAmongJoinersAndSources() throws IOException {
    Map<ReplicaEndpoint, Double> shares = new HashMap<>();
    List<Observation> observations = new ArrayList<>();
    for (int group = 0; group < 60; group++) {
      observations.add(new Observation(group, 0, 0, Member.State.MEMBER, "", -1, false, false));
    }
    try (CpuShares cpuShares = new CpuShares(shares::put, backgroundShares::add)) {
      observations.set(3, new Observation(3, 0, 0, Member.State.JOINING, "", 0, true, false));
      cpuShares.updateShares(observations);
      assertThat(shares).isEqualTo(Map.of(new ReplicaEndpoint(3, 0), 31.0));

      observations.set(3, new Observation(3, 0, 0, Member.State.MEMBER, "", -1, false, false));
      observations.set(4, new Observation(4, 0, 0, Member.State.MEMBER, "", 1, true, false));
      observations.set(5, new Observation(5, 0, 1, Member.State.MEMBER, "", -1, true, false));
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

  @Test
  void raisesTheBackgroundShareOnlyDuringAnOrderedRebuild() throws IOException {
    try (CpuShares cpuShares = new CpuShares((endpoint, share) -> {}, backgroundShares::add)) {
      for (boolean isOrdered : List.of(false, true, true, false)) {
        cpuShares.updateShares(
            List.of(new Observation(0, 0, 0, Member.State.DOWN, "", -1, false, isOrdered)));
      }
    }
    assertThat(backgroundShares).containsExactly(0.5, 0.0);
  }

  private static List<Observation> createObservations(long firstIndex, long secondIndex) {
    return List.of(
        new Observation(0, firstIndex, 0, Member.State.MEMBER, "", -1, false, false),
        new Observation(1, secondIndex, 0, Member.State.MEMBER, "", -1, false, false));
  }
}
