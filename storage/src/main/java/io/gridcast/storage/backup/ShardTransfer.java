package io.gridcast.storage.backup;

import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.storage.transfer.ShardConnection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Copies the states of one shard's groups. It repeats each group's order, since members forget a
 * transfer when they restart or hear nothing of it.
 */
public abstract class ShardTransfer {
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long PROGRESS_TIMEOUT_SECONDS = 120;

  public final ShardConnection connection;
  private final TransferPort port;
  private final Map<Integer, SentOrder> sentOrders = new TreeMap<>();
  private long pollNanos;
  private long progressNanos;
  private String lastFailure = "";

  /** The bytes that are complete, of a total that is 0 while it is unknown. */
  public record Progress(long completeBytes, long totalBytes) {}

  private static final class SentOrder {
    final TransferOrder order;
    final long sentNanos;
    boolean isAnswered;

    SentOrder(TransferOrder order, long sentNanos) {
      this.order = order;
      this.sentNanos = sentNanos;
    }
  }

  public ShardTransfer(ShardConnection connection, TransferPort port, long nowNanos) {
    this.connection = connection;
    this.port = port;
    progressNanos = nowNanos;
  }

  public abstract boolean isComplete();

  public abstract Progress getProgress();

  /** Returns when to poll again, or throws {@link TransferException}. */
  public final long poll(long nowNanos) {
    pollNanos = nowNanos;
    long deadlineNanos = connection.poll(nowNanos);
    advanceGroups(nowNanos);
    if (getIdleNanos() > TimeUnit.SECONDS.toNanos(PROGRESS_TIMEOUT_SECONDS)) {
      throw new TransferException(
          "groups=%s made no progress in %s s; check `gridcast status` and that the transfer ports are reachable, and repeat the command%s"
              .formatted(sentOrders.keySet(), PROGRESS_TIMEOUT_SECONDS, lastFailure));
    }
    return deadlineNanos;
  }

  protected abstract void advanceGroups(long nowNanos);

  public final void recordProgress() {
    progressNanos = pollNanos;
  }

  final long getIdleNanos() {
    return pollNanos - progressNanos;
  }

  /** Sends {@code order} if it is new or due again, and the group has answered the previous one. */
  public final void repeatOrder(
      int group, TransferOrder order, Consumer<TransferPort.Reply> listener) {
    sendOrder(group, order, answer -> handleAnswer(group, answer, listener));
  }

  /** Lets the next {@link #repeatOrder} send at once, if the last order is answered. */
  public final void expireOrder(int group) {
    sentOrders.computeIfPresent(group, (unused, sent) -> sent.isAnswered ? null : sent);
  }

  /** Runs {@code listener} on any answer, since members also end a transfer that is not renewed. */
  final void endTransfer(int group, long transferId, Runnable listener) {
    sendOrder(
        group,
        new TransferOrder(TransferOrder.Step.END, transferId, null),
        answer -> listener.run());
  }

  private void sendOrder(int group, TransferOrder order, Consumer<TransferPort.Answer> listener) {
    SentOrder last = sentOrders.get(group);
    if (last != null
        && (!last.isAnswered
            || (last.order.equals(order) && pollNanos - last.sentNanos < REPEAT_NANOS))) {
      return;
    }
    SentOrder sent = new SentOrder(order, pollNanos);
    sentOrders.put(group, sent);
    port.submitOrder(
        group,
        order,
        answer ->
            connection.postAction(
                () -> {
                  sent.isAnswered = true;
                  listener.accept(answer);
                }));
  }

  private void handleAnswer(
      int group, TransferPort.Answer answer, Consumer<TransferPort.Reply> listener) {
    if (answer instanceof TransferPort.Reply reply) {
      connection.updateView(reply.view(), pollNanos);
      listener.accept(reply);
    } else if (answer instanceof TransferPort.Failure failure) {
      if (failure.isRefusal()) {
        throw new TransferException("group=" + group + ": " + failure.message());
      }
      lastFailure = ": " + failure.message();
    }
  }
}
