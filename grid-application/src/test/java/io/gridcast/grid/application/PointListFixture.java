package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointListPage;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.SwitchState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** A substation with a small point list, which the test imports step by step. */
abstract class PointListFixture extends ConnectionFixture {
  static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);
  static final int INDEX = SUBSTATION.index();
  static final PointDefinition VOLTAGE =
      new PointDefinition(
          101,
          "BB1.U",
          "",
          IecType.M_ME_NB_1,
          new Scaling(0.01, 0),
          "kV",
          null,
          new PointLimits(99, 104.5, 121, 123, 0.5),
          2,
          null,
          false,
          Pulse.DEFAULT);
  static final PointDefinition BATTERY = createSwitch(ADDRESS, "DC.OK", IecType.M_SP_TB_1);
  static final PointDefinition BREAKER = createSwitch(501, "Q0", IecType.M_DP_TB_1);
  static final PointDefinition BREAKER_COMMAND =
      createCommand(2001, "Q0.CMD", IecType.C_DC_NA_1, 501, false);
  static final PointDefinition SET_POINT =
      new PointDefinition(
          2201,
          "USET",
          "",
          IecType.C_SE_NB_1,
          new Scaling(0.1, 100),
          "kV",
          null,
          new PointLimits(PointLimits.NO_LOW, 105, 121, PointLimits.NO_HIGH, 0),
          0,
          101,
          false,
          Pulse.DEFAULT);
  static final List<PointDefinition> DEFINITIONS =
      List.of(VOLTAGE, BATTERY, BREAKER, BREAKER_COMMAND, SET_POINT);

  static final byte[] MANIFEST =
      "name = x\nclass = X\nsubstations = *\nwatch = \"BB1.U\"\nvalidate = \"Q0.CMD\""
          .getBytes(StandardCharsets.UTF_8);

  private long lastImportId;

  static PointDefinition createSwitch(int address, String name, IecType type) {
    return new PointDefinition(
        address,
        name,
        "",
        type,
        Scaling.IDENTITY,
        "",
        SwitchState.ON,
        PointLimits.NONE,
        1,
        null,
        false,
        Pulse.DEFAULT);
  }

  static PointDefinition createCommand(
      int address, String name, IecType type, Integer feedback, boolean requiresSelect) {
    return new PointDefinition(
        address,
        name,
        "",
        type,
        Scaling.IDENTITY,
        "",
        null,
        PointLimits.NONE,
        0,
        feedback,
        requiresSelect,
        Pulse.SHORT);
  }

  /** Returns the step that puts the staged definitions in force. */
  PointListUpdate.Activate stageList(List<PointDefinition> definitions) {
    long importId = ++lastImportId;
    sweepList(group.applyUpdate(ADMINISTRATOR, new PointListUpdate.Begin(INDEX, importId)));
    for (int index = 0; index < definitions.size(); index += 500) {
      List<PointDefinition> part =
          definitions.subList(index, Math.min(definitions.size(), index + 500));
      group.applyUpdate(ADMINISTRATOR, new PointListUpdate.Stage(INDEX, importId, index, part));
    }
    return new PointListUpdate.Activate(INDEX, importId, definitions.size(), "ana");
  }

  void importList(List<PointDefinition> definitions) {
    sweepList(group.applyUpdate(ADMINISTRATOR, stageList(definitions)));
  }

  PointListPage readList() {
    return group.answerQuery(SUBSTATION, new GridQuery.ReadPointList(INDEX, -1));
  }

  void publishValue(String point, double rawValue) {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.parse(point), rawValue));
  }

  AlarmEntry readEntry(String point) {
    return group
        .answerQuery(CONSOLE, new GridQuery.ReadAlarm(INDEX, PointId.parse(point)))
        .orElseThrow();
  }

  List<AlarmCondition> listConditions() {
    return listAlarms().stream()
        .map(alarm -> alarm.update().label())
        .filter(Objects::nonNull)
        .map(PointLabel::condition)
        .toList();
  }

  void assertRejected(ClientId sender, GridUpdate<?> update, String expectedReason) {
    assertThatThrownBy(() -> group.applyUpdate(sender, update))
        .isInstanceOf(RejectedMessageException.class)
        .hasMessageContaining(expectedReason);
  }

  private void sweepList(PointListUpdate.Receipt receipt) {
    for (boolean needsSweep = receipt.needsSweep(); needsSweep; ) {
      needsSweep = group.applyUpdate(ADMINISTRATOR, new PointListUpdate.Sweep(INDEX)).needsSweep();
    }
  }
}
