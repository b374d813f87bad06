package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplyPart;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.timer.PendingTimer;
import io.gridcast.storage.RowStore;
import io.gridcast.wormhole.api.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The committed requests, views and due timers that are not yet decided, as replicated state.
 * Changes reach the store only at a checkpoint, so most items never do.
 */
final class RequestQueue {
  /** Above this size, members vote for no request. */
  static final int MAX_BYTES = 8 << 20;

  // Counted besides the encoding, so that the limit also bounds the decoded items' memory.
  private static final int ITEM_OVERHEAD_BYTES = 256;
  private static final int OPERATION_OVERHEAD_BYTES = 32;

  // The last byte of a stored item.
  private static final int VIEW_TYPE = 0;
  private static final int REQUEST_TYPE = 1;
  private static final int TIMER_TYPE = 2;

  /**
   * A request, a view or a due timer.
   *
   * @param firstNumber the number of its first operation; the others have the following ones
   * @param signed null for a view or a timer
   * @param body the encoded request, view or timer
   */
  record Item(
      long firstNumber,
      long logIndex,
      long timestampMicros,
      long epochMicros,
      @Nullable SignedRequest signed,
      byte[] body,
      boolean isTimer)
      implements Encodable {
    @Nullable ClientId findSender() {
      if (signed != null) {
        return signed.request().getClient();
      }
      return isTimer ? PendingTimer.decode(body).owner() : null;
    }

    int getOperationCount() {
      return signed == null ? 1 : signed.request().operations().size();
    }

    int getByteCount() {
      return ITEM_OVERHEAD_BYTES + OPERATION_OVERHEAD_BYTES * getOperationCount() + body.length;
    }

    static Item readFrom(Decoder decoder) {
      long firstNumber = decoder.getLong();
      long logIndex = decoder.getLong();
      long timestampMicros = decoder.getLong();
      long epochMicros = decoder.getLong();
      byte[] body = decoder.getBytes(Limits.MAX_REQUEST_BYTES);
      int type = decoder.getByte();
      SignedRequest signed =
          type == REQUEST_TYPE ? Batch.decode(body, Digest.compute(body)).requests().get(0) : null;
      return new Item(
          firstNumber, logIndex, timestampMicros, epochMicros, signed, body, type == TIMER_TYPE);
    }

    /** Omits the signature, which a member that has fetched a direct batch lacks. */
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putLong(firstNumber).putLong(logIndex).putLong(timestampMicros).putLong(epochMicros);
      encoder
          .putBytes(body)
          .putByte(signed != null ? REQUEST_TYPE : isTimer ? TIMER_TYPE : VIEW_TYPE);
    }
  }

  private final RowStore store;
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final List<byte[]> obsoleteKeys = new ArrayList<>();
  private final List<Outcome> headOutcomes = new ArrayList<>();
  private final List<ReplyPart> headParts = new ArrayList<>();
  private boolean hasStoredOutcomes;
  private long byteCount;
  private int timerCount;
  private long nextNumber;

  /** The items below this number have a row. */
  private long storedEndNumber;

  /** The items below this number have replaced others since the last checkpoint, and have none. */
  private long replacedEndNumber;

  RequestQueue(RowStore store) {
    this.store = store;
  }

  void addItem(LogEntry entry, long epochMicros, @Nullable SignedRequest signed, byte[] body) {
    appendItem(
        new Item(
            nextNumber, entry.index(), entry.timestampMicros(), epochMicros, signed, body, false));
  }

  void addTimer(LogEntry entry, long epochMicros, PendingTimer timer) {
    appendItem(
        new Item(
            nextNumber,
            entry.index(),
            entry.timestampMicros(),
            epochMicros,
            null,
            timer.encode(),
            true));
    timerCount++;
  }

  /** Leaves the next {@code count} numbers unused, for {@link #replaceHeadTimers}. */
  void reserveNumbers(int count) {
    nextNumber += count;
  }

  /**
   * Puts {@code dueTimers} in the position of the timers at the head, unless all are among those.
   * Their numbers are at least {@code minNumber}. Returns whether the queue has changed.
   */
  boolean replaceHeadTimers(List<PendingTimer> dueTimers, long minNumber) {
    List<Item> queued = items.stream().takeWhile(Item::isTimer).toList();
    Item last = queued.get(queued.size() - 1);
    long endNumber = last.firstNumber + 1;
    List<byte[]> bodies =
        dueTimers.stream().limit(endNumber - minNumber).map(PendingTimer::encode).toList();
    Set<ByteBuffer> queuedBodies =
        queued.stream().map(item -> ByteBuffer.wrap(item.body)).collect(Collectors.toSet());
    if (bodies.stream().map(ByteBuffer::wrap).allMatch(queuedBodies::contains)) {
      return false;
    }
    queued.forEach(item -> removeHead());
    for (int index = bodies.size() - 1; index >= 0; index--) {
      long number = endNumber - bodies.size() + index;
      items.addFirst(
          new Item(
              number,
              last.logIndex,
              last.timestampMicros,
              last.epochMicros,
              null,
              bodies.get(index),
              true));
      byteCount += items.getFirst().getByteCount();
      timerCount++;
    }
    replacedEndNumber = endNumber;
    return true;
  }

  boolean hasTimer() {
    return timerCount > 0;
  }

  private void appendItem(Item item) {
    items.add(item);
    byteCount += item.getByteCount();
    nextNumber += Math.max(1, item.getOperationCount());
  }

  @Nullable Item findHead() {
    return items.peek();
  }

  /** Returns the outcomes of the head's applied operations. The caller appends the next one. */
  List<Outcome> getHeadOutcomes() {
    return headOutcomes;
  }

  /** Returns where the head's operations applied, up to the last {@link #finishHeadPart}. */
  List<ReplyPart> getHeadParts() {
    return headParts;
  }

  /** Records {@code origin} as the position of the head's outcomes that have none yet. */
  void finishHeadPart(Origin origin) {
    int startIndex = headParts.isEmpty() ? 0 : headParts.get(headParts.size() - 1).endIndex();
    if (headOutcomes.size() > startIndex) {
      headParts.add(
          new ReplyPart(headOutcomes.size(), origin.logIndex(), origin.timestampMicros()));
    }
  }

  void removeHead() {
    Item item = items.remove();
    byteCount -= item.getByteCount();
    timerCount -= item.isTimer ? 1 : 0;
    headOutcomes.clear();
    headParts.clear();
    if (item.firstNumber < storedEndNumber) {
      obsoleteKeys.add(StateKeys.getQueueKey(item.firstNumber));
    }
  }

  Collection<Item> getItems() {
    return items;
  }

  long getNextNumber() {
    return nextNumber;
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  boolean isFull() {
    return byteCount > MAX_BYTES;
  }

  void flushChanges() {
    obsoleteKeys.forEach(store::delete);
    obsoleteKeys.clear();
    for (Item item : items) {
      if (item.firstNumber >= storedEndNumber || item.firstNumber < replacedEndNumber) {
        store.put(StateKeys.getQueueKey(item.firstNumber), item.encode());
      }
    }
    storedEndNumber = nextNumber;
    replacedEndNumber = 0;
    if (!headOutcomes.isEmpty()) {
      store.put(
          StateKeys.HEAD_OUTCOMES,
          new Encoder(256).putList(headOutcomes).putList(headParts).toBytes());
    } else if (hasStoredOutcomes) {
      store.delete(StateKeys.HEAD_OUTCOMES);
    }
    hasStoredOutcomes = !headOutcomes.isEmpty();
  }

  /** Loads the rows of a checkpoint at which {@link #getNextNumber} was {@code endNumber}. */
  void restoreItems(long endNumber) {
    nextNumber = endNumber;
    storedEndNumber = endNumber;
    for (Map.Entry<byte[], byte[]> row :
        store.scan(StateKeys.getQueueKey(0), StateKeys.getQueueKey(endNumber), Integer.MAX_VALUE)) {
      items.add(Decoder.decode(row.getValue(), Item::readFrom));
      byteCount += items.getLast().getByteCount();
      timerCount += items.getLast().isTimer ? 1 : 0;
    }
    byte[] outcomes = store.get(StateKeys.HEAD_OUTCOMES);
    if (outcomes != null) {
      hasStoredOutcomes = true;
      Decoder decoder = new Decoder(outcomes);
      headOutcomes.addAll(decoder.getList(Limits.MAX_OPERATIONS_PER_REQUEST, Outcome::readFrom));
      headParts.addAll(decoder.getList(Limits.MAX_OPERATIONS_PER_REQUEST, ReplyPart::readFrom));
    }
  }
}
