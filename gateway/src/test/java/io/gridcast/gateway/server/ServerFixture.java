package io.gridcast.gateway.server;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A server for substation 3, and a master that has received its first background scan. */
abstract class ServerFixture {
  static final int STATION = 3;
  static final ClientId SUBSTATION = ClientId.ofSubstation(STATION);
  static final ServerSettings SETTINGS = SimulatedFleet.createSettings(true, Map.of());

  final SimulatedFleet fleet = new SimulatedFleet();
  SimulatedFleet.Server server;
  SimulatedMaster master;

  static PointDefinition createPoint(int address, IecType type) {
    return new PointDefinition(address, "P" + address, type);
  }

  /** Returns an update of {@link #createPoint}'s point, as the group stream has it. */
  static PointUpdate createUpdate(int address, double value) {
    return new PointUpdate(PointId.ofNumber(address), value)
        .withLabel(value, PointType.UNSPECIFIED, new PointLabel("P" + address, "", value, null, 0));
  }

  void startServer(List<PointDefinition> definitions) throws IOException {
    fleet.importList(STATION, definitions);
    server = fleet.startServer(0, SETTINGS);
    master = new SimulatedMaster(server);
    advanceTime(6000);
    master.takeLines();
  }

  /** Advances in ticks, while {@code master} receives. */
  void advanceTime(long deltaMillis) throws IOException {
    for (long millis = 0; millis < deltaMillis; millis += ServerCore.TICK_MILLIS) {
      fleet.advanceTime(ServerCore.TICK_MILLIS);
      master.receiveFrames();
    }
  }

  /** Lets the server finish what needs no timeout, and returns what {@code master} has received. */
  List<String> takeLines() throws IOException {
    advanceTime(4 * ServerCore.TICK_MILLIS);
    return master.takeLines();
  }

  void publishValue(int address, double value) {
    fleet.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(address), value));
  }
}
