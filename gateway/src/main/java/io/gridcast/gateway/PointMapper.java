package io.gridcast.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns points to information objects. One type at an address has the point with that number, and
 * each further type a named point, such as {@code 100/float}. A buffered event may predate a change
 * of the outstation's configuration, so before the first interrogation it neither replaces the
 * stored type nor confirms it.
 */
final class PointMapper {
  private final Consumer<String> log;
  private final Map<PointId, PointType> types = new HashMap<>();
  private final Set<PointId> confirmedAddresses = new HashSet<>();
  private final Set<PointId> storedNames = new HashSet<>();
  private final Set<PointId> loggedNames = new HashSet<>();
  private boolean hasInterrogationEnded;

  PointMapper(Consumer<String> log) {
    this.log = log;
  }

  /** Keeps a name in use, so that the order of arrival cannot swap two points after a restart. */
  void addStoredName(PointId name) {
    storedNames.add(name);
  }

  void addStoredType(PointId point, PointType type) {
    if (type != PointType.UNSPECIFIED) {
      types.put(point, type);
    }
  }

  void recordInterrogationEnd() {
    hasInterrogationEnded = true;
  }

  /** Returns the stored name for the address and type of {@code update}, or null. */
  @Nullable PointId findStoredName(PointUpdate update) {
    PointId name = storedNames.isEmpty() ? null : createName(update);
    return storedNames.contains(name) ? name : null;
  }

  /** Returns {@code update}, whose point is an address, with the point that it is published to. */
  PointUpdate mapUpdate(PointUpdate update, boolean isInterrogated) {
    PointId address = update.point();
    PointType type = types.get(address);
    boolean isCurrent = isInterrogated || hasInterrogationEnded;
    boolean isVacant = type == null || (isCurrent && !confirmedAddresses.contains(address));
    if (type == update.type() || (isVacant && findStoredName(update) == null)) {
      if (type != null || types.size() < Quotas.MAX_POINTS_PER_SUBSTATION) {
        types.put(address, update.type());
        if (isCurrent) {
          confirmedAddresses.add(address);
        }
      }
      return update;
    }
    PointId name = createName(update);
    if (loggedNames.size() < Quotas.MAX_POINTS_PER_SUBSTATION && loggedNames.add(name)) {
      log.accept(
          "address="
              + address
              + " has several types: type="
              + update.type()
              + " is published as point="
              + name);
    }
    return update.withPoint(name);
  }

  private static PointId createName(PointUpdate update) {
    return new PointId(-1, update.point() + "/" + update.type().name().toLowerCase(Locale.ROOT));
  }
}
