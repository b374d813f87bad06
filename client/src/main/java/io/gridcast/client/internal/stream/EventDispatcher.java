package io.gridcast.client.internal.stream;

import io.gridcast.base.BootClock;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.EventListener;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamGapException;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.client.WithdrawalCheck;
import io.gridcast.client.internal.CoreDriver;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.View;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one subscription's calls from the loop's thread to the user's executor, one at a time.
 * When the listener falls behind it pauses the core, which stops the replicas' window.
 */
public final class EventDispatcher implements Subscription, EventListener {
  private static final String LOGGER_NAME = "io.gridcast.client";
  private static final int PAUSE_AT_CALLS = 256;
  private static final int RESUME_AT_CALLS = PAUSE_AT_CALLS / 2;

  /** A busy stream yields the executor's thread after this many calls. */
  private static final int MAX_CALLS_PER_TASK = 32;

  private final CoreDriver driver;
  private final StreamId stream;
  private final EventListener listener;
  private final StreamFilter filter;
  private final StreamStart start;
  private final boolean isAcknowledging;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** Loop thread only. Null unless events are acknowledged. */
  private @Nullable OutboxAcknowledger acknowledger;

  /** Loop thread only. Null before the start. */
  private @Nullable StreamProgress progress;

  /** Null unless the stream is the outbox. */
  private final @Nullable OutboxBinding binding;

  private final Supplier<List<WithdrawalCheck>> checkFactory;

  /** Loop thread only. Those of the current history. */
  private List<WithdrawalCheck> checks = List.of();

  // Guarded by this. No call is made while there is a pendingCheck.
  private @Nullable CompletableFuture<Boolean> pendingCheck;
  private final ArrayDeque<Runnable> calls = new ArrayDeque<>();
  private boolean isScheduled;
  private boolean isPaused;
  private boolean hasEnded;

  public EventDispatcher(
      CoreDriver driver,
      StreamId stream,
      EventListener listener,
      StreamStart start,
      boolean isAcknowledging,
      @Nullable OutboxBinding binding,
      Supplier<List<WithdrawalCheck>> checkFactory) {
    this.checkFactory = checkFactory;
    this.binding = binding;
    this.driver = driver;
    this.stream = stream;
    this.listener = listener;
    this.filter = listener.getFilter();
    if (binding != null && !filter.conditions().isEmpty()) {
      throw new IllegalArgumentException("stream=" + stream + " takes no filter");
    }
    this.start = start;
    this.isAcknowledging = isAcknowledging;
  }

  /** Once this is true, the core unsubscribes before it runs any task that is posted later. */
  public synchronized boolean hasEnded() {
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

  public void endSubscription(@Nullable Throwable cause) {
    CompletableFuture<Boolean> check;
    synchronized (this) {
      if (hasEnded) {
        return;
      }
      hasEnded = true;
      driver.postTask(core -> core.unsubscribe(stream));
      calls.clear();
      calls.add(() -> completeTermination(cause));
      check = pendingCheck;
    }
    if (check != null) {
      check.cancel(false);
    }
    scheduleCalls();
  }

  @Override
  public void onStart(StreamCursor cursor) {
    int historyNumber = beginHistory(cursor);
    StreamCursor tracked = CursorAccess.get().withProgress(cursor, progress);
    addCall(
        () -> {
          updateBinding(cursor, historyNumber);
          listener.onStart(tracked);
        });
  }

  @Override
  public void onHistoryChange(StreamCursor cursor) {
    int historyNumber = beginHistory(cursor);
    StreamCursor tracked = CursorAccess.get().withProgress(cursor, progress);
    addCall(
        () -> {
          reportDiscontinuity(() -> listener.onHistoryChange(tracked));
          updateBinding(cursor, historyNumber);
        });
  }

  @Override
  public void onEvent(Event event) {
    long queuedAtNanos = BootClock.getNanos();
    long queuedAtMicros = driver.getCore().getLatestCellMicros(queuedAtNanos);
    driver.publishClock(queuedAtNanos);
    AtomicBoolean isWithdrawn = new AtomicBoolean();
    for (WithdrawalCheck check : checks) {
      addCall(() -> awaitCheck(check.checkEvent(event), isWithdrawn));
    }
    addEventCall(
        event,
        () -> {
          // The event may have waited behind a slow call, through a pause or the start of an epoch.
          if (isWithdrawn.get()
              || queuedAtMicros + (BootClock.getNanos() - queuedAtNanos) / 1000
                  >= event.expiryMicros()
              || driver.mayHaveExpired(event.timestampMicros(), event.expiryMicros())) {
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
    StreamProgress current = Objects.requireNonNull(progress);
    BranchPosition lastEntry = driver.getCore().getLease().getGroupLog().getLastEntry();
    addCall(
        () -> {
          current.recordGap(nextSequence, lastEntry);
          reportDiscontinuity(() -> listener.onGap(firstMissing, nextSequence));
        });
  }

  @Override
  public void onView(Event event, View view) {
    addEventCall(event, () -> listener.onView(event, view));
  }

  @Override
  public StreamFilter getFilter() {
    return filter;
  }

  @Override
  public void onExcluded(Event event) {
    addEventCall(event, () -> listener.onExcluded(event));
  }

  @Override
  public void onSkip(long nextSequence) {
    addCall(() -> listener.onSkip(nextSequence));
  }

  /** Returns the history's number. */
  private int beginHistory(StreamCursor cursor) {
    progress = new StreamProgress(cursor);
    checks = checkFactory.get();
    if (isAcknowledging) {
      acknowledger = new OutboxAcknowledger(driver.getCore(), Objects.requireNonNull(binding));
      acknowledger.acknowledgeEarlier(cursor);
    }
    return driver.getCore().getHistoryCount();
  }

  private void updateBinding(StreamCursor cursor, int historyNumber) {
    if (binding != null) {
      binding.startAt(cursor, historyNumber);
    }
  }

  private void reportDiscontinuity(Runnable call) {
    try {
      call.run();
    } catch (StreamGapException | HistoryChangedException e) {
      if (!isAcknowledging || start != StreamStart.OLDEST) {
        throw e;
      }
      // This consumer asked for whatever is pending, and an outbox drops no pending event.
      System.getLogger(LOGGER_NAME).log(System.Logger.Level.WARNING, "outbox: " + e.getMessage());
    }
  }

  private void completeTermination(@Nullable Throwable cause) {
    if (cause == null) {
      termination.complete(null);
      return;
    }
    if (termination.getNumberOfDependents() == 0 && !(cause instanceof ClientClosedException)) {
      // Nobody has asked for the termination, so the program would wait for events unawares.
      System.getLogger(LOGGER_NAME)
          .log(System.Logger.Level.ERROR, "the subscription to stream=" + stream + " ended", cause);
    }
    termination.completeExceptionally(cause);
  }

  /** Suspends the calls until the outcome of {@code check} is recorded. No thread waits for it. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback does not throw.
  private void awaitCheck(CompletableFuture<Boolean> check, AtomicBoolean isWithdrawn) {
    boolean isCancelled;
    synchronized (this) {
      pendingCheck = check;
      isCancelled = hasEnded;
    }
    check.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            endSubscription(failure);
          } else if (result) {
            isWithdrawn.set(true);
          }
          synchronized (this) {
            pendingCheck = null;
          }
          scheduleCalls();
        });
    if (isCancelled) {
      check.cancel(false);
    }
  }

  private void addEventCall(Event event, Runnable call) {
    OutboxAcknowledger target = acknowledger;
    StreamProgress current = Objects.requireNonNull(progress);

    addCall(
        () -> {
          current.recordEvent(event);
          if (binding == null) {
            call.run();
          } else {
            binding.runCall(event, call);
          }
          if (target != null) {
            driver.postTask(core -> target.acknowledge(event));
          }
        });
  }

  private void addCall(Runnable call) {
    StreamProgress current = Objects.requireNonNull(progress);
    synchronized (this) {
      if (hasEnded) {
        return;
      }
      calls.addLast(() -> current.runCall(call));
      if (calls.size() >= PAUSE_AT_CALLS) {
        isPaused = true;
        driver.getCore().setPaused(stream, true);
      }
    }
    scheduleCalls();
  }

  private void scheduleCalls() {
    synchronized (this) {
      if (isScheduled || calls.isEmpty() || pendingCheck != null) {
        return;
      }
      isScheduled = true;
    }
    driver.runListener(this::runCalls);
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
    return pendingCheck == null ? calls.pollFirst() : null;
  }
}
