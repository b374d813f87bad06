package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large frames cross the link once, to or from the primary, which may be hostile. */
class PrimaryTest {
  private static final byte[] PAYLOAD = new byte[20_000];

  private final CoreFixture fixture = CoreFixture.createConnected();
  private final List<ReplicaFrame> wholeCopies = new ArrayList<>();
  private final int primarySlot =
      ProposerOrder.getSlot(fixture.access.getGroup(), fixture.access.credential().client(), 0);
  private final List<ScriptedReplica> hostileReplicas =
      List.of(
          fixture.getReplica(primarySlot),
          fixture.getReplica((primarySlot + 1) % Thresholds.SLOT_COUNT));

  @BeforeEach
  void measureLink() {
    fixture.submitSpaced(5, 10 * MILLI);
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.receivedFrames.clear();
      replica.outputFilter =
          frame -> {
            if (frame.encode().length > PAYLOAD.length) {
              wholeCopies.add(frame);
            }
            return frame;
          };
    }
  }

  @Test
  void exchangesOneCopyOfLargeRequestAndReply() {
    CoreFixture.Call call = submitLargeUpdate();

    assertThat(call.result.value()).isEqualTo(PAYLOAD);
    assertThat(call.latencyNanos).isLessThan(3 * MILLI);
    assertThat(countSubmits()).isEqualTo(1);
    assertThat(hostileReplicas.get(0).countFrames(ClientFrame.Submit.class)).isEqualTo(1);
    assertThat(wholeCopies).hasSize(1);
  }

  @Test
  void skipsPrimariesThatHaveIgnoredTheSmallRequests() {
    hostileReplicas.forEach(ScriptedReplica::becomeSilent);
    fixture.submitSpaced(10, 200 * MILLI);

    assertThat(submitLargeUpdate().latencyNanos).isLessThan(3 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void urgentMessageBehindCoalescedOnesNeedsNoPrimary(int gapMillis) {
    hostileReplicas.forEach(ScriptedReplica::becomeSilent);
    for (int count = 0; count < 100; count++) {
      fixture.submit(new Operation(Operation.Kind.UPDATE, new byte[250]), SendOptions.DEFAULT);
    }
    if (gapMillis > 0) {
      fixture.runFor(gapMillis * MILLI);
      assertThat(countSubmits()).isEqualTo(1);
    }

    fixture.submit(SendOptions.DEFAULT.withUrgent(true));
    fixture.runFor(5 * MILLI);

    assertThat(fixture.group.appliedOperations).hasSize(5 + 100 + 1);
  }

  @Test
  void timeoutNamesMissingWholeCopy() {
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.outputFilter = frame -> frame instanceof ReplicaFrame.Reply ? null : frame;
    }
    CoreFixture.Call call = submitLargeUpdate();
    fixture.runFor(20 * SECOND);

    assertThat(call.failure)
        .hasMessageContaining("members answered and 3 match, but the whole reply has not arrived");
  }

  @Test
  void hedgesOncePastTwoSilentMembers() {
    hostileReplicas.forEach(ScriptedReplica::becomeSilent);

    assertThat(submitLargeUpdate().latencyNanos).isLessThan(60 * MILLI);
    assertThat(submitLargeUpdate().latencyNanos).isLessThan(3 * MILLI);
    assertThat(countSubmits()).isEqualTo(3 + 1);
    assertThat(wholeCopies).hasSize(2);
  }

  @Test
  void rejectsFalseWholeCopiesOfMembersWhoseDigestsAreTrue() {
    for (ScriptedReplica replica : hostileReplicas) {
      replica.outputFilter =
          frame ->
              frame instanceof ReplicaFrame.Reply reply
                  ? Forgeries.createReply(reply.requestId())
                  : frame;
    }
    CoreFixture.Call call = submitLargeUpdate();

    assertThat(call.result.value()).isEqualTo(PAYLOAD);
    assertThat(call.latencyNanos).isLessThan(60 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void fallsBackInTimeBeforeLinkIsMeasured(int countDuringOutage) {
    CoreFixture fresh = CoreFixture.createConnected();
    fresh.group.commitNanos = () -> SECOND;
    fresh.submitSpaced(countDuringOutage, MILLI);
    fresh.runFor(2 * SECOND);
    fresh.group.commitNanos = () -> 2 * MILLI;
    fresh.getReplica(primarySlot).becomeSilent();

    CoreFixture.Call call =
        fresh.submit(new Operation(Operation.Kind.UPDATE, PAYLOAD), SendOptions.DEFAULT);
    fresh.runFor(10 * SECOND);

    assertThat(call.result.value()).isEqualTo(PAYLOAD);
    assertThat(call.latencyNanos).isLessThan(200 * MILLI);
  }

  @Test
  void silentPrimaryDoesNotDelayTheFirstLargeRequestOfADistantClient() {
    CoreFixture distant = CoreFixture.createConnected();
    distant.group.commitNanos = () -> 60 * MILLI;
    distant.submitSpaced(8, 100 * MILLI);
    distant.getReplica(primarySlot).becomeSilent();

    CoreFixture.Call call =
        distant.submit(new Operation(Operation.Kind.UPDATE, PAYLOAD), SendOptions.DEFAULT);
    distant.runFor(10 * SECOND);

    assertThat(call.result.value()).isEqualTo(PAYLOAD);
    assertThat(call.latencyNanos).isLessThan(200 * MILLI);
  }

  @Test
  void fetchesLargeEventsThatTwoMembersWithhold() {
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.OUTBOX, StreamStart.at(1), recorder, failure -> {});
    for (ScriptedReplica replica : hostileReplicas) {
      replica.outputFilter = frame -> frame instanceof ReplicaFrame.Delivery ? null : frame;
    }
    fixture.runFor(10 * MILLI);
    fixture.group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, PAYLOAD);
    fixture.runFor(60 * MILLI);
    fixture.group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, PAYLOAD);
    fixture.runFor(MILLI);

    assertThat(recorder.calls).containsExactly("start 1", "event 1", "event 2");
    assertThat(wholeCopies).hasSize(2);
  }

  @Test
  void leavesPrimariesThatSendEachLargeEventJustBeforeItsTimeout() {
    EventRecorder recorder = new EventRecorder();
    fixture.core.subscribe(StreamId.OUTBOX, StreamStart.at(1), recorder, failure -> {});
    for (ScriptedReplica replica : hostileReplicas) {
      AtomicLong sendAtNanos = new AtomicLong(Long.MIN_VALUE);
      replica.outputFilter =
          frame -> {
            if (!(frame instanceof ReplicaFrame.Delivery)) {
              return frame;
            }
            long nowNanos = fixture.scheduler.nowNanos;
            sendAtNanos.set(Math.max(nowNanos, sendAtNanos.get()) + 12 * MILLI);
            fixture.scheduler.schedule(
                sendAtNanos.get() - nowNanos, () -> replica.injectFrame(frame));
            return null;
          };
    }
    fixture.runFor(10 * MILLI);

    for (int count = 1; count <= 500; count++) {
      fixture.group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, PAYLOAD);
      fixture.runFor(4 * MILLI);
      int pendingCount = count - (recorder.calls.size() - 1);
      assertThat(pendingCount * 4L * MILLI).isLessThan(200 * MILLI);
    }
    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 500));
  }

  @Test
  void addsRecipientsBeyondTwoSilentMembersAndAnIsolatedOne() {
    hostileReplicas.forEach(ScriptedReplica::becomeSilent);
    fixture.getReplica((primarySlot + 2) % Thresholds.SLOT_COUNT).becomeSilent();

    assertThat(submitLargeUpdate().latencyNanos).isLessThan(SECOND);
  }

  @Test
  void outageDoesNotDelayTheFourthRecipient() {
    fixture.group.isCommitting = false;
    CoreFixture.Call delayed = fixture.submit();
    fixture.runFor(3 * SECOND);
    fixture.group.isCommitting = true;
    while (delayed.latencyNanos == Long.MAX_VALUE) {
      fixture.runFor(MILLI);
    }
    hostileReplicas.forEach(ScriptedReplica::becomeSilent);
    fixture.getReplica((primarySlot + 2) % Thresholds.SLOT_COUNT).becomeSilent();

    CoreFixture.Call call = submitLargeUpdate();
    fixture.runFor(5 * SECOND);

    assertThat(call.result.value()).isEqualTo(PAYLOAD);
    assertThat(call.latencyNanos).isLessThan(2 * SECOND);
  }

  /** Only {@code digestCount} members, 2 of them hostile, answer before the eviction. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 7})
  void reportsEvictionBetweenDigestsAndFetch(int digestCount) {
    for (int rank = 0; rank < Thresholds.SLOT_COUNT; rank++) {
      boolean sendsDigest = rank < digestCount;
      boolean isHostile = rank < Thresholds.MAX_HOSTILE;
      fixture.getReplica((primarySlot + rank) % Thresholds.SLOT_COUNT).outputFilter =
          frame -> {
            if (isHostile && frame instanceof ReplicaFrame.Reply reply) {
              return reply.status() == ReplicaFrame.Status.APPLIED
                  ? new ReplicaFrame.ReplyDigest(
                      reply.requestId(), Fingerprint.compute(reply.encode()))
                  : null;
            }
            return frame instanceof ReplicaFrame.ReplyDigest && !sendsDigest ? null : frame;
          };
    }
    CoreFixture.Call call =
        fixture.submit(new Operation(Operation.Kind.UPDATE, PAYLOAD), SendOptions.DEFAULT);
    fixture.runFor(5 * MILLI);
    Arrays.stream(fixture.group.replicas).forEach(replica -> replica.isFetchEvicted = true);
    fixture.runFor(SECOND);

    assertThat(call.failure)
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("evicted");
  }

  @Test
  void queuesOneLargeRequestForPrimaryThatStopsReading() {
    MemoryLink blocked = fixture.clientLinks[primarySlot];
    blocked.isBlocked = true;
    for (int count = 0; count < 4; count++) {
      assertThat(submitLargeUpdate().latencyNanos).isLessThan((count == 0 ? 60 : 5) * MILLI);
    }

    assertThat(blocked.getQueuedBytes()).isBetween(PAYLOAD.length, 2 * PAYLOAD.length);
  }

  @Test
  void resendsLargeRequestAtOnceToRecipientsThatHaveReconnected() {
    fixture.group.isCommitting = false;
    CoreFixture.Call call =
        fixture.submit(new Operation(Operation.Kind.UPDATE, new byte[60_000]), SendOptions.DEFAULT);
    fixture.runFor(100 * MILLI);
    for (int count = 0; count < 2; count++) {
      Arrays.stream(fixture.group.replicas).forEach(ScriptedReplica::disconnect);
      fixture.runFor(200 * MILLI);
      assertThat(countSubmits()).as("one more copy for each recipient").isEqualTo(3 + 3);
    }
    fixture.group.isCommitting = true;
    fixture.runFor(2 * SECOND);

    assertThat(call.result).isNotNull();
  }

  @Test
  void fetchesAnnouncedViewThatPrimaryWithholds() {
    fixture.group.replaceIncarnation((primarySlot + 3) % Thresholds.SLOT_COUNT);
    long viewNumber = fixture.group.view.number();
    fixture
        .getReplica((primarySlot + 2) % Thresholds.SLOT_COUNT)
        .injectFrame(new ReplicaFrame.ViewNotice(viewNumber));
    fixture.runFor(20 * MILLI);

    assertThat(fixture.getStatus().view().number()).isEqualTo(viewNumber);
  }

  private CoreFixture.Call submitLargeUpdate() {
    CoreFixture.Call call =
        fixture.submit(new Operation(Operation.Kind.UPDATE, PAYLOAD), SendOptions.DEFAULT);
    fixture.runFor(SECOND);
    return call;
  }

  private long countSubmits() {
    return Arrays.stream(fixture.group.replicas)
        .mapToLong(replica -> replica.countFrames(ClientFrame.Submit.class))
        .sum();
  }
}
