package io.gridcast.grid.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Starts submissions in FIFO order, each when its prerequisite is done. It uses a loop, since a
 * chain of futures completes recursively and overflows the stack. It is thread-safe.
 */
final class SubmissionQueue {
  private static final class Entry<T, R> {
    final CompletableFuture<T> prerequisite;
    final Function<T, CompletableFuture<R>> submission;
    final CompletableFuture<CompletableFuture<R>> started = new CompletableFuture<>();

    Entry(CompletableFuture<T> prerequisite, Function<T, CompletableFuture<R>> submission) {
      this.prerequisite = prerequisite;
      this.submission = submission;
    }

    /** Returns the task that passes the submission's future to the caller. */
    Runnable startSubmission() {
      CompletableFuture<R> result = prerequisite.thenCompose(submission);
      return () -> started.complete(result);
    }
  }

  private final Executor callbackExecutor;

  // Guarded by this.
  private final Deque<Entry<?, ?>> entries = new ArrayDeque<>();

  SubmissionQueue(Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
  }

  /** {@code submission} must not block. It is skipped if {@code prerequisite} fails. */
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future reports a failure.
  <T, R> CompletableFuture<R> enqueueSubmission(
      CompletableFuture<T> prerequisite, Function<T, CompletableFuture<R>> submission) {
    Entry<T, R> entry = new Entry<>(prerequisite, submission);
    synchronized (this) {
      entries.add(entry);
    }
    return prerequisite
        .whenComplete((value, failure) -> startReadySubmissions())
        .thenCompose(value -> entry.started)
        .thenCompose(result -> result);
  }

  private void startReadySubmissions() {
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      while (!entries.isEmpty() && entries.element().prerequisite.isDone()) {
        Entry<?, ?> entry = entries.remove();
        if (!entry.prerequisite.isCompletedExceptionally()) {
          completions.add(entry.startSubmission());
        }
      }
    }
    // A caller's callback may wait for another entry, so each runs as its own task, without the
    // lock.
    completions.forEach(callbackExecutor::execute);
  }
}
