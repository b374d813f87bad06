package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.SwitchState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SwitchStateTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final PointId POINT = PointId.ofNumber(7);
  private static final Command.Action ACTION = Command.Action.DIRECT_OPERATE;

  private final InMemoryGroup group = new InMemoryGroup();

  @ParameterizedTest
  @CsvSource({"DOUBLE,1,OFF", "DOUBLE,2,ON", "SINGLE,0,OFF", "SINGLE,1,ON"})
  void commandsThePositionThatWasRead(PointType type, double value, SwitchState expectedState) {
    SwitchState state = publishPoint(new PointUpdate(POINT, value).withType(type)).getSwitchState();
    group.applyUpdate(CONSOLE, new Command(3, POINT, ACTION, Command.Type.DOUBLE, state));

    Command delivered = ((GridEvent.CommandIssued) group.getOutbox(SUBSTATION).get(0)).command();
    assertThat(delivered.state()).isEqualTo(expectedState);
    assertThat(publishPoint(new PointUpdate(POINT, delivered.state())).getSwitchState())
        .isEqualTo(expectedState);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 2})
  void refusesNumberForDoubleCommand(double value) {
    assertThatThrownBy(() -> new Command(3, POINT, ACTION, Command.Type.DOUBLE, value))
        .hasMessageContaining("takes a SwitchState");
    assertThatThrownBy(
            () -> new Command(3, POINT, ACTION, Command.Type.DOUBLE, value, 1, 0, new byte[0]))
        .hasMessageContaining("takes a SwitchState");
  }

  @ParameterizedTest
  @EnumSource(names = {"INTERMEDIATE", "INDETERMINATE"})
  void refusesCommandToUndefinedPosition(SwitchState state) {
    assertThatThrownBy(() -> new Command(3, POINT, ACTION, Command.Type.DOUBLE, state))
        .hasMessageContaining("cannot be commanded");
  }

  @Test
  void refusesToInterpretPointWithoutType() {
    assertThatThrownBy(publishPoint(new PointUpdate(POINT, 1))::getSwitchState)
        .hasMessageContaining("type=UNSPECIFIED");
  }

  private PointState publishPoint(PointUpdate update) {
    group.applyUpdate(SUBSTATION, update);
    return group.answerQuery(CONSOLE, new GridQuery.ReadPoint(3, POINT)).orElseThrow();
  }
}
