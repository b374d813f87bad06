package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the points from before a disconnection or a data loss as not topical, for the followers
 * of the group stream. A read derives that from the lease. One pass over a substation's points
 * takes many calls.
 */
final class StalePoints {
  private final int substation;
  private final GatewayLease lease;

  /** A finished pass has covered this many of the lease's invalidations. */
  private long finishedInvalidationCount;

  /** What the running pass will have covered. It is not restarted, so that it always ends. */
  private long runningInvalidationCount;

  private @Nullable PointId lastScannedPoint;

  StalePoints(StateReader state, int substation, GatewayLease lease) {
    this.substation = substation;
    this.lease = lease;
    byte[] stored = state.get(Table.STALE_POINT_CURSORS.createKey(substation));
    if (stored != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
      finishedInvalidationCount = decoder.getCounter();
      runningInvalidationCount = decoder.getCounter();
      lastScannedPoint = decoder.getRemaining() > 0 ? PointId.readFrom(decoder) : null;
    }
  }

  boolean hasStalePoints() {
    return finishedInvalidationCount < lease.getInvalidationCount();
  }

  void publishPage(Transaction transaction) {
    if (!hasStalePoints()) {
      return;
    }
    if (lastScannedPoint == null) {
      runningInvalidationCount = lease.getInvalidationCount();
    }
    List<byte[]> rows = Telemetry.scanRows(substation, lastScannedPoint, transaction);
    ListedPoints list = ListedPoints.readActive(transaction, substation);
    for (byte[] stored : rows) {
      PointRow row = PointRow.decode(stored);
      lastScannedPoint = row.state().point();
      if (row.source() == PointRow.Source.VERIFIED_READING && !row.isCoveredBy(lease)) {
        publishPoint(row, list.findDefinition(row.state().point()), transaction);
      }
    }
    if (rows.size() < GridQuery.ListPoints.PAGE_SIZE) {
      finishedInvalidationCount = runningInvalidationCount;
      lastScannedPoint = null;
    }
    Encoder encoder = GridFormat.putVersion(new Encoder(21));
    encoder.putLong(finishedInvalidationCount).putLong(runningInvalidationCount);
    if (lastScannedPoint != null) {
      encoder.put(lastScannedPoint);
    }
    transaction.put(Table.STALE_POINT_CURSORS.createKey(substation), encoder.toBytes());
  }

  private void publishPoint(
      PointRow row, @Nullable PointDefinition definition, Transaction transaction) {
    transaction.put(
        Table.POINTS.createKey(substation, row.state().point()),
        row.withSource(PointRow.Source.UNVERIFIED_READING).encode());
    transaction.appendStreamUpdate(
        PointLabels.labelUpdate(row.createNotTopicalUpdate(), definition, null).encode());
  }
}
