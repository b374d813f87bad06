package io.gridcast.grid.client;

import io.gridcast.wormhole.api.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Pings each shard once a second, through one of its groups. A shard is identified by its members,
 * whose keys no other shard has. It is thread-safe.
 */
final class ShardProbes {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The members of a replaced view are no longer polled. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier clock;

  // Guarded by this.
  private final Map<List<Member>, Shard> shards = new HashMap<>();

  private static final class Shard {
    long polledAtNanos;
    long nextPingNanos = Long.MIN_VALUE;
    long unansweredSinceNanos = Long.MAX_VALUE;
  }

  /** The pings of one connection to one group. */
  final class Sender {
    private final Supplier<CompletableFuture<?>> ping;
    private CompletableFuture<?> lastPing = CompletableFuture.completedFuture(null);

    private Sender(Supplier<CompletableFuture<?>> ping) {
      this.ping = ping;
    }

    /** Sends a ping if one is due, and returns for how long {@code members} have answered none. */
    long pollSilenceNanos(List<Member> members) {
      synchronized (ShardProbes.this) {
        long nowNanos = clock.getAsLong();
        Shard shard = getShard(members, nowNanos);
        // An unanswered ping leaves the next to another group, since only this one may be blocked.
        if (nowNanos >= shard.nextPingNanos && lastPing.isDone()) {
          shard.nextPingNanos = nowNanos + INTERVAL_NANOS;
          shard.unansweredSinceNanos = Math.min(shard.unansweredSinceNanos, nowNanos);
          lastPing = ping.get().thenRun(() -> recordAnswer(shard));
        }
        return nowNanos - Math.min(nowNanos, shard.unansweredSinceNanos);
      }
    }
  }

  ShardProbes(LongSupplier clock) {
    this.clock = clock;
  }

  Sender createSender(Supplier<CompletableFuture<?>> ping) {
    return new Sender(ping);
  }

  private Shard getShard(List<Member> members, long nowNanos) {
    if (!shards.containsKey(members)) {
      shards.values().removeIf(other -> nowNanos - other.polledAtNanos > MAX_IDLE_NANOS);
    }
    Shard shard = shards.computeIfAbsent(members, unused -> new Shard());
    shard.polledAtNanos = nowNanos;
    return shard;
  }

  private synchronized void recordAnswer(Shard shard) {
    shard.unansweredSinceNanos = Long.MAX_VALUE;
  }
}
