package io.gridcast.replica.execution.snapshot;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterPage;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.replica.execution.OperationRunner;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.StateQuota;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.storage.RowStore;
import io.gridcast.wormhole.api.LogEntry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides, as replicated state, whether a group may adopt a snapshot. */
public final class AdoptionState {
  private final RowStore store;
  private final int group;
  private final StateQuota quota;
  private final OwnershipState ownership;
  private final Supplier<GroupLimits> limits;

  private Digest application = StateSummary.GRID_APPLICATION;

  /** Whether the group was ever sent an update or a multicast, or has brought a state with it. */
  private boolean hasData;

  private long viewNumber;
  private Digest adoptedRoot = Digest.ZERO;
  private boolean isDirty;

  public AdoptionState(
      RowStore store,
      int group,
      StateQuota quota,
      OwnershipState ownership,
      Supplier<GroupLimits> limits) {

    this.ownership = ownership;
    this.store = store;
    this.group = group;
    this.quota = quota;
    this.limits = limits;
  }

  /** Once this is false, it stays so until the group has left the shard. */
  public boolean isEmpty() {
    return !hasData;
  }

  /** See {@link StateSummary#application}. */
  public void setApplication(Digest version) {
    application = version;
  }

  /**
   * Returns whether the snapshot of {@code moveId}, or of a restore for 0, would take effect. That
   * of a move must list the fork of the last cold start, which the group's clients may have seen.
   */
  public boolean canAdopt(GroupSnapshot snapshot, long moveId, long epochMicros) {
    return !hasData
        && (moveId == ownership.getAdoptableMoveId() || (moveId == 0 && isRestorableReservation()))
        && (moveId == 0
            || (snapshot.timestampMicros() >= epochMicros
                && snapshot.summary().application().equals(application)));
  }

  /** A backup can fill a reserved group, since a truncation may have lost the rows of its move. */
  public boolean isRestorableReservation() {
    return ownership.getState() == Ownership.State.RESERVED;
  }

  public void restoreState(GroupOrigin origin) {
    byte[] row = store.get(StateKeys.ADOPTION);
    if (row != null) {
      Decoder decoder = new Decoder(row);
      hasData = decoder.getBoolean();
      viewNumber = decoder.getLong();
      adoptedRoot = Digest.readFrom(decoder);
    }
    hasData |= !origin.equals(GroupOrigin.INITIAL);
  }

  public void flushChanges() {
    if (isDirty) {
      isDirty = false;
      store.put(
          StateKeys.ADOPTION,
          new Encoder(48).putBoolean(hasData).putLong(viewNumber).put(adoptedRoot).toBytes());
    }
  }

  /** Returns the group's number of its last view. */
  public long getViewNumber() {
    return viewNumber;
  }

  public void recordView(long number) {
    viewNumber = number;
    isDirty = true;
  }

  /** Lets a restore tell the newer of two versions in a backup. See {@link SnapshotRows}. */
  public void recordActivation(long timestampMicros) {
    store.put(StateKeys.ACTIVATION, new Encoder(Long.BYTES).putLong(timestampMicros).toBytes());
  }

  /**
   * Stores when an added or moved group began empty, as the base of its numbers. A format or a
   * rollback may have erased an earlier state of that group, and no remaining row would show it.
   */
  public void recordFounding(long timestampMicros) {
    store.put(StateKeys.FOUNDING, new Encoder(Long.BYTES).putLong(timestampMicros).toBytes());
  }

  /** Returns the time in the row of {@link #recordFounding}, or 0 if {@code row} is null. */
  public static long decodeFoundingMicros(byte @Nullable [] row) {
    return row == null ? 0 : Decoder.decode(row, Decoder::getLong);
  }

  /** See {@link io.gridcast.api.StateReader#getRollbackMicros}. */
  public void recordEndOfEpoch(long epochMicros, LogEntry.ViewCommitted change) {
    if (epochMicros == 0) {
      return;
    }
    if (store.get(StateKeys.FIRST_EPOCH) == null) {
      store.put(StateKeys.FIRST_EPOCH, new Encoder(Long.BYTES).putLong(epochMicros).toBytes());
    }
    if (change.followsTruncation()) {
      recordTruncation(change.truncatedAtMicros());
    }
  }

  /** See {@link io.gridcast.api.StateReader#getRestoreMicros}. */
  public void recordTruncation(long truncatedAtMicros) {
    Truncations earlier = Truncations.decodeRow(store.get(StateKeys.TRUNCATIONS));
    if (truncatedAtMicros > earlier.getLastMicros(Long.MAX_VALUE)) {
      store.put(StateKeys.TRUNCATIONS, earlier.encodeWith(truncatedAtMicros));
    }
  }

  public void recordRequest(Request request) {
    for (int index = 0; !hasData && index < request.operations().size(); index++) {
      Operation.Kind kind = request.operations().get(index).kind();
      hasData =
          (kind == Operation.Kind.UPDATE || kind == Operation.Kind.MULTICAST)
              && request.credential().permitsOperation(request.operations().get(index));
      isDirty |= hasData;
    }
  }

  public void recordAdoption(Digest root) {
    hasData = true;
    adoptedRoot = root;
    isDirty = true;
  }

  public void recordDeletion() {
    recordAdoption(Digest.ZERO);
    hasData = false;
  }

  public Outcome answerOrder(TransferOrder order, Roster roster, long nowMicros) {
    if (order.step() == TransferOrder.Step.FREEZE
        && !ownership.getValue().isInState(Ownership.State.FROZEN, order.moveId())) {
      return OperationRunner.createFailure(
          "moveId=" + order.moveId() + " cannot freeze a group with " + ownership.getValue());
    } else if (order.step() == TransferOrder.Step.EXPORT && isRestorableReservation()) {
      // An empty state must not replace the group's backup.
      return OperationRunner.createFailure(
          "the group is paused, and its shard has none of its rows");
    }
    StateSummary summary =
        new StateSummary(
            Limits.STATE_VERSION,
            application,
            Math.min(quota.getUsedBytes(), limits.get().getApplicationBytes()));
    GroupSnapshot snapshot = order.snapshot();
    boolean isAdopted =
        snapshot != null
            && adoptedRoot.equals(snapshot.root())
            && (!adoptedRoot.equals(Digest.ZERO) || hasData);
    String refusal =
        snapshot == null || isAdopted || order.moveId() != 0
            ? null
            : findRefusal(snapshot, summary, nowMicros);
    ClientId rosterStart = order.findRosterStart();
    RosterPage page = rosterStart == null ? null : roster.readPage(rosterStart);
    return refusal == null
        ? new Outcome(
            true, new TransferResult(summary, isAdopted, ownership.getValue(), page).encode())
        : OperationRunner.createFailure(refusal);
  }

  private @Nullable String findRefusal(GroupSnapshot snapshot, StateSummary own, long nowMicros) {
    StateSummary offered = snapshot.summary();
    if (snapshot.group() != group) {
      return "the backup is of group=" + snapshot.group();
    } else if (!ownership.isServing() && !isRestorableReservation()) {
      return "the group is moving to another shard";
    } else if (hasData) {
      return "the group has data, and only an empty group can be restored";
    } else if (offered.stateVersion() < Limits.ROW_VERSION
        || offered.stateVersion() > own.stateVersion()) {
      return "the backup has stateVersion=%s, expected %s"
          .formatted(offered.stateVersion(), own.stateVersion());
    } else if (!offered.application().equals(application)) {
      return "the backup is of application=%s, but the group runs %s"
          .formatted(offered.formatApplication(), own.formatApplication());
    } else if (offered.applicationBytes() > limits.get().getApplicationBytes()) {
      return "the backup has usedBytes=%s, which needs more than state_mib=%s"
          .formatted(offered.applicationBytes(), limits.get().stateMib());
    } else if (snapshot.timestampMicros() >= nowMicros) {
      // The new epoch would not expire the backup's commands.
      return ("the backup has timestampMicros=%s, ahead of the cell's %s by %s s: if the hosts'"
              + " clocks are behind, correct them and restart the whole cell; if they are right, the"
              + " backup's cell was ahead, so wait that long, or see 'Clocks' in"
              + " docs/tasks/backup.md")
          .formatted(
              snapshot.timestampMicros(),
              nowMicros,
              (snapshot.timestampMicros() - nowMicros) / 1_000_000 + 1);
    }
    return null;
  }
}
