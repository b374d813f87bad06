package io.gridcast.storage.backup;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.protocol.transfer.TransferStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The source or the target of a {@link GroupMove}. It repeats one order at a time. */
final class MoveEndpoint extends ShardTransfer {
  private final int group;
  private @Nullable TransferOrder order;
  private @Nullable TransferResult result;
  private boolean isAnswered;

  MoveEndpoint(GroupMove.Shard shard, int group, long nowNanos) {
    super(shard.connection(), shard.port(), nowNanos);
    this.group = group;
  }

  /** Replaces the repeated order. Null is none. */
  void setOrder(@Nullable TransferOrder newOrder) {
    order = newOrder;
    isAnswered = false;
  }

  /** Returns the answer to the present order, once this endpoint {@link #isComplete}. */
  TransferResult getResult() {
    return Objects.requireNonNull(result);
  }

  @Override
  public boolean isComplete() {
    return isAnswered;
  }

  @Override
  public Progress getProgress() {
    return new Progress(0, 0);
  }

  /** Returns what {@code memberCount} members lack at most of the order's snapshot. */
  long getRemainingBytes(int memberCount) {
    TransferOrder staging = Objects.requireNonNull(order);
    Digest root = Objects.requireNonNull(staging.snapshot()).root();
    return connection.listStatuses(group, staging.transferId()).stream()
        .filter(status -> status.root().equals(root))
        .mapToLong(TransferStatus::remainingBytes)
        .sorted()
        .skip(memberCount - 1L)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether a committed checkpoint covers the order, which is an export. */
  boolean hasCheckpoint() {
    return connection.findAgreedExport(group, Objects.requireNonNull(order).transferId()) != null;
  }

  @Override
  void advanceGroups(long nowNanos) {
    TransferOrder sent = order;
    if (sent == null) {
      recordProgress();
      return;
    }
    repeatOrder(
        group,
        sent,
        reply -> {
          result = reply.result();
          isAnswered = sent.equals(order);
        });
  }
}
