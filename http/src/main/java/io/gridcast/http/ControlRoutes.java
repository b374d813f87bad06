package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import io.gridcast.json.CommandValue;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.GridJson;
import io.gridcast.json.JsonFields;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;

/** An operator's actions: commands, tags and the handling of alarms. */
final class ControlRoutes {
  private static final String PREFIX = "/v1/substations/{substation}";
  private static final int DEFAULT_SHELVING_MILLIS = 3_600_000;

  private final GroupCalls calls;

  ControlRoutes(GroupCalls calls) {
    this.calls = calls;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route("POST", PREFIX + "/commands", this::sendCommand),
        new Route("GET", PREFIX + "/commands/{command}", this::describeCommand),
        new Route("DELETE", PREFIX + "/commands/{command}", this::cancelCommand, "operator"),
        new Route("POST", PREFIX + "/points/{point}/tags", this::setTag),
        new Route("DELETE", PREFIX + "/points/{point}/tags/{tag}", this::clearTag, "operator"),
        new Route("POST", PREFIX + "/alarms/{point}/acknowledgement", this::acknowledgeAlarm),
        new Route("POST", PREFIX + "/alarms/{point}/shelving", this::shelveAlarm),
        new Route("DELETE", PREFIX + "/alarms/{point}/shelving", this::unshelveAlarm, "operator"));
  }

  private void sendCommand(Exchange exchange) throws IOException {
    Command command = parseCommand(exchange);
    String key = exchange.findHeader("Idempotency-Key");
    if (key != null && !key.matches("\\p{Print}{1," + KeyedCommand.MAX_KEY_BYTES + "}")) {
      throw new IllegalArgumentException(
          "Idempotency-Key must have 1 to "
              + KeyedCommand.MAX_KEY_BYTES
              + " printable ASCII characters");
    }
    KeyedCommand.Receipt receipt =
        calls.callSubstation(
            command.substation(),
            grid ->
                key == null
                    ? grid.sendCommand(command)
                        .thenApply(plain -> new KeyedCommand.Receipt(plain, false))
                    : grid.sendKeyedCommand(new KeyedCommand(key, command)));
    exchange.sendJson(
        calls
            .createObject(command.substation())
            .put("substation", command.substation())
            .put("command", receipt.command().commandNumber())
            .put("expiry", Values.formatTime(receipt.command().expiryMicros()))
            .put("checksum", receipt.command().checksum())
            .put("duplicate", receipt.isDuplicate()));
  }

  private static Command parseCommand(Exchange exchange) {
    JsonNode body =
        exchange.parseObject("point", "value", "command_type", "action", "expiry_s", "operator");
    String type = body.hasNonNull("command_type") ? JsonFields.getText(body, "command_type") : null;
    Command.Action action =
        body.hasNonNull("action")
            ? Values.parseEnum(
                "action", JsonFields.getText(body, "action"), Command.Action.values())
            : Command.Action.DIRECT_OPERATE;
    return CommandValue.parseValue(JsonFields.getScalarText(body, "value"), "command_type", type)
        .createCommand(exchange.getSubstation(), JsonFields.getPoint(body), action)
        .withLifetime(
            parseMillis(
                body, "expiry_s", Command.DEFAULT_LIFETIME_MILLIS, Command.MAX_LIFETIME_MILLIS))
        .withOperator(parseOperator(body));
  }

  private void describeCommand(Exchange exchange) throws IOException {
    CommandState state = readCommand(exchange);
    long epochMicros = calls.getGroupClient(exchange.getSubstation()).getEpochMicros();
    ObjectNode json =
        GridJson.putGridEvent(calls.createObject(exchange.getSubstation()), state.issued())
            .put("claimed", state.mayBeClaimed(epochMicros));
    if (!state.refusal().isEmpty()) {
      json.put("refusal", state.refusal());
    }
    exchange.sendJson(state.result() == null ? json : GridJson.putUpdate(json, state.result()));
  }

  private void cancelCommand(Exchange exchange) throws IOException {
    CommandCancellation cancellation =
        new CommandCancellation(readCommand(exchange).issued(), parseQueryOperator(exchange));
    applyUpdate(cancellation);
    exchange.sendJson(
        GridJson.putUpdate(calls.createObject(cancellation.substation()), cancellation));
  }

  private CommandState readCommand(Exchange exchange) {
    int substation = exchange.getSubstation();
    long number = exchange.getPathNumber("command");
    return calls
        .callSubstation(substation, grid -> grid.readCommand(substation, number))
        .orElseThrow(
            () ->
                new Refusal(
                    HttpStatus.NOT_FOUND_404,
                    "substation-" + substation + " has no retained command " + number));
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
        applyUpdate(new TagSet(substation, point, reason, parseOperator(body)));
    ObjectNode json = calls.createObject(exchange.getSubstation()).put("tag", receipt.tagNumber());
    json.put("stopped_count", receipt.refusedCount()).put("claimed_count", receipt.claimedCount());
    receipt.claimedCommandNumbers().forEach(json.putArray("claimed_commands")::add);
    exchange.sendJson(json);
  }

  private void clearTag(Exchange exchange) throws IOException {
    Tag tag =
        applyUpdate(
            new TagClear(
                exchange.getSubstation(),
                exchange.getPoint(),
                exchange.getPathNumber("tag"),
                "",
                parseQueryOperator(exchange)));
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
            parseOperator(body)));
  }

  private void shelveAlarm(Exchange exchange) throws IOException {
    JsonNode body = exchange.parseObject("duration_s", "operator");
    int durationMillis =
        parseMillis(body, "duration_s", DEFAULT_SHELVING_MILLIS, AlarmShelving.MAX_DURATION_MILLIS);
    changeAlarm(
        exchange,
        new AlarmShelving(
            exchange.getSubstation(), exchange.getPoint(), durationMillis, parseOperator(body)));
  }

  private void unshelveAlarm(Exchange exchange) throws IOException {
    changeAlarm(
        exchange,
        new AlarmShelving(
            exchange.getSubstation(), exchange.getPoint(), 0, parseQueryOperator(exchange)));
  }

  private void changeAlarm(Exchange exchange, OperatorUpdate<AlarmEntry> update)
      throws IOException {
    exchange.sendJson(
        ControlRoomJson.putAlarmEntry(
            calls.createObject(update.substation()), applyUpdate(update)));
  }

  private <R> R applyUpdate(OperatorUpdate<R> update) {
    return calls.callSubstation(update.substation(), grid -> grid.submitUpdate(update)).value();
  }

  private static int parseMillis(JsonNode body, String key, int defaultMillis, long maxMillis) {
    return body.hasNonNull(key)
        ? (int)
            Values.parseSeconds(
                    key,
                    Values.parseNumber(JsonFields.getScalarText(body, key)),
                    maxMillis / 1000.0)
                .toMillis()
        : defaultMillis;
  }

  private static String parseOperator(JsonNode body) {
    return body.hasNonNull("operator")
        ? Values.parseText("operator", JsonFields.getText(body, "operator"))
        : "";
  }

  private static String parseQueryOperator(Exchange exchange) {
    exchange.parseObject(); // An operator in the body would otherwise be lost.
    String name = exchange.findQueryValue("operator");
    return name == null ? "" : Values.parseText("operator", name);
  }
}
