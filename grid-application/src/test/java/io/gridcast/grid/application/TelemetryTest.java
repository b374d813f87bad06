package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery.ListPoints;
import io.gridcast.grid.message.GridQuery.ReadHistory;
import io.gridcast.grid.message.GridQuery.ReadPoint;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

class TelemetryTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final PointId POINT = PointId.ofNumber(7);

  private final InMemoryGroup group = new InMemoryGroup();

  @Test
  void isRegisteredAsService() {
    assertThat(ServiceLoader.load(StateMachine.class))
        .singleElement()
        .isInstanceOf(GridStateMachine.class);
  }

  @Test
  void storesValueQualityAndBothTimes() {
    Quality quality = Quality.GOOD.withFlag(Quality.Flag.BLOCKED);
    group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 1.5));
    long timestampMicros = group.advanceTime(1000);

    assertThat(
            group.applyUpdate(
                SUBSTATION, new PointUpdate(POINT, -2).withQuality(quality).withSourceTime(99)))
        .isEqualTo(new PointUpdate.Receipt(2, 1.5, timestampMicros));
    assertThat(group.answerQuery(CONSOLE, new ReadPoint(3, POINT)))
        .contains(new PointState(POINT, -2, quality, 99, timestampMicros, 2));
    assertThat(group.answerQuery(CONSOLE, new ReadPoint(4, POINT))).isEmpty();
  }

  @Test
  void updatesExistingPointWithTwoGetsAndOnePut() {
    group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 1));
    group.getCount = 0;
    group.putCount = 0;
    group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 2));

    assertThat(List.of(group.getCount, group.putCount)).containsExactly(2, 1);
  }

  @Test
  void enforcesRoles() {
    assertThatThrownBy(() -> group.applyUpdate(CONSOLE, new PointUpdate(POINT, 1)))
        .hasMessageContaining("console-0 may not write");
    Command command = new Command(4, POINT, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, command))
        .hasMessageContaining("may not send a command");
    assertThatThrownBy(() -> group.answerQuery(SUBSTATION, new ReadPoint(4, POINT)))
        .hasMessage("substation-3 may not read substation-4");
  }

  @Test
  void listsLongestNamesInPagesWithoutOtherSubstations() {
    ClientId lastSubstation = ClientId.ofSubstation(Integer.MAX_VALUE);
    List<PointId> expectedPoints =
        new ArrayList<>(List.of(POINT, PointId.parse("a"), PointId.parse("ab")));
    for (int index = 100; index < 700; index++) {
      expectedPoints.add(PointId.parse("x".repeat(PointId.MAX_NAME_BYTES - 3) + index));
    }
    expectedPoints.forEach(point -> group.applyUpdate(lastSubstation, new PointUpdate(point, 1)));
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(8), 1));

    List<PointId> points = new ArrayList<>();
    for (int page = 0; page < 4; page++) {
      PointId last = points.isEmpty() ? null : points.get(points.size() - 1);
      group
          .answerQuery(CONSOLE, new ListPoints(Integer.MAX_VALUE, last))
          .forEach(state -> points.add(state.point()));
    }
    assertThat(points).isEqualTo(expectedPoints);
    assertThat(group.answerQuery(CONSOLE, new ListPoints(3, null))).hasSize(1);
  }

  @Test
  void refusesNewPointBeyondQuotaAndStillUpdatesOldOnes() {
    for (int number = 0; number < Quotas.MAX_POINTS_PER_SUBSTATION; number++) {
      group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(number), 1));
    }
    assertThatThrownBy(
            () -> group.applyUpdate(SUBSTATION, new PointUpdate(PointId.parse("new"), 1)))
        .hasMessageContaining("exceeds its quota of 65536");
    assertThat(group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 2)).version()).isEqualTo(2);
  }

  @Test
  void broadcastsAlarmsAndBoundsTheirHistory() {
    PointUpdate update =
        new PointUpdate(POINT, 1).withAlarm(true).withAttachment(new byte[] {1, 2});
    int alarmCount = Quotas.RETAINED_HISTORY_PER_SUBSTATION + 10;
    for (int index = 0; index < alarmCount; index++) {
      group.applyUpdate(SUBSTATION, update);
    }
    assertThat(group.getAlarms())
        .hasSize(alarmCount)
        .last()
        .usingRecursiveComparison()
        .isEqualTo(new GridEvent.Alarm(3, alarmCount, update));
    HistoryEntry oldest = group.answerQuery(CONSOLE, new ReadHistory(3, 0)).get(0);
    assertThat(oldest.sequence()).isEqualTo(11);
    assertThat(((GridEvent.Alarm) oldest.event()).update().attachment()).isEmpty();
  }
}
