package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A wait of an event loop during which most channels' input gathers, and wakes no thread. */
final class LoopPause {
  /** Opened at the first use, since most loops never pause. */
  private @Nullable Selector selector;

  /** The same selector, while the loop waits on it. */
  private volatile @Nullable Selector awaitedSelector;

  private long endNanos = Long.MIN_VALUE;

  void setEnd(long endNanos) {
    this.endNanos = endNanos;
  }

  boolean isActive(long nowNanos) {
    return nowNanos < endNanos;
  }

  void addEndingChannel(SelectableChannel channel) throws IOException {
    channel.register(getSelector(), SelectionKey.OP_READ);
  }

  /** Waits for the end time, for input on an ending channel, or until {@code hasTasks}. */
  void awaitEnd(BooleanSupplier hasTasks) throws IOException {
    Selector current = getSelector();
    awaitedSelector = current;
    long nowNanos = BootClock.getNanos();
    while (isActive(nowNanos)
        && !hasTasks.getAsBoolean()
        && current.select(key -> {}, EventLoop.toTimeoutMillis(endNanos - nowNanos)) == 0) {
      nowNanos = BootClock.getNanos();
    }
    awaitedSelector = null;
    endNanos = Long.MIN_VALUE;
  }

  /**
   * Has a waiting loop check for tasks. Returns false if the loop is not in a pause. Thread-safe.
   */
  boolean tryWake() {
    Selector current = awaitedSelector;
    if (current != null) {
      current.wakeup();
    }
    return current != null;
  }

  void close() {
    if (selector != null) {
      Sockets.closeQuietly(selector);
    }
  }

  private Selector getSelector() throws IOException {
    if (selector == null) {
      selector = Selector.open();
    }
    return selector;
  }
}
