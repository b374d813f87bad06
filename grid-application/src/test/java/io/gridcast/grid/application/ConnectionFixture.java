package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A group with one substation, whose gateways a test plays. */
abstract class ConnectionFixture {
  static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  static final ClientId CONSOLE = ClientId.ofConsole(0);
  static final int ADDRESS = 500;
  static final Quality NOT_TOPICAL = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);

  final InMemoryGroup group = new InMemoryGroup();
  private long lastLeaseId = 100;

  TestConnection openConnection() {
    return openConnection(SUBSTATION);
  }

  TestConnection openConnection(ClientId substation) {
    GatewayLeaseUpdate acquisition =
        new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, ++lastLeaseId);
    return new TestConnection(group, substation, group.applyUpdate(substation, acquisition));
  }

  /** Opens a connection that is settled and has interrogated {@link #ADDRESS} as 0. */
  TestConnection openSettledConnection() {
    TestConnection connection = replaceConnection();
    connection.appendRecords(createValues(Evidence.INTERROGATION, 0));
    connection.appendHeartbeats(connection.lease.missingHeartbeatCount());
    return connection;
  }

  TestConnection replaceConnection() {
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    return openConnection();
  }

  /** Bit 0 of {@code reading} is the value, and bit 1 the outstation's NT bit. */
  static PointUpdate createObject(int address, int reading) {
    return new PointUpdate(PointId.ofNumber(address), reading & 1)
        .withType(PointType.SINGLE)
        .withQuality((reading & 2) != 0 ? NOT_TOPICAL : Quality.GOOD)
        .withAlarm(true);
  }

  static ConnectionRecord createFrame(Evidence evidence, PointUpdate... objects) {
    return new ConnectionRecord.Values(
        evidence, objects[0].sourceTimeMicros() != 0, List.of(objects));
  }

  static ConnectionRecord createValues(Evidence evidence, int... readings) {
    return createFrame(
        evidence,
        IntStream.of(readings)
            .mapToObj(reading -> createObject(ADDRESS, reading))
            .toArray(PointUpdate[]::new));
  }

  static ConnectionRecord createTaggedReports(long tagMicros, int... readings) {
    return new ConnectionRecord.Values(
        Evidence.REPORT,
        true,
        IntStream.of(readings)
            .mapToObj(reading -> createObject(ADDRESS, reading).withSourceTime(tagMicros))
            .toList());
  }

  List<GridEvent.Alarm> listAlarms() {
    return group.getAlarms().stream().map(GridEvent.Alarm.class::cast).toList();
  }

  /** Formats each alarm of an outstation as its reading, with {@code ?} for a possible repeat. */
  String formatAlarms() {
    return listAlarms().stream()
        .filter(alarm -> alarm.evidence() != null)
        .map(alarm -> computeReading(alarm.update()) + (alarm.possibleRepeat() ? "?" : ""))
        .collect(Collectors.joining(" "));
  }

  List<PointUpdate> listStreamUpdates() {
    return group.getGroupStream().stream()
        .filter(PointUpdate.class::isInstance)
        .map(PointUpdate.class::cast)
        .toList();
  }

  Optional<PointState> readPoint(int address) {
    return group.answerQuery(
        CONSOLE, new GridQuery.ReadPoint(SUBSTATION.index(), PointId.ofNumber(address)));
  }

  void assertPoint(double expectedValue, Quality expectedQuality) {
    assertThat(readPoint(ADDRESS).orElseThrow())
        .extracting(PointState::value, PointState::quality)
        .containsExactly(expectedValue, expectedQuality);
  }

  private static int computeReading(PointUpdate update) {
    return (int) update.value() + (update.quality().hasFlag(Quality.Flag.NOT_TOPICAL) ? 2 : 0);
  }
}
