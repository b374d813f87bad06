package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.SubstationPoint;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers one {@link GridQuery.ScanPoints}. */
final class PointScanner {
  private final PointFilter filter;
  private final Message message;
  private final StateReader state;
  private @Nullable GatewayLease lease;
  private int leaseSubstation;

  PointScanner(PointFilter filter, Message message, StateReader state) {
    this.filter = filter;
    this.message = message;
    this.state = state;
  }

  Page<SubstationPoint> readPage(PointRange range) {
    return Pages.readEntryPage(Table.POINTS, range, state, this::readRow);
  }

  private List<SubstationPoint> readRow(Map.Entry<byte[], byte[]> stored) {
    Decoder key = new Decoder(stored.getKey());
    key.getByte();
    int substation = key.getInt();
    PointRow row = PointRow.decode(stored.getValue());
    if (!filter.acceptsPoint(substation, row.state().point())) {
      return List.of();
    }
    if (row.source() == PointRow.Source.PUBLISHER) {
      return List.of(new SubstationPoint(substation, row.state()));
    }
    if (lease == null || leaseSubstation != substation) {
      lease = new GatewayLease(state, substation, message);
      leaseSubstation = substation;
    }
    return List.of(new SubstationPoint(substation, row.getState(lease)));
  }
}
