package io.gridcast.grid.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamFiltersTest {
  private static final PointId BREAKER = PointId.parse("breaker");
  private static final List<PointId> POINTS =
      List.of(BREAKER, PointId.parse("breaker2"), PointId.parse("b"), PointId.ofNumber(7));

  @Test
  void offsetsAgreeWithTheEncodingOfEachEvent() {
    for (PointFilter selected :
        List.of(
            PointFilter.ALL,
            new PointFilter(List.of(7, 300), List.of()),
            new PointFilter(List.of(), List.of(BREAKER)),
            new PointFilter(List.of(1), List.of(PointId.ofNumber(7), BREAKER)))) {
      StreamFilter filter = StreamFilters.createFilter(selected);
      for (int substation : List.of(0, 1, 7, 300)) {
        for (PointId point : POINTS) {
          assertThat(listEvents(substation, point))
              .allMatch(
                  event -> filter.acceptsEvent(event) == selected.acceptsPoint(substation, point));
        }
      }
    }
  }

  @Test
  void filterOfPointsKeepsTheEventsThatDecideTheirQuality() {
    StreamFilter filter = StreamFilters.createFilter(new PointFilter(List.of(1), List.of(BREAKER)));
    ConnectionStatus release = new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RELEASE, 0);
    PointUpdate lost = new PointUpdate(GridEvent.Alarm.CONNECTION_POINT, 0);
    for (int substation : List.of(1, 2)) {
      assertThat(
              List.of(
                  createUpdate(ClientId.ofSubstation(substation), release),
                  createAlarm(
                      new GridEvent.Alarm(
                          substation, 0, lost, false, DisconnectCause.LEASE_EXPIRED))))
          .allMatch(event -> filter.acceptsEvent(event) == (substation == 1));
    }
  }

  private static List<Event> listEvents(int substation, PointId point) {
    ClientId owner = ClientId.ofSubstation(substation);
    ClientId console = ClientId.ofConsole(7);
    PointUpdate update = new PointUpdate(point, 1);
    Command command =
        new Command(substation, point, Command.Action.SELECT, Command.Type.SET_POINT, 1.0);
    return List.of(
        createUpdate(owner, update),
        createUpdate(owner, new LateUpdate(update)),
        createUpdate(console, command),
        createUpdate(console, new TagSet(substation, point, "crew", "")),
        createUpdate(console, new TagClear(substation, point, 1, "", "")),
        createUpdate(
            console, new CommandCancellation(new GridEvent.CommandIssued(1, 7, 1, command), "")),
        createUpdate(console, new AlarmAcknowledgement(substation, point, 1, 0, "")),
        createUpdate(console, new AlarmShelving(substation, point, 1, "")),
        createAlarm(new GridEvent.Alarm(substation, 1, update)),
        createAlarm(new GridEvent.Alarm(substation, 1, update, true)));
  }

  private static Event createUpdate(ClientId sender, GridUpdate<?> update) {
    return new Event(1, 1, 1, 1, Event.Kind.UPDATE, "", sender, update.encode());
  }

  private static Event createAlarm(GridEvent.Alarm alarm) {
    return new Event(1, 1, 1, 1, Event.Kind.APPLICATION, GridEvent.TOPIC, null, alarm.encode());
  }

  @Test
  void aNameSelectsTheEventsOfItsListedPoint() {
    PointId address = PointId.ofNumber(501);
    StreamFilter filter =
        StreamFilters.createFilter(
            new PointFilter(List.of(), List.of(PointId.parse("Q0"), PointId.ofNumber(0))));
    for (String name : List.of("Q0", "Q01")) {
      List<GridUpdate<?>> updates =
          List.of(
              new PointUpdate(address, 0)
                  .withLabel(0, PointType.FLOAT, new PointLabel(name, "", 0, null, 0)),
              new Command(1, address, Command.Action.SELECT, Command.Type.SINGLE, 0)
                  .withBinding(
                      address,
                      Command.Type.SINGLE,
                      new CommandBinding(
                          name, "", IecType.C_SC_NA_1, 0, Pulse.DEFAULT, null, null)),
              new TagSet(1, address, name, "crew", ""),
              new AlarmShelving(1, address, name, 0, ""));
      for (GridUpdate<?> update : updates) {
        assertThat(GridUpdate.decode(update.encode()).encode()).isEqualTo(update.encode());
        assertThat(filter.acceptsEvent(createUpdate(ClientId.ofSubstation(1), update)))
            .as("%s", update)
            .isEqualTo(name.equals("Q0"));
      }
    }
    assertThat(
            filter.acceptsEvent(
                createUpdate(ClientId.ofSubstation(1), new PointUpdate(address, 0))))
        .isFalse();
  }
}
