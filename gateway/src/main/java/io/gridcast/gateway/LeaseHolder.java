package io.gridcast.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the lease of one connection. Appends extend it, so it renews only when they pause. */
final class LeaseHolder {
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long DELIVERY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The margin covers the time until the connection is reset. */
  private static final long EXCLUSION_NANOS =
      TimeUnit.MICROSECONDS.toNanos(GatewayLeaseState.PROBE_TIMEOUT_MICROS - 250_000);

  private final GatewayContext context;
  private final ConnectionLog records;
  private @Nullable GroupCall<GatewayLeaseState> renewal;
  private boolean isRenewalRequested;

  LeaseHolder(GatewayContext context, ConnectionLog records) {
    this.context = context;
    this.records = records;
  }

  long getLeaseId() {
    return records.getLeaseId();
  }

  void requestRenewal() {
    isRenewalRequested = true;
  }

  void recordExtension(GroupCall<?> call) {
    records.recordExtension(call.getSubmittedAtNanos());
  }

  /** Returns the time before which no other gateway can hold the lease, even by a probe. */
  long getExclusionEndNanos() {
    return records.getExtendedAtNanos() + EXCLUSION_NANOS;
  }

  /** Returns whether the lease stays exclusive for long enough to verify a frame's delivery. */
  boolean permitsWrite() {
    return getExclusionEndNanos() - context.getNanos() > DELIVERY_TIMEOUT_NANOS;
  }

  boolean isRenewalRequested() {
    return isRenewalRequested;
  }

  /**
   * Sends a renewal that is due. A lease that cannot be kept is a failure of the connection's log.
   */
  void renewLease() {
    if (renewal != null) {
      GroupCall.Outcome outcome = renewal.pollOutcome();
      if (outcome == GroupCall.Outcome.PENDING) {
        return;
      }
      if (outcome == GroupCall.Outcome.COMMITTED) {
        recordExtension(renewal);
      } else if (outcome != GroupCall.Outcome.THROTTLED
          && records.getExtendedAtNanos() <= renewal.getSubmittedAtNanos()) {
        records.recordFailure("the group did not renew the lease: " + renewal.describeFailure());
      }
      renewal = null;
    }
    if (records.getFailure() == null
        && (isRenewalRequested
            || context.getNanos() - records.getExtendedAtNanos() >= RENEWAL_INTERVAL_NANOS)) {
      isRenewalRequested = false;
      renewal =
          context
              .group()
              .submitUpdate(new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.RENEW, getLeaseId()));
    }
  }
}
