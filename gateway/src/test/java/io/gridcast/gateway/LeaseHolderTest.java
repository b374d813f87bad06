package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaseHolderTest extends ScriptedGatewayFixture {
  /** An earlier renewal adds idle traffic, and a later one leaves under 2 s for its commit. */
  @Test
  void renewsIdleLeaseAfterHalfOfTopicalDuration() throws Exception {
    long intervalNanos =
        TimeUnit.MICROSECONDS.toNanos(GatewayLeaseState.TOPICAL_DURATION_MICROS) / 2;
    GroupCalls calls = new GroupCalls(createIdlePort(), logLines::add);
    long startNanos = BootClock.getNanos();
    LeaseHolder lease = LeaseHolder.acquireLease(calls);
    long endNanos = BootClock.getNanos();
    group.advanceTime(1);

    lease.renewLease(startNanos + intervalNanos - 1);
    assertThat(readLease().remainingMicros()).isEqualTo(GatewayLeaseState.DURATION_MICROS - 1);
    lease.renewLease(endNanos + intervalNanos);
    assertThat(readLease().remainingMicros()).isEqualTo(GatewayLeaseState.DURATION_MICROS);
  }

  @Test
  void commitsAcknowledgedCountAlthoughUpdatesExtendLease() throws Exception {
    GroupCalls calls = new GroupCalls(createIdlePort(), logLines::add);
    long startNanos = BootClock.getNanos();
    LeaseHolder lease = LeaseHolder.acquireLease(calls);
    for (int number = 1; number <= 1_100; number++) {
      GatewayOrigin origin = new GatewayOrigin(lease.getLeaseId(), number, number);
      lease.submitPointUpdate(new PointUpdate(PointId.ofNumber(1), 1).withOrigin(origin)).join();
      lease.setAcknowledgedReportCount(number);
      lease.renewLease(startNanos);
    }

    assertThat(readLease().acknowledgedReportCount()).isEqualTo(1_024);
  }

  @Test
  void commitsOneAcknowledgementOfBusyGatewayWithinRenewalInterval() throws Exception {
    GroupCalls calls = new GroupCalls(createIdlePort(), logLines::add);
    LeaseHolder lease = LeaseHolder.acquireLease(calls);
    GatewayOrigin origin = new GatewayOrigin(lease.getLeaseId(), 1, 1);
    lease.submitPointUpdate(new PointUpdate(PointId.ofNumber(1), 1).withOrigin(origin)).join();
    lease.setAcknowledgedReportCount(1);
    long nowNanos = BootClock.getNanos() + TimeUnit.SECONDS.toNanos(2);
    lease.recordExtension(nowNanos);
    lease.renewLease(nowNanos);

    assertThat(readLease().acknowledgedReportCount()).isEqualTo(1);
  }
}
