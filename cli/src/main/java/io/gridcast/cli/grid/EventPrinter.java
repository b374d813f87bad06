package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.EventListener;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.json.GridJson;
import io.gridcast.json.Values;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a stream as JSON Lines, and tracks the position after the last line that it wrote. */
final class EventPrinter implements EventListener {
  /**
   * A position, and since the previous one, if events are kept: those that were printed, and the
   * runs of handled events that a skipped event has ended, which the position no longer names.
   */
  record Progress(
      StreamCursor position, List<Event> printedEvents, List<CursorFile.Range> closedRanges) {}

  /** Linux's PIPE_BUF: a pipe takes a write of this size whole or not at all. */
  private static final int MAX_ATOMIC_WRITE_BYTES = 4096;

  private final JsonOutput output;
  private final EventFilter filter;
  private final boolean keepsEvents;
  private final long firstGapSequence;
  private final List<Long> pendingSequences;

  // Guarded by this.
  private long remainingCount;
  private @Nullable StreamCursor position;
  private boolean stopped;
  private boolean isWriting;
  private boolean isWritingLongLine;
  private @Nullable StreamCursor start;
  private final List<Event> printedEvents = new ArrayList<>();
  private final List<CursorFile.Range> closedRanges = new ArrayList<>();

  /**
   * Prints views, gaps, and the events that {@code filter} accepts.
   *
   * @param firstGapSequence earlier events that were removed before the start are no gap
   * @param pendingSequences the earlier events that the stream held at the start, in ascending
   *     order
   */
  EventPrinter(
      JsonOutput output,
      EventFilter filter,
      long maxLineCount,
      boolean keepsEvents,
      long firstGapSequence,
      List<Long> pendingSequences) {
    this.pendingSequences = pendingSequences;
    this.firstGapSequence = firstGapSequence;
    this.keepsEvents = keepsEvents;
    this.output = output;
    this.filter = filter;
    this.remainingCount = maxLineCount;
  }

  @Override
  public synchronized void onStart(StreamCursor cursor) {
    start = cursor;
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

  /** Prints a line for each run of missing events that were not removed before the start. */
  @Override
  public void onGap(long gapStart, long resumeSequence) {
    long firstMissing = gapStart;
    long endSequence = gapStart;
    for (long sequence : pendingSequences) {
      if (sequence >= gapStart && sequence < resumeSequence) {
        if (sequence != endSequence) {
          printGap(firstMissing, endSequence);
          firstMissing = sequence;
        }
        endSequence = sequence + 1;
      }
    }
    long firstLater = Math.min(resumeSequence, Math.max(gapStart, firstGapSequence));
    if (firstLater != endSequence) {
      printGap(firstMissing, endSequence);
      firstMissing = firstLater;
    }
    printGap(firstMissing, resumeSequence);
  }

  /** Advances to {@code endSequence}, with a line unless the run is empty. */
  private void printGap(long firstMissing, long endSequence) {
    // The timestamp stays, so that a retained event with one of the missing numbers shows a
    // restore.
    StreamCursor next = getPosition().withPosition(endSequence, getPosition().maxPreviousMicros());
    if (firstMissing >= endSequence) {
      skipEvent(next);
      return;
    }
    ObjectNode json = JsonOutput.createObject().put("sequence", firstMissing).put("type", "gap");
    printLine(json.put("missing_count", endSequence - firstMissing), next, null);
  }

  @Override
  public void onView(Event event, View view) {
    ObjectNode json = describeHeader(event).put("type", "view").put("view", view.number());
    ArrayNode slots = json.putArray("slots");
    for (Member member : view.slots()) {
      slots
          .addObject()
          .put("state", Values.formatEnum(member.state()))
          .put("incarnation", member.incarnation());
    }
    printLine(json, getPosition().advancePast(event), event);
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
   * Waits until the position differs from {@code knownPosition}, or printing has stopped and no
   * line is being written. Returns null if the subscription has not started.
   */
  synchronized @Nullable Progress awaitProgress(@Nullable StreamCursor knownPosition)
      throws InterruptedException {
    while (Objects.equals(position, knownPosition) && (!stopped || isWriting)) {
      wait();
    }
    Progress progress =
        position == null
            ? null
            : new Progress(position, List.copyOf(printedEvents), List.copyOf(closedRanges));
    printedEvents.clear();
    closedRanges.clear();
    return progress;
  }

  /** Returns whether a part of the line that is being written may already be in a pipe. */
  synchronized boolean isWritingLongLine() {
    return isWritingLongLine;
  }

  synchronized void awaitLongLine() throws InterruptedException {
    while (isWritingLongLine) {
      wait();
    }
  }

  /** Returns the position at which the subscription started. */
  synchronized StreamCursor getStart() {
    return Objects.requireNonNull(start);
  }

  private void printEvent(ObjectNode json, Event event) {
    StreamCursor next = getPosition().advancePast(event);
    if (filter.acceptsEvent(event, json)) {
      printLine(json, next, event);
    } else {
      skipEvent(next.withFirstSequence(next.nextSequence()));
    }
  }

  private synchronized void skipEvent(StreamCursor next) {
    if (!stopped) {
      CursorFile.Range handled = CursorFile.Range.createHandled(getPosition());
      if (keepsEvents && !handled.isEmpty() && next.firstSequence() > handled.firstSequence()) {
        closedRanges.add(handled);
      }
      position = next;
      notifyAll();
    }
  }

  /**
   * Flushes each line at once, since its event may expire, and so that a pipe takes it whole. The
   * write can block, so it does not hold the monitor.
   */
  private void printLine(ObjectNode json, StreamCursor positionAfterLine, @Nullable Event event) {
    try {
      String line = output.formatLine(json);
      synchronized (this) {
        if (stopped) {
          return;
        }
        isWriting = true;
        isWritingLongLine = line.length() > MAX_ATOMIC_WRITE_BYTES;
      }
      output.writeText(line);
      output.flushLines();
      recordLine(positionAfterLine, event);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    } finally {
      synchronized (this) {
        isWriting = false;
        isWritingLongLine = false;
        notifyAll();
      }
    }
  }

  private synchronized void recordLine(StreamCursor positionAfterLine, @Nullable Event event) {
    position = positionAfterLine;
    stopped |= --remainingCount == 0;
    if (event != null && keepsEvents) {
      printedEvents.add(event);
    }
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
