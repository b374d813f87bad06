package io.gridcast.grid.client;

import io.gridcast.client.EventListener;
import io.gridcast.client.GridcastException;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.StreamFilters;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Reads a point list whenever the group stream says that it may have changed. */
final class PointListFollower implements EventListener {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final PointListClient client;
  private final SortedSet<Integer> substations;
  private final Consumer<PointListClient.Snapshot> listener;

  PointListFollower(
      PointListClient client,
      Set<Integer> substations,
      Consumer<PointListClient.Snapshot> listener) {
    this.client = client;
    this.substations = new TreeSet<>(substations);
    this.listener = listener;
  }

  @Override
  public StreamFilter getFilter() {
    return StreamFilters.createPointListFilter();
  }

  @Override
  public void onStart(long nextSequence) {
    substations.forEach(this::deliverList);
  }

  @Override
  public void onGap(long firstMissing, long nextSequence) {
    substations.forEach(this::deliverList);
  }

  @Override
  public void onHistoryChange(StreamCursor cursor) {
    substations.forEach(this::deliverList);
  }

  @Override
  public void onEvent(Event event) {
    if (StreamFilters.isPointListChange(event)
        && GridUpdate.decode(event.payload()) instanceof PointListStatus status
        && substations.contains(status.substation())) {
      deliverList(status.substation());
    }
  }

  /** An outage delays the list. Closing the client ends the wait. */
  private void deliverList(int substation) {
    PointListClient.Snapshot snapshot = null;
    while (snapshot == null) {
      try {
        snapshot = client.readPointList(substation).join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof GridcastException cause && cause.isTransient())) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
    listener.accept(snapshot);
  }
}
