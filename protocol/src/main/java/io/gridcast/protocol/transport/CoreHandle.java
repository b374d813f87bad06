package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Schedules the polls of one core on an {@link EventLoop}. Its public methods are thread-safe. */
public final class CoreHandle extends DeadlineHeap.Timer implements AutoCloseable {
  private final EventLoop loop;
  private final AtomicBoolean wakeQueued = new AtomicBoolean();
  private @Nullable Pollable core;
  private boolean pollRequested;

  CoreHandle(EventLoop loop) {
    this.loop = loop;
  }

  /** Polls {@code core} now, after each round with events for it, and at its deadlines. */
  public void start(Pollable core) {
    loop.dispatch(
        () -> {
          this.core = core;
          requestPoll();
        });
  }

  /** Has the core polled soon. Calls that precede the poll are coalesced. */
  public void wake() {
    if (loop.isLoopThread()) {
      requestPoll();
    } else if (wakeQueued.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            wakeQueued.set(false);
            requestPoll();
          });
    }
  }

  /** Like {@link #wake}, but another thread's call does not end a pause of the loop. */
  public void wakeAfterPause() {
    if (loop.isLoopThread()) {
      requestPoll();
    } else {
      loop.executeAfterPause(this::requestPoll);
    }
  }

  /** Stops polling the core. */
  @Override
  public void close() {
    loop.dispatch(
        () -> {
          core = null;
          setDeadline(Long.MAX_VALUE);
        });
  }

  public EventLoop getLoop() {
    return loop;
  }

  void requestPoll() {
    if (!pollRequested) {
      pollRequested = true;
      loop.enqueuePoll(this);
    }
  }

  void poll() {
    pollRequested = false;
    if (core != null) {
      long nextDeadlineNanos = core.poll(BootClock.getNanos());
      setDeadline(core == null ? Long.MAX_VALUE : nextDeadlineNanos); // The poll may close it.
    }
  }

  private void setDeadline(long deadlineNanos) {
    loop.getTimers().setDeadline(this, deadlineNanos);
  }
}
