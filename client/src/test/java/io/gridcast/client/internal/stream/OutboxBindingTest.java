package io.gridcast.client.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.CoreFixture;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.Result;
import io.gridcast.client.ScriptedGroup;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("FutureReturnValueIgnored") // The tests inspect the submitted requests.
class OutboxBindingTest {
  private record Request(Acknowledgement events, CompletableFuture<Result> outcome) {}

  private final CoreFixture fixture = CoreFixture.createConnected();
  private final List<Request> requests = new ArrayList<>();
  private OutboxBinding binding = new OutboxBinding(new OutboxObservers());

  @Test
  void successRemovesAllEarlierEventsInAnyOrderOfCallsAndFailures() {
    Result result = createResult();
    for (long seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      binding = new OutboxBinding(new OutboxObservers());
      requests.clear();
      List<Event> events = deliverEvents(1, 1, 8);
      Set<Long> retained = new TreeSet<>(events.stream().map(Event::sequence).toList());
      List<Long> remainingAfterSuccess = new ArrayList<>();
      for (int step = 0; step < 30; step++) {
        if (requests.isEmpty() || random.nextBoolean()) {
          long sequence = 1L + random.nextInt(events.size());
          acknowledgeSequence(sequence)
              .thenRun(
                  () ->
                      retained.stream()
                          .filter(other -> other <= sequence)
                          .forEach(remainingAfterSuccess::add));
        } else if (random.nextBoolean()) {
          requests.remove(0).outcome.completeExceptionally(new OutcomeUnknownException("timeout"));
        } else {
          Request request = requests.remove(0);
          events.stream()
              .filter(request.events::coversEvent)
              .forEach(event -> retained.remove(event.sequence()));
          request.outcome.complete(result);
        }
      }
      assertThat(remainingAfterSuccess).as("seed=%d", seed).isEmpty();
    }
  }

  @Test
  void repeatsTheWholeRangeOnceAfterConsecutiveFailures() {
    deliverEvents(1, 1, 100);
    for (int sequence = 1; sequence <= 50; sequence++) {
      acknowledgeSequence(sequence);
      requests.get(sequence - 1).outcome.completeExceptionally(new OutcomeUnknownException("late"));
    }
    for (int sequence = 51; sequence < 100; sequence++) {
      acknowledgeSequence(sequence);
    }
    CompletableFuture<Result> last = acknowledgeSequence(100);
    Result result = createResult();
    for (int index = 50; index < requests.size(); index++) {
      requests.get(index).outcome.complete(result);
    }

    assertThat(last).isCompletedWithValue(result);
    assertThat(requests).filteredOn(request -> request.events.checksums().isEmpty()).hasSize(1);
  }

  @Test
  void verifiesOnlyNumbersThatWereDeliveredInEarlierHistories() {
    deliverEvents(1, 2, 1);
    deliverEvents(2, 6, 2);
    deliverEvents(3, 1, 8);

    List<Long> refused = new ArrayList<>();
    for (long sequence = 1; sequence <= 8; sequence++) {
      acknowledgeSequence(sequence);
      if (requests
          .get(requests.size() - 1)
          .events
          .equals(Acknowledgement.createCumulative(sequence))) {
        refused.add(sequence);
      }
    }

    assertThat(refused).containsExactly(2L, 6L, 7L);
  }

  /** 300 events exceed the checksums that are kept for {@code acknowledge(sequence)}. */
  @ParameterizedTest
  @CsvSource({"2, true", "300, false"})
  void confirmedEventsLeaveNoStaleNumber(int eventCount, boolean subscribesAgain) {
    List<Event> events = deliverEvents(1, 1, eventCount);
    if (subscribesAgain) {
      deliverEvents(1, eventCount + 1, 0);
    }
    binding.confirmEvents(events.subList(0, 1), createResult());
    deliverEvents(2, 1, 2);

    acknowledgeSequence(1);
    acknowledgeSequence(2);

    assertThat(requests.get(0).events.checksums()).hasSize(1);
    assertThat(requests.get(1).events).isEqualTo(Acknowledgement.createCumulative(2));
  }

  private List<Event> deliverEvents(int historyNumber, long firstSequence, int count) {
    binding.startAt(
        CursorAccess.get()
            .createCursor(fixture.access, fixture.group.historyId, StreamId.OUTBOX, firstSequence),
        historyNumber);
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Event event =
          fixture.group.createEvent(firstSequence + index, Event.Kind.APPLICATION, 0, new byte[1]);
      binding.runCall(event, () -> events.add(event));
    }
    return events;
  }

  private CompletableFuture<Result> acknowledgeSequence(long sequence) {
    return binding.resolveSequence(
        sequence,
        (range, options) -> {
          Request request = new Request(range.events(), new CompletableFuture<>());
          requests.add(request);
          return request.outcome;
        });
  }

  private Result createResult() {
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(ScriptedGroup.SECOND);
    return call.result;
  }
}
