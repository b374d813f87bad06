package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Outcome;
import io.gridcast.replica.execution.timer.Timers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimersTest {
  private static final ClientId OWNER = ClientId.ofSubstation(0);
  private static final ClientId OTHER = ClientId.ofSubstation(1);
  private static final long DUE_MICROS = 1_000_000_000;

  private final ExecutorFixture fixture = new ExecutorFixture();
  private final List<DueTimer> firedTimers = new ArrayList<>();

  TimersTest() {
    fixture.yieldsAlways = true;
    fixture.timerHandler = (timer, transaction) -> firedTimers.add(timer);
  }

  @Test
  void earlyOrRepeatedRecordFiresNothing() {
    setTimer(OWNER, 0);
    long earlySubject = fixture.executor.getTimerSubject();
    fixture.commitTimerRecord(earlySubject, DUE_MICROS - 1);
    fixture.restoreFromCheckpoint();
    fixture.commitTimerRecord(earlySubject, DUE_MICROS);
    assertThat(firedTimers).isEmpty();

    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), DUE_MICROS);
    fixture.restoreFromCheckpoint();
    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), DUE_MICROS);

    assertThat(firedTimers).map(DueTimer::owner).containsExactly(OWNER);
  }

  @Test
  void ownerMayHaveAsManyTimersAsItLeavesFree() {
    assertThat(fillQuota(OWNER, 0)).isEqualTo(DueTimer.MAX_COUNT / 2);
    fixture.restoreFromCheckpoint();
    assertThat(fillQuota(OTHER, DueTimer.MAX_COUNT)).isEqualTo(DueTimer.MAX_COUNT / 4);

    assertThat(new String(setTimer(OWNER, -1).value(), StandardCharsets.UTF_8))
        .contains("timer quota exceeded: substation-0", "timerCount=8193");
    assertThat(setTimer(OWNER, 0).succeeded()).as("replacing an own timer").isTrue();
    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), DUE_MICROS);
    assertThat(firedTimers).hasSize(256);
  }

  @Test
  void usageFollowsTheOwnerAndEndsWithARejectedCall() {
    setTimer(OWNER, 0);
    long rowBytes = readUsage(OWNER);
    assertThat(rowBytes).isPositive();
    setTimer(OTHER, 0);
    assertThat(List.of(readUsage(OWNER), readUsage(OTHER))).containsExactly(0L, rowBytes);

    fixture.timerHandler =
        (timer, transaction) -> transaction.setTimer(new byte[DueTimer.MAX_KEY_BYTES + 1], 0);
    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), DUE_MICROS);

    assertThat(readUsage(OTHER)).isZero();
    assertThat(fixture.executor.getTimerDueMicros()).isEqualTo(Timers.NONE_DUE);
  }

  @Test
  void timersThatRepeatAtAPastTimeDoNotStarveALaterTimer() {
    for (int number = 0; number < 256; number++) {
      setTimer(OWNER, number);
    }
    setTimer(OTHER, 256);
    fixture.timerHandler =
        (timer, transaction) -> {
          firedTimers.add(timer);
          transaction.setTimer(timer.key(), 0);
        };
    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), DUE_MICROS + 1);
    fixture.restoreFromCheckpoint();
    firedTimers.clear();

    fixture.commitTimerRecord(fixture.executor.getTimerSubject(), DUE_MICROS + 10_000);

    assertThat(firedTimers.get(0).owner()).isEqualTo(OTHER);
    assertThat(firedTimers.subList(1, 256)).map(DueTimer::dueMicros).containsOnly(0L);
  }

  private Outcome setTimer(ClientId sender, int number) {
    byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    return fixture.commitUpdate(
        sender, (message, transaction) -> transaction.setTimer(key, DUE_MICROS));
  }

  private int fillQuota(ClientId sender, int firstNumber) {
    int count = 0;
    while (count <= DueTimer.MAX_COUNT && setTimer(sender, firstNumber + count).succeeded()) {
      count++;
    }
    return count;
  }

  private long readUsage(ClientId client) {
    fixture.executor.sealCheckpoint();
    return new StateQuota(fixture.store, () -> GroupLimits.DEFAULT)
        .getClientUsage(client)
        .usedBytes();
  }
}
