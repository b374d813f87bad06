package io.gridcast.client;

import io.gridcast.protocol.Event;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a library on top of {@link GroupClient} have an outbox event delivered as expired, if its
 * application has withdrawn it. Each serves one subscription in one history.
 */
public interface WithdrawalCheck {
  /**
   * Returns whether {@code event} is withdrawn. It runs on the listener's thread directly before
   * the event's call, and must not block. No call is made until the future completes. Its failure
   * ends the subscription, and the end of the subscription cancels it.
   */
  CompletableFuture<Boolean> checkEvent(Event event);
}
