package io.gridcast.simulator.runtime;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code under the scheduler. It has a thread, but that thread runs only while {@link
 * #resume} waits for it, so a run stays deterministic.
 */
public final class Coroutine {
  /** Unwinds the body. An application's caller catches every throwable but this kind. */
  private static final class Cancellation extends VirtualMachineError {
    private static final long serialVersionUID = 1;
  }

  private final Semaphore resumed = new Semaphore(0);
  private final Semaphore suspended = new Semaphore(0);
  private boolean isCancelled;
  private boolean isFinished;
  private @Nullable Throwable failure;

  public Coroutine(String name, Runnable body) {
    Thread thread = new Thread(() -> runBody(body), name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Runs the body until it suspends itself or ends. */
  public void resume() {
    if (!isFinished) {
      resumed.release();
      suspended.acquireUninterruptibly();
      if (failure != null) {
        throw new IllegalStateException("the coroutine threw " + failure, failure);
      }
    }
  }

  /** Only the body calls this. */
  public void suspend() {
    suspended.release();
    awaitResumption();
  }

  /** Ends the body and its thread. The body must not call this. */
  public void cancel() {
    isCancelled = true;
    resume();
  }

  private void runBody(Runnable body) {
    try {
      awaitResumption();
      body.run();
    } catch (Throwable e) {
      failure = e instanceof Cancellation ? null : e;
    }
    isFinished = true;
    suspended.release();
  }

  private void awaitResumption() {
    resumed.acquireUninterruptibly();
    if (isCancelled) {
      throw new Cancellation();
    }
  }
}
