package io.gridcast.hostile;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.storage.transfer.PieceResponse;
import io.gridcast.storage.transfer.TransferHandler;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Applies the order to the transfer thread's links. */
final class HostileTransfer implements Interceptor.Filter {
  /** No event reaches this thread when a partition ends, so it polls for that. */
  private static final long ORDER_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Supplier<AttackOrder> orderSource;
  private final IntSupplier slotSource;
  private final ActionCounters counters;
  private final Interceptor interceptor;
  private final DelayQueue delayQueue = new DelayQueue();
  private AttackOrder order = AttackOrder.NONE;
  private SplittableRandom random = new SplittableRandom(0);
  private boolean isFirstAttacker;
  private long pollNanos;

  HostileTransfer(
      Supplier<AttackOrder> orderSource, IntSupplier slotSource, ActionCounters counters) {
    this.orderSource = orderSource;
    this.slotSource = slotSource;
    this.counters = counters;
    this.interceptor = new Interceptor(this, counters);
  }

  Network wrapNetwork(Network network) {
    return interceptor.wrapNetwork(network);
  }

  TransferHandler wrapHandler(TransferHandler handler) {
    LinkListener listener = interceptor.wrapListener(handler);
    return new TransferHandler() {
      @Override
      public void onOpen(Link link, long nowNanos) {
        listener.onOpen(link, nowNanos);
      }

      @Override
      public void onFrame(Link link, byte[] frame, long nowNanos) {
        listener.onFrame(link, frame, nowNanos);
      }

      @Override
      public void onClose(Link link, long nowNanos) {
        listener.onClose(link, nowNanos);
      }

      @Override
      public long poll(long nowNanos) {
        followOrder(nowNanos);
        long deadlineNanos = Math.min(handler.poll(nowNanos), delayQueue.runActions(nowNanos));
        return order.partitioned()
            ? Math.min(deadlineNanos, nowNanos + ORDER_CHECK_NANOS)
            : deadlineNanos;
      }
    };
  }

  @Override
  public boolean isTransparent() {
    return order.attacks().isEmpty();
  }

  @Override
  public boolean allowInput(Connection connection, byte[] frame, long nowNanos) {
    return true;
  }

  @Override
  public void handleOutput(Connection connection, byte[] original) {
    if (order.attacks().isEmpty() || connection.slot >= 0) { // A hostile joiner wants its state.
      interceptor.transmitFrame(connection, original);
      return;
    }
    connection.isTampered = true;
    long frameIndex = connection.sentFrameCount++;
    byte[] frame = alterResponse(original, frameIndex);
    if (Arrays.equals(frame, original) && applyKind(AttackKind.SILENT)) {
      return;
    }
    long dueNanos = Math.max(pollNanos, connection.lastDueNanos);
    if (applyKind(AttackKind.SLOW_STATE)) {
      dueNanos += SlowState.getIntervalNanos(frameIndex, isFirstAttacker);
    }
    for (Attack attack : order.attacks()) {
      if (attack.kind() == AttackKind.SLOW && applyKind(AttackKind.SLOW)) {
        dueNanos = Math.max(dueNanos, pollNanos + FixedDelay.getDelayNanos(attack));
      }
    }
    connection.lastDueNanos = dueNanos;
    delayQueue.addAction(
        dueNanos, frame.length, () -> interceptor.transmitFrame(connection, frame));
  }

  private byte[] alterResponse(byte[] frame, long frameIndex) {
    if (applyKind(AttackKind.CORRUPT_STATE)) {
      return CorruptState.corruptResponse(frame, frameIndex, isFirstAttacker);
    }
    if (applyKind(AttackKind.GARBAGE)) {
      return Corruption.mangleFrame(frame, random);
    }
    return applyKind(AttackKind.FALSE_ACK)
        ? Arrays.copyOf(frame, PieceResponse.HEADER_BYTES)
        : frame;
  }

  /** Returns whether {@code kind} is ordered, and if so counts an action. */
  private boolean applyKind(AttackKind kind) {
    if (order.hasKind(kind)) {
      counters.countAction(kind);
    }
    return order.hasKind(kind);
  }

  private void followOrder(long nowNanos) {
    pollNanos = nowNanos;
    AttackOrder newOrder = orderSource.get();
    if (!newOrder.equals(order)) {
      order = newOrder;
      int slot = slotSource.getAsInt();
      isFirstAttacker = Coalition.fromOrder(order, slot).isFirst(slot);
      random = new SplittableRandom(order.seed() + slot);
      interceptor.followOrder(order, nowNanos);
    }
  }
}
