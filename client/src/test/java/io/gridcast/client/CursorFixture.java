package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;

import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import java.util.List;

/** A connected client whose subscriber keeps a cursor. */
abstract class CursorFixture {
  final CoreFixture fixture = CoreFixture.createConnected();
  final ScriptedGroup group = fixture.group;
  final EventRecorder recorder =
      new EventRecorder() {
        @Override
        public void onStart(StreamCursor start) {
          cursor = start;
          super.onStart(start);
        }

        @Override
        public void onEvent(Event event) {
          cursor = cursor.advancePast(event);
          super.onEvent(event);
        }
      };
  StreamCursor cursor;

  void subscribe(StreamStart start) {
    fixture.core.subscribe(StreamId.ROLE, start, recorder, recorder::recordFailure);
    fixture.runFor(100 * MILLI);
  }

  /** Returns the calls of a new subscription from the text of {@code saved}. */
  List<String> resumeAt(StreamCursor saved) {
    fixture.core.unsubscribe(StreamId.ROLE);
    recorder.calls.clear();
    subscribe(StreamStart.at(StreamCursor.parse(saved.toString())));
    return List.copyOf(recorder.calls);
  }

  StreamCursor createVersion1Cursor(int nextSequence) {
    return StreamCursor.parse(
        "v1/%s/%s/0/console-0/ROLE/%d/%d"
            .formatted(
                fixture.access.getDeploymentId(),
                group.historyId,
                nextSequence,
                group.events.get(nextSequence - 2).timestampMicros()));
  }

  /** Forks the log at its start, and emits the events again with their indexes and times. */
  void replayEvents() {
    List<Event> replayed = List.copyOf(group.events);
    forkLog(0);
    group.events.addAll(replayed);
  }

  void commitEvents(int count) {
    group.logIndex++;
    group.emitEvents(count);
    fixture.runFor(100 * MILLI);
  }

  void forkLog(long lastIndex) {
    group.forkLog(lastIndex);
    fixture.runFor(3 * SECOND);
  }
}
