package io.gridcast.http;

import io.gridcast.api.Role;
import io.gridcast.base.BootClock;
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

  /** Common HTTP libraries refuse a line or a message of more than 64 KiB. */
  private static final int MAX_DATA_CHARS = 32 * 1024;

  private static final String CONTENT_TYPE = "text/event-stream";
  private static final byte[] HEARTBEAT = ":\n\n".getBytes(StandardCharsets.US_ASCII);

  private final FleetClient fleet;
  private final StreamPermits permits = new StreamPermits(MAX_STREAMS, BootClock::getNanos);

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
        "exact_name",
        "snapshot",
        "from");
  }

  private void streamEvents(Exchange exchange) throws IOException, InterruptedException {
    FleetSelection selection = parseSelection(exchange);
    String lastId = exchange.findHeader("Last-Event-ID");
    FleetCursor start =
        lastId == null || lastId.isEmpty() ? FleetCursor.START : FleetCursor.parse(lastId);
    boolean isResuming = lastId != null && !lastId.isEmpty();
    Runnable closer = exchange::abortConnection;
    // A client that has just left holds its permit until its second heartbeat.
    if (!permits.tryAcquire(closer, 3 * HEARTBEAT_MILLIS)) {
      String cause = MAX_STREAMS + " streams are already open";
      if (!isResuming) {
        throw new Refusal(HttpStatus.TOO_MANY_REQUESTS_429, cause);
      }
      requestReconnection(exchange, start, cause);
      return;
    }
    try (FleetLines lines = openLines(selection, start)) {
      lines.awaitStart(HEARTBEAT_MILLIS); // So that a revoked bundle gets an error status.
      exchange.setHeader("X-Accel-Buffering", "no"); // Otherwise nginx waits for a full buffer.
      try (OutputStream body = exchange.openBody(HttpStatus.OK_200, CONTENT_TYPE)) {
        // A client that resumed without an id would miss the events in between unawares.
        writeMessage(body, start, "");
        while (!lines.isExhausted()) {
          FleetLines.Batch batch = lines.pollBatch(HEARTBEAT_MILLIS);
          if (batch == null) {
            body.write(HEARTBEAT);
          } else {
            writeBatch(body, batch);
          }
        }
      }
    } finally {
      permits.releasePermit(closer);
    }
  }

  /** An error status would end a standard client for good, and an empty stream does not. */
  private static void requestReconnection(Exchange exchange, FleetCursor cursor, String cause)
      throws IOException {
    try (OutputStream body = exchange.openBody(HttpStatus.OK_200, CONTENT_TYPE)) {
      String fields = ": " + cause + "\nretry: " + Refusal.RETRY_SECONDS * 1000 + "\n";
      body.write(fields.getBytes(StandardCharsets.US_ASCII));
      writeMessage(body, cursor, "");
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
            exchange.listQueryPoints(),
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
    if (selection.stream() == StreamId.ROLE && fleet.getClientId().role() != Role.CONSOLE) {
      throw new Refusal(
          HttpStatus.FORBIDDEN_403, "stream=alarms needs a console, not " + fleet.getClientId());
    }
    return selection;
  }

  /** Formats each message directly before its write, since the previous one may have blocked. */
  private FleetLines openLines(FleetSelection selection, FleetCursor start) {
    try {
      return new FleetLines(fleet, selection, start);
    } catch (IllegalArgumentException e) { // A substation may have just been assigned.
      if (!fleet.relocateSubstations(selection.filter().substations())) {
        throw GroupCalls.createGuessRefusal(String.valueOf(e.getMessage()));
      }
      return new FleetLines(fleet, selection, start);
    }
  }

  private static void writeBatch(OutputStream body, FleetLines.Batch batch) throws IOException {
    List<FleetLines.Line> lines = batch.lines();
    StringBuilder data = new StringBuilder();
    for (int index = 0; index < lines.size(); ) {
      String text = lines.get(index).getText();
      if (!data.isEmpty() && data.length() + text.length() > MAX_DATA_CHARS) {
        writeMessage(body, lines.get(index - 1).getCursor(), data.toString());
        data.setLength(0);
      } else {
        data.append(data.isEmpty() ? "" : ",").append(text);
        index++;
      }
    }
    writeMessage(body, batch.cursor(), data.toString());
  }

  /** A message without data changes the client's last id, and dispatches no event. */
  private static void writeMessage(OutputStream body, FleetCursor cursor, String data)
      throws IOException {
    String id = cursor.toString();
    String message = "id: " + id + (data.isEmpty() ? "" : "\ndata: [" + data + "]") + "\n\n";
    body.write(message.getBytes(StandardCharsets.UTF_8));
    LockSupport.parkNanos(PAUSE_NANOS_PER_ID_CHAR * id.length());
  }
}
