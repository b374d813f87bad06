package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The lease of one connection to the outstation, from its acquisition to its release. */
final class LeaseHolder {
  private static final long RENEWAL_INTERVAL_NANOS =
      TimeUnit.MICROSECONDS.toNanos(GatewayLeaseState.TOPICAL_DURATION_MICROS) / 2;

  /** While a command waits, a probe's notice may not fit into the outbox. */
  private static final long COMMAND_RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The margin covers the time until the connection is reset. */
  private static final long EXCLUSION_NANOS =
      TimeUnit.MICROSECONDS.toNanos(GatewayLeaseState.PROBE_TIMEOUT_MICROS - 250_000);

  /** A successor reads the fingerprint of each report whose acknowledgement is not committed. */
  private static final long MAX_UNSENT_ACKNOWLEDGEMENTS = 512;

  private final GroupCalls group;
  private final GatewayLeaseState initialState;
  private final AtomicBoolean renewalRequested = new AtomicBoolean();

  /** When the last message that is known to have extended the lease was submitted. */
  private final AtomicLong extendedAtNanos;

  private CompletableFuture<?> renewal = CompletableFuture.completedFuture(null);
  private long acknowledgedReportCount;
  private long sentAcknowledgedCount;
  private long renewedAtNanos;
  private volatile long commandWaitingSinceNanos = Long.MAX_VALUE;

  private LeaseHolder(GroupCalls group, GatewayLeaseState initialState, long submittedAtNanos) {
    this.group = group;
    this.initialState = initialState;
    extendedAtNanos = new AtomicLong(submittedAtNanos);
    renewedAtNanos = submittedAtNanos;
    acknowledgedReportCount = initialState.acknowledgedReportCount();
    sentAcknowledgedCount = acknowledgedReportCount;
  }

  /** Returns null if another gateway holds the lease. */
  static @Nullable LeaseHolder acquireLease(GroupCalls group) throws InterruptedException {
    long submittedAtNanos = BootClock.getNanos();
    GatewayLeaseState state =
        group.callFencedUpdate(
            new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, createLeaseId(), 0));
    return state == null ? null : new LeaseHolder(group, state, submittedAtNanos);
  }

  /** It is random, since a counter in the group would repeat after a restore. */
  private static long createLeaseId() {
    return new SecureRandom().nextLong(1, GatewayLeaseState.NO_LEASE_ID);
  }

  long getLeaseId() {
    return initialState.leaseId();
  }

  GatewayLeaseState getInitialState() {
    return initialState;
  }

  long getAcknowledgedReportCount() {
    return acknowledgedReportCount;
  }

  /** The next renewal or the release commits {@code count}. */
  void setAcknowledgedReportCount(long count) {
    acknowledgedReportCount = count;
  }

  /** Thread-safe. */
  void requestRenewal() {
    renewalRequested.set(true);
  }

  /** Thread-safe. */
  void setWaitingCommand(boolean isWaiting) {
    commandWaitingSinceNanos = isWaiting ? BootClock.getNanos() : Long.MAX_VALUE;
  }

  /**
   * Records that a message which was submitted at that time has extended the lease. Thread-safe.
   */
  void recordExtension(long submittedAtNanos) {
    extendedAtNanos.accumulateAndGet(submittedAtNanos, Math::max);
  }

  /** Returns whether no other gateway can hold the lease before {@code nanos}, even by a probe. */
  boolean isExclusiveUntil(long nanos) {
    return nanos - getExclusionEndNanos() < 0;
  }

  long getExclusionEndNanos() {
    return extendedAtNanos.get() + EXCLUSION_NANOS;
  }

  /** An update extends the lease, so only an idle gateway sends periodic renewals. */
  CompletableFuture<PointUpdate.Receipt> submitPointUpdate(PointUpdate update) {
    return submitExtension(update);
  }

  /** Sends a renewal that is due, without blocking. Throws if the lease cannot be kept. */
  void renewLease(long nowNanos) throws IOException {
    if (!renewal.isDone()) {
      return;
    }
    GroupCalls.getAnswer(renewal);
    boolean isCommandDelayed =
        commandWaitingSinceNanos <= nowNanos - COMMAND_RENEWAL_INTERVAL_NANOS;
    long intervalNanos = isCommandDelayed ? COMMAND_RENEWAL_INTERVAL_NANOS : RENEWAL_INTERVAL_NANOS;
    // Updates extend the lease without the count, and a successor awaits a replay of the rest.
    long unsentCount = acknowledgedReportCount - sentAcknowledgedCount;
    if (renewalRequested.getAndSet(false)
        || nowNanos - extendedAtNanos.get() >= intervalNanos
        || (unsentCount > 0 && nowNanos - renewedAtNanos >= RENEWAL_INTERVAL_NANOS)
        || unsentCount >= MAX_UNSENT_ACKNOWLEDGEMENTS) {
      renewedAtNanos = nowNanos;
      sentAcknowledgedCount = acknowledgedReportCount;
      GatewayLeaseUpdate update =
          new GatewayLeaseUpdate(
              GatewayLeaseUpdate.Action.RENEW, getLeaseId(), acknowledgedReportCount);
      renewal = GroupCalls.submitUntilAdmitted(() -> submitExtension(update));
    }
  }

  /** See {@link GatewayLeaseState#mayHaveOpenConnection}. */
  void releaseLease(boolean mayHaveOpenConnection) throws InterruptedException {
    group.callFencedUpdate(
        new GatewayLeaseUpdate(
            GatewayLeaseUpdate.Action.RELEASE,
            getLeaseId(),
            acknowledgedReportCount,
            mayHaveOpenConnection));
  }

  private <R> CompletableFuture<R> submitExtension(GridUpdate<R> update) {
    long submittedAtNanos = BootClock.getNanos();
    return group
        .getPort()
        .submitUpdate(update)
        .thenApply(
            receipt -> {
              recordExtension(submittedAtNanos);
              return receipt;
            });
  }
}
