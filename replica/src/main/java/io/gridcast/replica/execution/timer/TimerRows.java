package io.gridcast.replica.execution.timer;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.storage.RowStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state's section of timers: a row for each, their counts, and the subject of their record. */
public final class TimerRows {
  private static final byte[] SUBJECT_KEY = {StateKeys.TIMER, 0};
  private static final byte[] TOTAL_COUNT_KEY = {StateKeys.TIMER, 1};
  private static final byte[] OWNER_COUNT_PREFIX = {StateKeys.TIMER, 2};
  private static final byte[] TIMER_PREFIX = {StateKeys.TIMER, 3};

  private final RowStore store;

  public TimerRows(RowStore store) {
    this.store = store;
  }

  public static byte[] getTimerKey(byte[] key) {
    return new Encoder(TIMER_PREFIX.length + key.length)
        .putFixedBytes(TIMER_PREFIX)
        .putFixedBytes(key)
        .toBytes();
  }

  public @Nullable PendingTimer findTimer(byte[] key) {
    byte[] row = store.get(getTimerKey(key));
    return row == null ? null : PendingTimer.decode(row);
  }

  List<PendingTimer> listTimers() {
    return store
        .scan(TIMER_PREFIX, StateKeys.getSectionEnd(TIMER_PREFIX), Integer.MAX_VALUE)
        .stream()
        .map(row -> PendingTimer.decode(row.getValue()))
        .toList();
  }

  /** Stores {@code timer}, or deletes the row if that is null. Returns the previous timer. */
  public @Nullable PendingTimer replaceTimer(byte[] key, @Nullable PendingTimer timer) {
    PendingTimer previous = findTimer(key);
    if (previous != null) {
      addToCounts(previous.owner(), -1);
    }
    if (timer != null) {
      addToCounts(timer.owner(), 1);
      store.put(getTimerKey(key), timer.encode());
    } else if (previous != null) {
      store.delete(getTimerKey(key));
    }
    return previous;
  }

  long readTotalCount() {
    return readNumber(TOTAL_COUNT_KEY);
  }

  long readOwnerCount(@Nullable ClientId owner) {
    return readNumber(getOwnerCountKey(owner));
  }

  long readSubject() {
    return readNumber(SUBJECT_KEY);
  }

  void writeSubject(long subject) {
    writeNumber(SUBJECT_KEY, subject);
  }

  private void addToCounts(@Nullable ClientId owner, int delta) {
    writeNumber(TOTAL_COUNT_KEY, readTotalCount() + delta);
    writeNumber(getOwnerCountKey(owner), readOwnerCount(owner) + delta);
  }

  private long readNumber(byte[] storeKey) {
    byte[] row = store.get(storeKey);
    return row == null ? 0 : new Decoder(row).getLong();
  }

  private void writeNumber(byte[] storeKey, long number) {
    if (number == 0) {
      store.delete(storeKey);
    } else {
      store.put(storeKey, new Encoder(Long.BYTES).putLong(number).toBytes());
    }
  }

  private static byte[] getOwnerCountKey(@Nullable ClientId owner) {
    return owner == null
        ? OWNER_COUNT_PREFIX
        : ClientIds.write(new Encoder(7).putFixedBytes(OWNER_COUNT_PREFIX), owner).toBytes();
  }
}
