package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.ReplicaFrame;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LaggingMemberTest {
  private final CoreFixture fixture = CoreFixture.createConnected();

  @BeforeEach
  void measureLink() {
    fixture.submitSpaced(5, 100 * MILLI);
    Arrays.stream(fixture.group.replicas).forEach(replica -> replica.receivedFrames.clear());
  }

  @Test
  void omitsLaggingMembersOnlyWhileAQuorumRemains() {
    sendNotices(true, 0, 1, 2);
    fixture.submitSpaced(1, 100 * MILLI);
    assertThat(countRequests()).containsExactly(0L, 0L, 0L, 1L, 1L, 1L, 1L);

    sendNotices(true, 3);
    fixture.submitSpaced(1, 100 * MILLI);
    assertThat(countRequests()).containsExactly(1L, 1L, 1L, 2L, 2L, 2L, 2L);
  }

  @Test
  void silentMembersDoNotCountTowardThatQuorum() {
    fixture.getReplica(5).becomeSilent();
    fixture.getReplica(6).becomeSilent();
    fixture.submitSpaced(3, 600 * MILLI);
    sendNotices(true, 0, 1);

    fixture.submitSpaced(1, 5 * MILLI);

    assertThat(countRequests()).startsWith(4L, 4L);
  }

  @Test
  void laggingMemberGetsARequestThatStaysUnanswered() {
    sendNotices(true, 0);
    fixture.group.commitNanos = () -> SECOND;

    fixture.submitSpaced(1, 100 * MILLI);

    assertThat(countRequests()).containsOnly(1L);
  }

  @Test
  void laggingMemberGetsAnUrgentRequestWithItsPredecessors() {
    sendNotices(true, 0);
    fixture.group.commitNanos = () -> SECOND;
    fixture.submitSpaced(2, MILLI);

    fixture.submit(SendOptions.DEFAULT.withUrgent(true));
    fixture.runFor(5 * MILLI);

    assertThat(countRequests()).containsOnly(3L);
  }

  @Test
  void memberThatHasCaughtUpGetsEachOpenRequestOnce() {
    sendNotices(true, 0);
    fixture.group.commitNanos = () -> SECOND;
    fixture.submitSpaced(2, MILLI);

    for (int count = 0; count < 3; count++) {
      sendNotices(false, 0);
      sendNotices(true, 0);
    }

    assertThat(countRequests()).containsOnly(2L);
  }

  private void sendNotices(boolean isLagging, int... slots) {
    for (int slot : slots) {
      fixture.getReplica(slot).injectFrame(new ReplicaFrame.LagNotice(isLagging));
    }
    fixture.runFor(2 * MILLI);
  }

  private List<Long> countRequests() {
    return Arrays.stream(fixture.group.replicas)
        .map(replica -> replica.countFrames(ClientFrame.Submit.class))
        .toList();
  }
}
