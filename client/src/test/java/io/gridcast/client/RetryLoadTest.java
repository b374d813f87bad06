package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.lease.CellClock;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client sends first, and what it repeats, while it connects or its link is congested. */
class RetryLoadTest {
  private final CoreFixture fixture = new CoreFixture();
  private final ScriptedGroup group = fixture.group;

  @Test
  void pacesDialsThatTimeOutAndConnectsSoonAfterwards() {
    fixture.dialTimeoutNanos = SECOND;
    Arrays.stream(group.replicas).forEach(replica -> replica.isReachable = false);
    fixture.runFor(60 * SECOND);
    // 14 first dials, a burst of 7, and 1.5 a second.
    assertThat(Arrays.stream(fixture.dialCounts).sum()).isBetween(100, 14 + 7 + 90);

    fixture.dialTimeoutNanos = 0;
    Arrays.stream(group.replicas).forEach(replica -> replica.isReachable = true);
    fixture.runFor(3 * SECOND);
    assertThat(fixture.getStatus().connectedMemberCount()).isEqualTo(7);
  }

  /** The commit's delay stands for the queue of a link whose rate has just fallen. */
  @Test
  void resendsFitInHalfOfTheThinnestLink() {
    int payloadBytes = 1800;
    int delaySeconds = 6;
    fixture.runFor(SECOND);
    fixture.submitSpaced(5, 10 * MILLI);
    Arrays.stream(group.replicas).forEach(replica -> replica.receivedFrames.clear());
    group.commitNanos = () -> delaySeconds * SECOND;

    fixture.submit(
        new Operation(Operation.Kind.UPDATE, new byte[payloadBytes]), SendOptions.DEFAULT);
    fixture.runFor(delaySeconds * SECOND);

    long copyCount =
        Arrays.stream(group.replicas)
            .mapToLong(replica -> replica.countFrames(ClientFrame.Submit.class))
            .sum();
    assertThat(copyCount * payloadBytes).isBetween(1L, delaySeconds * 64_000L / Byte.SIZE / 2);
  }

  @Test
  void asksEachMemberOnceWhileItsAnswerIsQueued() {
    fixture.runFor(SECOND);
    fixture.submitSpaced(5, 10 * MILLI);
    for (ScriptedReplica replica : group.replicas) {
      replica.receivedFrames.clear();
      replica.sendDelayNanos = 3 * SECOND;
    }

    assertThat(fixture.submitSpaced(1, 4 * SECOND).get(0).result).isNotNull();

    for (ScriptedReplica replica : group.replicas) {
      assertThat(replica.countFrames(ClientFrame.Submit.class)).isEqualTo(1);
      assertThat(replica.countFrames(ClientFrame.FetchReply.class)).isEqualTo(1);
    }
  }

  @Test
  void keepsLeaseBesideTwoMembersThatWithholdGrantsAndKeepTheDownlinkBusy() {
    fixture.runFor(SECOND);
    List<ScriptedReplica> silentReplicas = Arrays.asList(group.replicas).subList(0, 3);
    silentReplicas.forEach(ScriptedReplica::becomeSilent); // The third has failed.

    for (int step = 0; step < 1200; step++) {
      fixture.clientLinks[0].hasPartialFrame = true;
      fixture.clientLinks[1].hasPartialFrame = true;
      fixture.runFor(100 * MILLI);
      assertThat(fixture.getStatus().leased()).as("step=%d", step).isTrue();
    }
  }

  @Test
  void fetchesNoEventAgainWhenLeaseReturnsOverTheSameLinks() {
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.ROLE, StreamStart.OLDEST, recorder, recorder::recordFailure);
    group.emitEvents(1);
    fixture.runFor(SECOND);
    group.isSigning = false;
    while (fixture.getStatus().leased()) {
      // Other frames show that the links are alive, as a large copy does.
      Arrays.stream(group.replicas)
          .forEach(replica -> replica.injectFrame(new ReplicaFrame.ViewNotice(0)));
      fixture.runFor(100 * MILLI);
    }
    group.emitEvents(1);
    Arrays.stream(group.replicas).forEach(replica -> replica.receivedFrames.clear());

    group.isSigning = true;
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 2));
    assertThat(Arrays.stream(group.replicas).flatMap(replica -> replica.receivedFrames.stream()))
        .noneMatch(
            frame ->
                frame instanceof ClientFrame.Subscribe request
                    && request.restart()
                    && request.nextSequence() <= 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locatesStartBeforeTheCallersLaterMessage(boolean isConnected) {
    if (isConnected) {
      fixture.runFor(SECOND);
    }
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.GROUP, StreamStart.NOW, recorder, recorder::recordFailure);
    fixture.submit();
    fixture.runFor(SECOND);

    assertThat(
            fixture.getReplica(0).receivedFrames.stream()
                .filter(ClientFrame.Submit.class::isInstance)
                .flatMap(
                    frame -> ((ClientFrame.Submit) frame).request().request().operations().stream())
                .map(Operation::kind))
        .containsExactly(Operation.Kind.LOCATE_STREAM, Operation.Kind.UPDATE);
  }

  @Test
  void locatesStartBeforeLaterMessageAlthoughTheFirstReadExpires() {
    fixture.runFor(SECOND);
    group.isCommitting = false;
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.GROUP, StreamStart.NOW, recorder, recorder::recordFailure);
    CoreFixture.Call call =
        fixture.submit(new SendOptions(Duration.ofMinutes(1), Duration.ofMinutes(1), false));
    fixture.runFor(11 * SECOND);
    group.isCommitting = true;
    while (group.appliedOperations.isEmpty() && call.failure == null) {
      fixture.runFor(MILLI / 10);
    }
    group.emitEvents(1);
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 1));
  }

  /** After a forward step of the wall clocks, the agreed time gains 0.5 ms a second. */
  @Test
  void messageOutlivesCutFromSixHostsWhileTheAgreedTimeSlews() {
    group.commitNanos = () -> MILLI / 10;
    fixture.submitSpaced(5, 100 * MILLI);
    List<ScriptedReplica> cutReplicas = Arrays.asList(group.replicas).subList(1, 7);
    cutReplicas.forEach(replica -> replica.outputFilter = frame -> null);
    for (int count = 0; count < 4; count++) {
      fixture.submit(new SendOptions(Duration.ofMinutes(1), Duration.ofMinutes(1), true));
      fixture.runFor(MILLI);
    }
    for (int step = 0; step < 65; step++) {
      group.cellOffsetMicros += 50;
      fixture.runFor(100 * MILLI);
    }
    CoreFixture.Call call = fixture.submit();
    // The cut ends soon after the seventh host has granted a lease, which narrows the bounds.
    int initialLeaseCount = fixture.verificationCount;
    while (fixture.verificationCount == initialLeaseCount) {
      group.cellOffsetMicros += 50;
      fixture.runFor(100 * MILLI);
    }
    for (ScriptedReplica replica : cutReplicas) {
      replica.outputFilter = frame -> frame;
      group.replies.values().forEach(replica::send);
    }
    fixture.runFor(SECOND);

    assertThat(call.failure).isNull();
    assertThat(call.result).isNotNull();
  }

  @Test
  void delayedSampleKeepsTheBoundsOfASlewingClock() {
    CellClock clock = new CellClock();
    clock.addSample(10_005_000, 10 * SECOND - MILLI, 10 * SECOND);

    clock.addSample(100, 0, 10 * SECOND);

    assertThat(clock.getEarliestMicros(10 * SECOND)).isEqualTo(10_005_000);
  }

  @Test
  void samplesThatOneCutHasDelayedCountAsOne() {
    CellClock clock = new CellClock();
    for (int second = 0; second < 6; second += 2) {
      clock.addSample(second * 1_000_000L, second * SECOND, 6 * SECOND);
    }

    assertThat(clock.getReducibleErrorNanos()).isGreaterThan(SECOND);
  }

  @Test
  void firstMessageOutlivesDelayOfFirstLease() {
    Arrays.stream(group.replicas).forEach(replica -> replica.sendDelayNanos = 3 * SECOND);
    fixture.runFor(2900 * MILLI);
    Arrays.stream(group.replicas).forEach(replica -> replica.sendDelayNanos = 0);
    while (!fixture.getStatus().isReady()) {
      fixture.runFor(MILLI);
    }

    CoreFixture.Call call = fixture.submit(SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(2)));
    fixture.runFor(200 * MILLI);

    assertThat(call.failure).isNull();
    assertThat(call.result).isNotNull();
  }
}
