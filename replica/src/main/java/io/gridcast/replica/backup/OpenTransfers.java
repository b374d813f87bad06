package io.gridcast.replica.backup;

import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.replica.execution.Executor;
import io.gridcast.storage.TransferGrant;
import io.gridcast.storage.TransferStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transfers that administrators have opened at this member for one group. They are not
 * replicated. Only an applied operation opens one, so the log decides who may read the state.
 */
public final class OpenTransfers {
  /** Each may retain a checkpoint. One more replaces the least recently renewed. */
  private static final int MAX_TRANSFERS = 2;

  private static final long RENEWAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Bounds the disk space of replaced files. A longer backup continues with a newer checkpoint. */
  private static final long MAX_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The expiry of the client's default options, with which administrators send orders. */
  private static final long ORDER_LIFETIME_MICROS = TimeUnit.SECONDS.toMicros(10);

  private static final class Transfer {
    final Credential credential;
    final long openedNanos;
    TransferOrder order;
    long renewedNanos;

    /** The shard's index that the exported checkpoint must cover, or {@code Long.MAX_VALUE}. */
    long awaitedIndex = Long.MAX_VALUE;

    long checkpointIndex = TransferGrant.NO_CHECKPOINT;

    Transfer(Credential credential, TransferOrder order, long openedNanos) {
      this.credential = credential;
      this.order = order;
      this.openedNanos = openedNanos;
    }
  }

  private final Executor executor;
  private final TransferStore store;

  /** Oldest first. */
  private final List<Transfer> transfers = new ArrayList<>();

  private List<TransferGrant> grants = List.of();

  public OpenTransfers(Executor executor, TransferStore store) {
    this.executor = executor;
    this.store = store;
  }

  /** Follows the orders of {@code request} that the group has accepted in {@code replyFrame}. */
  public void handleReply(Request request, byte[] replyFrame, long nowNanos) {
    if (request.getClient().role() != Role.ADMINISTRATOR
        || !(Decoder.decode(replyFrame, ReplicaFrame::readFrom) instanceof ReplicaFrame.Reply reply)
        || reply.status() != ReplicaFrame.Status.APPLIED) {
      return;
    }
    for (int index = 0; index < reply.outcomes().size(); index++) {
      Operation operation = request.operations().get(index);
      if (operation.kind() == Operation.Kind.TRANSFER && reply.outcomes().get(index).succeeded()) {
        TransferOrder order = Decoder.decode(operation.payload(), TransferOrder::readFrom);
        if (!isRestoreBeforeReservation(order, request)) {
          followOrder(request.credential(), order, nowNanos);
        }
      }
    }
  }

  /** Such an offer was meant for the move's source, and a hostile member has replayed it here. */
  private boolean isRestoreBeforeReservation(TransferOrder order, Request request) {
    long reservedMicros = executor.getOwnership().getReservedMicros();
    return order.snapshot() != null
        && order.moveId() == 0
        && reservedMicros != 0
        && request.expiryMicros() < reservedMicros + ORDER_LIFETIME_MICROS;
  }

  /** Takes a committed checkpoint whose root this replica has computed too, and still holds. */
  public void handleCheckpoint(long index) {
    for (Transfer transfer : transfers) {
      if (index >= transfer.awaitedIndex) {
        transfer.awaitedIndex = Long.MAX_VALUE;
        transfer.checkpointIndex = index;
      }
    }
    publishGrants();
  }

  /** Returns whether an export needs a checkpoint after the one at {@code sealedIndex}. */
  public boolean needsCheckpoint(long sealedIndex) {
    return !transfers.isEmpty()
        && transfers.stream()
            .anyMatch(
                transfer ->
                    transfer.awaitedIndex > sealedIndex && transfer.awaitedIndex != Long.MAX_VALUE);
  }

  /** Closes the transfers that were not renewed, and those of revoked keys. */
  public void closeEndedTransfers(long nowNanos) {
    if (transfers.isEmpty()) {
      return;
    }
    transfers.removeIf(
        transfer ->
            nowNanos - transfer.renewedNanos > RENEWAL_TIMEOUT_NANOS
                || executor.getSessions().isRevoked(transfer.credential));
    for (Transfer transfer : transfers) {
      if (nowNanos - transfer.openedNanos > MAX_RETENTION_NANOS) {
        transfer.checkpointIndex = TransferGrant.NO_CHECKPOINT;
      }
    }
    publishGrants();
  }

  void closeAllTransfers() {
    transfers.clear();
    publishGrants();
  }

  /**
   * Returns the last order of the newest transfer that offers a snapshot for a restore or the
   * awaited move. A hostile member can replay the offer of an earlier move.
   */
  @Nullable TransferOrder findOffer() {
    for (int index = transfers.size() - 1; index >= 0; index--) {
      TransferOrder order = transfers.get(index).order;
      if (order.snapshot() != null
          && (order.moveId() == 0
              || order.moveId() == executor.getOwnership().getAdoptableMoveId())) {
        return order;
      }
    }
    return null;
  }

  private void followOrder(Credential credential, TransferOrder order, long nowNanos) {
    Predicate<Transfer> isNamed =
        transfer ->
            transfer.order.transferId() == order.transferId()
                && transfer.credential.equals(credential);
    if (order.step() == TransferOrder.Step.END) {
      transfers.removeIf(isNamed);
    } else if (order.step() != TransferOrder.Step.CHECK
        && order.step() != TransferOrder.Step.RELEASE) {
      if (transfers.stream().noneMatch(isNamed)) {
        openTransfer(credential, order, nowNanos);
      }
      for (Transfer transfer : transfers.stream().filter(isNamed).toList()) {
        transfer.order = order;
        transfer.renewedNanos = nowNanos;
      }
    }
    publishGrants();
  }

  /** A read-only key replaces no transfer of a move or restore, and waits for a later renewal. */
  private void openTransfer(Credential credential, TransferOrder order, long nowNanos) {
    if (transfers.size() == MAX_TRANSFERS) {
      Transfer replaced =
          Collections.min(
              transfers,
              Comparator.<Transfer, Boolean>comparing(other -> other.credential.canAdminister())
                  .thenComparingLong(other -> other.renewedNanos));
      if (replaced.credential.canAdminister() && !credential.canAdminister()) {
        return;
      }
      transfers.remove(replaced);
    }
    Transfer transfer = new Transfer(credential, order, nowNanos);
    if (order.step() == TransferOrder.Step.EXPORT || order.step() == TransferOrder.Step.FREEZE) {
      transfer.awaitedIndex = executor.getEntryIndex() - executor.getGroupOrigin().indexOffset();
    }
    transfers.add(transfer);
  }

  private void publishGrants() {
    long indexOffset = executor.getGroupOrigin().indexOffset();
    List<TransferGrant> current =
        transfers.stream()
            .map(
                transfer ->
                    new TransferGrant(
                        transfer.credential.key(),
                        transfer.order.transferId(),
                        transfer.checkpointIndex,
                        indexOffset))
            .toList();
    if (!current.equals(grants)) {
      grants = current;
      store.setGrants(current);
    }
  }
}
