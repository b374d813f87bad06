package io.gridcast.upgrade;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts what the gateways of releases 0.2.0 and 0.3.0 have stored through the grid application.
 * It applies only to a group whose jar the upgrade replaces, since a kept jar has its own copy of
 * the grid's classes. All earlier connections of a substation become one that has ended uncleanly.
 */
final class GridMigration {
  private static final long CONNECTION_ID = 1;

  // The first byte of a row's key.
  static final int POINTS_TABLE = 0;
  static final int LEASES_TABLE = 8;
  private static final int REPORTS_TABLE = 9;
  static final List<Integer> CHANGED_TABLES = List.of(POINTS_TABLE, LEASES_TABLE, REPORTS_TABLE);

  // The source of a new point row.
  private static final int UNVERIFIED_READING = 1;
  private static final int VERIFIED_READING = 2;

  // The second byte of a released update.
  private static final int POINT_UPDATE = 0;
  private static final int LEASE_UPDATE = 12;
  private static final int LATE_ALARM = 18;

  // The flags of a released point update.
  private static final int ALARM_FLAG = 1;
  private static final int SOURCE_TIME_FLAG = 2;
  private static final int TYPE_FLAG = 4;
  private static final int ORIGIN_FLAG = 8;

  // The kind of its origin. The first three are followed by a report number and a fingerprint.
  private static final int REPORT_KIND = 1;
  private static final int POSSIBLE_REPEAT_KIND = 2;
  private static final int INFERRED_ALARM_KIND = 3;
  private static final int INVALIDATION_KIND = 5;
  private static final int DISCONNECTED_FLAG = 0x80;

  private static final int RELEASED_TOPICAL_MILLIS = 4000;

  private GridMigration() {}

  /** Returns the row's new value, or null to delete it. {@code key} is the application's own. */
  static byte @Nullable [] migrateRow(byte[] key, byte[] value) {
    return switch (key[0]) {
      case POINTS_TABLE -> migratePointRow(value);
      case LEASES_TABLE -> createLeaseRow();
      case REPORTS_TABLE -> null;
      default -> value;
    };
  }

  /**
   * Converts a point row of release 0.1.0, whose gateway published like any program and did not
   * mark its points when it stopped. So each numbered point is not topical until its next update.
   */
  static byte[] migrateFirstReleasePointRow(byte[] value) {
    PointState state = Decoder.decode(value, PointState::readFrom);
    // Connection 0 precedes every gateway's.
    return state.point().hasNumber() ? createPointRow(state, UNVERIFIED_READING, 0) : value;
  }

  /** Returns the new payload of an update that the group stream retains. */
  static byte[] migrateStreamUpdate(byte[] payload) {
    Decoder decoder = GridFormat.checkVersion(new Decoder(payload));
    return switch (decoder.getByte()) {
      case POINT_UPDATE -> readPointUpdate(decoder).encode();
      case LEASE_UPDATE -> readLeaseUpdate(decoder).encode();
      case LATE_ALARM -> {
        GridFormat.checkVersion(decoder).getByte(); // The nested update's header.
        Derivation derivation = new Derivation(null, true, 0);
        yield new LateUpdate(readPointUpdate(decoder).withAlarm(true).withDerivation(derivation))
            .encode();
      }
      default -> payload;
    };
  }

  private static byte[] migratePointRow(byte[] value) {
    Decoder decoder = new Decoder(value);
    PointState state = PointState.readFrom(decoder);
    if (decoder.getRemaining() == 0) { // No gateway has published it.
      return value;
    }
    boolean isInvalidated = state.quality().hasFlag(Quality.Flag.NOT_TOPICAL);
    return createPointRow(
        state, isInvalidated ? UNVERIFIED_READING : VERIFIED_READING, CONNECTION_ID);
  }

  private static byte[] createPointRow(PointState state, int source, long connectionId) {
    Encoder row = new Encoder(128).put(state);
    row.putByte(source).putBoolean(false);
    // Each stop of a released gateway set this flag, so it is rarely the outstation's.
    Quality quality = state.quality().withoutFlag(Quality.Flag.NOT_TOPICAL);
    row.putInt(1).putLong(connectionId).putInt(0).putLong(Double.doubleToLongBits(state.value()));
    row.putByte(quality.bits()).putEnum(state.type());
    // An interrogation has erased the highest tag, so each report is labelled until settling.
    long untaggedConnectionId = connectionId;
    return row.putBoolean(false).putLong(0).putLong(untaggedConnectionId).toBytes();
  }

  /** The lease is vacant, and the next gateway publishes the old points as not topical. */
  private static byte[] createLeaseRow() {
    Encoder row = GridFormat.putVersion(new Encoder(63));
    row.putLong(0).putLong(0).putLong(0).putBoolean(false); // Its id, renewal, expiry and standby.
    row.putLong(CONNECTION_ID).putLong(0).putLong(0); // Its connection, heartbeat and timer.
    // One invalidation, no data loss, and no alarm of a lost connection.
    return row.putLong(1).putInt(0).putBoolean(false).toBytes();
  }

  private static GridUpdate<?> readLeaseUpdate(Decoder decoder) {
    GatewayLeaseUpdate.Action action = decoder.getEnum(GatewayLeaseUpdate.Action.values());
    return action == GatewayLeaseUpdate.Action.RENEW
        ? new ConnectionStatus(
            CONNECTION_ID, ConnectionStatus.LeaseEffect.RENEW, RELEASED_TOPICAL_MILLIS)
        : new GatewayLeaseUpdate(action, decoder.getCounter());
  }

  private static PointUpdate readPointUpdate(Decoder decoder) {
    int flags = decoder.getByte();
    PointUpdate update =
        new PointUpdate(PointId.readFrom(decoder), Double.longBitsToDouble(decoder.getLong()))
            .withAlarm((flags & ALARM_FLAG) != 0)
            .withQuality(new Quality(decoder.getByte()));
    if ((flags & SOURCE_TIME_FLAG) != 0) {
      update = update.withSourceTime(decoder.getCounter());
    }
    if ((flags & TYPE_FLAG) != 0) {
      update = update.withType(decoder.getEnum(PointType.values()));
    }
    if ((flags & ORIGIN_FLAG) != 0) {
      update = update.withDerivation(readOrigin(decoder));
    }
    return update.withAttachment(decoder.getFixedBytes(decoder.getRemaining()));
  }

  private static @Nullable Derivation readOrigin(Decoder decoder) {
    decoder.getLong(); // The lease's identifier.
    int code = decoder.getByte();
    int kind = code & ~DISCONNECTED_FLAG;
    if (kind >= REPORT_KIND && kind <= INFERRED_ALARM_KIND) {
      decoder.getFixedBytes(2 * Long.BYTES);
    }
    int topicalMillis = (code & DISCONNECTED_FLAG) != 0 ? 0 : RELEASED_TOPICAL_MILLIS;
    return kind == INVALIDATION_KIND
        ? null
        : new Derivation(null, kind == POSSIBLE_REPEAT_KIND, topicalMillis);
  }
}
