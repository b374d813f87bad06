package io.gridcast.replica.io;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Passes a round's messages from one thread to another at once. Each link's window bounds the input
 * in it, and the limits on each link's queued bytes bound the output.
 */
final class BatchQueue<T> {
  private final Queue<List<T>> batches = new ConcurrentLinkedQueue<>();
  private final Executor handover;
  private List<T> openBatch = new ArrayList<>();

  /** {@code handover} runs the task that makes a batch visible, and then wakes the consumer. */
  BatchQueue(Executor handover) {
    this.handover = handover;
  }

  void addMessage(T message) {
    openBatch.add(message);
  }

  void publishBatch() {
    if (!openBatch.isEmpty()) {
      List<T> batch = openBatch;
      openBatch = new ArrayList<>();
      handover.execute(() -> batches.add(batch));
    }
  }

  /** The consumer's only method. */
  @Nullable List<T> pollBatch() {
    return batches.poll();
  }
}
