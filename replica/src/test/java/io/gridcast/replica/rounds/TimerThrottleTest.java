package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.replica.execution.Call;
import org.junit.jupiter.api.Test;

/** One call sets 32 timers, and every round of their calls times out. */
class TimerThrottleTest {
  /** Five timeouts halve the round, and the second rejection starts the throttle. */
  private static final int EXPECTED_TIMEOUT_COUNT = 7;

  private final VerifiedMember member =
      new VerifiedMember(
          new StateMachine() {
            @Override
            public byte[] applyUpdate(Message message, Transaction transaction) {
              setTimers(transaction);
              return new byte[0];
            }

            @Override
            public byte[] answerQuery(Message message, StateReader state) {
              return new byte[0];
            }

            @Override
            public void applyView(Membership membership, Transaction transaction) {
              setTimers(transaction);
            }
          });

  @Test
  void throttlesHangingTimersOfAClient() {
    member.commitRequest(
        ClientId.ofSubstation(0), new Operation(Operation.Kind.UPDATE, new byte[1]));

    assertThat(commitTimeoutsUntilQueueIsEmpty()).isEqualTo(EXPECTED_TIMEOUT_COUNT);
  }

  @Test
  void throttlesHangingTimersOfAView() {
    member.commitView(0, GroupLimits.DEFAULT);

    assertThat(commitTimeoutsUntilQueueIsEmpty()).isEqualTo(EXPECTED_TIMEOUT_COUNT);
  }

  @Test
  void callsTheApplicationForAViewWhileItsTimersAreThrottled() {
    member.commitView(0, GroupLimits.DEFAULT);
    commitTimeoutsUntilQueueIsEmpty();

    member.commitView(0, GroupLimits.DEFAULT);

    assertThat(member.getRound().calls()).extracting(Call::kind).containsExactly(Call.Kind.VIEW);
  }

  private static void setTimers(Transaction transaction) {
    for (int index = 0; index < 32; index++) {
      transaction.setTimer(new byte[] {(byte) index}, 0);
    }
  }

  private int commitTimeoutsUntilQueueIsEmpty() {
    member.decideAllRounds();
    member.commitTimerRecord();
    int timeoutCount = 0;
    while (member.getRound() != null) {
      member.nowMicros += 2_000_000;
      member.commitTimeout();
      timeoutCount++;
    }
    return timeoutCount;
  }
}
