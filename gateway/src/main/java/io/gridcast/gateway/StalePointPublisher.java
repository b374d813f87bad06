package io.gridcast.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import org.jspecify.annotations.Nullable;

/**
 * Has the group publish the points of ended connections as not topical, one page a message. Each
 * append does the same, so this runs only without a connection.
 */
final class StalePointPublisher {
  private final GroupCalls group;
  private boolean hasStalePoints;
  private @Nullable GroupCall<GatewayLeaseState> call;

  StalePointPublisher(GroupCalls group) {
    this.group = group;
  }

  void recordAnswer(boolean answerHasStalePoints) {
    hasStalePoints = answerHasStalePoints;
  }

  boolean hasStalePoints() {
    return hasStalePoints;
  }

  /** {@code isEnabled} says whether a further page may be requested. */
  void publishPages(boolean isEnabled) {
    if (call != null && call.pollOutcome() != GroupCall.Outcome.PENDING) {
      switch (call.pollOutcome()) {
        case COMMITTED -> recordAnswer(call.getValue().hasStalePoints());
        case FENCED, REJECTED -> recordAnswer(false); // The next answer about the lease resumes it.
        default -> {}
      }
      call = null;
    }
    if (call == null && isEnabled && hasStalePoints) {
      call =
          group.submitUpdate(
              new GatewayLeaseUpdate(
                  GatewayLeaseUpdate.Action.INVALIDATE, GatewayLeaseState.NO_LEASE_ID));
    }
  }
}
