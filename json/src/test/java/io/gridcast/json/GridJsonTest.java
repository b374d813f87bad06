package io.gridcast.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayLeaseUpdate.Action;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class GridJsonTest {
  private static final PointUpdate UPDATE = new PointUpdate(PointId.ofNumber(1), 1);

  private static final PointUpdate DERIVED =
      UPDATE.withAlarm(true).withDerivation(new Derivation(Evidence.SCAN, true, 2_500));

  @Test
  void onlyRecordsOfCurrentConnectionHaveTimeoutOfItsPoints() {
    assertThat(
            List.of(
                formatUpdate(DERIVED),
                formatUpdate(createStatus(ConnectionStatus.LeaseEffect.RENEW))))
        .allMatch(line -> line.contains("\"topical_for_ms\":2500"));
    assertThat(
            List.<GridUpdate<?>>of(
                UPDATE,
                new LateUpdate(DERIVED),
                createStatus(ConnectionStatus.LeaseEffect.RELEASE),
                createStatus(ConnectionStatus.LeaseEffect.NONE),
                new GatewayLeaseUpdate(Action.RENEW, 5),
                new CommandClaim(1, 5, 1)))
        .map(GridJsonTest::formatUpdate)
        .noneMatch(line -> line.contains("topical_for_ms"));
  }

  @Test
  void bothStreamsHaveEvidenceAndPossibleRepeat() {
    assertThat(
            List.of(formatUpdate(DERIVED), formatEvent(new GridEvent.Alarm(3, 1, DERIVED, true))))
        .allMatch(line -> line.contains("\"evidence\":\"scan\",\"possible_repeat\":true"));
    assertThat(formatUpdate(DERIVED.withDerivation(new Derivation(Evidence.REPORT, false, 0))))
        .contains("\"evidence\":\"report\"")
        .doesNotContain("possible_repeat");
  }

  @Test
  void lateValueIsNotPrintedAsUpdate() {
    assertThat(formatUpdate(new LateUpdate(DERIVED)))
        .contains("\"type\":\"late_alarm\"", "\"point\":1", "\"possible_repeat\":true");
    assertThat(formatUpdate(new LateUpdate(UPDATE))).contains("\"type\":\"late_update\"");
  }

  @Test
  void lostConnectionIsAlarmWithCause() {
    PointUpdate update = new PointUpdate(GridEvent.Alarm.CONNECTION_POINT, 0);
    assertThat(formatEvent(new GridEvent.Alarm(3, 0, update, false, DisconnectCause.LEASE_EXPIRED)))
        .contains(
            "\"type\":\"alarm\"", "\"point\":\"gateway/connected\"", "\"cause\":\"lease_expired\"");
  }

  private static ConnectionStatus createStatus(ConnectionStatus.LeaseEffect effect) {
    return new ConnectionStatus(1, effect, 2_500);
  }

  private static String formatUpdate(GridUpdate<?> update) {
    return GridJson.putUpdate(JsonText.createObject(), update).toString();
  }

  private static String formatEvent(GridEvent event) {
    return GridJson.putGridEvent(JsonText.createObject(), event).toString();
  }
}
