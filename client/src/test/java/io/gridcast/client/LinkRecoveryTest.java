package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.link.ReplicaLink;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkRecoveryTest {
  private final CoreFixture fixture = CoreFixture.createConnected();

  @Test
  void capsRedialBackoffAndRedialsAtOnceOnNewView() {
    fixture.getReplica(3).isReachable = false;
    fixture.getReplica(3).disconnect();
    fixture.runFor(100 * SECOND);
    assertThat(fixture.dialCounts[3]).isBetween(100, 205);

    ScriptedReplica successor = fixture.group.replaceIncarnation(3);
    fixture.group.announceView();
    fixture.runFor(MILLI);
    assertThat(successor.connectionCount).isEqualTo(1);
  }

  @Test
  void spreadsTheDialsOfAJoinerOverTime() {
    int earlyCount = 0;
    for (int incarnation = 2; incarnation < 42; incarnation++) {
      ScriptedReplica joiner = fixture.group.replaceIncarnation(3);
      fixture.group.view =
          fixture.group.view.replaceSlot(
              3, new Member(Member.State.JOINING, incarnation, joiner.identity.getKey()));
      fixture.group.announceView();
      fixture.runFor(Budgets.SUCCESSOR_DIAL_NANOS / 2);
      earlyCount += joiner.connectionCount;
      fixture.runFor(Budgets.SUCCESSOR_DIAL_NANOS / 2 + MILLI);
      assertThat(joiner.connectionCount).isEqualTo(1);
    }
    assertThat(earlyCount).isBetween(10, 30);
  }

  @Test
  void boundsQueueToMemberThatStopsReading() {
    MemoryLink blocked = fixture.clientLinks[5];
    blocked.isBlocked = true;
    for (int count = 0; count < 600; count++) {
      CoreFixture.Call call =
          fixture.submit(new Operation(Operation.Kind.UPDATE, new byte[3900]), SendOptions.DEFAULT);
      fixture.runFor(5 * MILLI);
      assertThat(call.result).isNotNull();
    }

    assertThat(blocked.isClosed).isTrue();
    assertThat(blocked.getQueuedBytes())
        .isPositive()
        .isLessThanOrEqualTo(ReplicaLink.MAX_QUEUED_BYTES);
  }

  @Test
  void replacesHalfDeadLinksAndResendsSameRequest() {
    for (MemoryLink link : fixture.clientLinks) {
      link.peer.isBlocked = true;
    }
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(6 * SECOND);

    assertThat(call.result).isNotNull();
    assertThat(fixture.getAppliedNumbers()).containsExactly(0);
  }

  @Test
  void opensNoFurtherOrdinaryRequestsWhileNoMemberIsHeard() {
    fixture.submitSpaced(5, 100 * MILLI);
    for (MemoryLink link : fixture.clientLinks) {
      link.peer.isBlocked = true;
    }

    fixture.submitSpaced(12, 300 * MILLI);
    assertThat(fixture.getReplica(0).countFrames(ClientFrame.Submit.class)).isEqualTo(5 + 2);

    fixture.submit(SendOptions.DEFAULT.withUrgent(true));
    fixture.runFor(MILLI);
    assertThat(fixture.getReplica(0).countFrames(ClientFrame.Submit.class)).isGreaterThan(5 + 2);
    fixture.runFor(5 * SECOND);
    assertThat(fixture.getAppliedNumbers()).hasSize(5 + 12 + 1).isSorted();
  }

  @ParameterizedTest
  @CsvSource({"3, false, 1000", "4, false, 200", "7, false, 0", "4, true, 0"})
  void backlogWaitsBrieflyForTheOtherMembersAfterAnOutage(
      int memberCount, boolean isUrgent, long expectedMillis) {
    CoreFixture slow = new CoreFixture();
    for (ScriptedReplica replica : slow.group.replicas) {
      replica.isReachable = replica.slot < memberCount;
      replica.sendDelayNanos = 1500 * MILLI;
    }
    CoreFixture.Call call = slow.submit(SendOptions.DEFAULT.withUrgent(isUrgent));
    slow.runFor(1400 * MILLI);
    Arrays.stream(slow.group.replicas).forEach(replica -> replica.sendDelayNanos = 0);

    slow.runFor(2 * SECOND);

    assertThat(call.latencyNanos / MILLI - 1500).isBetween(expectedMillis, expectedMillis + 10);
  }

  @Test
  void dropsLinkToKeyThatNoViewNames() {
    ScriptedReplica impostor = new ScriptedReplica(fixture.group, 4);
    fixture.router = slot -> impostor.connectionCount == 0 ? impostor : fixture.getReplica(slot);
    fixture.getReplica(4).disconnect();
    fixture.submitSpaced(40, 100 * MILLI);

    assertThat(impostor.receivedFrames)
        .hasOnlyElementsOfTypes(ClientFrame.Hello.class, ClientFrame.LeaseRequest.class);
    assertThat(fixture.getStatus().connectedMemberCount()).isEqualTo(7);
  }

  @Test
  void dropsFloodingMember() {
    for (int count = 0; count < 10_000; count++) {
      fixture.getReplica(2).injectFrame(Forgeries.createReply(0));
    }
    fixture.runFor(SECOND);

    assertThat(fixture.getReplica(2).link).isNull();
    assertThat(fixture.getStatus().connectedMemberCount()).isEqualTo(6);
  }

  @Test
  void dropsMemberThatSendsMalformedFrame() {
    fixture.getReplica(0).link.send(new byte[] {0, 1, 2});
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(SECOND);

    assertThat(fixture.getReplica(0).link).isNull();
    assertThat(call.result).isNotNull();
  }
}
