package io.gridcast.grid.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.wormhole.api.BootClock;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whether a gateway is active, on standby or disconnected. Its threads share it. */
final class GatewayRole {
  private static final long NEVER = Long.MAX_VALUE;

  private final GroupCalls group;
  private final Consumer<String> log;

  /** Stands for this gateway in its messages while it holds no lease. */
  private final long standbyId = LeaseHolder.createLeaseId();

  // Guarded by this.
  private @Nullable LeaseHolder lease;
  private @Nullable OutstationConnection connection;
  private long disconnectedSinceNanos = NEVER;
  private boolean noticeReceived;
  private boolean probeRequested;

  GatewayRole(GroupCalls group, Consumer<String> log) {
    this.group = group;
    this.log = log;
  }

  /**
   * Stands by while another gateway holds the lease. Each new holder is probed once, so that a
   * restart does not wait for the whole lease of the process that it replaces.
   */
  void waitUntilLeaseIsVacant() throws InterruptedException {
    long probedLeaseId = 0;
    while (true) {
      boolean probeDue = takeSignals();
      GatewayLeaseState state = group.callQuery(GridQuery.ReadGatewayLease::new);
      if (state.remainingMicros() == 0) {
        markDisconnected();
        return;
      }
      if (probedLeaseId == 0) {
        log.accept("standing by: another gateway holds the substation's lease");
        setLease(null);
      }
      if (probeDue || state.leaseId() != probedLeaseId) {
        state =
            group.callUpdate(new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.PROBE, standbyId, 0));
        probedLeaseId = state.leaseId();
      }
      waitUntil(
          () -> noticeReceived || probeRequested,
          BootClock.getNanos() + TimeUnit.MICROSECONDS.toNanos(state.remainingMicros()));
    }
  }

  /** Handles a {@link io.gridcast.grid.message.GridEvent.GatewayNotice}. */
  synchronized void handleNotice() {
    if (lease != null) {
      lease.requestRenewal();
    }
    noticeReceived = true;
    notifyAll();
  }

  synchronized void requestProbe() {
    probeRequested = true;
    notifyAll();
  }

  synchronized void setLease(@Nullable LeaseHolder newLease) {
    lease = newLease;
    disconnectedSinceNanos = NEVER;
    notifyAll();
  }

  synchronized void waitUntilLeaseIsReleased(long deadlineNanos) throws InterruptedException {
    waitUntil(() -> lease == null, deadlineNanos);
  }

  synchronized long getLeaseId() {
    return lease == null ? standbyId : lease.getLeaseId();
  }

  synchronized void setConnection(@Nullable OutstationConnection newConnection) {
    connection = newConnection;
    disconnectedSinceNanos = NEVER;
    notifyAll();
  }

  /** Returns the connection on which data transfer has started, or null. */
  synchronized @Nullable OutstationConnection getConnection() {
    return connection;
  }

  synchronized boolean waitUntilConnected(long deadlineNanos) throws InterruptedException {
    waitUntil(() -> connection != null, deadlineNanos);
    return connection != null;
  }

  /**
   * Records that the gateway now waits for the outstation, not for the group or another gateway.
   */
  synchronized void markDisconnected() {
    disconnectedSinceNanos = Math.min(disconnectedSinceNanos, BootClock.getNanos());
  }

  synchronized boolean isDisconnectedSince(long nanos) {
    return disconnectedSinceNanos <= nanos;
  }

  /** Returns whether a probe was requested. */
  private synchronized boolean takeSignals() {
    boolean wasProbeRequested = probeRequested;
    probeRequested = false;
    noticeReceived = false;
    return wasProbeRequested;
  }

  private synchronized void waitUntil(BooleanSupplier condition, long deadlineNanos)
      throws InterruptedException {
    while (!condition.getAsBoolean() && BootClock.getNanos() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
    }
  }
}
