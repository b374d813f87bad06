package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayLeaseUpdate.Action;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateAlarm;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class GridJsonTest {
  private static final PointUpdate UPDATE = new PointUpdate(PointId.ofNumber(1), 1);

  @Test
  void onlyMessagesOfActiveGatewayHaveTimeoutOfItsPoints() {
    assertThat(
            List.<GridUpdate<?>>of(
                UPDATE.withOrigin(new GatewayOrigin(5)),
                new GatewayLeaseUpdate(Action.RENEW, 5, 0),
                new CommandClaim(1, 5, 1)))
        .map(GridJsonTest::getTimeoutMillis)
        .containsOnly(4_000);
    assertThat(
            List.<GridUpdate<?>>of(
                UPDATE,
                UPDATE.withOrigin(GatewayOrigin.INVALIDATION),
                UPDATE.withOrigin(new GatewayOrigin(5, GatewayOrigin.Kind.VALUE, 0, 0, true)),
                new LateAlarm(UPDATE),
                new GatewayLeaseUpdate(Action.PROBE, 5, 0),
                new GatewayLeaseUpdate(Action.RELEASE, 5, 0),
                new CommandClaim(1, 0, 1),
                new CommandClaim(1, GatewayLeaseState.NO_LEASE_ID, 1)))
        .map(GridJsonTest::getTimeoutMillis)
        .containsOnly(0);
  }

  @Test
  void groupStreamFlagsPossibleRepeat() {
    for (GatewayOrigin.Kind kind :
        List.of(GatewayOrigin.Kind.REPORT, GatewayOrigin.Kind.POSSIBLE_REPEAT)) {
      PointUpdate update = UPDATE.withAlarm(true).withOrigin(new GatewayOrigin(5, kind, 1, 2));
      assertThat(GridJson.putUpdate(JsonOutput.createObject(), update).has("possible_repeat"))
          .isEqualTo(kind == GatewayOrigin.Kind.POSSIBLE_REPEAT);
    }
  }

  @Test
  void lateAlarmIsNotPrintedAsUpdate() {
    assertThat(GridJson.putUpdate(JsonOutput.createObject(), new LateAlarm(UPDATE)).toString())
        .contains("\"type\":\"late_alarm\"", "\"point\":1", "\"possible_repeat\":true");
  }

  private static int getTimeoutMillis(GridUpdate<?> update) {
    return GridJson.putUpdate(JsonOutput.createObject(), update).path("topical_for_ms").asInt();
  }
}
