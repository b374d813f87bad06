package io.gridcast.provisioning.move;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.storage.backup.ShardTransfer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One shard in a {@link GroupMove}. It repeats one order at a time. */
final class MoveEndpoint extends ShardTransfer {
  final int shard;
  private final TransferPort port;
  private final int group;
  private @Nullable TransferOrder order;
  private TransferPort.@Nullable Reply lastReply;
  private boolean isAnswered;

  MoveEndpoint(int shard, GroupMove.Shard access, int group, long nowNanos) {
    super(access.connection(), access.port(), nowNanos);
    this.shard = shard;
    port = access.port();
    this.group = group;
  }

  /** Replaces the repeated order. Null is none. */
  void setOrder(@Nullable TransferOrder newOrder) {
    order = newOrder;
    isAnswered = false;
  }

  /** Releases the shard's frozen rows, of {@code moveId} or of whichever earlier move it names. */
  void releaseRows(long moveId) {
    setOrder(TransferOrder.createRelease(moveId, shard));
  }

  boolean isReleasing() {
    return order != null && order.step() == TransferOrder.Step.RELEASE && !isAnswered;
  }

  TransferPort getPort() {
    return port;
  }

  GroupCopies.Copy getCopy() {
    long arrivalMicros = getReply().origin().times().arrivalMicros();
    return new GroupCopies.Copy(shard, getResult().ownership(), arrivalMicros);
  }

  /**
   * Returns the last answer, which is to the present order once this endpoint {@link #isComplete}.
   */
  TransferResult getResult() {
    return getReply().result();
  }

  TransferPort.Reply getReply() {
    return Objects.requireNonNull(lastReply);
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
  protected void advanceGroups(long nowNanos) {
    TransferOrder sent = order;
    if (sent == null) {
      recordProgress();
      return;
    }
    repeatOrder(
        group,
        sent,
        reply -> {
          lastReply = reply;
          Ownership ownership = reply.result().ownership();
          if (isReleasing()
              && ownership.state() == Ownership.State.FROZEN
              && ownership.moveId() <= Objects.requireNonNull(order).moveId()) {
            releaseRows(ownership.moveId());
          } else {
            isAnswered = sent.equals(order);
          }
        });
  }
}
