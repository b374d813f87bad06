package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Applies point updates and raises their alarms. A point's row is its {@link PointState}, followed
 * by the lease's identifier if a gateway published it.
 */
final class Telemetry {
  private Telemetry() {}

  /** Costs one get and one put, except for a new point, an alarm or a gateway's update. */
  static PointUpdate.Receipt applyUpdate(
      int substation, Message message, PointUpdate update, Transaction transaction) {
    GatewayOrigin origin = update.origin();
    if (origin != null) {
      new GatewayLease(transaction, substation, message).admitPointUpdate(origin, transaction);
    }
    byte[] key = Table.POINTS.createKey(substation, update.point());
    byte[] stored = transaction.get(key);
    PointState previous = stored == null ? null : PointState.readFrom(new Decoder(stored));
    if (previous != null || update.alarm()) {
      transaction.markEssential();
    }
    long version = previous == null ? 1 : previous.version() + 1;
    PointState next =
        new PointState(
            update.point(),
            update.value(),
            update.quality(),
            update.sourceTimeMicros(),
            message.timestampMicros(),
            version,
            update.type());
    transaction.put(
        key,
        origin == null
            ? next.encode()
            : new Encoder(47).put(next).putLong(origin.leaseId()).toBytes());
    if (previous == null || update.alarm()) {
      SubstationAccount account = new SubstationAccount(transaction, substation);
      if (previous == null) {
        account.addPoint();
      }
      if (update.alarm()) {
        GridEvent.Alarm alarm = new GridEvent.Alarm(substation, version, update.withOrigin(null));
        transaction.broadcastEvent(
            Role.CONSOLE, GridEvent.TOPIC, alarm.encode(), Transaction.NO_EXPIRY);
        account.appendAlarm(message.timestampMicros(), alarm);
      }
      account.save();
    }
    return new PointUpdate.Receipt(
        version,
        previous == null ? 0 : previous.value(),
        message.timestampMicros(),
        previous == null ? PointType.UNSPECIFIED : previous.type());
  }

  static List<byte[]> readPoint(GridQuery.ReadPoint query, Message message, StateReader state) {
    byte[] row = state.get(Table.POINTS.createKey(query.substation(), query.point()));
    return row == null ? List.of() : encodeStates(List.of(row), query.substation(), message, state);
  }

  static List<byte[]> listPoints(GridQuery.ListPoints query, Message message, StateReader state) {
    int substation = query.substation();
    byte[] fromKey = Table.POINTS.createKey(substation);
    if (query.afterPoint() != null) {
      byte[] afterKey = Table.POINTS.createKey(substation, query.afterPoint());
      fromKey = Arrays.copyOf(afterKey, afterKey.length + 1); // The smallest greater key.
    }
    List<byte[]> rows =
        Table.POINTS.scanValues(state, substation, fromKey, GridQuery.ListPoints.PAGE_SIZE);
    return encodeStates(rows, substation, message, state);
  }

  /** A gateway that was killed cannot mark its points, so the read derives that from the lease. */
  private static List<byte[]> encodeStates(
      List<byte[]> rows, int substation, Message message, StateReader state) {
    List<byte[]> states = new ArrayList<>(rows.size());
    GatewayLease lease = null;
    for (byte[] row : rows) {
      Decoder decoder = new Decoder(row);
      PointState point = PointState.readFrom(decoder);
      if (decoder.getRemaining() == 0) {
        states.add(row);
        continue;
      }
      if (lease == null) {
        lease = new GatewayLease(state, substation, message);
      }
      if (!lease.isHeldBy(decoder.getCounter())) {
        point = point.withQuality(point.quality().withFlag(Quality.Flag.NOT_TOPICAL));
      }
      states.add(point.encode());
    }
    return states;
  }
}
