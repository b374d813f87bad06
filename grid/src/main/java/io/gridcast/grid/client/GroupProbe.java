package io.gridcast.grid.client;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tests by an ordered read whether a group commits, which its links and lease do not show: those
 * outlast silent members, a paused move and a revocation. All connections of a {@link FleetClient}
 * to one group share it, so an idle group gets at most one read a second. It is thread-safe.
 */
final class GroupProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** 150 consoles that follow the alarms of 300 groups would otherwise triple the fleet's load. */
  private static final int MAX_IDLE_READS_PER_SECOND = 10;

  /** A replica holds a ping for up to 1 s. The read that follows has the rest of the 2 s. */
  private static final long PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** It is below the 2 s of silence that precede a report, so no earlier event ends an outage. */
  private static final long MAX_EVENT_AGE_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** Two polls, so that it lasts from one of a receiving subscription to its next. */
  private static final long RECEPTION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * Reachability.POLL_INTERVAL_MILLIS);

  /** Bounds the delay that a hostile member's endless stream frames can add to a report. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier clock;
  private final IntSupplier probeCount;

  // Guarded by this.
  private CompletableFuture<Void> lastRead = CompletableFuture.completedFuture(null);
  private long nextReadNanos = Long.MIN_VALUE;
  private long unansweredSinceNanos = Long.MAX_VALUE;
  private long answeredAtNanos = Long.MIN_VALUE;
  private long drainedAtNanos = Long.MIN_VALUE;
  private long overdueAtNanos = Long.MIN_VALUE;

  /** {@code probeCount} is the number of groups that the {@link FleetClient} probes. */
  GroupProbe(LongSupplier clock, IntSupplier probeCount) {
    this.clock = clock;
    this.probeCount = probeCount;
  }

  /** Counts only a recent event as activity, since 3 members serve a backlog without a quorum. */
  void recordEvent(GroupClient client, Event event) {
    long timestampMicros = event.timestampMicros();
    if (!client.mayHaveExpired(timestampMicros, timestampMicros + MAX_EVENT_AGE_MICROS)) {
      recordActivity();
    }
  }

  /** Records that the group has just committed. */
  synchronized void recordActivity() {
    answeredAtNanos = clock.getAsLong();
    nextReadNanos = answeredAtNanos + INTERVAL_NANOS;
    unansweredSinceNanos = Long.MAX_VALUE;
    if (lastRead.isCompletedExceptionally()) { // A busy stream defers the next read for good.
      lastRead = CompletableFuture.completedFuture(null);
    }
  }

  /** Returns the read that tests the group of {@code client}. */
  static Supplier<CompletableFuture<?>> createRead(GroupClient client) {
    return () -> client.readNextSequence(StreamId.OUTBOX, SendOptions.DEFAULT);
  }

  /**
   * Like {@link #pollRead}, but a group that has answered waits for its share of the reads.
   * Meanwhile it polls {@code shardSilenceNanos}, and is read at once if its shard is silent. A
   * group that {@code isMoving} does not wait, since its shard answers pings during its pause.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The probe records the outcome.
  synchronized void pollIdleRead(
      Supplier<CompletableFuture<?>> read, boolean isMoving, LongSupplier shardSilenceNanos) {
    long nowNanos = clock.getAsLong();
    long delayNanos =
        Math.max(
            0, INTERVAL_NANOS * probeCount.getAsInt() / MAX_IDLE_READS_PER_SECOND - INTERVAL_NANOS);
    if (isMoving
        || unansweredSinceNanos != Long.MAX_VALUE
        || nowNanos - delayNanos >= nextReadNanos) {
      pollRead(read);
    } else if (nowNanos >= nextReadNanos
        && shardSilenceNanos.getAsLong() >= PING_TIMEOUT_NANOS
        && nowNanos - PING_TIMEOUT_NANOS >= nextReadNanos - INTERVAL_NANOS) {
      unansweredSinceNanos = nowNanos - PING_TIMEOUT_NANOS;
      pollRead(read);
    }
  }

  /** Sends a read if one is due, and returns the outcome of the last one. */
  synchronized CompletableFuture<Void> pollRead(Supplier<CompletableFuture<?>> read) {
    long nowNanos = clock.getAsLong();
    if (nowNanos < nextReadNanos) {
      return lastRead.copy();
    }
    unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
    if (lastRead.isDone()) {
      nextReadNanos = nowNanos + INTERVAL_NANOS;
      lastRead = read.get().handle((sequence, failure) -> handleOutcome(failure, nowNanos));
    }
    return lastRead.copy();
  }

  /**
   * Returns whether the group has answered after {@code sinceNanos}. If not, it sends a read that
   * is due, without waiting for its share of the reads.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The probe records the outcome.
  synchronized boolean pollAnswer(long sinceNanos, Supplier<CompletableFuture<?>> read) {
    if (answeredAtNanos <= sinceNanos) {
      pollRead(read);
    }
    return answeredAtNanos > sinceNanos;
  }

  /** Records the state of one of the connections, which share their links. */
  synchronized void recordLinkState(boolean isReceivingEvents, boolean hasOverdueRequest) {
    long nowNanos = clock.getAsLong();
    drainedAtNanos = isReceivingEvents ? nowNanos + RECEPTION_NANOS : drainedAtNanos;
    overdueAtNanos = hasOverdueRequest ? nowNanos : overdueAtNanos;
  }

  /**
   * Returns whether the reads have had no answer for the grace period, and none can be waiting
   * behind events: the links have drained, or the members have said that they have none.
   */
  synchronized boolean isSilent() {
    long silenceNanos = getSilenceNanos();
    return silenceNanos >= Reachability.GRACE_NANOS
        && (clock.getAsLong() >= drainedAtNanos
            || overdueAtNanos > unansweredSinceNanos
            || silenceNanos >= MAX_SILENCE_NANOS);
  }

  /** Returns for how long the reads have had no answer. */
  synchronized long getSilenceNanos() {
    return unansweredSinceNanos == Long.MAX_VALUE ? 0 : clock.getAsLong() - unansweredSinceNanos;
  }

  private synchronized @Nullable Void handleOutcome(@Nullable Throwable failure, long sentNanos) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause == null || cause instanceof RejectedException) { // A rejection is committed too.
      if (clock.getAsLong() - sentNanos < Reachability.GRACE_NANOS) {
        recordActivity();
      } else { // It may have committed before an outage, and waited behind a backlog since.
        answeredAtNanos = Math.max(answeredAtNanos, sentNanos);
        unansweredSinceNanos = Long.MAX_VALUE;
      }
    } else if (cause instanceof ClientClosedException) {
      unansweredSinceNanos = Long.MAX_VALUE; // It says nothing about the group.
    } else {
      throw new CompletionException(cause);
    }
    return null;
  }
}
