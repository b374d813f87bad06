package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.EventListener;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds where a stream ended when a subscription began. {@link StreamStart#NOW} is its end at the
 * group's first answer, which follows the events that an outage had held back.
 *
 * @param subscribedAtNanos the time of the subscription, by {@link BootClock}
 */
record StartLocator(GroupClient client, StreamId stream, long subscribedAtNanos) {
  /** The end's time is that of its read, so the reply's latency would admit earlier events. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int DISTANCE_FACTOR = 32;

  /** The client must not follow {@code stream} until the returned future is complete. */
  CompletableFuture<StreamCursor> locateStart() {
    CompletableFuture<StreamCursor> end = new CompletableFuture<>();
    EventListener listener =
        new EventListener() {
          @Override
          public void onStart(StreamCursor start) {
            end.complete(start);
          }

          @Override
          public void onEvent(Event event) {}
        };
    return followUntil(StreamStart.NOW, listener, end).thenCompose(this::searchFromEnd);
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
    Scan scan = new Scan(stream, firstSequence, end.nextSequence(), startMicros);
    return followUntil(StreamStart.at(end.withNextSequence(firstSequence)), scan, scan.result)
        .thenCompose(
            sequence ->
                sequence == firstSequence && firstSequence > 1 && !scan.hasGap
                    ? searchBack(end, startMicros, distance * DISTANCE_FACTOR)
                    : CompletableFuture.completedFuture(end.withNextSequence(sequence)));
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

  /** Finds the sequence number after the last event that precedes {@code startMicros}. */
  private static final class Scan implements EventListener {
    final CompletableFuture<Long> result = new CompletableFuture<>();
    volatile boolean hasGap;

    private final StreamId stream;
    private final long endSequence;
    private final long startMicros;
    private long startSequence;

    Scan(StreamId stream, long firstSequence, long endSequence, long startMicros) {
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

    /**
     * A shared stream's follower starts before a gap that no earlier event follows, to report it.
     */
    @Override
    public void onGap(long firstMissing, long nextSequence) {
      hasGap |= !result.isDone();
      if (stream == StreamId.OUTBOX) {
        startSequence = Math.min(nextSequence, endSequence);
      }
      if (nextSequence >= endSequence) {
        result.complete(startSequence);
      }
    }
  }
}
