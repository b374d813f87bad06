package io.gridcast.gateway.process;

import io.gridcast.client.EventListener;
import io.gridcast.client.GroupClient;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.gateway.GroupPort;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link Gateway} to a running group. */
public final class ClientGroupPort implements GroupPort {
  private final GroupClient group;
  private final GridClient grid;

  /** The last delivered events that are unacknowledged. A standby never acknowledges them. */
  private final ConcurrentNavigableMap<Long, Event> deliveredEvents = new ConcurrentSkipListMap<>();

  public ClientGroupPort(GroupClient group, SendOptions options) {
    this.group = group;
    this.grid = new GridClient(group, options);
  }

  @Override
  public int getSubstation() {
    return group.getClientId().index();
  }

  @Override
  public <R> CompletableFuture<Committed<R>> submitQuery(GridQuery<R> query) {
    return grid.submitQuery(query);
  }

  @Override
  public <R> CompletableFuture<Committed<R>> submitUpdate(GridUpdate<R> update) {
    return grid.submitUpdate(update);
  }

  @Override
  public CompletableFuture<?> acknowledgeOutbox(long sequence) {
    // A sequence number alone can name another event after a replay or a restore.
    Map<Long, Event> handledEvents = deliveredEvents.headMap(sequence, true);
    List<Event> events = List.copyOf(handledEvents.values());
    return events.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : group.acknowledge(events).thenRun(handledEvents::clear);
  }

  /**
   * Passes the substation's unacknowledged events to {@code gateway}, with their sequence numbers.
   */
  public Subscription forwardCommands(
      BiConsumer<Long, @Nullable GridEvent> gateway, Consumer<String> log) {
    deliveredEvents.clear(); // Those of an earlier gateway belong to another history.
    return group.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new EventListener() {
          @Override
          public void onEvent(Event event) {
            if (deliveredEvents.size() >= Acknowledgement.MAX_EVENTS) {
              // The outbox drops expired events out of order, so it may still hold the oldest.
              deliveredEvents.values().stream()
                  .filter(delivered -> delivered.expiryMicros() < event.timestampMicros())
                  .findFirst()
                  .ifPresentOrElse(
                      expired -> deliveredEvents.remove(expired.sequence()),
                      deliveredEvents::pollFirstEntry);
            }
            deliveredEvents.put(event.sequence(), event);
            gateway.accept(
                event.sequence(), GridEvent.decodeWithGrant(event.topic(), event.payload()));
          }

          /** The claim decides on expiry, and tells whether an earlier run sent the command. */
          @Override
          public void onExpired(Event event) {
            onEvent(event);
          }

          @Override
          public boolean needsWithdrawalCheck() {
            return false;
          }

          @Override
          public void onGap(long firstMissing, long nextSequence) {
            log.accept(
                "outbox events "
                    + firstMissing
                    + " to "
                    + (nextSequence - 1)
                    + " were removed before they arrived");
          }
        });
  }
}
