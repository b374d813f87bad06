package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyVotingTest {
  private final CoreFixture fixture = CoreFixture.createConnected();

  @Test
  void returnsCorrectResultWhenTwoLiarsAnswerFirst() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      fixture.getReplica(slot).sendDelayNanos = slot < 2 ? 0 : MILLI;
    }
    fixture.getReplica(0).outputFilter = Forgeries::falsifyFrame;
    fixture.getReplica(1).outputFilter = Forgeries::falsifyFrame;
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(10 * MILLI);

    assertThat(call.result.value()).containsExactly(0, 0, 0, 0);
    assertThat(call.result.logIndex()).isEqualTo(1);
    assertThat(call.result.position().sequence()).isEqualTo(1);
  }

  @Test
  void countsEachSlotOnceAndReportsAnswersInTimeout() {
    fixture.group.isCommitting = false;
    CoreFixture.Call call = fixture.submit(SendOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    fixture.runFor(MILLI);
    for (int copy = 0; copy < 6; copy++) {
      forgeReply(copy % 2);
    }
    fixture.runFor(SECOND);

    RequestTimeoutException timeout = (RequestTimeoutException) call.failure;
    assertThat(timeout.getAnsweredCount()).isEqualTo(2);
    assertThat(timeout).hasMessageContaining("outcome unknown: 2 members answered");
  }

  @Test
  void acceptsThreeColludingLiarsWhichIsBeyondTheGuarantee() {
    fixture.group.isCommitting = false;
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(MILLI);
    List.of(0, 1, 2).forEach(this::forgeReply);
    fixture.runFor(MILLI);

    assertThat(call.result.value()).isEqualTo(Forgeries.FORGED_VALUE);
  }

  @Test
  void discardsVoteOfIncarnationThatLeft() {
    fixture.group.isCommitting = false;
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(MILLI);
    List.of(0, 1).forEach(this::forgeReply);
    fixture.runFor(MILLI);
    fixture.group.replaceIncarnation(0);
    fixture.group.announceView();
    fixture.runFor(MILLI);
    forgeReply(2); // The attacker has moved from slot 0 to slot 2.
    fixture.runFor(MILLI);
    assertThat(call.result).isNull();

    fixture.group.isCommitting = true;
    fixture.runFor(SECOND);
    assertThat(call.result.value()).containsExactly(0, 0, 0, 0);
  }

  @Test
  void neitherSendsRequestsToJoinerNorCountsItsReply() {
    ScriptedReplica joiner = fixture.group.replaceIncarnation(2);
    fixture.group.view =
        fixture.group.view.replaceSlot(
            2, new Member(Member.State.JOINING, 2, joiner.identity.getKey()));
    fixture.group.announceView();
    fixture.group.isCommitting = false;
    fixture.runFor(Budgets.SUCCESSOR_DIAL_NANOS + 10 * MILLI);
    assertThat(joiner.connectionCount).isEqualTo(1);
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(MILLI);
    List.of(0, 1, 2).forEach(this::forgeReply);
    fixture.runFor(SECOND);

    assertThat(call.result).isNull();
    assertThat(joiner.receivedFrames).hasOnlyElementsOfType(ClientFrame.Hello.class).hasSize(1);
  }

  @Test
  void recoversReplyThatArrivedBeforeItsSendersView() {
    for (int slot = 2; slot < 6; slot++) {
      fixture.getReplica(slot).outputFilter = frame -> null;
    }
    fixture.getReplica(6).disconnect();
    ScriptedReplica admitted = fixture.group.replaceIncarnation(6);
    fixture.group.isSigning = false;
    fixture.runFor(100 * MILLI);
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(10 * MILLI);
    assertThat(admitted.connectionCount).isEqualTo(1);
    assertThat(call.result).isNull();

    fixture.group.announceView();
    fixture.runFor(MILLI);
    assertThat(call.result).isNotNull();
  }

  @Test
  void reportsRejectionWithReasonAndPosition() {
    CoreFixture.Call first = fixture.submit();
    CoreFixture.Call rejected =
        fixture.submit(
            new Operation(Operation.Kind.UPDATE, ScriptedGroup.REJECTED_PAYLOAD),
            SendOptions.DEFAULT);
    fixture.runFor(10 * MILLI);

    assertThat(first.result).isNotNull();
    assertThat(((RejectedException) rejected.failure).getReason()).isEqualTo("point is unknown");
    assertThat(((RejectedException) rejected.failure).getPosition().operationIndex()).isEqualTo(1);
  }

  private void forgeReply(int slot) {
    fixture
        .getReplica(slot)
        .injectFrame(Forgeries.createReply(Forgeries.getLastRequestId(fixture.getReplica(1))));
  }
}
