package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.StreamId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests by an ordered read whether a group commits, which its links and lease do not show: those
 * outlast silent members, a paused move and a revocation. All connections of a {@link FleetClient}
 * to one group share it, so an idle group gets one read a second. It is thread-safe.
 */
final class GroupProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // Guarded by this.
  private CompletableFuture<Void> lastRead = CompletableFuture.completedFuture(null);
  private long nextReadNanos = Long.MIN_VALUE;
  private long unansweredSinceNanos = Long.MAX_VALUE;

  /** Records that the group has answered, or delivered an event. */
  synchronized void recordActivity() {
    nextReadNanos = BootClock.getNanos() + INTERVAL_NANOS;
    unansweredSinceNanos = Long.MAX_VALUE;
    if (lastRead.isCompletedExceptionally()) { // A busy stream defers the next read for good.
      lastRead = CompletableFuture.completedFuture(null);
    }
  }

  /** Sends a read if one is due, and returns the outcome of the last one. */
  synchronized CompletableFuture<Void> pollRead(GroupClient client) {
    long nowNanos = BootClock.getNanos();
    if (nowNanos < nextReadNanos) {
      return lastRead.copy();
    }
    unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
    if (lastRead.isDone()) {
      nextReadNanos = nowNanos + INTERVAL_NANOS;
      lastRead =
          client
              .readNextSequence(StreamId.OUTBOX, SendOptions.DEFAULT)
              .handle((sequence, failure) -> handleOutcome(failure));
    }
    return lastRead.copy();
  }

  /** Returns for how long the reads have had no answer. */
  synchronized long getSilenceNanos() {
    return unansweredSinceNanos == Long.MAX_VALUE ? 0 : BootClock.getNanos() - unansweredSinceNanos;
  }

  private synchronized @Nullable Void handleOutcome(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause == null || cause instanceof RejectedException) { // A rejection is committed too.
      recordActivity();
    } else if (cause instanceof ClientClosedException) {
      unansweredSinceNanos = Long.MAX_VALUE; // It says nothing about the group.
    } else {
      throw new CompletionException(cause);
    }
    return null;
  }
}
