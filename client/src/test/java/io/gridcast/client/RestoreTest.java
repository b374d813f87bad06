package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.ViewCertificate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of a cell whose hosts are all restored from backups, which keeps the history id. */
class RestoreTest {
  private final CoreFixture fixture = new CoreFixture();
  private final ScriptedGroup group = fixture.group;
  private final EventRecorder recorder = new EventRecorder();

  /** The restored cell's view number is below, equal to or above the client's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70, 140})
  void runningSubscriberIsToldAndMissesNoEvent(int viewChangeCount) {
    group.replaceIncarnations(70);
    group.emitEvents(2);
    fixture.core.subscribe(StreamId.ROLE, StreamStart.OLDEST, recorder, recorder::recordFailure);
    fixture.runFor(SECOND);
    ViewCertificate oldCertificate = group.certifyView(Digest.ZERO);
    recorder.calls.clear();

    HistoryId historyId = group.historyId;
    for (ScriptedReplica replica : group.replicas) {
      replica.disconnect();
    }
    group.formatCell();
    group.historyId = historyId;
    group.replaceIncarnations(viewChangeCount);
    group.emitEvents(3);
    fixture.runFor(5 * SECOND);
    fixture.getReplica(1).injectFrame(new ReplicaFrame.ViewUpdate(oldCertificate));
    fixture.runFor(30 * SECOND);

    assertThat(recorder.calls).containsExactly("history change 1", "event 1", "event 2", "event 3");
  }
}
