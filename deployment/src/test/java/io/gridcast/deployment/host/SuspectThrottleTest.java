package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspectThrottleTest {

  @Test
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView() throws IOException {
    List<Double> shares = new ArrayList<>();
    try (SuspectThrottle throttle = new SuspectThrottle((group, share) -> shares.add(share))) {
      for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
        throttle.updateReplica(0, Member.State.MEMBER, suspicion);
        assertThat(shares).as(suspicion).isEmpty();
      }

      throttle.updateReplica(0, Member.State.MEMBER, "FLOODING");
      assertThat(shares).containsExactly(0.125);

      throttle.updateReplica(0, Member.State.JOINING, "FLOODING");
      assertThat(shares).containsExactly(0.125, 1.0);
    }
  }
}
