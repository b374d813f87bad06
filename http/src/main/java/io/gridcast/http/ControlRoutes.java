package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.JsonFields;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.List;

/** Tags, and the handling of one alarm. */
final class ControlRoutes {
  private static final String PREFIX = "/v1/substations/{substation}";
  private static final int DEFAULT_SHELVING_MILLIS = 3_600_000;

  private final GroupCalls calls;

  ControlRoutes(GroupCalls calls) {
    this.calls = calls;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route("POST", PREFIX + "/points/{point}/tags", this::setTag),
        new Route("DELETE", PREFIX + "/points/{point}/tags/{tag}", this::clearTag, "operator"),
        new Route("POST", PREFIX + "/alarms/{point}/acknowledgement", this::acknowledgeAlarm),
        new Route("POST", PREFIX + "/alarms/{point}/shelving", this::shelveAlarm),
        new Route("DELETE", PREFIX + "/alarms/{point}/shelving", this::unshelveAlarm, "operator"));
  }

  private void setTag(Exchange exchange) throws IOException {
    JsonNode body = exchange.parseObject("reason", "operator", "exact_name");
    String reason = Values.parseText("reason", JsonFields.getText(body, "reason"));
    int substation = exchange.getSubstation();
    PointId point = exchange.getPoint();
    boolean isExactName =
        body.hasNonNull("exact_name") && JsonFields.getBoolean(body, "exact_name");
    if (!isExactName
        && Values.isPointList(point)
        && !calls.callSubstation(
            substation, grid -> new PointListClient(grid).probePoint(substation, point))) {
      throw Values.createPointListRefusal(point, "exact_name=true");
    }
    TagSet.Receipt receipt =
        calls.applyUpdate(new TagSet(substation, point, reason, RequestFields.parseOperator(body)));
    ObjectNode json = calls.createObject(exchange.getSubstation()).put("tag", receipt.tagNumber());
    json.put("stopped_count", receipt.refusedCount()).put("claimed_count", receipt.claimedCount());
    receipt.claimedCommandNumbers().forEach(json.putArray("claimed_commands")::add);
    exchange.sendJson(json);
  }

  private void clearTag(Exchange exchange) throws IOException {
    Tag tag =
        calls.applyUpdate(
            new TagClear(
                exchange.getSubstation(),
                exchange.getPoint(),
                exchange.getPathNumber("tag"),
                "",
                RequestFields.parseQueryOperator(exchange)));
    exchange.sendJson(ControlRoomJson.putTag(calls.createObject(tag.substation()), tag));
  }

  private void acknowledgeAlarm(Exchange exchange) throws IOException {
    JsonNode body = exchange.parseObject("occurrence", "operator");
    changeAlarm(
        exchange,
        new AlarmAcknowledgement(
            exchange.getSubstation(),
            exchange.getPoint(),
            JsonFields.getInteger(body, "occurrence"),
            0,
            RequestFields.parseOperator(body)));
  }

  private void shelveAlarm(Exchange exchange) throws IOException {
    JsonNode body = exchange.parseObject("duration_s", "operator");
    int durationMillis =
        RequestFields.parseMillis(
            body, "duration_s", DEFAULT_SHELVING_MILLIS, AlarmShelving.MAX_DURATION_MILLIS);
    changeAlarm(
        exchange,
        new AlarmShelving(
            exchange.getSubstation(),
            exchange.getPoint(),
            durationMillis,
            RequestFields.parseOperator(body)));
  }

  private void unshelveAlarm(Exchange exchange) throws IOException {
    changeAlarm(
        exchange,
        new AlarmShelving(
            exchange.getSubstation(),
            exchange.getPoint(),
            0,
            RequestFields.parseQueryOperator(exchange)));
  }

  private void changeAlarm(Exchange exchange, OperatorUpdate<AlarmEntry> update)
      throws IOException {
    exchange.sendJson(
        ControlRoomJson.putAlarmEntry(
            calls.createObject(update.substation()), calls.applyUpdate(update)));
  }
}
