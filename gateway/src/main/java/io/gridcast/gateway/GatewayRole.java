package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whether a gateway is active, on standby or disconnected. Its threads share it. */
final class GatewayRole {
  private static final long NEVER = Long.MAX_VALUE;

  /** Covers the TCP handshake between the end of the standby and the acquisition. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this wait for the confirmation of STARTDT, a lease holder counts as idle. */
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final GroupCalls group;
  private final Consumer<String> log;

  // Guarded by this.
  private @Nullable LeaseHolder lease;
  private @Nullable OutstationConnection connection;
  private long disconnectedSinceNanos = NEVER;
  private long takeoverEndNanos = Long.MIN_VALUE;
  private boolean mayHoldLease;
  private boolean hasWaitingCommand;
  private boolean noticeReceived;
  private boolean probeRequested;

  GatewayRole(GroupCalls group, Consumer<String> log) {
    this.group = group;
    this.log = log;
  }

  /**
   * Stands by while another gateway holds the lease. Each new holder is probed once, so that a
   * restart does not wait for the whole lease of the process that it replaces. Returns whether
   * another lease has ended.
   */
  boolean waitUntilLeaseIsVacant() throws InterruptedException {
    long probedLeaseId = 0;
    boolean isStandby = false;
    while (true) {
      boolean probeDue = takeSignals();
      GatewayLeaseState state = group.callQuery(GridQuery.ReadGatewayLease::new);
      boolean hasExpired = state.remainingMicros() == 0 && state.leaseId() != 0;
      if (hasExpired) {
        state = probeLease(); // Keeps the holder from renewing it.
      }
      if (state.remainingMicros() == 0) {
        markDisconnected();
        setTakeoverEnd(isStandby ? BootClock.getNanos() + HANDSHAKE_TIMEOUT_NANOS : Long.MIN_VALUE);
        return hasExpired || isStandby;
      }
      if (!isStandby) {
        isStandby = true;
        log.accept("standing by: another gateway holds the substation's lease");
        setLease(null);
        setTakeoverEnd(NEVER);
      }
      if (probeDue || state.leaseId() != probedLeaseId) {
        state = probeLease();
        probedLeaseId = state.leaseId();
      }
      waitUntil(
          () -> noticeReceived || probeRequested,
          BootClock.getNanos() + TimeUnit.MICROSECONDS.toNanos(state.remainingMicros()));
    }
  }

  /** Makes a holder renew its lease, and a standby read it again. */
  synchronized void requestLeaseCheck() {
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

  /** Makes {@link #waitUntilLeaseIsReleased} wait for the next {@link #setLease} with null. */
  synchronized void beginAcquisition() {
    mayHoldLease = true;
  }

  synchronized void setWaitingCommand(boolean isWaiting) {
    hasWaitingCommand = isWaiting;
    if (lease != null) {
      lease.setWaitingCommand(isWaiting);
    }
  }

  synchronized void setLease(@Nullable LeaseHolder newLease) {
    lease = newLease;
    mayHoldLease = newLease != null;
    setWaitingCommand(hasWaitingCommand);
    disconnectedSinceNanos = NEVER;
    notifyAll();
  }

  synchronized void waitUntilLeaseIsReleased(long deadlineNanos) throws InterruptedException {
    waitUntil(() -> !mayHoldLease, deadlineNanos);
  }

  synchronized long getLeaseId() {
    return lease == null ? GatewayLeaseState.NO_LEASE_ID : lease.getLeaseId();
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

  /** Returns whether a connection needs the link to the group. */
  synchronized boolean isPublishing() {
    boolean isStartOverdue =
        lease != null && isDisconnectedSince(BootClock.getNanos() - START_TIMEOUT_NANOS);
    return connection == null ? mayHoldLease && !isStartOverdue : connection.hasBacklog();
  }

  /** Records the release of the lease, which a standby that has probed it will now take. */
  synchronized void recordRelease() {
    takeoverEndNanos = noticeReceived ? NEVER : Long.MIN_VALUE;
  }

  /** Returns whether another gateway, or this one's takeover, may need the link to the group. */
  synchronized boolean isAwaitingTakeover() {
    return connection == null && BootClock.getNanos() < takeoverEndNanos;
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

  private synchronized void setTakeoverEnd(long endNanos) {
    takeoverEndNanos = endNanos;
  }

  private GatewayLeaseState probeLease() throws InterruptedException {
    return group.callUpdate(
        new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.PROBE, GatewayLeaseState.NO_LEASE_ID, 0));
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
