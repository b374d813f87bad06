package io.gridcast.storage.transfer;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/** Carries calls and task results from other threads to the transfer thread. */
final class Mailbox {
  private final Queue<LongConsumer> actions = new ConcurrentLinkedQueue<>();
  private final Runnable wakeTransfer;

  Mailbox(Runnable wakeTransfer) {
    this.wakeTransfer = wakeTransfer;
  }

  /** Runs {@code action} in the transfer thread's next poll, with the time of that poll. */
  void postAction(LongConsumer action) {
    actions.add(action);
    wakeTransfer.run();
  }

  void runActions(long nowNanos) {
    for (LongConsumer action = actions.poll(); action != null; action = actions.poll()) {
      action.accept(nowNanos);
    }
  }
}
