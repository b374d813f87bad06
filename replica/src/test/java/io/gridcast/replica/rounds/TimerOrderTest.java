package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls set timers while later ones are queued. A timer's key is a letter, and its due time. */
class TimerOrderTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(0);
  private static final byte[] FIRED_KEY = {0};

  private final VerifiedMember member =
      new VerifiedMember(
          new StateMachine() {
            @Override
            public byte[] applyUpdate(Message message, Transaction transaction) {
              for (byte letter : message.payload()) {
                transaction.setTimer(new byte[] {letter}, letter);
              }
              return new byte[0];
            }

            @Override
            public byte[] answerQuery(Message message, StateReader state) {
              byte[] fired = state.get(FIRED_KEY);
              return fired == null ? new byte[0] : fired;
            }

            @Override
            public void applyTimer(DueTimer timer, Transaction transaction) {
              byte[] earlier = answerQuery(null, transaction);
              byte[] fired = Arrays.copyOf(earlier, earlier.length + 1);
              fired[earlier.length] = timer.key()[0];
              transaction.put(FIRED_KEY, fired);
            }
          });

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void timersThatQueuedCallsSetFireInOrderWithThoseOfTheRecord(
      boolean sharesRound, boolean isRestored) {
    queueCallsBeforeTimers(sharesRound);
    // A successor restores the queue before and after each change of its timers.
    while (member.getRound() != null) {
      if (isRestored) {
        member.restoreFromCheckpoint();
      }
      member.commitRecord(member.computeResult());
    }

    assertThat(member.listOutcomes()).last().isEqualTo("abcde");
    member.restoreFromCheckpoint();
    assertThat(member.executor.getRounds().isQueueEmpty()).isTrue();
  }

  /** If {@code sharesRound}, the worker calls the listed timers in one round with the update. */
  private void queueCallsBeforeTimers(boolean sharesRound) {
    member.nowMicros = 'e';
    commitOperation(Operation.Kind.UPDATE, "bd");
    member.decideAllRounds();
    if (sharesRound) {
      commitOperation(Operation.Kind.QUERY, "");
    }
    commitOperation(Operation.Kind.UPDATE, "acef");
    member.commitTimerRecord();
    commitOperation(Operation.Kind.QUERY, "");
  }

  private void commitOperation(Operation.Kind kind, String payload) {
    member.commitRequest(CLIENT, new Operation(kind, payload.getBytes(StandardCharsets.US_ASCII)));
  }
}
