package io.gridcast.client.internal.request;

import io.gridcast.client.GridcastException;
import io.gridcast.client.Result;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/** Defers listener calls until the core's state is consistent, so a listener may call the core. */
public final class Completions {
  private final MessageBudget budget;
  private final BiConsumer<PendingMessage, Boolean> observer;
  private final ArrayDeque<Runnable> calls = new ArrayDeque<>();

  /** {@code observer} gets each message before its listener, and whether it has a result. */
  public Completions(MessageBudget budget, BiConsumer<PendingMessage, Boolean> observer) {
    this.budget = budget;
    this.observer = observer;
  }

  public void completeMessage(PendingMessage message, Result result) {
    if (markCompleted(message)) {
      calls.addLast(
          () -> {
            observer.accept(message, true);
            message.listener.onResult(result);
          });
    }
  }

  public void failMessage(PendingMessage message, GridcastException failure) {
    if (markCompleted(message)) {
      calls.addLast(
          () -> {
            observer.accept(message, false);
            message.listener.onFailure(failure);
          });
    }
  }

  public void addCall(Runnable call) {
    calls.addLast(call);
  }

  public boolean isEmpty() {
    return calls.isEmpty();
  }

  /**
   * Runs the calls that are queued now; a listener that resubmits a refused message cannot loop.
   */
  public void runCalls() {
    for (int count = calls.size(); count > 0; count--) {
      calls.removeFirst().run();
    }
  }

  private boolean markCompleted(PendingMessage message) {
    if (message.isCompleted) {
      return false;
    }
    message.isCompleted = true;
    budget.release(message.operation);
    return true;
  }
}
