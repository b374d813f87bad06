package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fast link with a round trip of 80 ms. */
class DistantLinkTest {
  private final CoreFixture fixture = CoreFixture.createConnected();
  private final List<ScriptedReplica> replicas = List.of(fixture.group.replicas);

  @BeforeEach
  void measureLink() {
    fixture.group.commitNanos = () -> 15 * MILLI;
    replicas.forEach(replica -> replica.sendDelayNanos = 80 * MILLI);
    fixture.submitSpaced(20, 150 * MILLI);
    replicas.forEach(replica -> replica.receivedFrames.clear());
  }

  @Test
  void sendsAMessageOf2KibToAllMembers() {
    CoreFixture.Call call =
        fixture.submit(new Operation(Operation.Kind.UPDATE, new byte[2048]), SendOptions.DEFAULT);
    fixture.runFor(SECOND);

    assertThat(call.latencyNanos).isLessThan(100 * MILLI);
    assertThat(replicas).allMatch(replica -> replica.countFrames(ClientFrame.Submit.class) == 1);
  }

  @Test
  void enablesTailProbesOnlyWhileAtMostFourMembersAnswerTruly() {
    replicas.get(5).becomeSilent();
    replicas.get(6).becomeSilent();
    assertThat(pollTailProbes()).isFalse();

    replicas.get(0).outputFilter =
        frame ->
            frame instanceof ReplicaFrame.Reply reply
                ? Forgeries.createReply(reply.requestId())
                : frame;
    assertThat(pollTailProbes()).isTrue();

    replicas.forEach(replica -> replica.intervalMillis = 20);
    replicas.subList(5, 7).forEach(replica -> replica.intervalMillis = 0);
    assertThat(pollTailProbes()).as("during an interval").isFalse();
  }

  @Test
  void pingsOnlyTheSilentMembersOnceAResultIsLate() {
    replicas.subList(2, 7).forEach(replica -> replica.sendDelayNanos = 500 * MILLI);
    fixture.submitSpaced(3, 10 * MILLI);
    fixture.runFor(400 * MILLI);

    assertThat(
            replicas.stream()
                .map(
                    replica ->
                        replica.receivedFrames.stream()
                            .filter(
                                frame ->
                                    frame instanceof ClientFrame.Ping ping
                                        && !ping.requestsFeedback())
                            .count()))
        .containsExactly(0L, 0L, 1L, 1L, 1L, 1L, 1L);
  }

  @Test
  void memberThatClaimsToDropEachCopyGetsFewOfThem() {
    fixture.group.commitNanos = () -> 3 * SECOND;
    fixture.submitSpaced(1, MILLI);
    ClientFrame.Submit submit =
        (ClientFrame.Submit)
            replicas.get(0).receivedFrames.stream()
                .filter(ClientFrame.Submit.class::isInstance)
                .findFirst()
                .orElseThrow();
    for (int count = 0; count < 290; count++) {
      replicas.get(0).injectFrame(new ReplicaFrame.Dropped(submit.request().getId()));
      fixture.runFor(10 * MILLI);
    }

    assertThat(replicas.get(0).countFrames(ClientFrame.Submit.class)).isBetween(2L, 6L);
    assertThat(replicas.get(1).countFrames(ClientFrame.Submit.class)).isOne();
  }

  private boolean pollTailProbes() {
    fixture.submitSpaced(20, 150 * MILLI);
    return Arrays.stream(fixture.clientLinks).anyMatch(link -> link.hasTailProbes);
  }
}
