package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspectThrottleTest {

  @ParameterizedTest
  @ValueSource(strings = {"FLOODING", "EQUIVOCATING", "BAD_DATA"})
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView(String evidence)
      throws IOException {
    List<String> shares = new ArrayList<>();
    try (SuspectThrottle throttle =
        new SuspectThrottle((group, share) -> shares.add(group + "=" + share))) {
      for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
        throttle.updateReplica(3, Member.State.MEMBER, suspicion);
        assertThat(shares).as(suspicion).isEmpty();
      }

      throttle.updateReplica(3, Member.State.MEMBER, evidence);
      assertThat(shares).containsExactly("3=0.125");

      throttle.updateReplica(3, Member.State.JOINING, evidence);
      assertThat(shares).containsExactly("3=0.125", "3=1.0");
    }
  }
}
