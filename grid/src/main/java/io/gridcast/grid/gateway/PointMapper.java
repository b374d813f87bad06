package io.gridcast.grid.gateway;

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

/**
 * Assigns points to information objects. The first type at an address gets the point with that
 * number, and each further type a named point, such as {@code 100/float}.
 */
final class PointMapper {
  private final Consumer<String> log;
  private final Map<PointId, PointType> firstTypes = new HashMap<>();
  private final Set<PointId> storedNames = new HashSet<>();
  private final Set<PointId> loggedNames = new HashSet<>();

  PointMapper(Consumer<String> log) {
    this.log = log;
  }

  /** Keeps a name in use, so that the order of arrival cannot swap two points after a restart. */
  void addStoredName(PointId name) {
    storedNames.add(name);
  }

  /** Returns {@code update}, whose point is an address, with the point that it is published to. */
  PointUpdate mapUpdate(PointUpdate update) {
    PointId address = update.point();
    PointId name = new PointId(-1, address + "/" + update.type().name().toLowerCase(Locale.ROOT));
    if (!storedNames.contains(name)
        && firstTypes.getOrDefault(address, update.type()) == update.type()) {
      if (firstTypes.size() < Quotas.MAX_POINTS_PER_SUBSTATION) {
        firstTypes.put(address, update.type());
      }
      return update;
    }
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
}
