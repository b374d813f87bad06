package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.client.EventListener;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a stream as JSON Lines, and tracks the position after the last line that it wrote. */
final class EventPrinter implements EventListener {
  private final JsonOutput output;
  private final @Nullable String topic;

  // Guarded by this.
  private long remainingCount;
  private @Nullable StreamCursor position;
  private boolean stopped;

  /** Prints only the events of {@code topic}, or all if it is null. */
  EventPrinter(JsonOutput output, @Nullable String topic, long maxLineCount) {
    this.output = output;
    this.topic = topic;
    this.remainingCount = maxLineCount;
  }

  @Override
  public synchronized void onStart(StreamCursor cursor) {
    position = cursor;
    notifyAll();
  }

  @Override
  public void onEvent(Event event) {
    printEvent(putPayload(describeHeader(event), event), event);
  }

  /** The content is left out, so that a consumer cannot act on it by mistake. */
  @Override
  public void onExpired(Event event) {
    printEvent(describeHeader(event).put("type", "expired"), event);
  }

  @Override
  public synchronized void onGap(long firstMissing, long resumeSequence) {
    ObjectNode json = JsonOutput.createObject().put("sequence", firstMissing).put("type", "gap");
    printLine(
        json.put("missing_count", resumeSequence - firstMissing),
        getPosition().withNextSequence(resumeSequence));
  }

  @Override
  public synchronized void onView(Event event, View view) {
    ObjectNode json = describeHeader(event).put("type", "view").put("view", view.number());
    ArrayNode slots = json.putArray("slots");
    for (Member member : view.slots()) {
      slots
          .addObject()
          .put("state", Values.formatEnum(member.state()))
          .put("incarnation", member.incarnation());
    }
    printLine(json, getPosition().advancePast(event));
  }

  private synchronized StreamCursor getPosition() {
    return Objects.requireNonNull(position);
  }

  /** Writes no further line. */
  synchronized void stopPrinting() {
    stopped = true;
    notifyAll();
  }

  /**
   * Waits until the position differs from {@code knownPosition} or printing has stopped, flushes
   * the lines before the position, and returns it. It is null until the subscription has started.
   */
  synchronized @Nullable StreamCursor awaitProgress(@Nullable StreamCursor knownPosition)
      throws IOException, InterruptedException {
    while (Objects.equals(position, knownPosition) && !stopped) {
      wait();
    }
    output.flushLines();
    return position;
  }

  private synchronized void printEvent(ObjectNode json, Event event) {
    if (topic == null || topic.equals(event.topic())) {
      printLine(json, getPosition().advancePast(event));
    } else if (!stopped) {
      position = getPosition().advancePast(event);
      notifyAll();
    }
  }

  private synchronized void printLine(ObjectNode json, StreamCursor positionAfterLine) {
    if (stopped) {
      return;
    }
    try {
      output.writeLine(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    position = positionAfterLine;
    stopped = --remainingCount == 0;
    notifyAll();
  }

  private static ObjectNode describeHeader(Event event) {
    ObjectNode json =
        JsonOutput.createObject()
            .put("sequence", event.sequence())
            .put("log_index", event.logIndex());
    json.put("time", Values.formatTime(event.timestampMicros()));
    if (!event.topic().isEmpty()) {
      json.put("topic", event.topic());
    }
    return event.sender() == null ? json : json.put("sender", event.sender().toString());
  }

  private static ObjectNode putPayload(ObjectNode json, Event event) {
    try {
      return switch (event.kind()) {
        case UPDATE -> GridJson.putUpdate(json, GridUpdate.decode(event.payload()));
        case APPLICATION -> {
          GridEvent content = GridEvent.decodeIfGrid(event.topic(), event.payload());
          yield content != null
              ? GridJson.putGridEvent(json, content)
              : GridJson.putMessage(json.put("type", "application_event"), event.payload());
        }
        case MULTICAST, VIEW -> GridJson.putMessage(json.put("type", "message"), event.payload());
      };
    } catch (MalformedDataException e) { // The group runs another application.
      String type = event.kind() == Event.Kind.UPDATE ? "application_update" : "application_event";
      return GridJson.putMessage(json.put("type", type), event.payload());
    }
  }
}
