package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseTest {
  @Test
  void sendsNothingToOldIncarnationsWithoutFreshNonce() {
    CoreFixture fixture = new CoreFixture();
    ScriptedReplica[] oldReplicas = fixture.group.replicas.clone();
    ViewCertificate oldCertificate = fixture.group.certifyView(Digest.ZERO);
    replaceAllIncarnations(fixture);
    fixture.router = slot -> oldReplicas[slot];
    CoreFixture.Call call = fixture.submit();
    fixture.core.subscribe(StreamId.ROLE, StreamStart.at(1), new EventRecorder(), failure -> {});
    fixture.runFor(10 * MILLI);
    for (ScriptedReplica replica : oldReplicas) {
      Digest nonce = ((ClientFrame.LeaseRequest) replica.receivedFrames.get(1)).nonce();
      replica.injectFrame(new ReplicaFrame.ViewUpdate(oldCertificate));
      replica.injectFrame(new ReplicaFrame.LeaseGrant(oldCertificate, Digest.ZERO, List.of()));
      replica.injectFrame(new ReplicaFrame.LeaseGrant(oldCertificate, nonce, List.of()));
    }
    fixture.runFor(20 * SECOND);

    assertThat(fixture.getStatus().leased()).isFalse();
    assertThat(((ExpiredException) call.failure).getPosition()).isNull();
    for (ScriptedReplica replica : oldReplicas) {
      assertThat(replica.receivedFrames)
          .hasOnlyElementsOfTypes(ClientFrame.Hello.class, ClientFrame.LeaseRequest.class);
    }
  }

  @Test
  void ignoresOldIncarnationsOnceLeaseEnds() {
    CoreFixture fixture = CoreFixture.createConnected();
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.ROLE, StreamStart.at(1), recorder, recorder::recordFailure);
    ScriptedReplica[] oldReplicas = fixture.group.replicas.clone();
    replaceAllIncarnations(fixture);
    fixture.router = slot -> oldReplicas[slot];
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(Budgets.LEASE_NANOS - 9 * MILLI);
    for (ScriptedReplica replica : oldReplicas) {
      assertThat(replica.link).isNotNull();
      replica.injectFrame(Forgeries.createReply(Forgeries.getLastRequestId(replica)));
      replica.injectFrame(Forgeries.createDelivery(StreamId.ROLE, 1));
    }
    fixture.runFor(10 * SECOND);

    assertThat(call.failure)
        .isInstanceOf(RequestTimeoutException.class)
        .hasMessageContaining("lease");
    assertThat(recorder.calls).containsExactly("start 1");
  }

  @Test
  void doesNotCountTheEventOfASuccessorThatWasRemovedOneLeaseAgo() {
    CoreFixture fixture = CoreFixture.createConnected();
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.ROLE, StreamStart.at(1), recorder, recorder::recordFailure);
    ScriptedGroup group = fixture.group;
    ScriptedReplica successor = new ScriptedReplica(group, 3);
    fixture.router = slot -> slot == 3 ? successor : group.replicas[slot];
    group.endpoint = 1;
    group.view =
        group.view.replaceSuccessor(
            3, new Member(Member.State.JOINING, 2, successor.identity.getKey(), 1));
    group.announceView();
    fixture.runFor(SECOND);
    fixture.getReplica(3).disconnect();
    fixture.runFor(MILLI);
    successor.injectFrame(Forgeries.createDelivery(StreamId.ROLE, 1));
    fixture.runFor(MILLI);

    // Slot 3 no longer counts as hostile after this, so two other slots may be.
    group.view = group.view.replaceSuccessor(3, Member.NONE);
    group.announceView();
    group.endpoint = 0;
    fixture.router = slot -> group.replicas[slot];
    fixture.runFor(Budgets.LEASE_NANOS + SECOND);
    for (int slot : List.of(4, 5)) {
      fixture.getReplica(slot).injectFrame(Forgeries.createDelivery(StreamId.ROLE, 1));
    }
    fixture.runFor(SECOND);

    assertThat(successor.connectionCount).isPositive();
    assertThat(recorder.calls).containsExactly("start 1");
  }

  @Test
  void doesNotCountAFrameForTheLinkThatReplacesItsOwn() {
    CoreFixture fixture = CoreFixture.createConnected();
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.ROLE, StreamStart.at(1), recorder, recorder::recordFailure);
    ScriptedGroup group = fixture.group;
    // The network routes the member's endpoint to an impostor, and the successor's to the member.
    ScriptedReplica impostor = new ScriptedReplica(group, 3);
    fixture.router = slot -> slot == 3 ? impostor : group.replicas[slot];
    fixture.getReplica(3).disconnect();
    fixture.runFor(200 * MILLI);
    fixture.router = slot -> group.replicas[slot];
    group.endpoint = 1;
    ScriptedReplica successor = new ScriptedReplica(group, 3);
    group.view =
        group.view.replaceSuccessor(
            3, new Member(Member.State.JOINING, 2, successor.identity.getKey(), 1));
    group.announceView();
    fixture.runFor(SECOND);
    assertThat(impostor.link).isNotNull();
    assertThat(fixture.getReplica(3).link).isNotNull();

    // Below a quorum, the client prefers the standby link. No poll precedes the forged frames.
    List.of(0, 1, 2, 6).forEach(slot -> fixture.getReplica(slot).disconnect());
    for (ScriptedReplica sender : List.of(impostor, fixture.getReplica(4), fixture.getReplica(5))) {
      sender.injectFrame(Forgeries.createDelivery(StreamId.ROLE, 1));
    }
    fixture.runFor(SECOND);

    assertThat(recorder.calls).containsExactly("start 1");
  }

  @Test
  void countsLeaseFromNonceCreationNotFromGrant() {
    CoreFixture fixture = new CoreFixture();
    Arrays.stream(fixture.group.replicas).forEach(replica -> replica.sendDelayNanos = 4 * SECOND);
    fixture.runFor(10 * MILLI);
    fixture.group.isSigning = false;
    fixture.runFor(Budgets.LEASE_NANOS - 20 * MILLI);
    assertThat(fixture.getStatus().leased()).isTrue();
    fixture.runFor(20 * MILLI);
    assertThat(fixture.getStatus().leased()).isFalse();
  }

  @Test
  void renewsWithoutLapseThroughOneMemberAtATimeWhileTwoAreSilent() {
    CoreFixture fixture = CoreFixture.createConnected();
    fixture.getReplica(3).becomeSilent();
    fixture.getReplica(4).becomeSilent();
    List<CoreFixture.Call> calls = fixture.submitSpaced(600, 100 * MILLI);

    assertThat(calls).allMatch(call -> call.latencyNanos < 3 * MILLI);
    long requestCount =
        Arrays.stream(fixture.group.replicas)
            .mapToLong(replica -> replica.countFrames(ClientFrame.LeaseRequest.class))
            .sum();
    assertThat(requestCount).isBetween(7L + 12, 7L + 20);
    assertThat(fixture.verificationCount).isBetween(13, 16);
  }

  @Test
  void widensRenewalWhenOneMemberAloneAnswers() {
    CoreFixture fixture = CoreFixture.createConnected();
    for (int slot = 0; slot < 6; slot++) {
      fixture.getReplica(slot).outputFilter =
          frame -> frame instanceof ReplicaFrame.LeaseGrant ? null : frame;
    }
    assertThat(fixture.submitSpaced(400, 100 * MILLI))
        .allMatch(call -> call.latencyNanos < 3 * MILLI);
  }

  @Test
  void regainsLeaseWithinOneSecondOfLongOutage() {
    CoreFixture fixture = CoreFixture.createConnected();
    fixture.group.isSigning = false;
    fixture.runFor(300 * SECOND);
    assertThat(fixture.getStatus().leased()).isFalse();
    CoreFixture.Call call = fixture.submit();
    fixture.group.isSigning = true;
    fixture.runFor(SECOND + 10 * MILLI);

    assertThat(call.result).isNotNull();
  }

  @Test
  void learnsNewViewAfterEveryReplicaRestarted() {
    CoreFixture fixture = CoreFixture.createConnected();
    Arrays.stream(fixture.group.replicas).forEach(ScriptedReplica::disconnect);
    replaceAllIncarnations(fixture);
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(100 * MILLI);

    assertThat(call.result).isNotNull();
    assertThat(fixture.getStatus().view()).isEqualTo(fixture.group.view);
  }

  @Test
  void ignoresOlderViewWithoutSignatureCheck() {
    CoreFixture fixture = CoreFixture.createConnected();
    ViewCertificate oldCertificate = fixture.group.certifyView(Digest.ZERO);
    fixture.group.replaceIncarnation(0);
    fixture.group.announceView();
    fixture.runFor(10 * MILLI);
    for (int count = 0; count < 100; count++) {
      fixture.getReplica(1).injectFrame(new ReplicaFrame.ViewUpdate(oldCertificate));
      fixture
          .getReplica(1)
          .injectFrame(new ReplicaFrame.LeaseGrant(oldCertificate, Digest.ZERO, List.of()));
    }
    fixture.runFor(10 * MILLI);

    assertThat(fixture.getStatus().view()).isEqualTo(fixture.group.view);
    assertThat(fixture.verificationCount).as("the placement and 2 views").isEqualTo(3);
  }

  @Test
  void boundsSignatureChecksOfForgedViews() {
    CoreFixture fixture = CoreFixture.createConnected();
    ScriptedReplica forger = fixture.getReplica(1);
    View forgedView = fixture.group.view.replaceSlot(0, fixture.group.view.slots().get(1));
    ViewCertificate forged =
        new ViewCertificate(
                HistoryId.UPGRADED, 0, forgedView, 1, 1, 0, List.of(), Digest.ZERO, 0, new byte[0])
            .signWith(forger.identity);
    for (int count = 0; count < 10_000; count++) {
      forger.injectFrame(new ReplicaFrame.ViewUpdate(forged));
      fixture.runFor(MILLI);
    }

    assertThat(fixture.getStatus().view()).isEqualTo(fixture.group.view);
    assertThat(fixture.verificationCount).isLessThanOrEqualTo(6);
  }

  @Test
  void rejectsValidCertificateOfAnotherGroup() {
    CoreFixture fixture = CoreFixture.createConnected();
    View otherView = fixture.group.view.replaceSlot(0, fixture.group.view.slots().get(1));
    fixture
        .getReplica(1)
        .injectFrame(
            new ReplicaFrame.ViewUpdate(
                new ViewCertificate(
                        HistoryId.UPGRADED,
                        1,
                        otherView,
                        1,
                        1,
                        0,
                        List.of(),
                        Digest.ZERO,
                        0,
                        new byte[0])
                    .signWith(fixture.group.wormhole)));
    fixture.runFor(MILLI);

    assertThat(fixture.getStatus().view()).isEqualTo(fixture.group.view);
  }

  private static void replaceAllIncarnations(CoreFixture fixture) {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      fixture.group.replaceIncarnation(slot);
    }
  }
}
