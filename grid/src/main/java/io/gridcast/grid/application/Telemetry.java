package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GatewayOrigin.Kind;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.StoredReading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies point updates and raises their alarms. */
final class Telemetry {
  /** How long an inferred alarm awaits its report across connections. */
  private static final long REPORT_TIMEOUT_MICROS = 600_000_000;

  private Telemetry() {}

  /** Costs one get and one put, except for a new point, an alarm or a gateway's update. */
  static PointUpdate.Receipt applyUpdate(
      int substation, Message message, PointUpdate update, Transaction transaction) {
    GatewayOrigin origin = update.origin();
    Kind kind = origin == null ? Kind.VALUE : origin.kind();
    byte[] key = Table.POINTS.createKey(substation, update.point());
    byte[] stored = transaction.get(key);
    PointRow row = stored == null ? null : PointRow.decode(stored);
    long leaseId = 0;
    if (origin != null) {
      GatewayLease lease = new GatewayLease(transaction, substation, message);
      if (kind == Kind.INVALIDATION) {
        leaseId = checkInvalidation(row, update, lease).leaseId();
      } else {
        lease.admitPointUpdate(origin, transaction);
        leaseId = origin.leaseId();
      }
    }
    PointState previous = row == null ? null : row.state();
    if (previous != null || update.alarm() || kind == Kind.ALARM_BASELINE) {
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
    long inferredAlarmMicros = 0;
    double inferredValue = update.value();
    if (kind == Kind.INFERRED_ALARM) {
      inferredAlarmMicros = message.timestampMicros();
    } else if (row != null
        && (kind.isNumbered() ? update.value() != row.inferredValue() : row.hasReading(update))) {
      // The reports of earlier changes may precede that of the inferred one.
      inferredAlarmMicros = row.inferredAlarmMicros();
      inferredValue = row.inferredValue();
    }
    transaction.put(key, new PointRow(next, leaseId, inferredAlarmMicros, inferredValue).encode());
    if (previous == null || update.alarm()) {
      SubstationAccount account = new SubstationAccount(transaction, substation);
      if (previous == null) {
        account.addPoint();
      }
      if (update.alarm()) {
        GridEvent.Alarm alarm =
            new GridEvent.Alarm(
                substation, version, update.withOrigin(null), kind == Kind.POSSIBLE_REPEAT);
        raiseAlarm(alarm, message, account, transaction);
      }
      account.save();
    }
    return createReceipt(version, previous, message);
  }

  /** The alarm has the point's present version, or 0 if the point is not stored. */
  static PointUpdate.Receipt raiseLateAlarm(
      int substation, Message message, PointUpdate update, Transaction transaction) {
    byte[] stored = transaction.get(Table.POINTS.createKey(substation, update.point()));
    PointState state = stored == null ? null : PointRow.decode(stored).state();
    long version = state == null ? 0 : state.version();
    PointUpdate content = update.withAlarm(true).withOrigin(null);
    SubstationAccount account = new SubstationAccount(transaction, substation);
    raiseAlarm(
        new GridEvent.Alarm(substation, version, content, true), message, account, transaction);
    account.save();
    return createReceipt(version, state, message);
  }

  private static void raiseAlarm(
      GridEvent.Alarm alarm, Message message, SubstationAccount account, Transaction transaction) {
    transaction.broadcastEvent(
        Role.CONSOLE, GridEvent.TOPIC, alarm.encode(), Transaction.NO_EXPIRY);
    account.appendAlarm(message.timestampMicros(), alarm);
  }

  private static PointUpdate.Receipt createReceipt(
      long version, @Nullable PointState previous, Message message) {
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
    return encodeStates(
        scanRows(substation, query.afterPoint(), state), substation, message, state);
  }

  static List<byte[]> readStoredReadings(
      GridQuery.ReadStoredReadings query, Message message, StateReader state) {
    List<byte[]> readings = new ArrayList<>();
    for (PointId point : query.points()) {
      byte[] stored = state.get(Table.POINTS.createKey(query.substation(), point));
      if (stored != null) {
        readings.add(encodeReading(stored, message));
      }
    }
    return readings;
  }

  static List<byte[]> listStoredReadings(
      GridQuery.ListStoredReadings query, Message message, StateReader state) {
    byte[] fromKey = Table.POINTS.createKey(query.substation(), query.fromPoint());
    List<byte[]> readings = new ArrayList<>();
    for (byte[] stored :
        Table.POINTS.scanValues(
            state, query.substation(), fromKey, GridQuery.ListStoredReadings.PAGE_SIZE)) {
      readings.add(encodeReading(stored, message));
    }
    return readings;
  }

  private static byte[] encodeReading(byte[] stored, Message message) {
    PointRow row = PointRow.decode(stored);
    boolean awaitsReport =
        row.inferredAlarmMicros() != 0
            && message.timestampMicros() - row.inferredAlarmMicros() < REPORT_TIMEOUT_MICROS;
    return StoredReading.fromState(row.state(), awaitsReport ? row.inferredValue() : null).encode();
  }

  static GridQuery.ListStalePoints.Page listStalePoints(
      GridQuery.ListStalePoints query, Message message, StateReader state) {
    GatewayLease lease = new GatewayLease(state, query.substation(), message);
    List<StoredReading> readings = new ArrayList<>();
    int scannedCount = 0;
    for (byte[] stored : scanRows(query.substation(), query.afterPoint(), state)) {
      PointRow row = PointRow.decode(stored);
      if (isStale(row, lease)) {
        readings.add(StoredReading.fromState(row.state(), null));
      }
      if (++scannedCount == GridQuery.ListPoints.PAGE_SIZE
          || readings.size() == GridQuery.ListStalePoints.MAX_COUNT) {
        return new GridQuery.ListStalePoints.Page(readings, row.state().point());
      }
    }
    return new GridQuery.ListStalePoints.Page(readings, null);
  }

  private static List<byte[]> scanRows(
      int substation, @Nullable PointId afterPoint, StateReader state) {
    byte[] fromKey = Table.POINTS.createKey(substation);
    if (afterPoint != null) {
      byte[] afterKey = Table.POINTS.createKey(substation, afterPoint);
      fromKey = Arrays.copyOf(afterKey, afterKey.length + 1); // The smallest greater key.
    }
    return Table.POINTS.scanValues(state, substation, fromKey, GridQuery.ListPoints.PAGE_SIZE);
  }

  private static boolean isStale(PointRow row, GatewayLease lease) {
    return row.leaseId() != 0
        && lease.hasEnded(row.leaseId())
        && !row.state().quality().hasFlag(Quality.Flag.NOT_TOPICAL);
  }

  /** Returns {@code row}, unless the point has been updated since the sender read it. */
  private static PointRow checkInvalidation(
      @Nullable PointRow row, PointUpdate update, GatewayLease lease) {
    if (row == null
        || !isStale(row, lease)
        || !row.hasReading(update)
        || row.state().sourceTimeMicros() != update.sourceTimeMicros()) {
      throw new RejectedMessageException(
          "point=" + update.point() + " does not have this value from an ended gateway lease");
    }
    return row;
  }

  /** A gateway that was killed cannot mark its points, so the read derives that from the lease. */
  private static List<byte[]> encodeStates(
      List<byte[]> rows, int substation, Message message, StateReader state) {
    List<byte[]> states = new ArrayList<>(rows.size());
    GatewayLease lease = null;
    for (byte[] stored : rows) {
      PointRow row = PointRow.decode(stored);
      if (row.leaseId() == 0) {
        states.add(stored);
        continue;
      }
      if (lease == null) {
        lease = new GatewayLease(state, substation, message);
      }
      PointState point = row.state();
      if (!lease.isTopical(row.leaseId())) {
        point = point.withQuality(point.quality().withFlag(Quality.Flag.NOT_TOPICAL));
      }
      states.add(point.encode());
    }
    return states;
  }
}
