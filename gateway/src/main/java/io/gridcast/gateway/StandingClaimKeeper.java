package io.gridcast.gateway;

import io.gridcast.grid.client.GrantTracker;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.StandingClaim;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Holds a standing claim while a connection accepts commands, and returns its unused grant. */
final class StandingClaimKeeper {
  private record Call(StandingClaim update, GroupCall<StandingClaim.Receipt> call) {}

  private final GatewayContext context;
  private final GrantTracker tracker;
  private @Nullable Call call;
  private long leaseId;
  private long startAtNanos = Long.MIN_VALUE;

  StandingClaimKeeper(GatewayContext context, RandomGenerator idGenerator) {
    this.context = context;
    tracker = new GrantTracker(idGenerator);
  }

  /** Returns whether an ordinary claim must wait, since it could overtake a grant's return. */
  boolean isEnding() {
    return call != null && call.update().action() == StandingClaim.Action.END;
  }

  /** {@code activeLeaseId} is 0 unless a connection accepts commands. */
  void followConnection(long activeLeaseId) {
    if (tracker.isStarted() && activeLeaseId != leaseId) {
      submitUpdate(tracker.endClaim());
    }
    if (call != null) {
      switch (call.call().pollOutcome()) {
        case PENDING -> {}
        case THROTTLED, UNANSWERED -> submitUpdate(call.update());
        case COMMITTED, FENCED, REJECTED -> call = null;
      }
    }
    if (call == null
        && !tracker.isStarted()
        && activeLeaseId != 0
        && context.getNanos() >= startAtNanos
        && context.settings().commands().usesStandingClaim()) {
      leaseId = activeLeaseId;
      submitUpdate(tracker.startClaim(leaseId));
    }
  }

  /**
   * Returns whether the command may be written. It returns the grant if that is late, or if its
   * interlock lacked a value of the outstation. An ordinary claim follows those values.
   */
  boolean tryUseGrant(GridEvent.CommandGranted grant, ConnectionManager connections) {
    long expiryMicros = grant.grantMicros() + StandingClaim.MAX_GRANT_AGE_MICROS;
    if (tracker.isUnused(grant.claimId(), grant.grantMicros())
        && (context.getNanos() >= context.clock().computeEarliestNanos(expiryMicros)
            || (grant.isValidated() && connections.hasValuesAfter(grant.grantMicros())))) {
      startAtNanos = context.getNanos() + GrantTracker.RESTART_DELAY.toNanos();
      submitUpdate(tracker.endClaim());
    }
    return tracker.tryUseGrant(grant);
  }

  private void submitUpdate(StandingClaim update) {
    call = new Call(update, context.group().submitUpdate(update));
  }
}
