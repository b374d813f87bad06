package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.Result;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.json.GridJson;
import io.gridcast.json.JsonFields;
import io.gridcast.json.JsonText;
import io.gridcast.json.Publication;
import io.gridcast.json.PublicationParser;
import io.gridcast.json.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;

/** Reads a point, publishes, and calls a custom application. */
final class MessageRoutes {
  private static final int MAX_PUBLICATIONS = 1024;

  private final FleetClient fleet;
  private final GroupCalls calls;

  MessageRoutes(FleetClient fleet, GroupCalls calls) {
    this.fleet = fleet;
    this.calls = calls;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route("GET", "/v1/substations/{substation}/points/{point}", this::readPoint),
        new Route("POST", "/v1/substations/{substation}/publications", this::publishMessages),
        new Route(
            "POST", "/v1/groups/{group}/updates", exchange -> callApplication(exchange, true)),
        new Route(
            "POST", "/v1/groups/{group}/queries", exchange -> callApplication(exchange, false)));
  }

  private void readPoint(Exchange exchange) throws IOException {
    int substation = exchange.getSubstation();
    PointId point = exchange.getPoint();
    PointState state =
        calls
            .callSubstation(substation, grid -> grid.readPoint(substation, point))
            .orElseThrow(
                () ->
                    new Refusal(
                        HttpStatus.NOT_FOUND_404,
                        "substation-" + substation + " has never published point=" + point));
    exchange.sendJson(
        GridJson.putSubstationPoint(
            calls.createObject(substation), new SubstationPoint(substation, state)));
  }

  private void publishMessages(Exchange exchange) throws IOException {
    int substation = exchange.getSubstation();
    ClientId client = fleet.getClientId();
    if (client.role() == Role.SUBSTATION && client.index() != substation) {
      throw new Refusal(
          HttpStatus.FORBIDDEN_403,
          "the bundle is for " + client + ", which may not publish for substation-" + substation);
    }
    JsonNode body = exchange.parseBody();
    if (!body.isArray()) {
      exchange.sendJson(
          calls.callSubstation(substation, PublicationParser.parseObject(body)::submitTo).get());
      return;
    }
    List<Publication> publications =
        RequestFields.parseElements(
            body, "publicationCount", MAX_PUBLICATIONS, PublicationParser::parseObject);
    exchange.sendJson(calls.callSubstation(substation, grid -> submitAll(grid, publications)));
  }

  private static CompletableFuture<ArrayNode> submitAll(
      GridClient grid, List<Publication> publications) {
    List<CompletableFuture<Supplier<ObjectNode>>> results = new ArrayList<>();
    for (Publication publication : publications) {
      results.add(
          publication
              .submitTo(grid)
              .exceptionally(failure -> Refusal.fromFailure(failure)::toJson));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                JsonText.createObject()
                    .arrayNode()
                    .addAll(results.stream().map(result -> result.join().get()).toList()));
  }

  private void callApplication(Exchange exchange, boolean isUpdate) throws IOException {
    JsonNode body = exchange.parseObject("message", "message_base64");
    if (body.hasNonNull("message") == body.hasNonNull("message_base64")) {
      throw new IllegalArgumentException(
          "expected either the key 'message' or the key 'message_base64'");
    }
    byte[] payload =
        body.hasNonNull("message")
            ? JsonFields.getText(body, "message").getBytes(StandardCharsets.UTF_8)
            : JsonFields.getBase64(body, "message_base64");
    Result result =
        calls.callGroup(
            fleet.getGridClient(exchange.getPathIndex("group")),
            grid ->
                isUpdate
                    ? grid.getGroupClient().update(payload, grid.getSendOptions())
                    : grid.getGroupClient().query(payload, grid.getSendOptions()));
    ObjectNode json =
        JsonText.createObject()
            .put("log_index", result.logIndex())
            .put("time", Values.formatTime(result.timestampMicros()));
    // A binary result can happen to be UTF-8, so Base64 is always there.
    exchange.sendJson(
        GridJson.putMessage(json, result.value()).put("message_base64", result.value()));
  }
}
