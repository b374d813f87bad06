package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.StateMachine;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionTest {
  private final CoreFixture fixture = CoreFixture.createConnected();

  @Test
  void keepsOrderAfterTimeout() {
    fixture.group.isCommitting = false;
    CoreFixture.Call timedOut =
        fixture.submit(SendOptions.DEFAULT.withTimeout(Duration.ofMillis(100)));
    fixture.runFor(200 * MILLI);
    assertThat(((RequestTimeoutException) timedOut.failure).wasSent()).isTrue();
    fixture.group.isCommitting = true;
    CoreFixture.Call next = fixture.submit();
    fixture.runFor(SECOND);

    assertThat(next.result).isNotNull();
    assertThat(fixture.getAppliedNumbers()).containsExactly(0, 1);
  }

  @Test
  void answersExpiredInCellTimeAndContinuesSession() {
    fixture.group.isCommitting = false;
    CoreFixture.Call expired =
        fixture.submit(SendOptions.DEFAULT.withExpiry(Duration.ofMillis(100)));
    CoreFixture.Call next = fixture.submit();
    fixture.runFor(101 * MILLI);
    fixture.group.isCommitting = true;
    fixture.runFor(SECOND);

    assertThat(((ExpiredException) expired.failure).getPosition().sequence()).isEqualTo(1);
    assertThat(next.result.position().sequence()).isEqualTo(2);
    assertThat(fixture.getAppliedNumbers()).containsExactly(1);
  }

  @Test
  void followsStepOfCellClock() {
    fixture.group.cellOffsetMicros += TimeUnit.HOURS.toMicros(1);
    List<CoreFixture.Call> calls = fixture.submitSpaced(2, 10 * MILLI);

    assertThat(calls.get(0).failure).isInstanceOf(ExpiredException.class);
    assertThat(calls.get(1).result).isNotNull();
  }

  @Test
  void keepsWindowBehindOldestUnansweredRequest() {
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.outputFilter =
          frame ->
              frame instanceof ReplicaFrame.Reply reply && reply.logIndex() == 1 ? null : frame;
    }
    fixture.submitSpaced(2 * Limits.SESSION_WINDOW, 10 * MILLI);

    assertThat(fixture.group.nextSequences.values()).containsExactly(Limits.ORDINARY_WINDOW + 1L);
  }

  @Test
  void resendsInNewSessionWhenEvictedRequestsProvablyNeverApplied() {
    CoreFixture.Call first = fixture.submitSpaced(1, 10 * MILLI).get(0);
    fixture.group.evictSessions();
    List<CoreFixture.Call> calls = fixture.submitSpaced(6, MILLI / 2);
    fixture.runFor(SECOND);

    assertThat(calls)
        .allMatch(call -> call.result.position().session() > first.result.position().session());
    assertThat(fixture.getAppliedNumbers()).containsExactly(0, 1, 2, 3, 4, 5, 6);
  }

  @Test
  void reportsUnknownOutcomeWhenSessionIsEvictedAfterApplying() {
    Arrays.stream(fixture.group.replicas).forEach(replica -> replica.outputFilter = frame -> null);
    CoreFixture.Call lost = fixture.submit();
    fixture.runFor(30 * MILLI);
    fixture.group.evictSessions();
    Arrays.stream(fixture.group.replicas).forEach(replica -> replica.outputFilter = frame -> frame);
    fixture.runFor(SECOND);
    fixture.submitSpaced(1, 10 * MILLI);

    assertThat(lost.failure).isExactlyInstanceOf(OutcomeUnknownException.class);
    assertThat(fixture.getAppliedNumbers()).containsExactly(0, 1);
  }

  @Test
  void leavesSessionThatAnotherProcessAdvanced() {
    fixture.submitSpaced(1, 10 * MILLI);
    fixture.group.nextSequences.replaceAll((session, nextSequence) -> nextSequence + 10);
    CoreFixture.Call lost = fixture.submit();
    fixture.runFor(20 * SECOND);
    fixture.submitSpaced(1, 10 * MILLI);

    assertThat(lost.failure).isInstanceOf(RequestTimeoutException.class);
    assertThat(fixture.getAppliedNumbers()).containsExactly(0, 2);
  }

  @Test
  void failsPendingAndLaterMessagesAfterRevocation() {
    fixture.group.isRevoked = true;
    List<CoreFixture.Call> calls = fixture.submitSpaced(20, MILLI / 2);

    assertThat(calls).allMatch(call -> call.failure instanceof RevokedException);
  }

  @Test
  void refusesOverloadBeforeSendingAndRecovers() {
    CoreFixture small =
        new CoreFixture(1, ClientSettings.createDefault(MILLI).withPendingLimits(2, 1 << 20));
    small.submit();
    small.submit();
    CoreFixture.Call refused = small.submit();
    small.runFor(20 * MILLI);
    small.submitSpaced(1, 20 * MILLI);

    assertThat(refused.failure)
        .isInstanceOf(OverloadedException.class)
        .hasMessageContaining("maxPendingMessages=2");
    assertThat(small.getAppliedNumbers()).containsExactly(0, 1, 3);
  }

  @Test
  void rejectsOversizedPayload() {
    Operation operation =
        new Operation(Operation.Kind.UPDATE, new byte[StateMachine.MAX_PAYLOAD_BYTES + 1]);
    assertThatThrownBy(() -> fixture.submit(operation, SendOptions.DEFAULT))
        .hasMessageContaining("payloadBytes=67585");
  }

  @Test
  void distinguishesSentFromUnsentMessagesOnClose() {
    CoreFixture.Call sent = fixture.submitSpaced(1, MILLI).get(0);
    CoreFixture.Call unsent = fixture.submit();
    fixture.core.close();
    fixture.runFor(MILLI);

    assertThat(sent.failure).isInstanceOf(OutcomeUnknownException.class);
    assertThat(unsent.failure).isInstanceOf(ClientClosedException.class);
    assertThat(fixture.clientLinks).allMatch(link -> link.isClosed);
  }
}
