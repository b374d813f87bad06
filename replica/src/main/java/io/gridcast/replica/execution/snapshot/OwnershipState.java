package io.gridcast.replica.execution.snapshot;

import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.session.RequestExpiry;
import io.gridcast.storage.RowStore;
import org.jspecify.annotations.Nullable;

/** The transitions of one group's {@link Ownership}. See {@code model/group_move.pml}. */
public final class OwnershipState {
  private final RowStore store;
  private Ownership ownership = Ownership.INITIAL;
  private Runnable listener = () -> {};

  private int ownShard;

  /** The id of the group's committed assignment if this shard is its target, or else 0. */
  private long targetedMoveId;

  /** When this replica applied the group's last reservation, or 0. It is not replicated. */
  private long reservedMicros;

  public OwnershipState(RowStore store) {
    this.store = store;
  }

  /** {@code stateListener} runs after each change of {@link #getState}. */
  public void setListener(Runnable stateListener) {
    listener = stateListener;
  }

  public Ownership.State getState() {
    return ownership.state();
  }

  public boolean isAbsent() {
    return ownership.state() == Ownership.State.ABSENT;
  }

  public long getReservedMicros() {
    return reservedMicros;
  }

  /** Returns the move whose snapshot the group awaits, 0 for a restore, or -1 if it takes none. */
  public long getAdoptableMoveId() {
    return switch (ownership.state()) {
      case RESERVED -> ownership.moveId();
      case SERVING -> 0;
      default -> -1;
    };
  }

  /** Until the move is complete, a repeated command needs the source's answer. */
  public boolean isDeletedBy(GroupAssignment assignment) {
    return ownership.state() == Ownership.State.RELEASED
        && (assignment.phase() == GroupAssignment.Phase.COMPLETE
            || assignment.id() > ownership.moveId());
  }

  Ownership getValue() {
    return ownership;
  }

  public boolean isServing() {
    return ownership.state() == Ownership.State.SERVING;
  }

  public boolean admitsRequest(Request request) {
    return isServing() || (!isAbsent() && isTransferRequest(request));
  }

  /** A group without rows exists only if it {@code isFounder}, and so begins with its shard. */
  public void restoreState(boolean isFounder) {
    byte[] row = store.get(StateKeys.OWNERSHIP);
    if (row != null) {
      setValue(Decoder.decode(row, Ownership::readFrom));
    } else if (!isFounder && store.get(StateKeys.METADATA) == null) {
      setValue(new Ownership(Ownership.State.ABSENT, 0));
    }
  }

  /** Makes an absent group a founder. Its first view then writes its rows. */
  public void foundGroup() {
    setValue(Ownership.INITIAL);
  }

  /** Takes the group's assignment in the placement of the restored checkpoint. */
  public void restoreAssignment(@Nullable GroupAssignment assignment, int shard) {
    ownShard = shard;
    targetedMoveId = assignment != null && assignment.targetShard() == shard ? assignment.id() : 0;
  }

  /** Takes the group's assignment in a committed placement. */
  public void followAssignment(
      GroupAssignment assignment, int shard, long nowMicros, long epochMicros) {
    restoreAssignment(assignment, shard);
    long id = assignment.id();
    boolean isTarget = assignment.targetShard() == shard;
    if (isAbsent() && isTarget && id > ownership.moveId()) {
      reservedMicros = assignment.isMove() ? nowMicros : 0;
      writeValue(
          new Ownership(
              assignment.isMove() ? Ownership.State.RESERVED : Ownership.State.SERVING, id));
    } else if (isServing() && assignment.getRoutedShard() == shard) {
      if (id > ownership.moveId()) {
        writeValue(new Ownership(Ownership.State.SERVING, id));
      }
    } else if (isServing() && !(isTarget && id == ownership.moveId())) {
      // A truncation or a restore of the hosts has undone the freeze.
      writeValue(new Ownership(Ownership.State.FROZEN, id, nowMicros, epochMicros));
    }
  }

  /**
   * An order takes effect as it commits, so no call enters the queue behind a freeze. It is void in
   * any other shard than its own, where a hostile member can replay it.
   */
  public void followOrders(Request request, long nowMicros, long epochMicros) {
    if (!isTransferRequest(request)
        || !request.credential().canAdminister()
        || RequestExpiry.hasPassed(request, nowMicros, epochMicros)) {
      return;
    }
    for (Operation operation : request.operations()) {
      TransferOrder order;
      try {
        order = Decoder.decode(operation.payload(), TransferOrder::readFrom);
      } catch (MalformedDataException e) {
        continue; // Its outcome says so.
      }
      long id = order.moveId();
      if (isForAnotherShard(order)) {
        continue;
      }
      if (order.step() == TransferOrder.Step.FREEZE
          && id != 0
          && ownership.isInState(Ownership.State.SERVING, id)) {
        writeValue(new Ownership(Ownership.State.FROZEN, id, nowMicros, epochMicros));
      } else if (order.step() == TransferOrder.Step.RELEASE
          && ownership.isInState(Ownership.State.FROZEN, id)) {
        writeValue(new Ownership(Ownership.State.RELEASED, id));
      }
    }
  }

  /** Only a move's source and its target can serve under its id, so the role names the shard. */
  private boolean isForAnotherShard(TransferOrder order) {
    return order.step() == TransferOrder.Step.FREEZE
        ? order.moveId() == targetedMoveId
        : !order.permitsRelease(ownShard);
  }

  /** Enters {@code state} after all rows were replaced. The move's id stays, against replays. */
  public void handleReplacedRows(Ownership.State state) {
    writeValue(new Ownership(state, ownership.moveId()));
  }

  private void writeValue(Ownership value) {
    store.put(StateKeys.OWNERSHIP, value.encode());
    setValue(value);
  }

  private void setValue(Ownership value) {
    boolean hasChanged = value.state() != ownership.state();
    ownership = value;
    if (hasChanged) {
      listener.run();
    }
  }

  private static boolean isTransferRequest(Request request) {
    return request.getClient().role() == Role.ADMINISTRATOR
        && request.operations().stream()
            .allMatch(operation -> operation.kind() == Operation.Kind.TRANSFER);
  }
}
