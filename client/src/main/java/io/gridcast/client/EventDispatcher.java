package io.gridcast.client;

import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.BootClock;
import io.gridcast.wormhole.api.View;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries one subscription's calls from the loop's thread to the user's executor, one at a time.
 * When the listener falls behind it pauses the core, which stops the replicas' window.
 */
final class EventDispatcher implements Subscription, EventListener {
  private static final int PAUSE_AT_CALLS = 256;
  private static final int RESUME_AT_CALLS = PAUSE_AT_CALLS / 2;

  /** A busy stream yields the executor's thread after this many calls. */
  private static final int MAX_CALLS_PER_TASK = 32;

  private final CoreDriver driver;
  private final StreamId stream;
  private final EventListener listener;
  private final @Nullable OutboxAcknowledger acknowledger;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  // Guarded by this.
  private final ArrayDeque<Runnable> calls = new ArrayDeque<>();
  private boolean isScheduled;
  private boolean isPaused;
  private boolean hasEnded;

  EventDispatcher(
      CoreDriver driver,
      StreamId stream,
      EventListener listener,
      @Nullable OutboxAcknowledger acknowledger) {
    this.driver = driver;
    this.stream = stream;
    this.listener = listener;
    this.acknowledger = acknowledger;
  }

  /** Once this is true, the core unsubscribes before it runs any task that is posted later. */
  synchronized boolean hasEnded() {
    return hasEnded;
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public void close() {
    endSubscription(null);
  }

  void endSubscription(@Nullable Throwable cause) {
    synchronized (this) {
      if (hasEnded) {
        return;
      }
      hasEnded = true;
      driver.postTask(core -> core.unsubscribe(stream));
      calls.clear();
      calls.add(
          cause == null
              ? () -> termination.complete(null)
              : () -> termination.completeExceptionally(cause));
    }
    scheduleCalls();
  }

  @Override
  public void onStart(long nextSequence) {
    addCall(() -> listener.onStart(nextSequence));
  }

  @Override
  public void onEvent(Event event) {
    long queuedAtNanos = BootClock.getNanos();
    long queuedAtMicros = driver.getCore().getLatestCellMicros(queuedAtNanos);
    addEventCall(
        event,
        () -> {
          // The event may have waited behind a slow call.
          if (queuedAtMicros + (BootClock.getNanos() - queuedAtNanos) / 1000
              >= event.expiryMicros()) {
            listener.onExpired(event);
          } else {
            listener.onEvent(event);
          }
        });
  }

  @Override
  public void onExpired(Event event) {
    addEventCall(event, () -> listener.onExpired(event));
  }

  @Override
  public void onGap(long firstMissing, long nextSequence) {
    addCall(() -> listener.onGap(firstMissing, nextSequence));
  }

  @Override
  public void onView(Event event, View view) {
    addEventCall(event, () -> listener.onView(event, view));
  }

  private void addEventCall(Event event, Runnable call) {
    OutboxAcknowledger target = acknowledger;
    addCall(
        () -> {
          call.run();
          if (target != null) {
            driver.postTask(core -> target.acknowledge(event.sequence()));
          }
        });
  }

  private void addCall(Runnable call) {
    synchronized (this) {
      if (hasEnded) {
        return;
      }
      calls.addLast(call);
      if (calls.size() >= PAUSE_AT_CALLS) {
        isPaused = true;
        driver.getCore().setPaused(stream, true);
      }
    }
    scheduleCalls();
  }

  private void scheduleCalls() {
    synchronized (this) {
      if (isScheduled || calls.isEmpty()) {
        return;
      }
      isScheduled = true;
    }
    driver.runCallback(this::runCalls);
  }

  private void runCalls() {
    for (int count = 0; count < MAX_CALLS_PER_TASK; count++) {
      Runnable call = takeCall();
      if (call == null) {
        break;
      }
      try {
        call.run();
      } catch (Throwable e) { // The user's failure ends this subscription and nothing else.
        endSubscription(e);
      }
    }
    synchronized (this) {
      isScheduled = false;
    }
    scheduleCalls();
  }

  private synchronized @Nullable Runnable takeCall() {
    if (isPaused && !hasEnded && calls.size() <= RESUME_AT_CALLS) {
      isPaused = false;
      driver.postTask(core -> core.setPaused(stream, false));
    }
    return calls.pollFirst();
  }
}
