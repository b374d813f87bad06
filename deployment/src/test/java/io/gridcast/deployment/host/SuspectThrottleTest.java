package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspectThrottleTest {
  @TempDir Path directory;

  @Test
  void throttlesAMemberWithEvidenceAgainstItUntilItLeavesTheView() throws IOException {
    Path idleFile = Files.writeString(directory.resolve("cpu.idle"), "0");
    try (SuspectThrottle throttle = new SuspectThrottle(group -> idleFile)) {
      for (String suspicion : List.of("", "SILENT", "SLOW", "CRASH_LOOP")) {
        throttle.updateReplica(0, Member.State.MEMBER, suspicion);
        assertThat(idleFile).as(suspicion).hasContent("0");
      }

      throttle.updateReplica(0, Member.State.MEMBER, "FLOODING");
      assertThat(idleFile).hasContent("1");

      throttle.updateReplica(0, Member.State.JOINING, "FLOODING");
      assertThat(idleFile).hasContent("0");
    }
  }
}
