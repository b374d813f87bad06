package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.replica.execution.verified.OverlayState;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Any epoch but a group's first may follow a truncation, or a restore of the hosts' disks. */
class RollbackTimeTest {
  private final ExecutorFixture fixture = new ExecutorFixture();
  private long truncatedAtMicros;

  @Test
  void isTheStartOfEachEpochAfterTheFirst() {
    long firstEpochMicros = beginEpoch();
    commitView(firstEpochMicros);
    assertThat(readRollbackMicros()).isZero();

    for (int count = 0; count < 2; count++) {
      long epochMicros = beginEpoch();
      assertThat(readRollbackMicros()).isEqualTo(epochMicros);
    }
  }

  @Test
  void isTheSameInAWorker() {
    beginEpoch();
    long epochMicros = beginEpoch();

    assertThat(readInWorker(epochMicros, Transaction::getRollbackMicros)).isEqualTo(epochMicros);
  }

  @Test
  void replayedCallSeesItsOwnEpoch() {
    long firstEpochMicros = beginEpoch();
    long secondEpochMicros = beginEpoch();
    beginEpoch();

    assertThat(readInWorker(firstEpochMicros, Transaction::getRollbackMicros)).isZero();
    assertThat(readInWorker(secondEpochMicros, Transaction::getRollbackMicros))
        .isEqualTo(secondEpochMicros);
  }

  @Test
  void includesARestoreFromABackup() {
    long firstEpochMicros = beginEpoch();
    Fork arrival = new Fork(1, firstEpochMicros + 50);
    GroupOrigin.EarlierHistory history = new GroupOrigin.EarlierHistory(new HistoryId(1), arrival);
    fixture.store.put(
        StateKeys.ORIGIN, new GroupOrigin(0, 0, 0, List.of(arrival), List.of(history)).encode());

    assertThat(readInWorker(firstEpochMicros, Transaction::getRollbackMicros))
        .isEqualTo(arrival.id());
  }

  @Test
  void restoreTimeRisesAtATruncationAndAtNoColdStart() {
    truncateLog(); // A group's first epoch may have a view in its first microsecond.
    beginEpoch();
    assertThat(readRestoreMicros(fixture.nowMicros)).isZero();

    long firstMicros = truncateLog();
    long epochMicros = beginEpoch();
    long secondMicros = truncateLog();
    commitView(secondMicros);

    assertThat(readRestoreMicros(secondMicros)).isEqualTo(secondMicros);
    assertThat(readRestoreMicros(epochMicros)).isEqualTo(firstMicros);
    assertThat(readRestoreMicros(firstMicros - 1)).isZero();
  }

  @Test
  void coldStartWhoseViewHasTheTimeOfItsEpochIsNoTruncation() {
    beginEpoch();
    fixture.nowMicros += 5_000_000;
    commitView(fixture.nowMicros);

    assertThat(readRestoreMicros(fixture.nowMicros)).isZero();
  }

  @Test
  void restoreTimeIsTheFoundingUntilATruncation() {
    long epochMicros = beginEpoch();
    long foundingMicros = fixture.nowMicros;
    fixture.executor.getAdoptionState().recordFounding(foundingMicros);

    assertThat(readRollbackMicros()).isEqualTo(foundingMicros);
    assertThat(readRestoreMicros(epochMicros)).isEqualTo(foundingMicros);
    assertThat(readRestoreMicros(beginEpoch())).isEqualTo(foundingMicros);
    long truncationMicros = truncateLog();
    assertThat(readRestoreMicros(truncationMicros)).isEqualTo(truncationMicros);
  }

  /** The epoch of a cold start precedes its first record. */
  private long beginEpoch() {
    fixture.nowMicros += 5_000_000;
    long epochMicros = fixture.nowMicros - 100;
    commitView(epochMicros);
    return epochMicros;
  }

  private long truncateLog() {
    fixture.nowMicros += 5_000_000;
    truncatedAtMicros = fixture.nowMicros;
    commitView(fixture.nowMicros);
    return fixture.nowMicros;
  }

  private long readRestoreMicros(long epochMicros) {
    return readInWorker(epochMicros, Transaction::getRestoreMicros);
  }

  /** Returns what a worker's call of the epoch {@code epochMicros} reads with {@code getter}. */
  private long readInWorker(long epochMicros, ToLongFunction<Transaction> getter) {
    Origin origin = new Origin(9, fixture.nowMicros, epochMicros, ClientId.ofConsole(0));
    AtomicLong micros = new AtomicLong(-1);
    fixture.updateHandler = (message, transaction) -> micros.set(getter.applyAsLong(transaction));
    new OverlayState(fixture.executor.getRowServer()::answerRead, new WorkMeter())
        .runCall(fixture, Call.createUnqueued(Call.Kind.UPDATE, origin, new byte[0]));
    return micros.get();
  }

  private void commitView(long epochMicros) {
    long index = fixture.executor.getAppliedIndex() + 1;
    fixture.executor.applyEntry(
        new LogEntry.ViewCommitted(
            index, fixture.nowMicros, epochMicros, View.INITIAL, 0, truncatedAtMicros),
        List.of(),
        fixture);
  }

  private long readRollbackMicros() {
    AtomicLong rollbackMicros = new AtomicLong(-1);
    fixture.commitUpdate(
        ClientId.ofConsole(0),
        (message, transaction) -> rollbackMicros.set(transaction.getRollbackMicros()));
    return rollbackMicros.get();
  }
}
