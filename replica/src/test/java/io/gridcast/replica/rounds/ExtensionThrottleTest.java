package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.DeferredCallException;
import io.gridcast.protocol.Operation;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each of 13 substations has an extension's pair of timers, of which the first always hangs. */
class ExtensionThrottleTest {
  private static final int SUBSTATION_COUNT = 13;
  private static final long TIMEOUT_MICROS = 2_000_000;
  private static final long DURATION_MICROS = 240_000_000;

  private final Set<Integer> failedSubstations = new HashSet<>();
  private int failureCount;

  private final class DirectPart implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      byte[] key = {(byte) message.sender().index()};
      if (transaction.get(key) == null) {
        transaction.put(key, key);
        transaction.setTimer(new byte[] {key[0], 0}, message.timestampMicros());
        transaction.setTimer(new byte[] {key[0], 1}, message.timestampMicros());
      }
      return new byte[0];
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return new byte[0];
    }

    @Override
    public void applyTimer(DueTimer timer, Transaction transaction) {
      if (timer.key()[1] == 0) {
        throw new DeferredCallException();
      }
      transaction.delete(new byte[] {timer.key()[0]});
      failedSubstations.add((int) timer.key()[0]);
      failureCount++;
    }
  }

  @Test
  void hangingEventsRefuseNoTelemetryAndUseAQuarterOfTheTime() {
    VerifiedMember member = new VerifiedMember(new DirectPart());
    member.setDirectPart(new DirectPart());
    int timeoutCount = 0;
    while (member.nowMicros < DURATION_MICROS) {
      member.nowMicros += 500_000;
      for (int substation = 0; substation < SUBSTATION_COUNT; substation++) {
        member.commitRequest(
            ClientId.ofSubstation(substation), new Operation(Operation.Kind.UPDATE, new byte[1]));
      }
      member.commitTimerRecord();
      while (member.getRound() != null) {
        if (member.getRound().calls().size() == 1) {
          member.nowMicros += TIMEOUT_MICROS;
          timeoutCount++;
        }
        member.commitTimeout();
        member.restoreFromCheckpoint();
      }
      assertThat(failureCount).isEqualTo(timeoutCount);
    }

    assertThat(member.listOutcomes()).containsOnly("");
    assertThat((timeoutCount - 2) * TIMEOUT_MICROS).isLessThanOrEqualTo(DURATION_MICROS / 4);
    assertThat(failedSubstations).hasSize(SUBSTATION_COUNT);
  }
}
