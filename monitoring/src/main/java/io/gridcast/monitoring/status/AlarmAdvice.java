package io.gridcast.monitoring.status;

import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import java.util.ResourceBundle;

/** What an alarm means to an operator, and the first step of its runbook. */
public record AlarmAdvice(String problem, String action) {
  public static AlarmAdvice getAdvice(AlarmType type) {
    ResourceBundle texts = ResourceBundle.getBundle("io.gridcast.monitoring.status.alarms");
    return new AlarmAdvice(texts.getString(type + ".problem"), texts.getString(type + ".action"));
  }
}
