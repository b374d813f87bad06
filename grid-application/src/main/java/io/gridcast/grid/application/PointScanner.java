package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.SnapshotPoint;
import io.gridcast.grid.message.SubstationPoint;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers one {@link GridQuery.ScanPoints} or {@link GridQuery.ScanSnapshot}. */
final class PointScanner {
  private final PointFilter filter;
  private final Message message;
  private final StateReader state;
  private final IntFunction<ListedPoints> lists;
  private final boolean hasNames;
  private @Nullable GatewayLease lease;
  private int leaseSubstation;

  PointScanner(PointFilter filter, Message message, StateReader state) {
    this.filter = filter;
    this.message = message;
    this.state = state;
    lists = ListedPoints.createCursor(state);
    hasNames = filter.points().stream().anyMatch(point -> !point.hasNumber());
  }

  Page<SubstationPoint> readPage(PointRange range) {
    return Pages.readEntryPage(
        Table.POINTS, range, state, stored -> readRow(stored, this::createPoint));
  }

  Page<SnapshotPoint> readSnapshotPage(PointRange range) {
    return Pages.readEntryPage(
        Table.POINTS, range, state, stored -> readRow(stored, this::createSnapshotPoint));
  }

  private <T> List<T> readRow(
      Map.Entry<byte[], byte[]> stored, BiFunction<Integer, PointRow, T> converter) {
    Decoder key = new Decoder(stored.getKey());
    key.getByte();
    int substation = key.getInt();
    PointRow row = PointRow.decode(stored.getValue());
    if (!hasNames && !filter.acceptsPoint(substation, row.state().point())) {
      return List.of();
    }
    PointState labelled =
        PointLabels.labelState(row.state(), lists.apply(substation).findLabel(row));
    return filter.acceptsState(substation, labelled)
        ? List.of(
            converter.apply(
                substation,
                new PointRow(labelled, row.source(), row.isTypeConfirmed(), row.history())))
        : List.of();
  }

  private SubstationPoint createPoint(int substation, PointRow row) {
    return new SubstationPoint(
        substation,
        row.source() == PointRow.Source.PUBLISHER
            ? row.state()
            : row.getState(readLease(substation)));
  }

  private SnapshotPoint createSnapshotPoint(int substation, PointRow row) {
    if (row.source() == PointRow.Source.PUBLISHER || !row.isCoveredBy(readLease(substation))) {
      return new SnapshotPoint(createPoint(substation, row));
    }
    long remainingMicros = readLease(substation).getTopicalMicros();
    long ageMicros = message.timestampMicros() - row.state().timestampMicros();
    return new SnapshotPoint(
        new SubstationPoint(substation, row.state()),
        true,
        remainingMicros == 0 ? 0 : (ageMicros + remainingMicros) / 1000);
  }

  private GatewayLease readLease(int substation) {
    if (lease == null || leaseSubstation != substation) {
      lease = new GatewayLease(state, substation, message);
      leaseSubstation = substation;
    }
    return lease;
  }
}
