package io.gridcast.http;

import io.gridcast.api.Role;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.json.FleetLines;
import io.gridcast.json.SelectionParser;
import io.gridcast.protocol.StreamId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Sends subscriptions as server-sent events. An id is a whole cursor, so that resuming needs no
 * state here. That is too large for each event, so a message holds an array of those that waited.
 */
final class EventStreams {
  /** Each uses one of the identity's 64 sessions in every group. */
  static final int MAX_STREAMS = 16;

  /** Only a write reveals that the client has left. */
  private static final long HEARTBEAT_MILLIS = 1000;

  /** The pause after a message limits ids to 4 MB/s: 1.5 ms for 300 groups. */
  private static final long PAUSE_NANOS_PER_ID_CHAR = 250;

  private static final byte[] HEARTBEAT = ":\n\n".getBytes(StandardCharsets.US_ASCII);

  private final FleetClient fleet;
  private final Semaphore permits = new Semaphore(MAX_STREAMS);

  EventStreams(FleetClient fleet) {
    this.fleet = fleet;
  }

  Route getRoute() {
    return new Route(
        "GET",
        "/v1/events",
        this::streamEvents,
        "stream",
        "groups",
        "substation",
        "point",
        "snapshot",
        "from");
  }

  private void streamEvents(Exchange exchange) throws IOException, InterruptedException {
    FleetSelection selection = parseSelection(exchange);
    String lastId = exchange.findHeader("Last-Event-ID");
    FleetCursor start =
        lastId == null || lastId.isEmpty() ? FleetCursor.START : FleetCursor.parse(lastId);
    // A client that has just left holds its permit until its second heartbeat.
    if (!permits.tryAcquire(3 * HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS)) {
      throw new Refusal(
          HttpStatus.TOO_MANY_REQUESTS_429, MAX_STREAMS + " streams are already open");
    }
    try (FleetLines lines = new FleetLines(fleet, selection, start);
        OutputStream body = exchange.openBody(HttpStatus.OK_200, "text/event-stream")) {
      body.write(HEARTBEAT);
      while (!lines.isExhausted()) {
        FleetLines.Batch batch = lines.pollBatch(HEARTBEAT_MILLIS);
        if (batch == null) {
          body.write(HEARTBEAT);
        } else {
          String id = batch.cursor().toString();
          body.write(formatMessage(id, batch.lines()).getBytes(StandardCharsets.UTF_8));
          LockSupport.parkNanos(PAUSE_NANOS_PER_ID_CHAR * id.length());
        }
      }
    } finally {
      permits.release();
    }
  }

  private FleetSelection parseSelection(Exchange exchange) {
    boolean isSubstation = fleet.getClientId().role() == Role.SUBSTATION;
    String stream =
        Objects.requireNonNullElse(
            exchange.findQueryValue("stream"), isSubstation ? "outbox" : "group");
    FleetSelection selection =
        SelectionParser.parseSelection(
            stream,
            exchange.findQueryValue("groups"),
            exchange.listQueryValues("substation"),
            exchange.listQueryValues("point"),
            exchange.getQueryFlag("snapshot"),
            exchange.findQueryValue("from"));
    // Nothing here acknowledges, so a console's outbox would fill with results and omit new ones.
    if (isSubstation != (selection.stream() == StreamId.OUTBOX)) {
      throw new Refusal(
          HttpStatus.FORBIDDEN_403,
          fleet.getClientId()
              + " may follow "
              + (isSubstation
                  ? "only stream=outbox"
                  : "stream=alarms, and stream=group, which has the results of commands"));
    }
    return selection;
  }

  /** A message without data changes the client's last id, and dispatches no event. */
  private static String formatMessage(String id, List<FleetLines.Line> lines) {
    StringBuilder message = new StringBuilder("id: ").append(id);
    for (int index = 0; index < lines.size(); index++) {
      message.append(index == 0 ? "\ndata: [" : ",").append(lines.get(index).text());
    }
    return message.append(lines.isEmpty() ? "\n\n" : "]\n\n").toString();
  }
}
