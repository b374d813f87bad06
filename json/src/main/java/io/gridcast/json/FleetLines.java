package io.gridcast.json;

import io.gridcast.base.BootClock;
import io.gridcast.client.Subscription;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.FleetListener;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A fleet subscription as lines of JSON, which one thread takes in batches. */
public final class FleetLines implements AutoCloseable {
  // A full batch blocks the subscription. Each line holds a cursor, so their number is bounded too.
  private static final int MAX_BATCH_CHARS = 1 << 20;
  private static final int MAX_BATCH_LINES = 4096;

  /** One event, and the position after it. */
  public final class Line {
    private final FleetEvent event;
    private final FleetCursor cursor;
    private final String text;

    private Line(FleetEvent event, FleetCursor cursor) {
      this.event = event;
      this.cursor = cursor;
      text = formatEvent(event);
    }

    /** Returns the JSON without a line break. Write it at once, since the event may expire. */
    @SuppressWarnings("ReferenceEquality") // An unchanged event is returned as it is.
    public String getText() {
      FleetEvent current = revalidator.apply(event);
      return current == event ? text : formatEvent(current);
    }

    public FleetCursor getCursor() {
      return cursor;
    }
  }

  /** It has no lines if only the position has moved. {@code cursor} follows all of them. */
  public record Batch(List<Line> lines, FleetCursor cursor) {}

  private final boolean isOutbox;
  private final Subscription subscription;
  private final CompletableFuture<Void> termination;
  private volatile UnaryOperator<FleetEvent> revalidator = UnaryOperator.identity();

  // Guarded by this.
  private List<Line> lines = new ArrayList<>();
  private int charCount;
  private @Nullable FleetCursor newCursor;
  private boolean hasEnded;
  private boolean hasStarted;

  /** Subscribes; see {@link FleetClient#subscribe}. */
  public FleetLines(FleetClient fleet, FleetSelection selection, FleetCursor start) {
    isOutbox = selection.stream() == StreamId.OUTBOX;
    subscription =
        fleet.subscribe(
            selection,
            start,
            new FleetListener() {
              @Override
              public void onSubscribe(UnaryOperator<FleetEvent> value) {
                revalidator = value;
              }

              @Override
              public void onEvent(FleetEvent event, FleetCursor cursor) {
                addLine(new Line(event, cursor), cursor);
              }

              @Override
              public void onProgress(FleetCursor cursor) {
                addLine(null, cursor);
              }
            });
    termination = subscription.getTermination().whenComplete((result, failure) -> markEnded());
  }

  /**
   * Waits at most {@code timeoutMillis} for anything but the failure of a group.
   *
   * @throws CompletionException if all groups have failed instead
   */
  public void awaitStart(long timeoutMillis) throws InterruptedException {
    long deadlineNanos = BootClock.getNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    synchronized (this) {
      while (!hasStarted && !hasEnded && deadlineNanos - BootClock.getNanos() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
      }
      if (hasStarted || !hasEnded) {
        return;
      }
    }
    termination.join();
  }

  /** Returns null after {@code timeoutMillis} without news, or once it {@link #isExhausted}. */
  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  public synchronized @Nullable Batch pollBatch(long timeoutMillis) throws InterruptedException {
    if (newCursor == null && !hasEnded) {
      wait(timeoutMillis);
    }
    if (newCursor == null) {
      return null;
    }
    if (isOutbox && lines.size() > 1) {
      // getText can wait for the group, during which an earlier line of its batch would expire.
      Line first = lines.remove(0);
      charCount -= first.text.length();
      notifyAll();
      return new Batch(List.of(first), first.cursor);
    }
    Batch batch = new Batch(lines, newCursor);
    lines = new ArrayList<>();
    charCount = 0;
    newCursor = null;
    notifyAll();
    return batch;
  }

  /** Returns whether the subscription has ended, and all of its lines were taken. */
  public synchronized boolean isExhausted() {
    return hasEnded && newCursor == null;
  }

  /** See {@link Subscription#getTermination}. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    markEnded();
    subscription.close();
  }

  private static String formatEvent(FleetEvent event) {
    return JsonText.formatJson(EventJson.putFleetEvent(JsonText.createObject(), event));
  }

  private synchronized void markEnded() {
    hasEnded = true;
    notifyAll();
  }

  private synchronized void addLine(@Nullable Line line, FleetCursor cursor) {
    try {
      while (!hasEnded && (charCount >= MAX_BATCH_CHARS || lines.size() >= MAX_BATCH_LINES)) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
    if (hasEnded) {
      return;
    }
    if (line != null) {
      lines.add(line);
      charCount += line.text.length();
    }
    hasStarted |= line == null || !(line.event instanceof FleetEvent.Failure);
    newCursor = cursor;
    notifyAll();
  }
}
