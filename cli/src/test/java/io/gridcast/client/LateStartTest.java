package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** The events that a fleet subscription reads to find its start in a group that answers late. */
class LateStartTest extends FleetFixture {
  private static final PointId BREAKER = PointId.parse("breaker");
  private static final PointId VOLTAGE = PointId.parse("voltage");
  private static final int EARLIER_COUNT = 2000;
  private static final int LATER_COUNT = 100;
  private static final long GAP_SEQUENCE = -1;

  private final BlockingQueue<Long> deliveredSequences = new LinkedBlockingQueue<>();
  private final Set<Long> sentSequences = ConcurrentHashMap.newKeySet();

  @Test
  void readsOnlySelectedEvents() throws Exception {
    startLate(new PointFilter(List.of(), List.of(BREAKER)));

    assertThat(takeElement(deliveredSequences)).isEqualTo(EARLIER_COUNT + 30);
    assertThat(takeElement(deliveredSequences)).isEqualTo(EARLIER_COUNT + 60);
    assertThat(sentSequences).hasSizeLessThan(20);
  }

  @Test
  void readsFewEarlierEventsWithoutAFilter() throws Exception {
    startLate(PointFilter.ALL);

    assertThat(takeElement(deliveredSequences)).isEqualTo(EARLIER_COUNT + 1);
    assertThat(sentSequences).allMatch(sequence -> sequence > EARLIER_COUNT - 8 * LATER_COUNT);
  }

  @Test
  void reportsNoGapBeforeEarlierEventsThatAreAllExcluded() throws Exception {
    runInGroup(() -> group.firstSequence = EARLIER_COUNT - 10);

    startLate(new PointFilter(List.of(), List.of(BREAKER)));

    assertThat(takeElement(deliveredSequences)).isEqualTo(EARLIER_COUNT + 30);
  }

  @Test
  void reportsAGapThatMayHaveLaterEvents() throws Exception {
    runInGroup(() -> group.firstSequence = EARLIER_COUNT + 10);

    startLate(new PointFilter(List.of(), List.of(BREAKER)));

    assertThat(takeElement(deliveredSequences)).isEqualTo(GAP_SEQUENCE);
    assertThat(takeElement(deliveredSequences)).isEqualTo(EARLIER_COUNT + 30);
  }

  private void startLate(PointFilter filter) throws InterruptedException {
    runInGroup(
        () -> {
          for (int number = 1; number <= EARLIER_COUNT; number++) {
            emitUpdate(number == EARLIER_COUNT - 20 ? BREAKER : VOLTAGE);
          }
          group.cellOffsetMicros += 60_000_000;
          group.isCommitting = false;
        });
    createFleet(bundle)
        .subscribe(
            new FleetSelection(StreamId.GROUP, Set.of(), filter, false, false),
            FleetCursor.START,
            (event, cursor) -> {
              if (event instanceof FleetEvent.Change change) {
                deliveredSequences.add(change.event().sequence());
              } else if (event instanceof FleetEvent.Gap) {
                deliveredSequences.add(GAP_SEQUENCE);
              }
            });
    while (callGroup(() -> !hasAllLinksAndARequest())) {
      Thread.sleep(10);
    }
    Thread.sleep(500);
    runInGroup(
        () -> {
          for (ScriptedReplica link : group.linkListeners.values()) {
            link.outputFilter = frame -> applyFilter(link, frame);
          }
          for (int number = 1; number <= LATER_COUNT; number++) {
            emitUpdate(number % 30 == 0 ? BREAKER : VOLTAGE);
          }
          group.isCommitting = true;
        });
  }

  private boolean hasAllLinksAndARequest() {
    return group.linkListeners.size() >= 7
        && group.linkListeners.values().stream()
            .anyMatch(link -> link.countFrames(ClientFrame.Submit.class) > 0);
  }

  private void emitUpdate(PointId point) {
    group.emitEvent(Event.Kind.UPDATE, Transaction.NO_EXPIRY, new PointUpdate(point, 1).encode());
  }

  /** Applies the filter that {@code link} was last given, as a replica does. */
  private ReplicaFrame applyFilter(ScriptedReplica link, ReplicaFrame frame) {
    if (!(frame instanceof ReplicaFrame.Delivery delivery)) {
      return frame;
    }
    StreamFilter filter = StreamFilter.ALL;
    for (ClientFrame received : link.receivedFrames) {
      if (received instanceof ClientFrame.Subscribe request && request.filter() != null) {
        filter = request.filter();
      }
    }
    long sequence = delivery.event().sequence();
    if (!filter.acceptsEvent(delivery.event()) && sequence % StreamFilter.SAMPLE_INTERVAL != 0) {
      return new ReplicaFrame.Skip(delivery.stream(), filter.computeId(), sequence, sequence + 1);
    }
    sentSequences.add(sequence);
    return frame;
  }
}
