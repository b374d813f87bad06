package io.gridcast.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Waits until no other gateway holds the lease. Each new holder is probed once, so that a restart
 * does not wait for the whole lease of the process that it replaces.
 */
final class LeaseWatcher {
  private final GatewayContext context;
  private final long ownLeaseId;
  private @Nullable GroupCall<GatewayLeaseState> call;
  private boolean isProbing;
  private boolean isProbeRequested;
  private boolean isReadRequested = true;
  private long readAtNanos = Long.MAX_VALUE;
  private long probedLeaseId;
  private boolean isStandby;
  private boolean hasSeenOtherLease;

  /** The lease {@code ownLeaseId}, from an acquisition whose answer was lost, counts as vacant. */
  LeaseWatcher(GatewayContext context, long ownLeaseId) {
    this.ownLeaseId = ownLeaseId;
    this.context = context;
  }

  void requestRead() {
    isReadRequested = true;
  }

  void requestProbe() {
    isProbeRequested |= isStandby;
  }

  boolean isStandby() {
    return isStandby;
  }

  boolean hasSeenOtherLease() {
    return hasSeenOtherLease;
  }

  /** Returns whether the lease is vacant, which ends this watcher. */
  boolean pollVacancy() {
    GroupCall<GatewayLeaseState> finishedCall = call;
    if (finishedCall != null && finishedCall.pollOutcome() != GroupCall.Outcome.PENDING) {
      call = null;
      switch (finishedCall.pollOutcome()) {
        case COMMITTED -> {
          if (handleState(finishedCall.getValue())) {
            return true;
          }
        }
        case FENCED, REJECTED -> context.group().recordFatalFailure(finishedCall.getFailure());
        default -> requestRead();
      }
    }
    if (call == null
        && (isProbeRequested || isReadRequested || context.getNanos() >= readAtNanos)) {
      isProbing = isProbeRequested;
      isProbeRequested = false;
      isReadRequested = false;
      call =
          isProbing
              ? context
                  .group()
                  .submitUpdate(
                      new GatewayLeaseUpdate(
                          GatewayLeaseUpdate.Action.PROBE, GatewayLeaseState.NO_LEASE_ID))
              : context.group().submitQuery(GridQuery.ReadGatewayLease::new);
    }
    return false;
  }

  private boolean handleState(GatewayLeaseState state) {
    if (state.leaseId() == ownLeaseId) {
      return true;
    }
    hasSeenOtherLease |= state.leaseId() != 0;
    // An expired lease is probed too, which ends it and raises its alarm.
    if (state.remainingMicros() == 0 && (state.leaseId() == 0 || isProbing)) {
      return true;
    }
    if (state.remainingMicros() > 0 && !isStandby) {
      isStandby = true;
      context.log().writeLine("standing by: another gateway holds the substation's lease");
    }
    if (isProbing) {
      probedLeaseId = state.leaseId();
    }
    isProbeRequested |= state.leaseId() != probedLeaseId || state.remainingMicros() == 0;
    readAtNanos = context.getNanos() + TimeUnit.MICROSECONDS.toNanos(state.remainingMicros());
    return false;
  }
}
