package io.gridcast.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Encodable;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointRange;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.GridJson;
import io.gridcast.json.JsonText;
import io.gridcast.json.PointListJson;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpStatus;

/** The lists of one substation, and those of all groups. */
final class ListRoutes {
  /** Each holds its entries in memory, since its status depends on all groups. */
  private static final int MAX_FLEET_LISTS = 8;

  private static final int BUFFER_BYTES = 64 * 1024;

  private static final String MISSING_GROUPS_KEY = "missing_groups";

  private final FleetClient fleet;
  private final GroupCalls calls;
  private final Semaphore fleetListPermits = new Semaphore(MAX_FLEET_LISTS);

  ListRoutes(FleetClient fleet, GroupCalls calls) {
    this.fleet = fleet;
    this.calls = calls;
  }

  List<Route> listRoutes() {
    List<Route> routes = new ArrayList<>();
    for (String prefix : List.of("/v1", "/v1/substations/{substation}")) {
      routes.add(new Route("GET", prefix + "/points", this::listPoints, "point", "exact_name"));
      routes.add(
          new Route(
              "GET",
              prefix + "/tags",
              exchange -> sendLists(exchange, GridQuery.ListTags::new, ControlRoomJson::putTag)));
      routes.add(new Route("GET", prefix + "/alarms", this::listAlarms, "unacknowledged"));
      routes.add(
          new Route(
              "GET",
              prefix + "/commands",
              exchange ->
                  sendLists(
                      exchange,
                      GridQuery.ListPendingCommands::new,
                      ControlRoomJson::putPendingCommand)));
      routes.add(
          new Route(
              "GET",
              prefix + "/selections",
              exchange ->
                  sendLists(exchange, GridQuery.ListSelections::new, GridJson::putGridEvent)));
    }
    routes.add(new Route("GET", "/v1/substations/{substation}/history", this::listHistory));
    routes.add(new Route("GET", "/v1/substations/{substation}/point-list", this::listDefinitions));
    routes.add(new Route("GET", "/v1/groups", this::listGroups));
    return routes;
  }

  private void listPoints(Exchange exchange) throws IOException {
    PointFilter filter = new PointFilter(List.of(), exchange.listQueryPoints());
    sendLists(
        exchange, range -> new GridQuery.ScanPoints(range, filter), GridJson::putSubstationPoint);
  }

  private void listAlarms(Exchange exchange) throws IOException {
    boolean onlyUnacknowledged = exchange.getQueryFlag("unacknowledged");
    sendLists(
        exchange,
        range -> new GridQuery.ListAlarms(range, onlyUnacknowledged),
        ControlRoomJson::putAlarmEntry);
  }

  private void listHistory(Exchange exchange) throws IOException {
    int substation = exchange.getSubstation();
    ObjectNode json = JsonText.createObject();
    ArrayNode entries = json.putArray("entries");
    calls
        .callSubstation(substation, grid -> grid.readHistory(substation))
        .forEach(entry -> GridJson.putHistoryEntry(entries.addObject(), entry));
    exchange.sendJson(json);
  }

  private void listDefinitions(Exchange exchange) throws IOException {
    int substation = exchange.getSubstation();
    PointListClient.Snapshot snapshot =
        calls.callSubstation(
            substation, grid -> new PointListClient(grid).readPointList(substation));
    writeLists(
        exchange,
        Map.of(calls.getGroupClient(substation).getGroup(), snapshot.list().listDefinitions()),
        Map.of(),
        List.of(),
        (json, point) -> PointListJson.putDefinition(json, snapshot, point));
  }

  private void listGroups(Exchange exchange) throws IOException {
    ObjectNode json = JsonText.createObject().put("client", fleet.getClientId().toString());
    fleet
        .listMissingGroups()
        .forEach(group -> json.withArrayProperty(MISSING_GROUPS_KEY).add(group));
    ArrayNode entries = json.putArray("entries");
    Map<Integer, CompletableFuture<Void>> probes = new TreeMap<>();
    fleet.listGroups().forEach(group -> probes.put(group, fleet.probeGroup(group)));
    List<Integer> failedGroups = new ArrayList<>();
    probes.forEach(
        (group, probe) -> {
          Throwable failure = probe.handle((answer, cause) -> cause).join();
          ObjectNode entry = entries.addObject().put("group", group);
          entry.put("reachable", failure == null);
          if (failure != null) {
            entry.put("reason", Refusal.fromFailure(failure).getMessage());
            failedGroups.add(group);
          }
        });
    if (failedGroups.isEmpty()) {
      exchange.sendJson(json);
    } else {
      int status = HttpStatus.SERVICE_UNAVAILABLE_503;
      exchange.sendJson(
          status, json.put("status", status).put("error", "unreachable groups=" + failedGroups));
    }
  }

  private <T extends Encodable> void sendLists(
      Exchange exchange,
      Function<PointRange, GridQuery.RangeQuery<T>> query,
      BiConsumer<ObjectNode, T> formatter)
      throws IOException {
    ClientId client = fleet.getClientId();
    if (exchange.hasPathParameter("substation") || client.role() == Role.SUBSTATION) {
      int substation =
          exchange.hasPathParameter("substation") ? exchange.getSubstation() : client.index();
      List<T> entries =
          calls.callSubstation(
              substation, grid -> grid.readList(query.apply(PointRange.ofSubstation(substation))));
      writeLists(
          exchange,
          Map.of(fleet.getSubstationClient(substation).getGroupClient().getGroup(), entries),
          Map.of(),
          List.of(),
          formatter);
      return;
    }
    if (!fleetListPermits.tryAcquire()) {
      throw new Refusal(
          HttpStatus.TOO_MANY_REQUESTS_429,
          MAX_FLEET_LISTS + " lists of all groups are already in progress");
    }
    try {
      Map<Integer, List<T>> lists = new TreeMap<>();
      Map<Integer, Refusal> failures = new TreeMap<>();
      fleet
          .readLists(query.apply(PointRange.ALL))
          .forEach(
              (group, list) -> {
                try {
                  lists.put(group, list.join());
                } catch (CompletionException e) {
                  failures.put(group, Refusal.fromFailure(e));
                }
              });
      writeLists(exchange, lists, failures, fleet.listMissingGroups(), formatter);
    } finally {
      fleetListPermits.release();
    }
  }

  /** An incomplete list has an error status, so that no client takes it for all tags or alarms. */
  private static <T> void writeLists(
      Exchange exchange,
      Map<Integer, List<T>> lists,
      Map<Integer, Refusal> failures,
      List<Integer> missingGroups,
      BiConsumer<ObjectNode, T> formatter)
      throws IOException {
    int status = failures.isEmpty() ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503;
    try (JsonGenerator body =
        JsonText.createGenerator(
            new BufferedOutputStream(
                exchange.openBody(status, Exchange.JSON_TYPE), BUFFER_BYTES))) {
      body.writeStartObject();
      if (!failures.isEmpty()) {
        body.writeNumberField("status", status);
        body.writeStringField(
            "error", "the list is incomplete: it lacks groups=" + failures.keySet());
        body.writeArrayFieldStart("failed_groups");
        for (Map.Entry<Integer, Refusal> failure : failures.entrySet()) {
          body.writeTree(failure.getValue().toJson().put("group", failure.getKey()));
        }
        body.writeEndArray();
      }
      if (!missingGroups.isEmpty()) { // No error, since a console may be meant to lack them.
        body.writeArrayFieldStart(MISSING_GROUPS_KEY);
        for (int group : missingGroups) {
          body.writeNumber(group);
        }
        body.writeEndArray();
      }
      body.writeArrayFieldStart("entries");
      for (Map.Entry<Integer, List<T>> list : lists.entrySet()) {
        for (T entry : list.getValue()) {
          ObjectNode json = JsonText.createObject().put("group", list.getKey());
          formatter.accept(json, entry);
          body.writeTree(json);
        }
      }
      body.writeEndArray();
      body.writeEndObject();
    }
  }
}
