package io.gridcast.provisioning.bundle;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntPredicate;

/** Ends calls early on a machine that is offline, but not on a slow link or with many groups. */
final class GroupCalls {
  private GroupCalls() {}

  /**
   * Returns once all {@code results}, which are by group, are done. From {@code connectTimeout} on,
   * it fails the pending ones with {@link TimeoutException} after half that time in which none
   * completed, unless one of their groups is connected.
   */
  static void failDisconnectedCalls(
      Map<Integer, ? extends CompletableFuture<?>> results,
      IntPredicate isConnected,
      Duration connectTimeout) {
    int[] pendingGroups = listPendingGroups(results);
    int previousCount;
    int waitCount = 0;
    do {
      previousCount = pendingGroups.length;
      CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new))
          .exceptionally(failure -> null)
          .completeOnTimeout(null, connectTimeout.toNanos() / 2, TimeUnit.NANOSECONDS)
          .join();
      pendingGroups = listPendingGroups(results);
    } while (++waitCount < 2
        || pendingGroups.length < previousCount
        || Arrays.stream(pendingGroups).anyMatch(isConnected));
    TimeoutException timeout =
        new TimeoutException("no member was connected after " + connectTimeout.toMillis() + " ms");
    results.values().forEach(result -> result.completeExceptionally(timeout));
  }

  private static int[] listPendingGroups(Map<Integer, ? extends CompletableFuture<?>> results) {
    return results.entrySet().stream()
        .filter(result -> !result.getValue().isDone())
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }
}
