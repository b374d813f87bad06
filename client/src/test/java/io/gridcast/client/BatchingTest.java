package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchingTest {
  private final CoreFixture fixture = CoreFixture.createConnected();

  @Test
  void pipelinesRequestsOnLongRoundTrip() {
    fixture.group.commitNanos = () -> 40 * MILLI;
    List<CoreFixture.Call> calls = fixture.submitSpaced(100, 12 * MILLI);
    fixture.runFor(SECOND);

    assertThat(calls).allMatch(call -> call.latencyNanos < 41 * MILLI);
  }

  @Test
  void spacesTheRequestsOfABurstOnLongRoundTrip() {
    fixture.group.commitNanos = () -> 40 * MILLI;
    fixture.submitSpaced(2, SECOND);
    List<CoreFixture.Call> calls = fixture.submitSpaced(200, 5 * MILLI);
    fixture.runFor(SECOND);

    assertThat(calls).allMatch(call -> call.latencyNanos < 62 * MILLI);
    assertThat(fixture.group.replies.size() - 2).isLessThan(110);
  }

  @Test
  void coalescesDuringAnIntervalAndPipelinesAgainAfterwards() {
    fixture.submitSpaced(20, 7 * MILLI);
    setInterval(25);
    fixture.submitSpaced(400, 7 * MILLI);
    assertThat(fixture.group.replies.size() - 20).isLessThan(125);

    setInterval(0);
    fixture.submitSpaced(50, 7 * MILLI);
    List<CoreFixture.Call> calls = fixture.submitSpaced(4, MILLI / 10);
    fixture.runFor(SECOND);
    assertThat(calls).allMatch(call -> call.latencyNanos < 2.5 * MILLI);
  }

  @Test
  void slowCommitsHoldNoMessageBackAndSaveNoCopy() {
    fixture.group.commitNanos = () -> 160 * MILLI;
    fixture.submitSpaced(2, SECOND);
    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      calls.add(
          fixture.submit(
              new Operation(Operation.Kind.UPDATE, new byte[2048]), SendOptions.DEFAULT));
      fixture.runFor(15 * MILLI);
    }
    fixture.runFor(SECOND);

    assertThat(calls).allMatch(call -> call.latencyNanos < 161 * MILLI);
    assertThat(fixture.group.replicas)
        .allMatch(replica -> replica.countFrames(ClientFrame.Submit.class) == 202);
  }

  @Test
  void urgentMessagesHaveTheirOwnPositionsInTheWindow() {
    fixture.submitSpaced(2, SECOND);
    fixture.group.commitNanos = () -> 500 * MILLI;
    fixture.submitSpaced(20, MILLI);
    ScriptedReplica replica = fixture.getReplica(0);
    assertThat(replica.countFrames(ClientFrame.Submit.class)).isEqualTo(2 + 12);

    for (int count = 0; count < 5; count++) {
      fixture.submit(SendOptions.DEFAULT.withUrgent(true));
      fixture.runFor(MILLI);
    }

    assertThat(replica.countFrames(ClientFrame.Submit.class)).isEqualTo(2 + 16);
  }

  @Test
  void twoHostileMembersCauseNoIntervalWhileOnlyTwoOthersAreHeard() {
    List.of(4, 5, 6).forEach(slot -> fixture.getReplica(slot).becomeSilent());
    fixture.runFor(3 * SECOND);
    List.of(0, 1).forEach(slot -> fixture.getReplica(slot).intervalMillis = 1000);

    assertThat(fixture.submitSpaced(20, 10 * MILLI))
        .allMatch(call -> call.latencyNanos < 10 * MILLI);
  }

  @Test
  void followsTheHighestIntervalOnlyUpToItsOwnQueueingDelay() {
    fixture.submitSpaced(20, 10 * MILLI);
    fixture.getReplica(0).intervalMillis = 1000;
    fixture.group.commitNanos = () -> 80 * MILLI;
    fixture.submitSpaced(100, 10 * MILLI);
    int initialCount = fixture.group.replies.size();

    List<CoreFixture.Call> calls = fixture.submitSpaced(100, 10 * MILLI);
    fixture.runFor(SECOND);

    assertThat(fixture.group.replies.size() - initialCount).isBetween(12, 16);
    assertThat(calls).allMatch(call -> call.latencyNanos < 2 * 81 * MILLI);
  }

  @Test
  void distantClientTakesTheSameQueueingDelayForJitter() {
    fixture.group.commitNanos = () -> 60 * MILLI;
    fixture.submitSpaced(20, 100 * MILLI);
    fixture.getReplica(0).intervalMillis = 1000;
    fixture.group.commitNanos = () -> 140 * MILLI;

    List<CoreFixture.Call> calls = fixture.submitSpaced(50, 50 * MILLI);
    fixture.runFor(SECOND);

    assertThat(calls).allMatch(call -> call.latencyNanos < 141 * MILLI);
  }

  @Test
  void followsOnlyTheIntervalOfAQuorumAndOnlyUntilItExpires() {
    ReplicaFrame feedback = new ReplicaFrame.Feedback(0, 300, 0);
    List.of(0, 1, 2).forEach(slot -> fixture.getReplica(slot).intervalMillis = 300);
    assertThat(fixture.submitSpaced(20, 10 * MILLI))
        .allMatch(call -> call.latencyNanos < 10 * MILLI);

    fixture.getReplica(3).intervalMillis = 300;
    fixture.getReplica(3).injectFrame(feedback);
    int initialCount = fixture.group.replies.size();
    fixture.submitSpaced(100, 10 * MILLI);
    assertThat(fixture.group.replies.size() - initialCount).isBetween(3, 4);
    CoreFixture.Call urgent = fixture.submit(SendOptions.DEFAULT.withUrgent(true));
    fixture.runFor(3 * SECOND);
    assertThat(urgent.latencyNanos).isBetween(0L, 10 * MILLI);

    Arrays.stream(fixture.group.replicas).forEach(replica -> replica.intervalMillis = 0);
    initialCount = fixture.group.replies.size();
    fixture.submitSpaced(20, 10 * MILLI);
    assertThat(fixture.group.replies).hasSize(initialCount + 20);
  }

  @Test
  void sendsUrgentMessageWithoutPacing() {
    setInterval(200);
    fixture.submitSpaced(20, 7 * MILLI);
    fixture.group.commitNanos = () -> 25 * MILLI;
    fixture.submitSpaced(100, 7 * MILLI);
    CoreFixture.Call urgent = fixture.submit(SendOptions.DEFAULT.withUrgent(true));
    fixture.runFor(SECOND);

    assertThat(urgent.latencyNanos).isLessThan(26 * MILLI);
  }

  @Test
  void doesNotPaceMessagesWhoseExpiriesCannotShareARequest() {
    setInterval(50);
    fixture.submitSpaced(20, 7 * MILLI);
    fixture.group.commitNanos = () -> 25 * MILLI;
    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      calls.addAll(fixture.submitSpaced(3, 10 * MILLI));
      calls.add(fixture.submit(SendOptions.DEFAULT.withExpiry(Duration.ofMillis(300))));
    }
    fixture.runFor(5 * SECOND);

    assertThat(calls).allMatch(call -> call.latencyNanos > 0 && call.latencyNanos < 80 * MILLI);
  }

  /** A request holds the messages of 625 ms, so a window of 2 would carry only 62% of them. */
  @Test
  void keepsUpDuringAnIntervalWhileCommitsTakeSeconds() {
    fixture.submitSpaced(20, 7 * MILLI);
    setInterval(200);
    fixture.group.commitNanos = () -> 2 * SECOND;
    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int second = 0; second < 30; second++) {
      setInterval(200);
      calls.addAll(fixture.submitSpaced(10, 100 * MILLI));
    }
    fixture.runFor(15 * SECOND);

    assertThat(calls).allMatch(call -> call.result != null && call.latencyNanos < 5 * SECOND);
  }

  @Test
  void doesNotPaceOccasionalOverlappingMessages() {
    fixture.submitSpaced(20, 7 * MILLI);
    fixture.group.commitNanos = () -> 25 * MILLI;
    fixture.submitSpaced(20, 200 * MILLI);
    List<CoreFixture.Call> calls = fixture.submitSpaced(2, MILLI);
    fixture.runFor(SECOND);

    assertThat(calls).allMatch(call -> call.latencyNanos < 26 * MILLI);
  }

  @Test
  void doesNotPaceCallerThatAwaitsEachResult() {
    fixture.submitSpaced(20, 7 * MILLI);
    fixture.group.commitNanos = () -> 25 * MILLI;

    assertThat(fixture.submitSpaced(100, 26 * MILLI))
        .allMatch(call -> call.latencyNanos < 26 * MILLI);
  }

  @Test
  void coalescesStormOnlyOnceTheMembersAskForIt() {
    SplittableRandom random = new SplittableRandom(1);
    fixture.group.commitNanos = () -> 5 * MILLI;
    assertThat(submitPoisson(300, 30, random)).allMatch(call -> call.latencyNanos < 6 * MILLI);

    fixture.group.commitNanos = () -> 20 * MILLI;
    setInterval(80);

    int usualCount = fixture.group.replies.size();
    assertThat(submitPoisson(900, 30, random)).allMatch(call -> call.latencyNanos < 102 * MILLI);
    assertThat(fixture.group.replies.size() - usualCount).as("requests, seed=1").isLessThan(450);

    assertThat(fixture.submitSpaced(20, SECOND / 3))
        .allMatch(call -> call.latencyNanos < 21 * MILLI);
  }

  @Test
  void stormWithCommitsOf50MillisWaitsAtMostOneIntervalOf50Millis() {
    SplittableRandom random = new SplittableRandom(1);
    fixture.group.commitNanos = () -> 5 * MILLI;
    submitPoisson(300, 30, random);
    fixture.group.commitNanos = () -> 50 * MILLI;
    setInterval(50);
    int usualCount = fixture.group.replies.size();

    assertThat(submitPoisson(900, 30, random)).allMatch(call -> call.latencyNanos < 102 * MILLI);

    assertThat(fixture.group.replies.size() - usualCount).as("requests, seed=1").isLessThan(600);
    assertThat(fixture.submitSpaced(20, SECOND / 3))
        .allMatch(call -> call.latencyNanos < 51 * MILLI);
  }

  @Test
  void acknowledgementSharesNextRequestOrFollowsWithinHalfASecond() {
    for (long delayMillis : new long[] {400, 600}) {
      PendingMessage message =
          new PendingMessage(
              Operations.createAcknowledge(1),
              SendOptions.DEFAULT,
              fixture.scheduler.nowNanos,
              fixture.new Call());
      message.isDeferrable = true;
      fixture.core.addInternalMessage(message);
      fixture.runFor(delayMillis * MILLI);
      assertThat(fixture.submitSpaced(1, SECOND).get(0).latencyNanos).isLessThan(3 * MILLI);
    }

    assertThat(fixture.group.appliedOperations).hasSize(4);
    assertThat(fixture.group.replies).hasSize(3);
  }

  @Test
  void keepsThroughputAfterOverloadDelaysLargeRequest() {
    fixture.group.commitNanos = () -> 25 * MILLI;
    fixture.submitSpaced(10, 50 * MILLI);
    fixture.group.commitNanos = () -> SECOND;
    fixture.submit(new Operation(Operation.Kind.UPDATE, new byte[5000]), SendOptions.DEFAULT);
    fixture.runFor(2 * SECOND);

    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int count = 0; count < 500; count++) {
      calls.add(
          fixture.submit(new Operation(Operation.Kind.UPDATE, new byte[100]), SendOptions.DEFAULT));
    }
    fixture.runFor(1100 * MILLI);

    assertThat(calls).allMatch(call -> call.result != null);
  }

  @Test
  void staysWithinReplicasFrameBudget() {
    List<CoreFixture.Call> calls = fixture.submitSpaced(10_000, MILLI / 10);
    fixture.runFor(20 * MILLI);

    assertThat(calls).allMatch(call -> call.latencyNanos < 10 * MILLI);
    assertThat(fixture.group.replies.size()).isLessThan(400);
  }

  /** The scripted replicas decode each request, which enforces the protocol's limits. */
  @Test
  void splitsBacklogAtRequestLimits() {
    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      calls.add(fixture.submit());
    }
    for (int index = 0; index < 20; index++) {
      calls.add(
          fixture.submit(new Operation(Operation.Kind.QUERY, new byte[4]), SendOptions.DEFAULT));
    }
    for (int index = 0; index < 40; index++) {
      calls.add(
          fixture.submit(
              new Operation(Operation.Kind.UPDATE, new byte[30_000]), SendOptions.DEFAULT));
    }
    fixture.runFor(SECOND);

    assertThat(calls).allMatch(call -> call.result != null);
    assertThat(fixture.group.appliedOperations).hasSize(660);
  }

  private void setInterval(int intervalMillis) {
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.intervalMillis = intervalMillis;
      replica.injectFrame(new ReplicaFrame.Feedback(0, intervalMillis, 0));
    }
  }

  private List<CoreFixture.Call> submitPoisson(int count, int perSecond, SplittableRandom random) {
    List<CoreFixture.Call> calls = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      calls.addAll(fixture.submitSpaced(1, (long) (random.nextExponential() * SECOND / perSecond)));
    }
    fixture.runFor(SECOND);
    return calls;
  }
}
