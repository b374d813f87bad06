package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.AsduPacker;
import io.gridcast.gateway.iec104.LinkLayer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What waits for one master's window. Responses go first. Each common address has its values in
 * order, and the addresses take turns, so one substation's burst delays no other.
 */
final class SendQueue {
  /** Holds a change of quality at 2 million points. The masters share the ASDUs of reports. */
  static final long MAX_QUEUED_BYTES = 48 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /** Allows an interrogation of each common address at once. */
  private static final int MAX_RESPONSE_COUNT = 65_536;

  private record Entry(Asdu asdu, long queuedAtNanos, @Nullable LongConsumer sendListener) {
    int getBytes() {
      return ENTRY_OVERHEAD_BYTES + asdu.objects().length;
    }
  }

  private final ServerContext context;
  private final Deque<Entry> responses = new ArrayDeque<>();
  private final Map<Integer, Deque<Entry>> stationQueues = new HashMap<>();

  /** Those of {@code stationQueues}, none of which is empty. */
  private final Deque<Deque<Entry>> turns = new ArrayDeque<>();

  private long queuedBytes;
  private boolean hasOverflowed;

  SendQueue(ServerContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return responses.isEmpty() && turns.isEmpty();
  }

  void addResponse(Asdu response) {
    addResponse(response, null);
  }

  /** {@code sendListener} gets the number of the frame. */
  void addResponse(Asdu response, @Nullable LongConsumer sendListener) {
    hasOverflowed |= responses.size() >= MAX_RESPONSE_COUNT;
    Entry entry = new Entry(response, context.nowNanos, sendListener);
    if (reserveBytes(entry)) {
      responses.add(entry);
    }
  }

  /** Adds what must keep its order among the values of its common address. */
  void addOrdered(Asdu asdu, @Nullable LongConsumer sendListener) {
    Entry entry = new Entry(asdu, context.nowNanos, sendListener);
    if (reserveBytes(entry)) {
      Deque<Entry> queue =
          stationQueues.computeIfAbsent(asdu.commonAddress(), unused -> new ArrayDeque<>(4));
      if (queue.isEmpty()) {
        turns.add(queue);
      }
      queue.add(entry);
    }
  }

  /** Throws if an entry was refused, since nothing later may be sent without it. */
  void checkOverflow() throws IOException {
    if (hasOverflowed) {
      throw new IOException(
          "the master is too slow: queuedBytes="
              + queuedBytes
              + ", responseCount="
              + responses.size());
    }
  }

  /** Throws if an entry has waited for t1, since the master would take it for current. */
  void checkAge() throws IOException {
    long timeoutNanos = context.settings.link().acknowledgementTimeout().toNanos();
    for (Deque<Entry> queue : turns) {
      if (context.nowNanos - queue.getFirst().queuedAtNanos() > timeoutNanos) {
        throw new IOException(
            "the master is too slow: a value has waited for t1="
                + timeoutNanos / 1_000_000
                + " ms; a larger --k may help");
      }
    }
  }

  /** Requires that it is not empty, and that the window is open. */
  void sendFrame(LinkLayer link) throws IOException {
    if (!responses.isEmpty()) {
      Entry response = removeEntry(responses);
      notifyListener(response, link.sendAsdu(response.asdu(), context.nowNanos));
      return;
    }
    Deque<Entry> queue = turns.remove();
    Entry last = removeEntry(queue);
    Asdu asdu = last.asdu();
    if (!queue.isEmpty()) {
      AsduPacker packer = new AsduPacker(asdu);
      while (last.sendListener() == null
          && !queue.isEmpty()
          && packer.tryAdd(queue.getFirst().asdu())) {
        last = removeEntry(queue);
      }
      asdu = packer.toAsdu();
    }
    if (queue.isEmpty()) {
      stationQueues.remove(asdu.commonAddress());
    } else {
      turns.add(queue);
    }
    notifyListener(last, link.sendAsdu(asdu, context.nowNanos));
  }

  private boolean reserveBytes(Entry entry) {
    hasOverflowed |= queuedBytes + entry.getBytes() > MAX_QUEUED_BYTES;
    queuedBytes += hasOverflowed ? 0 : entry.getBytes();
    return !hasOverflowed;
  }

  private Entry removeEntry(Deque<Entry> queue) {
    Entry entry = queue.remove();
    queuedBytes -= entry.getBytes();
    return entry;
  }

  private static void notifyListener(Entry entry, long frameNumber) {
    if (entry.sendListener() != null) {
      entry.sendListener().accept(frameNumber);
    }
  }
}
