package io.gridcast.grid.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.wormhole.api.BootClock;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The lease of one connection to the outstation, from its acquisition to its release. */
final class LeaseHolder {
  private static final long RENEWAL_INTERVAL_NANOS =
      TimeUnit.MICROSECONDS.toNanos(GatewayLeaseState.DURATION_MICROS) / 2;

  private final GroupCalls group;
  private final GatewayLeaseState initialState;
  private final AtomicBoolean renewalRequested = new AtomicBoolean();
  private CompletableFuture<?> renewal = CompletableFuture.completedFuture(null);
  private long lastMessageNanos = BootClock.getNanos();
  private long acknowledgedReportCount;

  private LeaseHolder(GroupCalls group, GatewayLeaseState initialState) {
    this.group = group;
    this.initialState = initialState;
    acknowledgedReportCount = initialState.acknowledgedReportCount();
  }

  /** Returns null if another gateway holds the lease. */
  static @Nullable LeaseHolder acquireLease(GroupCalls group) throws InterruptedException {
    GatewayLeaseState state =
        group.callFencedUpdate(
            new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, createLeaseId(), 0));
    return state == null ? null : new LeaseHolder(group, state);
  }

  /** It is random, since a counter in the group would repeat after a restore. */
  static long createLeaseId() {
    return new SecureRandom().nextLong(1, 1L << 62);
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

  /** An update extends the lease, so only an idle gateway sends periodic renewals. */
  CompletableFuture<PointUpdate.Receipt> submitPointUpdate(PointUpdate update) {
    lastMessageNanos = BootClock.getNanos();
    return group.getPort().submitUpdate(update);
  }

  /** Sends a renewal that is due, without blocking. Throws if the previous one has failed. */
  void renewLease(long nowNanos) throws IOException {
    if (!renewal.isDone()) {
      return;
    }
    GroupCalls.checkCommitted(renewal);
    if (renewalRequested.getAndSet(false)
        || nowNanos - lastMessageNanos >= RENEWAL_INTERVAL_NANOS) {
      lastMessageNanos = nowNanos;
      renewal = group.getPort().submitUpdate(createUpdate(GatewayLeaseUpdate.Action.RENEW));
    }
  }

  void releaseLease() throws InterruptedException {
    group.callFencedUpdate(createUpdate(GatewayLeaseUpdate.Action.RELEASE));
  }

  private GatewayLeaseUpdate createUpdate(GatewayLeaseUpdate.Action action) {
    return new GatewayLeaseUpdate(action, getLeaseId(), acknowledgedReportCount);
  }
}
