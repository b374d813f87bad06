package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.StoredReading;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the points of ended leases as not topical, for the followers of the group stream. Reads
 * derive the same from the lease, so this needs no lease and yields to a connection's updates.
 */
final class PointInvalidator {
  private static final long BUSY_POLL_MILLIS = 50;

  /** The link may stay busy for ever. */
  private static final long BUSY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final GroupCalls group;
  private final BooleanSupplier isLinkBusy;

  // Guarded by this.
  private long requestedScanCount;
  private long finishedScanCount;

  PointInvalidator(GroupCalls group, BooleanSupplier isLinkBusy) {
    this.group = group;
    this.isLinkBusy = isLinkBusy;
  }

  synchronized void requestScan() {
    requestedScanCount++;
    notifyAll();
  }

  synchronized void waitUntilFinished(long deadlineNanos) throws InterruptedException {
    while (finishedScanCount < requestedScanCount && BootClock.getNanos() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
    }
  }

  /** Runs the requested scans until the thread is interrupted. */
  void runScans() throws InterruptedException {
    long scanCount = 0;
    while (true) {
      scanCount = waitForRequest(scanCount);
      PointId afterPoint = null;
      do {
        afterPoint = invalidatePage(afterPoint);
      } while (afterPoint != null);
    }
  }

  private synchronized long waitForRequest(long finishedCount) throws InterruptedException {
    finishedScanCount = finishedCount;
    notifyAll();
    while (requestedScanCount == finishedCount) {
      wait();
    }
    return requestedScanCount;
  }

  /** Returns the last point of the page, or null if no page follows. */
  private @Nullable PointId invalidatePage(@Nullable PointId afterPoint)
      throws InterruptedException {
    long deadlineNanos = BootClock.getNanos() + BUSY_TIMEOUT_NANOS;
    while (isLinkBusy.getAsBoolean() && BootClock.getNanos() < deadlineNanos) {
      Thread.sleep(BUSY_POLL_MILLIS);
    }
    GridQuery.ListStalePoints.Page page =
        group.callQuery(substation -> new GridQuery.ListStalePoints(substation, afterPoint));
    group.callUntilAnswered(() -> submitInvalidations(page.readings()));
    return page.lastScannedPoint();
  }

  /**
   * The group refuses an invalidation that another update has preceded, so a repeat is harmless.
   */
  private CompletableFuture<Void> submitInvalidations(List<StoredReading> readings) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (StoredReading reading : readings) {
      PointUpdate update = reading.update();
      Quality quality = update.quality().withFlag(Quality.Flag.NOT_TOPICAL);
      results.add(
          group
              .getPort()
              .submitUpdate(update.withQuality(quality).withOrigin(GatewayOrigin.INVALIDATION))
              .exceptionallyCompose(
                  failure ->
                      GroupCalls.isFinalRejection(GroupCalls.unwrapFailure(failure))
                          ? CompletableFuture.completedFuture(null)
                          : CompletableFuture.failedFuture(failure)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }
}
