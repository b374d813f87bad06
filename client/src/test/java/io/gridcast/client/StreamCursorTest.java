package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Encoder;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamCursorTest {
  private final CoreFixture fixture = new CoreFixture();
  private final EventRecorder recorder = new EventRecorder();
  private final StreamCursor cursor =
      StreamCursor.create(fixture.access, fixture.group.historyId, StreamId.ROLE, 3);

  @BeforeEach
  void emitEvents() {
    fixture.group.emitEvents(5);
  }

  @Test
  void resumesFromTextOfCursorOfAnotherClientOfTheRole() {
    subscribe(
        StreamStart.at(
            StreamCursor.parse(cursor.toString().replace("console-0", "console-7") + "\n")));
    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(3, 5));
  }

  @ParameterizedTest
  @CsvSource({
    "v2/\\w+, v2/0123456789abcdef",
    "/0{15}1/, /0000000000000002/",
    "/0/, /1/",
    "console, substation",
    "ROLE, GROUP",
    "ROLE/3/, ROLE/7/"
  })
  void refusesCursorThatDiffersInOneField(String pattern, String replacement) {
    subscribe(
        StreamStart.at(StreamCursor.parse(cursor.toString().replaceFirst(pattern, replacement))));
    assertThat(recorder.calls).containsExactly("InvalidCursorException");
  }

  @Test
  void resumesAfterUnchangedEvent() {
    subscribe(StreamStart.at(cursor.advancePast(fixture.group.events.get(1))));
    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(3, 5));
  }

  @Test
  void resumesWithoutGapAfterEventThatIsNoLongerRetained() {
    fixture.group.firstSequence = 3;
    subscribe(StreamStart.at(cursor.advancePast(fixture.group.events.get(1))));
    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(3, 5));
  }

  @Test
  void refusesCursorWhoseSequenceWasReusedAfterRestore() {
    String savedText = cursor.advancePast(fixture.group.events.get(4)).toString();
    fixture.runFor(SECOND);
    fixture.group.events.clear();
    fixture.group.emitEvents(8);
    subscribe(StreamStart.at(StreamCursor.parse(savedText)));
    assertThat(recorder.calls).containsExactly("start 6", "InvalidCursorException");
  }

  /** A caller cannot know the timestamp and the log entry by which a cursor detects a restore. */
  @Test
  void hasNoPublicConstructor() {
    assertThat(StreamCursor.class.getConstructors()).isEmpty();
  }

  @Test
  void refusesSequencePastEnd() {
    subscribe(StreamStart.at(7));
    assertThat(recorder.calls).containsExactly("InvalidCursorException");
  }

  @Test
  void startsAtEndThatTwoMembersUnderstate() {
    Outcome emptyStream = new Outcome(true, new Encoder(16).putLong(1).putLong(1).toBytes());
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      if (slot < Thresholds.MAX_HOSTILE) {
        fixture.getReplica(slot).outputFilter =
            frame ->
                frame instanceof ReplicaFrame.Reply reply
                    ? new ReplicaFrame.Reply(
                        reply.requestId(), 1, 1, reply.status(), List.of(emptyStream))
                    : frame;
      } else {
        fixture.getReplica(slot).sendDelayNanos = SECOND / 100;
      }
    }
    subscribe(StreamStart.at(6));
    assertThat(recorder.calls).containsExactly("start 6");
  }

  private void subscribe(StreamStart start) {
    fixture.core.subscribe(StreamId.ROLE, start, recorder, recorder::recordFailure);
    fixture.runFor(SECOND);
  }
}
