package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class FilteredSubscriptionTest {
  private final CoreFixture fixture = CoreFixture.createConnected();
  private final List<String> calls = new ArrayList<>();

  @Test
  void twoLiarsAndAnEarlierFilterHideNoAcceptedEvent() {
    List<String> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= 3000; sequence++) {
      boolean isAccepted = sequence % 500 == 0;
      fixture.group.emitEvent(
          Event.Kind.APPLICATION, Transaction.NO_EXPIRY, new byte[] {(byte) (isAccepted ? 1 : 0)});
      if (isAccepted || sequence % StreamFilter.SAMPLE_INTERVAL == 0) {
        expected.add((isAccepted ? "event " : "excluded ") + sequence);
      }
    }
    StreamFilter.Field field =
        new StreamFilter.Field(
            Event.Kind.APPLICATION, fixture.group.events.get(0).topic(), new byte[0], 0);
    StreamFilter filter =
        new StreamFilter(
            List.of(new StreamFilter.Condition(List.of(field), List.of(new byte[] {1}))));
    long filterId = filter.computeId();
    skipEvents(0, filterId, event -> true);
    skipEvents(1, filterId, event -> true);
    skipEvents(2, filterId + 1, event -> true);
    for (int slot = 3; slot < 7; slot++) {
      skipEvents(
          slot,
          filterId,
          event ->
              !filter.acceptsEvent(event) && event.sequence() % StreamFilter.SAMPLE_INTERVAL != 0);
      fixture.getReplica(slot).sendDelayNanos = MILLI;
    }

    fixture.core.subscribe(
        StreamId.GROUP,
        StreamStart.at(1),
        createListener(filter),
        failure -> calls.add(failure.toString()));
    fixture.runFor(90 * MILLI);

    assertThat(calls).isEqualTo(expected);
  }

  private void skipEvents(int slot, long filterId, Predicate<Event> isSkipped) {
    fixture.getReplica(slot).outputFilter =
        frame ->
            frame instanceof ReplicaFrame.Delivery delivery && isSkipped.test(delivery.event())
                ? new ReplicaFrame.Skip(
                    delivery.stream(),
                    filterId,
                    delivery.event().sequence(),
                    delivery.event().sequence() + 1)
                : frame;
  }

  private EventListener createListener(StreamFilter filter) {
    return new EventListener() {
      @Override
      public StreamFilter getFilter() {
        return filter;
      }

      @Override
      public void onEvent(Event event) {
        calls.add("event " + event.sequence());
      }

      @Override
      public void onExcluded(Event event) {
        calls.add("excluded " + event.sequence());
      }
    };
  }
}
