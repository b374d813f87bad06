package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.Evidence;
import org.junit.jupiter.api.Test;

class UrgentUpdateTest extends PointListFixture {
  @Test
  void aSwitchsChangeAndAListedCommandsResultAreUrgent() {
    importList(DEFINITIONS);
    TestConnection connection = openSettledConnection();
    publishValue("BB1.U", 11_000);
    group.applyUpdate(
        CONSOLE,
        new Command(
            INDEX,
            SET_POINT.getPoint(),
            Command.Action.DIRECT_OPERATE,
            Command.Type.SET_POINT,
            110));
    assertThat(group.urgentCount).isZero();

    connection.appendRecords(createValues(Evidence.REPORT, 1));
    publishValue("Q0", 2);
    group.applyUpdate(
        SUBSTATION,
        new CommandResult(group.getCommand(SUBSTATION, 1), CommandResult.Status.SUCCEEDED, ""));
    assertThat(group.urgentCount).isEqualTo(3);
  }
}
