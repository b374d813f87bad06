package io.gridcast.audit.recorder;

import io.gridcast.audit.history.Delivery;
import io.gridcast.audit.history.Subscriber;
import io.gridcast.client.EventListener;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records one subscription. Thread-safe. */
final class StreamRecorder implements EventListener {
  private final GroupClient client;
  private final StreamId stream;
  private final boolean replay;
  private final List<Delivery> deliveries = new ArrayList<>();
  private long startSequence;
  private long nextSequence;
  private String error = "";

  StreamRecorder(GroupClient client, StreamId stream, boolean replay) {
    this.client = client;
    this.stream = stream;
    this.replay = replay;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // recordError cannot fail.
  void startSubscription(StreamStart start, boolean acknowledge) {
    Subscription subscription =
        acknowledge ? client.consumeOutbox(start, this) : client.subscribe(stream, start, this);
    subscription.getTermination().exceptionally(this::recordError);
  }

  /** Takes the deliveries of {@code earlier}, and returns the start that follows them. */
  synchronized StreamStart continueSubscriber(Subscriber earlier) {
    startSequence = earlier.startSequence();
    deliveries.addAll(earlier.deliveries());
    return StreamStart.at(
        deliveries.isEmpty()
            ? startSequence
            : deliveries.get(deliveries.size() - 1).sequence() + 1);
  }

  /** Returns the next expected sequence number, or 0 before the start. */
  synchronized long getNextSequence() {
    return nextSequence;
  }

  synchronized boolean hasReceived(long logIndex) {
    return !deliveries.isEmpty() && deliveries.get(deliveries.size() - 1).logIndex() >= logIndex;
  }

  StreamId getStream() {
    return stream;
  }

  synchronized Subscriber createSnapshot() {
    return new Subscriber(
        client.getGroup(),
        client.getClientId().toString(),
        stream,
        replay,
        startSequence,
        List.copyOf(deliveries),
        error);
  }

  @Override
  public synchronized void onStart(long firstSequence) {
    startSequence = deliveries.isEmpty() ? firstSequence : startSequence;
    nextSequence = firstSequence;
  }

  @Override
  public void onEvent(Event event) {
    recordMessage(Delivery.Type.EVENT, event);
  }

  @Override
  public void onExpired(Event event) {
    recordMessage(Delivery.Type.EXPIRED, event);
  }

  @Override
  public synchronized void onGap(long firstMissing, long endSequence) {
    deliveries.add(
        new Delivery(
            Delivery.Type.GAP,
            firstMissing,
            Clock.readMicros(),
            0,
            0,
            0,
            "",
            0,
            endSequence,
            List.of()));
    nextSequence = endSequence;
  }

  @Override
  public void onView(Event event, View view) {
    List<Long> slotKeys =
        Stream.concat(view.slots().stream(), view.successors().stream())
            .map(
                slot ->
                    slot.state() == Member.State.DOWN
                        ? 0L
                        : Digests.computeDigest(slot.key().encode()))
            .toList();
    recordEvent(Delivery.Type.VIEW, event, event.payload(), view.number(), slotKeys);
  }

  private void recordMessage(Delivery.Type type, Event event) {
    GridEvent content =
        event.kind() == Event.Kind.APPLICATION ? GridEvent.decode(event.payload()) : null;
    if (content instanceof GridEvent.Alarm alarm) {
      recordEvent(type, event, alarm.update().encode(), alarm.version(), List.of());
    } else if (content instanceof GridEvent.CommandIssued issued) {
      recordEvent(type, event, issued.command().encode(), issued.commandNumber(), List.of());
    } else {
      recordEvent(type, event, event.payload(), 0, List.of());
    }
  }

  private synchronized void recordEvent(
      Delivery.Type type, Event event, byte[] payload, long number, List<Long> slotKeys) {
    deliveries.add(
        new Delivery(
            type,
            event.sequence(),
            Clock.readMicros(),
            event.logIndex(),
            event.timestampMicros(),
            event.expiryMicros(),
            Objects.toString(event.sender(), ""),
            Digests.computeDigest(payload),
            number,
            slotKeys));
    nextSequence = event.sequence() + 1;
  }

  private synchronized @Nullable Void recordError(Throwable failure) {
    error = failure.toString();
    return null;
  }
}
