package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * When a subscription began, by the agreed time of its first group to answer. A cursor keeps it
 * while another group has no position. Only durations carry over between cells and machines, so a
 * restart asks the same group how long ago that was.
 */
record SubscriptionStart(int group, long epochMicros, long startMicros) {
  /** The groups without a position wait this long for {@code group}, and then report a gap. */
  private static final long TIMEOUT_SECONDS = 5;

  /** {@code first} is the first position of {@code client}, which has the time of its read. */
  static SubscriptionStart create(GroupClient client, StreamCursor first, long subscribedAtNanos) {
    long delayMicros = (BootClock.getNanos() - subscribedAtNanos) / 1000;
    return new SubscriptionStart(
        first.group(),
        client.getEpochMicros(),
        Math.max(0, first.maxPreviousMicros() - delayMicros));
  }

  /**
   * Returns this time by {@link BootClock}, and closes {@code client}. It fails if the group is
   * silent, or has begun another epoch.
   */
  CompletableFuture<Long> locateNanos(GroupClient client, StreamId stream, StreamFilter filter) {
    return new StartLocator(client, stream, filter, 0)
        .locateEnd()
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenApply(
            end -> {
              if (client.getEpochMicros() != epochMicros) {
                throw new IllegalStateException(
                    "group=" + group + " has left epochMicros=" + epochMicros);
              }
              return BootClock.getNanos()
                  - TimeUnit.MICROSECONDS.toNanos(end.maxPreviousMicros() - startMicros);
            })
        .whenComplete((nanos, failure) -> client.close());
  }
}
