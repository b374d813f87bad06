package io.gridcast.client;

import java.util.concurrent.CompletableFuture;

/** A running subscription of a {@link GroupClient}. It is thread-safe. */
public interface Subscription extends AutoCloseable {
  /**
   * Returns a future that completes after the listener's last call. It completes normally after
   * {@link #close}, and otherwise with the cause: a {@link SubscriptionDeniedException}, an {@link
   * InvalidCursorException}, a {@link ClientClosedException}, or what the listener threw.
   */
  CompletableFuture<Void> getTermination();

  /** Ends the subscription, without waiting for a call that is in progress. */
  @Override
  void close();
}
