package io.gridcast.replica.process.training;

import io.gridcast.base.BootClock;
import io.gridcast.replica.process.worker.DaemonThreads;
import java.time.Duration;

/**
 * Has a new process compile the code that reads requests, votes, proposes and replies, which a
 * joiner does not run. See journal/warm-successors.md.
 */
public final class WarmUp {
  /** A method is compiled after 128 to 256 calls, and a quarter of the requests are proposed. */
  static final int REQUEST_COUNT = 512;

  private final long deadlineNanos;
  private volatile boolean hasEnded;
  private int answeredCount;

  /** It ends at {@code deadlineNanos} of {@link BootClock}, however far it has come. */
  WarmUp(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Starts a warm-up of at most {@code maxDuration} on its own thread, which calls {@code onEnd}.
   */
  public static WarmUp start(Duration maxDuration, Runnable onEnd) {
    WarmUp warmUp = new WarmUp(BootClock.getNanos() + maxDuration.toNanos());
    if (warmUp.isRunning()) {
      DaemonThreads.startThread(
          "warm-up",
          () -> {
            warmUp.runWorkload();
            onEnd.run();
          });
    }
    return warmUp;
  }

  void runWorkload() {
    try {
      SyntheticShard shard = new SyntheticShard();
      while (answeredCount < REQUEST_COUNT && isRunning()) {
        answeredCount += shard.orderRequests();
      }
    } catch (RuntimeException e) {
      System.err.println("replica: continuing without a warm-up: " + e);
    } finally {
      hasEnded = true;
    }
  }

  /** Thread-safe. */
  public boolean isRunning() {
    return !hasEnded && BootClock.getNanos() < deadlineNanos;
  }

  int getAnsweredCount() {
    return answeredCount;
  }
}
