package io.gridcast.replica.clients;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.rounds.SubscriptionAccess;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends each subscriber its stream, at its own pace. A slow one holds a cursor and nothing else.
 */
final class Subscribers {
  private static final int MAX_QUEUED_BYTES = 128 * 1024;

  /** Holds a window of small events, and leaves room for the client's replies. */
  private static final int MAX_TURN_QUEUED_BYTES = 3 * MAX_QUEUED_BYTES;

  /** Charged for each event besides its size, for reading and encoding it. */
  private static final int EVENT_COST_BYTES = 256;

  /** At this price a client's byte budget pays for 2,048 reads a second: a fifth of the thread. */
  private static final int DEVICE_READ_COST_BYTES = 32 * 1024;

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** How long a run of excluded events at the stream's end may grow before it is reported. */
  private static final long SKIP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record SentEvent(long sequence, int costBytes) {}

  /** One link's position in one stream. */
  private static final class Subscription {
    final ClientLink link;
    final StreamKey stream;
    final SkippedEvents skipped;
    long nextSequence;
    long endSequence;

    /** The stream's next sequence number at this subscription's previous turn. */
    long lastStreamSequence = Long.MAX_VALUE;

    boolean isReady;
    int windowBytes;
    long unconsumedBytes;
    final ArrayDeque<SentEvent> unconsumed = new ArrayDeque<>(0);

    Subscription(ClientLink link, StreamKey stream) {
      this.link = link;
      this.stream = stream;
      skipped = new SkippedEvents(link.link, stream.id());
    }
  }

  private final LongConsumer pollScheduler;
  private final Streams streams;
  private final BiFunction<Credential, StreamId, SubscriptionAccess> accessChecker;
  private final LongSupplier deviceReadCount;
  private final Map<StreamKey, Map<ClientLink, Subscription>> subscribers = new HashMap<>();

  /** Subscribers that may have something to send. */
  private final ArrayDeque<Subscription> ready = new ArrayDeque<>();

  /** Subscribers that may have an unreported run, which is due at {@code skipDeadlineNanos}. */
  private final Set<Subscription> skipping = new LinkedHashSet<>();

  private long skipDeadlineNanos;

  private final UpdateCoalescer coalescer = new UpdateCoalescer();

  /** The followers of the group stream, while the coalescer holds its new events. */
  private @Nullable Map<ClientLink, Subscription> waitingFollowers;

  Subscribers(
      LongConsumer pollScheduler,
      Streams streams,
      BiFunction<Credential, StreamId, SubscriptionAccess> accessChecker,
      LongSupplier deviceReadCount) {
    this.pollScheduler = pollScheduler;
    this.streams = streams;
    this.accessChecker = accessChecker;
    this.deviceReadCount = deviceReadCount;
  }

  void subscribe(ClientLink link, ClientFrame.Subscribe request) {
    StreamKey stream = StreamKey.resolve(request.stream(), link.credential.client());
    Subscription subscription =
        subscribers
            .computeIfAbsent(stream, key -> new LinkedHashMap<>())
            .computeIfAbsent(link, key -> new Subscription(link, stream));
    long nextSequence = Math.max(1, request.nextSequence());
    subscription.nextSequence =
        request.restart() ? nextSequence : Math.max(subscription.nextSequence, nextSequence);
    subscription.endSequence = nextSequence + Limits.SUBSCRIPTION_WINDOW;
    subscription.windowBytes = request.windowBytes();
    if (request.filter() != null) {
      subscription.skipped.setFilter(request.filter());
    }
    ArrayDeque<SentEvent> unconsumed = subscription.unconsumed;
    while (!unconsumed.isEmpty()
        && (request.restart() || unconsumed.element().sequence() < nextSequence)) {
      subscription.unconsumedBytes -= unconsumed.remove().costBytes();
    }
    markReady(subscription);
  }

  void unsubscribe(ClientLink link, StreamId id) {
    StreamKey stream = StreamKey.resolve(id, link.credential.client());
    Map<ClientLink, Subscription> links = subscribers.get(stream);
    if (links != null) {
      Subscription removed = links.remove(link);
      skipping.remove(removed);
      if (removed != null && removed.isReady) {
        ready.remove(removed);
      }
      if (links.isEmpty()) {
        subscribers.remove(stream);
      }
    }
  }

  void onStreamChanged(StreamKey stream) {
    Map<ClientLink, Subscription> links = subscribers.get(stream);
    if (links != null && stream.id() == StreamId.GROUP) {
      waitingFollowers = links;
    } else if (links != null) {
      links.values().forEach(this::markReady);
    }
  }

  void onRequestApplied(Request request) {
    coalescer.addRequest(request.operations());
  }

  /** Returns the bytes that it has queued. It yields once {@link ClientBacklog} needs to check. */
  long sendEvents(long nowNanos) {
    if (waitingFollowers != null && coalescer.tryFlush(nowNanos)) {
      waitingFollowers.values().forEach(this::markReady);
      waitingFollowers = null;
    } else if (waitingFollowers != null) {
      pollScheduler.accept(coalescer.getDeadlineNanos());
    }
    long byteCount = 0;
    for (int count = ready.size(); count > 0; count--) {
      if (byteCount >= ClientBacklog.CHECK_INTERVAL_BYTES) {
        pollScheduler.accept(nowNanos);
        break;
      }
      Subscription subscription = ready.remove();
      subscription.isReady = false;
      ClientLink link = subscription.link;
      int queuedBytes = link.link.getQueuedBytes();
      SubscriptionAccess access =
          queuedBytes > MAX_QUEUED_BYTES || link.account.byteBudget.getWaitNanos(0, nowNanos) > 0
              ? SubscriptionAccess.PENDING
              : accessChecker.apply(link.credential, subscription.stream.id());
      if (access == SubscriptionAccess.PENDING) {
        pollScheduler.accept(nowNanos + RETRY_NANOS);
        markReady(subscription);
      } else if (access == SubscriptionAccess.DENIED) {
        link.link.send(new ReplicaFrame.SubscriptionDenied(subscription.stream.id()).encode());
        unsubscribe(link, subscription.stream.id());
      } else if (sendPages(subscription, nowNanos)) {
        pollScheduler.accept(nowNanos);
        markReady(subscription);
      }
      if (access == SubscriptionAccess.ALLOWED && subscription.skipped.hasRun()) {
        scheduleSkip(subscription, nowNanos);
      }
      byteCount += Math.max(0, link.link.getQueuedBytes() - queuedBytes);
    }
    if (!skipping.isEmpty()) {
      sendDueSkips(nowNanos);
    }
    return byteCount;
  }

  private void scheduleSkip(Subscription subscription, long nowNanos) {
    if (subscription.nextSequence >= subscription.endSequence) {
      subscription.skipped.sendRun(); // The subscriber must move its window.
      return;
    }
    if (skipping.isEmpty()) {
      skipDeadlineNanos = nowNanos + SKIP_DELAY_NANOS;
    }
    skipping.add(subscription);
  }

  private void sendDueSkips(long nowNanos) {
    if (nowNanos < skipDeadlineNanos) {
      pollScheduler.accept(skipDeadlineNanos);
    } else {
      skipping.forEach(subscription -> subscription.skipped.sendRun());
      skipping.clear();
    }
  }

  private void markReady(Subscription subscription) {
    if (!subscription.isReady) {
      subscription.isReady = true;
      ready.add(subscription);
    }
  }

  /**
   * Sends one page, or twice the stream's growth since the previous turn if that is more. A
   * subscriber thus keeps up at any rate, but its backlog cannot lengthen a round.
   *
   * @return whether more events are waiting
   */
  private boolean sendPages(Subscription subscription, long nowNanos) {
    Streams.Extent extent = streams.getExtent(subscription.stream);
    long newEventCount = Math.max(0, extent.nextSequence() - subscription.lastStreamSequence);
    subscription.lastStreamSequence = extent.nextSequence();
    long startSequence = subscription.nextSequence;
    while (sendPage(subscription, extent, nowNanos)) {
      if (subscription.nextSequence - startSequence >= 2 * newEventCount
          || subscription.link.link.getQueuedBytes() > MAX_TURN_QUEUED_BYTES
          || subscription.link.account.byteBudget.getWaitNanos(0, nowNanos) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether more events are waiting. */
  private boolean sendPage(Subscription subscription, Streams.Extent extent, long nowNanos) {
    Link link = subscription.link.link;
    StreamKey stream = subscription.stream;
    // With its window used up, a subscriber is told nothing until it moves the window.
    long endSequence = Math.min(subscription.endSequence, extent.nextSequence());
    if (subscription.nextSequence >= endSequence
        || subscription.unconsumedBytes >= subscription.windowBytes) {
      return false;
    }
    long initialReadCount = deviceReadCount.getAsLong();
    List<Event> events = streams.readEvents(stream, subscription.nextSequence);
    subscription.link.account.byteBudget.take(
        (double) DEVICE_READ_COST_BYTES * (deviceReadCount.getAsLong() - initialReadCount),
        nowNanos);
    if (events.isEmpty()) {
      sendGap(subscription, extent.nextSequence());
    }
    for (Event event : events) {
      sendGap(subscription, event.sequence());
      if (event.sequence() >= endSequence) {
        break;
      }
      if (subscription.skipped.trySkip(event)) {
        subscription.link.account.byteBudget.take(
            event.payload().length + EVENT_COST_BYTES, nowNanos);
        subscription.nextSequence++;
        continue;
      }
      byte[] frame = new ReplicaFrame.Delivery(stream.id(), event).encode();
      link.send(
          frame.length < subscription.link.digestThreshold
              ? frame
              : new ReplicaFrame.DeliveryDigest(
                      stream.id(), event.sequence(), Fingerprint.compute(frame))
                  .encode());
      subscription.link.account.byteBudget.take(frame.length + EVENT_COST_BYTES, nowNanos);
      subscription.nextSequence++;
      int costBytes = ClientFrame.Subscribe.getCostBytes(event);
      subscription.unconsumed.add(new SentEvent(event.sequence(), costBytes));
      subscription.unconsumedBytes += costBytes;
      if (subscription.unconsumedBytes >= subscription.windowBytes) {
        return false;
      }
    }
    return subscription.nextSequence < endSequence;
  }

  /** Reports the dropped events before {@code retainedSequence}, if there are any. */
  private static void sendGap(Subscription subscription, long retainedSequence) {
    long firstMissing = subscription.nextSequence;
    if (firstMissing < Math.min(retainedSequence, subscription.endSequence)) {
      subscription.skipped.sendRun();
      subscription.link.link.send(
          new ReplicaFrame.Gap(subscription.stream.id(), firstMissing, retainedSequence).encode());
      subscription.nextSequence = retainedSequence;
    }
  }
}
