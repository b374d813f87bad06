package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.client.EventListener;
import io.gridcast.client.StreamCursor;
import io.gridcast.json.EventJson;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a stream as JSON Lines, and tracks the position after the last line that it wrote. */
final class EventPrinter implements EventListener, WatchShutdown.Printer {
  /**
   * A position, and since the previous one, if events are kept: those that were printed, and the
   * runs of handled events that a skipped event has ended, which the position no longer names.
   */
  record Progress(
      StreamCursor position, List<Event> printedEvents, List<CursorFile.Range> closedRanges) {}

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
    printEvent(EventJson.putEvent(JsonOutput.createObject(), event, false), event);
  }

  @Override
  public void onExpired(Event event) {
    printEvent(EventJson.putEvent(JsonOutput.createObject(), event, true), event);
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
    printLine(EventJson.putGap(JsonOutput.createObject(), firstMissing, endSequence), next, null);
  }

  @Override
  public void onView(Event event, View view) {
    ObjectNode json = EventJson.putView(JsonOutput.createObject(), event, view);
    printLine(json, getPosition().advancePast(event), event);
  }

  private synchronized StreamCursor getPosition() {
    return Objects.requireNonNull(position);
  }

  @Override
  public synchronized void stopPrinting() {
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

  @Override
  public synchronized boolean isWritingLongLine() {
    return isWritingLongLine;
  }

  @Override
  public synchronized void awaitLongLine() throws InterruptedException {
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
        isWritingLongLine = line.length() > WatchShutdown.MAX_ATOMIC_WRITE_BYTES;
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
}
