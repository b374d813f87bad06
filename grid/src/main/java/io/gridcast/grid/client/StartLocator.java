package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.EventListener;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a stream ended when a subscription began. {@link StreamStart#NOW} is its end at the
 * group's first answer, which follows the events that an outage had held back.
 *
 * @param subscribedAtNanos the time of the subscription, by {@link BootClock}
 */
record StartLocator(
    GroupClient client, StreamId stream, StreamFilter filter, long subscribedAtNanos) {
  /** The end's time is that of its read, so the reply's latency would admit earlier events. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  // Bound the growth of the distance from one scan to the next.
  private static final int MIN_DISTANCE_FACTOR = 2;
  private static final int MAX_DISTANCE_FACTOR = 8;

  /** The client must not follow {@code stream} until the returned future is complete. */
  CompletableFuture<StreamCursor> locateStart() {
    return locateEnd().thenCompose(this::searchFromEnd);
  }

  CompletableFuture<StreamCursor> locateEnd() {
    CompletableFuture<StreamCursor> end = new CompletableFuture<>();
    EventListener listener =
        new EventListener() {
          @Override
          public void onStart(StreamCursor start) {
            end.complete(start);
          }

          @Override
          public void onEvent(Event event) {}

          @Override
          public StreamFilter getFilter() {
            return filter;
          }
        };
    return followUntil(StreamStart.NOW, listener, end);
  }

  private CompletableFuture<StreamCursor> searchFromEnd(StreamCursor end) {
    long delayNanos = BootClock.getNanos() - subscribedAtNanos - MARGIN_NANOS;
    if (delayNanos <= 0 || end.nextSequence() == 1) {
      return CompletableFuture.completedFuture(end);
    }
    // An outbox is short, and usually lacks its last events.
    long distance = stream == StreamId.OUTBOX ? end.nextSequence() : 1;
    return searchBack(end, end.maxPreviousMicros() - delayNanos / 1000, distance);
  }

  private CompletableFuture<StreamCursor> searchBack(
      StreamCursor end, long startMicros, long distance) {
    long firstSequence = Math.max(1, end.nextSequence() - distance);
    // The members report an excluded last event late, and in an idle group it ends the search.
    StreamFilter scanFilter = distance == 1 ? StreamFilter.ALL : filter;
    Scan scan = new Scan(stream, scanFilter, firstSequence, end.nextSequence(), startMicros);
    return followUntil(StreamStart.at(end.withNextSequence(firstSequence)), scan, scan.result)
        .thenCompose(
            sequence -> {
              long retainedSequence = scan.gapEndSequence;
              if (sequence == firstSequence && retainedSequence != 0) {
                return passEarlierGap(end, startMicros, firstSequence, retainedSequence);
              }
              return sequence == firstSequence && firstSequence > 1
                  ? searchBack(
                      end,
                      startMicros,
                      estimateDistance(end, startMicros, distance, scan.laterEvent))
                  : CompletableFuture.completedFuture(end.withNextSequence(sequence));
            });
  }

  /** Reads the event after a gap, which the filter may have hidden, to date the gap. */
  private CompletableFuture<StreamCursor> passEarlierGap(
      StreamCursor end, long startMicros, long firstSequence, long retainedSequence) {
    if (retainedSequence >= end.nextSequence()) {
      return CompletableFuture.completedFuture(end.withNextSequence(firstSequence));
    }
    Scan scan =
        new Scan(stream, StreamFilter.ALL, retainedSequence, retainedSequence + 1, startMicros);
    return followUntil(StreamStart.at(end.withNextSequence(retainedSequence)), scan, scan.result)
        .thenApply(
            sequence ->
                end.withNextSequence(sequence > retainedSequence ? sequence : firstSequence));
  }

  /** Returns the next scan's distance, from the rate of the events since {@code laterEvent}. */
  private static long estimateDistance(
      StreamCursor end, long startMicros, long distance, @Nullable Event laterEvent) {
    long maxDistance = MAX_DISTANCE_FACTOR * distance;
    if (laterEvent == null || laterEvent.sequence() >= end.nextSequence()) {
      return maxDistance;
    }
    double eventsPerMicro =
        (double) (end.nextSequence() - laterEvent.sequence())
            / Math.max(1, end.maxPreviousMicros() - laterEvent.timestampMicros());
    long estimate = (long) (1.25 * eventsPerMicro * (end.maxPreviousMicros() - startMicros));
    return Math.max(MIN_DISTANCE_FACTOR * distance, Math.min(maxDistance, estimate));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The result gets the failure.
  private <T> CompletableFuture<T> followUntil(
      StreamStart start, EventListener listener, CompletableFuture<T> result) {
    Subscription subscription = client.subscribe(stream, start, listener);
    subscription
        .getTermination()
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
            });
    return result.whenComplete((value, failure) -> subscription.close());
  }

  /** Finds the sequence number after the last received event that precedes {@code startMicros}. */
  private static final class Scan implements EventListener {
    final CompletableFuture<Long> result = new CompletableFuture<>();

    /** The end of the last gap, or 0. */
    volatile long gapEndSequence;

    /** The first that does not precede {@code startMicros}. */
    volatile @Nullable Event laterEvent;

    private final StreamId stream;
    private final StreamFilter filter;
    private final long endSequence;
    private final long startMicros;
    private long startSequence;

    Scan(
        StreamId stream,
        StreamFilter filter,
        long firstSequence,
        long endSequence,
        long startMicros) {
      this.filter = filter;
      this.stream = stream;
      this.startSequence = firstSequence;
      this.endSequence = endSequence;
      this.startMicros = startMicros;
    }

    @Override
    public void onEvent(Event event) {
      boolean isEarlier = event.timestampMicros() < startMicros;
      if (isEarlier) {
        startSequence = event.sequence() + 1;
      } else if (laterEvent == null) {
        laterEvent = event;
      }
      if (!isEarlier || startSequence >= endSequence) {
        result.complete(startSequence);
      }
    }

    @Override
    public void onExpired(Event event) {
      onEvent(event);
    }

    @Override
    public void onView(Event event, View view) {
      onEvent(event);
    }

    @Override
    public StreamFilter getFilter() {
      return filter;
    }

    @Override
    public void onExcluded(Event event) {
      onEvent(event);
    }

    @Override
    public void onSkip(long nextSequence) {
      if (nextSequence >= endSequence) {
        result.complete(startSequence);
      }
    }

    /**
     * A shared stream's follower starts before a gap that no earlier event follows, to report it.
     */
    @Override
    public void onGap(long firstMissing, long nextSequence) {
      if (!result.isDone()) {
        gapEndSequence = nextSequence;
      }
      if (stream == StreamId.OUTBOX) {
        startSequence = Math.min(nextSequence, endSequence);
      }
      if (nextSequence >= endSequence) {
        result.complete(startSequence);
      }
    }
  }
}
