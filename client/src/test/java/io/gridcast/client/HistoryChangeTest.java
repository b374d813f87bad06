package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.NonceTree;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client of a cell that is formatted again. */
class HistoryChangeTest {
  private final CoreFixture fixture = new CoreFixture();
  private final ScriptedGroup group = fixture.group;
  private final EventRecorder recorder = new EventRecorder();

  /** The first history's view number then exceeds that of the second. */
  @BeforeEach
  void advanceView() {
    group.replaceIncarnations(700);
  }

  @Test
  void runningClientFollowsCellThatWasFormattedAgain() {
    fixture.runFor(10 * MILLI);
    restartFormatted();
    fixture.runFor(2 * SECOND);
    assertMessageIsApplied();
    fixture.runFor(600 * SECOND);
    assertMessageIsApplied();
  }

  @Test
  void ignoresViewUpdateOfEarlierHistory() {
    ViewCertificate oldCertificate = group.certifyView(Digest.ZERO);
    group.formatCell();
    fixture.runFor(10 * MILLI);
    assertThat(fixture.getStatus().isReady()).isTrue();
    fixture.getReplica(1).injectFrame(new ReplicaFrame.ViewUpdate(oldCertificate));
    fixture.runFor(600 * SECOND);
    assertMessageIsApplied();
  }

  @Test
  void rejectsRepliesOfKeysOfEarlierHistory() {
    ViewCertificate oldCertificate = group.certifyView(Digest.ZERO);
    ScriptedReplica[] oldReplicas = group.replicas.clone();
    group.formatCell();
    group.isCommitting = false;
    fixture.router = slot -> slot < 3 ? oldReplicas[slot] : group.replicas[slot];
    fixture.runFor(10 * MILLI);
    oldReplicas[0].injectFrame(new ReplicaFrame.ViewUpdate(oldCertificate));
    fixture.runFor(600 * SECOND);
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(SECOND);
    ScriptedReplica recipient =
        oldReplicas[0].countFrames(ClientFrame.Submit.class) > 0
            ? oldReplicas[0]
            : group.replicas[3];
    ReplicaFrame forgery = Forgeries.createReply(Forgeries.getLastRequestId(recipient));
    for (int attempt = 0; attempt < 50; attempt++) {
      Arrays.stream(oldReplicas).forEach(replica -> replica.injectFrame(forgery));
      fixture.runFor(100 * MILLI);
    }
    assertThat(group.appliedOperations).isEmpty();
    assertThat(call.result).isNull();
  }

  @Test
  void ignoresWithheldGrantOfEarlierHistoryForLaterNonce() {
    group.isSigning = false;
    fixture.runFor(2 * SECOND);
    List<Digest> nonces = listNonces();
    ReplicaFrame withheld = createGrant(nonces.get(nonces.size() - 1));
    ScriptedReplica sender = fixture.getReplica(0);
    group.historyId = new HistoryId(2);
    group.view = View.INITIAL.replaceSlot(0, group.view.slots().get(0));
    sender.injectFrame(createGrant(nonces.get(0)));
    sender.injectFrame(withheld);
    fixture.runFor(MILLI);
    assertThat(fixture.getStatus().view()).isEqualTo(group.view);
  }

  @Test
  void adoptsNoHistoryFromGrantForExpiredNonce() {
    group.isSigning = false;
    fixture.runFor(SECOND);
    ReplicaFrame withheld = createGrant(listNonces().get(0));
    fixture.runFor(9100 * MILLI);
    fixture.getReplica(0).injectFrame(withheld);
    fixture.runFor(MILLI);
    assertThat(fixture.getStatus().view()).isEqualTo(View.INITIAL);
  }

  @Test
  void reportsRequestInFlightAsUnknownAndNeverResendsIt() {
    fixture.runFor(10 * MILLI);
    group.isCommitting = false;
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(100 * MILLI);
    restartFormatted();
    fixture.runFor(30 * MILLI);
    group.isCommitting = true;
    fixture.runFor(2 * SECOND);
    assertThat(call.failure).isExactlyInstanceOf(OutcomeUnknownException.class);
    assertMessageIsApplied();
    assertThat(fixture.getAppliedNumbers()).containsExactly(1);
  }

  @Test
  void failsOnlyTheMessagesBoundToEarlierHistory() {
    fixture.runFor(10 * MILLI);
    SendOptions bound = SendOptions.DEFAULT.withHistoryId(group.historyId);
    restartFormatted();
    fixture.runFor(MILLI);
    CoreFixture.Call queued = fixture.submit(bound);
    fixture.submit();
    fixture.runFor(2 * SECOND);
    CoreFixture.Call late = fixture.submit(bound);
    fixture.submit(bound.withHistoryId(group.historyId));
    fixture.runFor(SECOND);
    assertThat(queued.failure).isInstanceOf(HistoryChangedException.class);
    assertThat(late.failure).isInstanceOf(HistoryChangedException.class);
    assertThat(fixture.getAppliedNumbers()).containsExactly(1, 3);
  }

  @Test
  void continuesSubscriptionAtOldestEventOfNewHistory() {
    fixture.core.subscribe(StreamId.ROLE, StreamStart.NOW, recorder, recorder::recordFailure);
    fixture.runFor(20 * MILLI);
    group.emitEvents(2);
    fixture.runFor(10 * MILLI);
    restartFormatted();
    group.emitEvents(3);
    fixture.runFor(2 * SECOND);
    assertThat(recorder.calls)
        .containsExactly(
            "start 1", "event 1", "event 2", "history change 1", "event 1", "event 2", "event 3");
  }

  private void restartFormatted() {
    Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
    group.formatCell();
  }

  private void assertMessageIsApplied() {
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(20 * SECOND);
    assertThat(call.result).as("failure=%s", call.failure).isNotNull();
  }

  private List<Digest> listNonces() {
    return fixture.getReplica(0).receivedFrames.stream()
        .filter(ClientFrame.LeaseRequest.class::isInstance)
        .map(frame -> ((ClientFrame.LeaseRequest) frame).nonce())
        .toList();
  }

  private ReplicaFrame createGrant(Digest nonce) {
    NonceTree tree = new NonceTree(List.of(nonce));
    return new ReplicaFrame.LeaseGrant(group.certifyView(tree.getRoot()), nonce, tree.getProof(0));
  }
}
