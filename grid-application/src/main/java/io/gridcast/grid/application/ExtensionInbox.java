package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointUpdate;
import java.util.Arrays;
import java.util.Objects;

/**
 * The events and timers of one substation that wait for the extension. They are delivered by a call
 * of their own, so that a failure of the extension cannot reject telemetry.
 *
 * <p>Two of the group's timers, with one due time, drive it. The first delivers, and moves both. So
 * the second fires only if that call has failed, whatever the cause, and needs no worker.
 */
final class ExtensionInbox {
  static final int MAX_EVENTS = 4096;
  private static final int MAX_BATCH_SIZE = 256;
  private static final long POSTPONEMENT_MICROS = 2_000_000;

  // The last 8 bytes of the timers' keys, which order them.
  private static final long DELIVERY_TIMER = 0;
  private static final long FAILURE_TIMER = 1;

  /** The ordinal is the stored code. */
  enum EventKind {
    UPDATE,
    RESULT
  }

  private final Transaction transaction;
  private final int substation;
  private final Message message;
  private final ExtensionTimers timers = new ExtensionTimers();
  private long firstSequence;
  private long nextSequence;
  private long scheduledMicros = ExtensionTimers.NONE_DUE;
  private int batchSize = MAX_BATCH_SIZE;

  /** Below the size of a batch that has failed. The events of a batch share one call's budget. */
  private int maxBatchSize = MAX_BATCH_SIZE;

  private boolean hasOverflowed;
  private boolean hasFired;

  ExtensionInbox(Transaction transaction, int substation, Message message) {
    this.transaction = transaction;
    this.substation = substation;
    this.message = message;
    byte[] row = transaction.get(Table.EXTENSION_INBOXES.createKey(substation));
    if (row != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(row));
      firstSequence = decoder.getLong();
      nextSequence = decoder.getLong();
      scheduledMicros = decoder.getLong();
      batchSize = decoder.getInt();
      hasOverflowed = decoder.getBoolean();
      timers.readTimers(decoder);
      maxBatchSize = decoder.getRemaining() > 0 ? decoder.getInt() : MAX_BATCH_SIZE;
    }
  }

  static boolean ownsTimer(DueTimer timer) {
    return timer.key().length > 0 && timer.key()[0] == Table.EXTENSION_INBOXES.ordinal();
  }

  static void applyTimer(
      DueTimer timer, Message message, ExtensionHooks hooks, Transaction transaction) {
    Decoder key = new Decoder(timer.key());
    key.getByte();
    ExtensionContext context = new ExtensionContext(hooks, message, transaction);
    ExtensionInbox inbox = context.getInbox(key.getInt());
    inbox.hasFired = true;
    if (key.getLong() == DELIVERY_TIMER) {
      inbox.deliverBatch(hooks.requireExtension(), context);
    } else {
      inbox.handleFailure();
    }
    context.save();
  }

  /** Keeps the inbox's timers pending while the group runs without an extension. */
  static void postponeTimers(DueTimer timer, Transaction transaction) {
    ClientId owner = timer.owner();
    if (owner == null) {
      return; // Another application has set it.
    }
    long nowMicros = timer.timestampMicros();
    Message message =
        new Message(owner, timer.logIndex(), nowMicros, timer.epochMicros(), new byte[0]);
    Decoder key = new Decoder(timer.key());
    key.getByte();
    transaction.markEssential();
    // The times are aligned, so that all inboxes of the group share one record.
    new ExtensionInbox(transaction, key.getInt(), message)
        .saveWithTimers((nowMicros / POSTPONEMENT_MICROS + 1) * POSTPONEMENT_MICROS);
  }

  ExtensionTimers getTimers() {
    return timers;
  }

  void addEvent(EventKind kind, Encodable event) {
    boolean isFull = nextSequence - firstSequence == MAX_EVENTS;
    if (!isFull) {
      byte[] row = new Encoder(64).putEnum(kind).put(event).toBytes();
      transaction.put(Table.EXTENSION_EVENTS.createKey(substation, nextSequence++), row);
    } else if (!hasOverflowed) {
      Alarms.raiseExtensionAlarm(transaction, substation, message, true);
    }
    hasOverflowed = isFull;
  }

  void save() {
    long dueMicros = timers.getNextDueMicros();
    if (hasEvents()) {
      dueMicros = Math.min(dueMicros, message.timestampMicros());
    }
    if (dueMicros == ExtensionTimers.NONE_DUE) {
      transaction.delete(Table.EXTENSION_INBOXES.createKey(substation));
      transaction.cancelTimer(createTimerKey(DELIVERY_TIMER));
      transaction.cancelTimer(createTimerKey(FAILURE_TIMER));
      return;
    }

    // A new due time withdraws a timer's queued call, and an equal one does not.
    if (hasFired) {
      saveWithTimers(dueMicros == scheduledMicros ? dueMicros - 1 : dueMicros);
    } else {
      boolean isDue = Math.max(dueMicros, scheduledMicros) <= message.timestampMicros();
      saveWithTimers(isDue ? scheduledMicros : dueMicros);
    }
  }

  private void saveWithTimers(long timerMicros) {
    Encoder encoder = GridFormat.putVersion(new Encoder(64));
    encoder.putLong(firstSequence).putLong(nextSequence).putLong(timerMicros).putInt(batchSize);
    transaction.put(
        Table.EXTENSION_INBOXES.createKey(substation),
        encoder.putBoolean(hasOverflowed).put(timers).putInt(maxBatchSize).toBytes());
    transaction.setTimer(createTimerKey(DELIVERY_TIMER), timerMicros);
    transaction.setTimer(createTimerKey(FAILURE_TIMER), timerMicros);
  }

  private byte[] createTimerKey(long timerNumber) {
    return Table.EXTENSION_INBOXES.createKey(substation, timerNumber);
  }

  /** Events go first, so that a timeout does not overtake the update that cancels it. */
  private void deliverBatch(GridExtension extension, GridContext context) {
    for (int count = 0; count < batchSize && (hasEvents() || hasDueTimer()); count++) {
      if (!hasEvents()) {
        extension.onTimer(substation, timers.takeNextTimer(), context);
        continue;
      }
      byte[] row = takeEvent();
      byte[] event = Arrays.copyOfRange(row, 1, row.length);
      if (row[0] == EventKind.UPDATE.ordinal()) {
        extension.onPointUpdate(substation, (PointUpdate) GridUpdate.decode(event), context);
      } else {
        extension.onCommandResult((GridEvent.CommandCompleted) GridEvent.decode(event), context);
      }
    }
    maxBatchSize = hasEvents() ? maxBatchSize : MAX_BATCH_SIZE;
    batchSize = Math.min(maxBatchSize, 2 * batchSize);
  }

  /** Slow members can also fail a call, so an item is dropped only at its second attempt. */
  private void handleFailure() {
    if (batchSize > 1) {
      maxBatchSize = Math.max(2, batchSize / 4);
      batchSize = 1;
      return;
    }
    batchSize = 2;
    maxBatchSize = MAX_BATCH_SIZE; // The cause was this item.
    if (hasEvents()) {
      takeEvent();
    } else if (hasDueTimer()) {
      timers.takeNextTimer();
    }
    Alarms.raiseExtensionAlarm(transaction, substation, message, true);
  }

  private boolean hasEvents() {
    return firstSequence < nextSequence;
  }

  private boolean hasDueTimer() {
    return timers.getNextDueMicros() <= message.timestampMicros();
  }

  private byte[] takeEvent() {
    byte[] key = Table.EXTENSION_EVENTS.createKey(substation, firstSequence++);
    byte[] row = Objects.requireNonNull(transaction.get(key));
    transaction.delete(key);
    transaction.creditUsage(ClientId.ofSubstation(substation), key.length + row.length);
    return row;
  }
}
