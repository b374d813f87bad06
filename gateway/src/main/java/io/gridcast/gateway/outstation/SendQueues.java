package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ASDUs that an outstation has yet to send, in the order that its variant gives them. */
final class SendQueues {
  static final int MAX_QUEUE_LENGTH = 10_000;
  private static final int PACING_INTERVAL_MILLIS = 400;

  /** An ASDU, and the only link that may send it, or null if it outlives a connection. */
  record Entry(Asdu asdu, @Nullable OutstationLink link) {}

  private final OutstationVariant variant;
  private final List<OutstationLink> links;
  private final OutstationListener listener;
  private final List<Deque<Entry>> eventQueues;
  private long nextPacedEventMillis = Long.MIN_VALUE;

  /** {@code links} is a live view of the open connections. */
  SendQueues(OutstationVariant variant, List<OutstationLink> links, OutstationListener listener) {
    this.variant = variant;
    this.links = links;
    this.listener = listener;
    this.eventQueues =
        Stream.<Deque<Entry>>generate(ArrayDeque::new)
            .limit(variant.eventBuffer() == EventBuffer.PER_GATEWAY ? 2 : 1)
            .toList();
  }

  int getRedundancyGroupCount() {
    return eventQueues.size();
  }

  int getQueuedCount(OutstationLink link) {
    return link.responses.size() + getEventQueue(link).size();
  }

  void addEvent(Asdu asdu, boolean isBuffered) {
    if (isBuffered && variant.eventBuffer() != EventBuffer.NONE) {
      eventQueues.forEach(queue -> addEntry(queue, new Entry(asdu, null)));
      return;
    }
    for (OutstationLink link : links) {
      if (link.isStarted()) {
        addEntry(getEventQueue(link), new Entry(asdu, link));
      }
    }
  }

  void addResponse(OutstationLink link, Asdu asdu) {
    if (link.isStarted()) {
      boolean isQueued = variant.hasDeviation(Deviation.QUEUED_RESPONSES);
      addEntry(isQueued ? getEventQueue(link) : link.responses, new Entry(asdu, link));
    }
  }

  /** Removes and returns the next entry for {@code link}, or null. */
  @Nullable Entry pollEntry(OutstationLink link, long nowMillis) {
    Deque<Entry> events = getEventQueue(link);
    boolean prefersEvent = link.responses.isEmpty() || variant.hasDeviation(Deviation.EVENTS_FIRST);
    if (!prefersEvent || events.isEmpty() || nowMillis < nextPacedEventMillis) {
      return link.responses.poll();
    }
    if (variant.hasDeviation(Deviation.PACED_EVENTS)) {
      nextPacedEventMillis = nowMillis + PACING_INTERVAL_MILLIS;
    }
    return events.remove();
  }

  /** Discards the entries that only {@code link} may send. */
  void discardEntries(OutstationLink link) {
    link.responses.clear();
    getEventQueue(link).removeIf(entry -> entry.link() == link);
  }

  /** Returns the unacknowledged events of a closed link to the head of their queue. */
  void requeueEvents(OutstationLink link) {
    List<Entry> entries = link.getUnacknowledgedEntries();
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).link() == null) {
        getEventQueue(link).addFirst(entries.get(index));
      }
    }
  }

  private Deque<Entry> getEventQueue(OutstationLink link) {
    return eventQueues.get(link.redundancyGroup % eventQueues.size());
  }

  private void addEntry(Deque<Entry> queue, Entry entry) {
    while (queue.size() >= MAX_QUEUE_LENGTH) {
      queue.remove();
      listener.onQueueOverflow();
    }
    queue.add(entry);
  }
}
