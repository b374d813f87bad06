package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.client.AlarmAcknowledger;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.json.AcknowledgementParser;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.JsonFields;
import io.gridcast.json.JsonText;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpStatus;

/** Acknowledges several alarms in one request. */
final class AcknowledgementRoute {
  /** Bounds the messages that wait for a stalled group. */
  private static final int MAX_REQUESTS = 8;

  private final AlarmAcknowledger acknowledger;
  private final GroupCalls calls;
  private final Semaphore permits = new Semaphore(MAX_REQUESTS);

  AcknowledgementRoute(FleetClient fleet, GroupCalls calls) {
    acknowledger = new AlarmAcknowledger(fleet);
    this.calls = calls;
  }

  Route getRoute() {
    return new Route("POST", "/v1/acknowledgements", this::acknowledgeAlarms);
  }

  private void acknowledgeAlarms(Exchange exchange) throws IOException {
    List<AlarmAcknowledgement> updates = parseBody(exchange.parseObject("alarms", "operator"));
    if (!permits.tryAcquire()) {
      throw new Refusal(
          HttpStatus.TOO_MANY_REQUESTS_429,
          "not sent: " + MAX_REQUESTS + " lists of acknowledgements are already in progress");
    }
    ObjectNode json = JsonText.createObject();
    ArrayNode entries = json.putArray("entries");
    try {
      acknowledger.acknowledgeAlarms(updates).forEach(result -> entries.add(formatResult(result)));
    } finally {
      permits.release();
    }
    exchange.sendJson(json);
  }

  private ObjectNode formatResult(CompletableFuture<AlarmEntry> result) {
    try {
      AlarmEntry entry = result.join();
      return ControlRoomJson.putAlarmEntry(calls.createObject(entry.substation()), entry);
    } catch (CompletionException e) {
      return Refusal.fromFailure(e).toJson();
    }
  }

  private static List<AlarmAcknowledgement> parseBody(JsonNode body) {
    String operator = RequestFields.parseOperator(body);
    JsonNode alarms = JsonFields.getRequired(body, "alarms");
    if (!alarms.isArray()) {
      throw JsonFields.createTypeError("alarms", alarms, "an array");
    }
    return RequestFields.parseElements(
        alarms,
        "alarmCount",
        AlarmAcknowledger.MAX_BATCH_SIZE,
        alarm -> AcknowledgementParser.parseEntry(alarm, operator));
  }
}
