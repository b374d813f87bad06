package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.FleetListener;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SnapshotPoint;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot of the points 1 and 2, whose gateway has missed its heartbeats. */
class LapsedSnapshotTest extends FleetFixture {
  private static final ConnectionStatus HEARTBEAT =
      new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RENEW, 4000);

  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  private final BlockingQueue<FleetCursor> endCursors = new LinkedBlockingQueue<>();

  @BeforeEach
  void installApplication() {
    byte[] page = new Page<>(List.of(createPoint(1), createPoint(2)), null).encode();
    runInGroup(() -> group.application = operation -> new Outcome(true, page));
  }

  @Test
  void pointIsNotTopicalUntilAHeartbeatOrItsUpdate() throws Exception {
    takeSnapshot(FleetCursor.START);

    emitUpdate(new PointUpdate(PointId.ofNumber(1), 7));
    emitUpdate(HEARTBEAT);
    emitUpdate(HEARTBEAT);

    expectLines("change", "change", "2 good", "change");
  }

  @Test
  void changeOfAPointListRepeatsTheSnapshot() throws Exception {
    takeSnapshot(FleetCursor.START);

    emitUpdate(new PointListStatus(0, false, 1, 2, ""));
    emitUpdate(new PointListStatus(0, true, 2, 2, ""));

    expectLines("change", "change", "1 not_topical", "2 not_topical", "end");
  }

  @Test
  void successorDoesNotMakeThePointsTopical() throws Exception {
    takeSnapshot(FleetCursor.START);

    emitUpdate(new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RELEASE, 0));
    emitUpdate(HEARTBEAT);
    emitUpdate(HEARTBEAT);

    expectLines("change", "change", "change");
  }

  @Test
  void restartBeforeTheHeartbeatRepeatsTheSnapshot() throws Exception {
    takeSnapshot(FleetCursor.START).close();

    takeSnapshot(FleetCursor.parse(takeElement(endCursors).toString()));
  }

  @Test
  void alarmBeforeTheFirstAnswerPrecedesTheSnapshot() throws Exception {
    runInGroup(() -> group.isCommitting = false);
    createFleet(bundle)
        .subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, FleetCursor.START, this::addLine);
    Thread.sleep(500);

    emitUpdate(new PointUpdate(PointId.ofNumber(1), 7));
    emitUpdate(new PointUpdate(PointId.ofNumber(1), 1).withAlarm(true));
    runInGroup(() -> group.isCommitting = true);

    expectLines("change", "1 not_topical", "2 not_topical", "end");
  }

  @Test
  void groupThatWasUnreachableBeforeItsFirstAnswerResumesWithAGap() throws Exception {
    runInGroup(() -> group.isCommitting = false);
    BlockingQueue<FleetCursor> outageCursors = new LinkedBlockingQueue<>();
    Subscription first =
        createFleet(bundle)
            .subscribe(
                FleetSelection.SNAPSHOT_AND_CHANGES,
                FleetCursor.START,
                (event, cursor) -> outageCursors.add(cursor));
    FleetCursor saved = FleetCursor.parse(takeElement(outageCursors).toString());
    first.close();
    emitUpdate(new PointUpdate(PointId.ofNumber(1), 1).withAlarm(true));
    Thread.sleep(500);

    createFleet(bundle).subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, saved, this::addLine);
    Thread.sleep(500);
    emitUpdate(new PointUpdate(PointId.ofNumber(1), 0).withAlarm(true));
    runInGroup(() -> group.isCommitting = true);

    expectLines("gap", "change", "1 not_topical", "2 not_topical", "end");
  }

  @Test
  void cursorKeepsAnOutageUntilTheGroupHasAPosition() throws Exception {
    runInGroup(() -> group.isCommitting = false);
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    Subscription first =
        createFleet(bundle)
            .subscribe(
                FleetSelection.SNAPSHOT_AND_CHANGES,
                FleetCursor.START,
                (event, cursor) -> cursors.add(cursor));
    FleetCursor outageCursor = takeElement(cursors);
    emitUpdate(new PointUpdate(PointId.ofNumber(1), 1).withAlarm(true));
    // Reads are answered, while the search for the subscription's start waits for its events.
    isDroppingSubscriptions = true;
    runInGroup(() -> group.isCommitting = true);
    FleetCursor laterCursor = cursors.poll(1500, TimeUnit.MILLISECONDS);
    first.close();
    isDroppingSubscriptions = false;
    Thread.sleep(500);

    createFleet(bundle)
        .subscribe(
            FleetSelection.SNAPSHOT_AND_CHANGES,
            laterCursor == null ? outageCursor : laterCursor,
            this::addLine);

    expectLines("gap");
  }

  @Test
  void groupThatTheCursorLacksHasAGapBeforeItsSnapshot() throws Exception {
    emitUpdate(new PointUpdate(PointId.ofNumber(1), 1).withAlarm(true));
    FleetCursor saved = FleetCursor.parse(FleetCursor.START.toString());

    createFleet(bundle).subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, saved, this::addLine);

    expectLines("gap", "1 not_topical", "2 not_topical", "end");
  }

  /** The first cursor has the position of only one group. Both groups have the same events. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartBeforeAGroupHasStartedGivesItsAlarmsOrAGap(boolean hasNewEpoch) throws Exception {
    emitUpdate(new PointUpdate(PointId.ofNumber(2), 1).withAlarm(true));
    runInGroup(() -> group.cellOffsetMicros += 60_000_000);
    BlockingQueue<FleetCursor> cursors = new LinkedBlockingQueue<>();
    FleetListener saver =
        new FleetListener() {
          @Override
          public void onEvent(FleetEvent event, FleetCursor cursor) {}

          @Override
          public void onProgress(FleetCursor cursor) {
            cursors.add(cursor);
          }
        };
    Subscription first =
        createFleet(fleetBundle)
            .subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, FleetCursor.START, saver);
    FleetCursor saved = FleetCursor.parse(takeElement(cursors).toString());
    first.close();
    Thread.sleep(500);
    emitUpdate(new PointUpdate(PointId.ofNumber(1), 1).withAlarm(true));
    Thread.sleep(500);
    runInGroup(() -> group.epochMicros = hasNewEpoch ? group.getCellMicros() : 0);

    createFleet(fleetBundle).subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, saved, this::addLine);

    List<String> received = new ArrayList<>();
    while (Collections.frequency(received, "end") < 2) {
      received.add(takeElement(lines));
    }
    assertThat(received)
        .filteredOn(line -> line.equals("change") || line.equals("gap"))
        .containsExactlyInAnyOrder("change", hasNewEpoch ? "gap" : "change");
  }

  private Subscription takeSnapshot(FleetCursor start) throws InterruptedException {
    Subscription subscription =
        createFleet(bundle).subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, start, this::addLine);
    expectLines("1 not_topical", "2 not_topical", "end");
    return subscription;
  }

  private void addLine(FleetEvent event, FleetCursor cursor) {
    if (event instanceof FleetEvent.Point point) {
      PointState state = point.point().state();
      lines.add(state.point() + (state.quality().equals(Quality.GOOD) ? " good" : " not_topical"));
    } else if (event instanceof FleetEvent.SnapshotEnd) {
      endCursors.add(cursor);
      lines.add("end");
    } else if (event instanceof FleetEvent.Change) {
      lines.add("change");
    } else if (event instanceof FleetEvent.Gap) {
      lines.add("gap");
    }
  }

  private void expectLines(String... expectedLines) throws InterruptedException {
    for (String expected : expectedLines) {
      assertThat(takeElement(lines)).isEqualTo(expected);
    }
  }

  private void emitUpdate(GridUpdate<?> update) {
    runInGroup(
        () -> {
          group.events.add(
              new Event(
                  group.events.size() + 1,
                  ++group.logIndex,
                  group.getCellMicros(),
                  Transaction.NO_EXPIRY,
                  Event.Kind.UPDATE,
                  Transaction.DEFAULT_TOPIC,
                  ClientId.ofSubstation(0),
                  update.encode()));
          group.linkListeners.values().forEach(ScriptedReplica::sendEvents);
        });
  }

  private static SnapshotPoint createPoint(int number) {
    PointState state = new PointState(PointId.ofNumber(number), 1, Quality.GOOD, 0, 1, 1);
    return new SnapshotPoint(new SubstationPoint(0, state), true, 0);
  }
}
