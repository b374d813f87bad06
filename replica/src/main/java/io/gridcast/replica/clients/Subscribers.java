package io.gridcast.replica.clients;

import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.transport.BusyMeter;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.rounds.SubscriptionAccess;
import java.util.ArrayDeque;
import java.util.Collection;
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

  /** What the followers of a stream may have queued together, besides one page each. */
  private static final int MAX_STREAM_QUEUED_BYTES = 1 << 20;

  /** An outbox overtakes the link's other streams, so their backlog must not stop it. */
  private static final int MAX_OUTBOX_QUEUED_BYTES = 4 * MAX_QUEUED_BYTES;

  /** At this price a client's byte budget pays for 2,048 reads a second: a fifth of the thread. */
  private static final int DEVICE_READ_COST_BYTES = 32 * 1024;

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** How long a run of excluded events at the stream's end may grow before it is reported. */
  private static final long SKIP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** While a group's role streams grow this often, each follower gets their events in pages. */
  private static final int MIN_BUSY_ROLE_CHANGES_PER_SECOND = 100;

  private static final long ROLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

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

  private boolean hasHeldUpdates;

  /**
   * The role streams with new events that their followers have not been offered, and the group
   * stream if one of those is urgent.
   */
  private final Set<StreamKey> changedRoles = new LinkedHashSet<>();

  private final BusyMeter roleMeter = new BusyMeter(MIN_BUSY_ROLE_CHANGES_PER_SECOND);
  private int roleChangeCount;
  private int urgentChangeCount;
  private long nextRoleFlushNanos = Long.MIN_VALUE;
  private final PageCache pages = new PageCache();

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
    subscription.moveWindow(request);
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
      hasHeldUpdates = true;
    } else if (links != null && stream.id() == StreamId.ROLE) {
      changedRoles.add(stream);
      roleChangeCount++;
    } else if (links != null) {
      links.values().forEach(this::markReady);
    }
  }

  /** It is paced like an alarm, so that a storm of them costs few writes. */
  void onUrgentUpdate() {
    if (hasHeldUpdates) {
      changedRoles.add(StreamKey.GROUP);
      urgentChangeCount++;
    }
  }

  void onRequestApplied(Request request) {
    coalescer.addRequest(request.operations());
  }

  /** Returns the bytes that it has queued. It yields once {@link ClientBacklog} needs to check. */
  long sendEvents(long nowNanos) {
    releaseHeldEvents(nowNanos);
    pages.removeOldPages(streams.getGeneration(), nowNanos);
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
          queuedBytes
                      > (subscription.stream.id() == StreamId.OUTBOX
                          ? MAX_OUTBOX_QUEUED_BYTES
                          : Math.min(MAX_QUEUED_BYTES, getTurnLimitBytes(subscription)))
                  || link.account.byteBudget.getWaitNanos(0, nowNanos) > 0
                  || subscription.isLoading()
              ? SubscriptionAccess.PENDING
              : accessChecker.apply(link.credential, subscription.stream.id());
      if (access == SubscriptionAccess.PENDING) {
        pollScheduler.accept(nowNanos + RETRY_NANOS);
        markReady(subscription);
      } else if (access == SubscriptionAccess.DENIED) {
        subscription.sendFrame(
            new ReplicaFrame.SubscriptionDenied(subscription.stream.id()).encode());
        unsubscribe(link, subscription.stream.id());
      } else if (sendPages(subscription, nowNanos)) {
        pollScheduler.accept(nowNanos);
        markReady(subscription);
      }
      if (access == SubscriptionAccess.ALLOWED && subscription.hasRun()) {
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
    if (subscription.isWindowFull()) {
      subscription.sendRun(); // The subscriber must move its window.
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
      skipping.forEach(Subscription::sendRun);
      skipping.clear();
    }
  }

  /** Slow followers together must stay within {@link ClientBacklog}'s limit, which closes links. */
  private int getTurnLimitBytes(Subscription subscription) {
    return subscription.sharesPages()
        ? Math.min(
            MAX_TURN_QUEUED_BYTES,
            MAX_STREAM_QUEUED_BYTES / getFollowers(subscription.stream).size())
        : MAX_TURN_QUEUED_BYTES;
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
          || subscription.isLoading()
          || subscription.link.link.getQueuedBytes() > getTurnLimitBytes(subscription)
          || subscription.link.account.byteBudget.getWaitNanos(0, nowNanos) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether more events are waiting. */
  private boolean sendPage(Subscription subscription, Streams.Extent extent, long nowNanos) {
    // With its window used up, a subscriber is told nothing until it moves the window.
    if (subscription.nextSequence >= extent.nextSequence() || subscription.isWindowFull()) {
      return false;
    }
    boolean isShared = subscription.sharesPages() && getFollowers(subscription.stream).size() > 1;
    EncodedPage page = isShared ? pages.findPage(subscription.createPageKey(nowNanos)) : null;
    if (page == null) {
      List<Event> events = readEvents(subscription, nowNanos);
      if (events == null) {
        return true;
      }
      long retainedSequence = events.isEmpty() ? extent.nextSequence() : events.get(0).sequence();
      if (subscription.nextSequence < retainedSequence) {
        subscription.sendGap(retainedSequence);
        isShared = false; // The cache may have a page for the new position.
      }
      if (events.isEmpty() || subscription.isWindowFull()) {
        return false;
      }
      page = subscription.encodePage(events, nowNanos);
      if (isShared) {
        pages.addPage(subscription.createPageKey(nowNanos), page, nowNanos);
      }
    }
    subscription.sendPage(page, nowNanos);
    return subscription.nextSequence < extent.nextSequence() && !subscription.isWindowFull();
  }

  /** Returns null while the page is being loaded. */
  private @Nullable List<Event> readEvents(Subscription subscription, long nowNanos) {
    if (subscription.reader == null) {
      subscription.reader = streams.createNonBlockingReader();
    }
    long initialReadCount = deviceReadCount.getAsLong();
    List<Event> events =
        subscription.reader.tryRead(
            () -> streams.readEvents(subscription.stream, subscription.nextSequence));
    long readCount = deviceReadCount.getAsLong() - initialReadCount + (events == null ? 1 : 0);
    subscription.link.account.byteBudget.take(
        (double) DEVICE_READ_COST_BYTES * readCount, nowNanos);
    return events;
  }

  private Collection<Subscription> getFollowers(StreamKey stream) {
    return subscribers.getOrDefault(stream, Map.of()).values();
  }

  /** Readies the followers of the streams whose new events are no longer held. */
  private void releaseHeldEvents(long nowNanos) {
    if (hasHeldUpdates && coalescer.tryFlush(nowNanos)) {
      getFollowers(StreamKey.GROUP).forEach(this::markReady);
      hasHeldUpdates = false;
    } else if (hasHeldUpdates) {
      pollScheduler.accept(coalescer.getDeadlineNanos());
    }
    if (changedRoles.isEmpty()) {
      return;
    }
    // An alarm is often an urgent update too.
    roleMeter.addEvents(Math.max(roleChangeCount, urgentChangeCount), nowNanos);
    urgentChangeCount = 0;
    roleChangeCount = 0;
    if (nowNanos < nextRoleFlushNanos && roleMeter.isBusy(nowNanos)) {
      pollScheduler.accept(nextRoleFlushNanos);
    } else {
      changedRoles.forEach(stream -> getFollowers(stream).forEach(this::markReady));
      changedRoles.clear();
      // All groups use the same instants, so that their pages share a connection's write.
      nextRoleFlushNanos = (Math.floorDiv(nowNanos, ROLE_INTERVAL_NANOS) + 1) * ROLE_INTERVAL_NANOS;
    }
  }
}
