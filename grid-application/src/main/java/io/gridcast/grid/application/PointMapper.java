package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Assigns points to information objects. One type at an address has the point with that number, and
 * each further type a named point, such as {@code 100/float}.
 *
 * <p>A buffered event may predate a change of the outstation's configuration. An object therefore
 * has a <i>current type</i> only in or after an interrogation of the current connection. The first
 * such object of a connection confirms the type of its address, or replaces it. A type that already
 * has a name replaces it only once a whole interrogation has lacked the stored type.
 */
final class PointMapper {
  /**
   * A point, with its key and its row, which is null if the point is new.
   *
   * @param replacedRow that of the named point which this type has had so far, or null
   */
  record Target(
      PointId point, byte[] key, @Nullable PointRow row, @Nullable PointRow replacedRow) {}

  private final StateReader state;
  private final int substation;

  PointMapper(StateReader state, int substation) {
    this.state = state;
    this.substation = substation;
  }

  /** {@code isReinterrogated} is whether an earlier interrogation of the connection has ended. */
  Target mapObject(
      PointUpdate object, long connectionId, boolean hasCurrentType, boolean isReinterrogated) {
    Target numbered = readTarget(object.point());
    PointRow row = numbered.row();
    if (row == null || row.state().type() == object.type()) {
      return numbered;
    }
    String typeName = object.type().name().toLowerCase(Locale.ROOT);
    Target named = readTarget(new PointId(-1, object.point() + "/" + typeName));
    boolean isReplaceable =
        row.state().type() == PointType.UNSPECIFIED
            || (hasCurrentType && !row.isTypeConfirmedOn(connectionId));
    // A name stays in use, so that the order of arrival cannot swap two points.
    PointRow namedRow = named.row();
    boolean replacesName =
        isReinterrogated && namedRow != null && namedRow.isTypeConfirmedOn(connectionId);
    return isReplaceable && (namedRow == null || replacesName)
        ? new Target(numbered.point(), numbered.key(), row, namedRow)
        : named;
  }

  private Target readTarget(PointId point) {
    byte[] key = Table.POINTS.createKey(substation, point);
    return new Target(point, key, PointRow.readRow(state, key), null);
  }
}
