package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.Transaction;
import io.gridcast.client.internal.stream.EventTally;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionTest {
  private final CoreFixture fixture = CoreFixture.createConnected();
  private final ScriptedGroup group = fixture.group;
  private final EventRecorder recorder = new EventRecorder();

  @Test
  void deliversSeveralWindowsInOrderOnceDespiteTwoLiars() {
    fixture.getReplica(0).outputFilter = Forgeries::falsifyFrame;
    fixture.getReplica(1).outputFilter = Forgeries::falsifyFrame;
    group.emitEvents(5000);
    subscribe(StreamStart.at(11));
    fixture.runFor(20 * MILLI);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(11, 5000));
    assertThat(fixture.getReplica(2).countFrames(ClientFrame.Subscribe.class)).isLessThan(22);
  }

  @Test
  void startsFromNow() {
    group.emitEvents(5);
    subscribe(StreamStart.NOW);
    group.emitEvents(2);
    fixture.runFor(MILLI);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(6, 7));
  }

  @Test
  void startsAfterAnyNumberOfRefusalsForTheWorkBudget() {
    group.emitEvents(2);
    fixture.core.subscribe(StreamId.GROUP, StreamStart.OLDEST, recorder, recorder::recordFailure);
    for (int count = 0; count < 300; count++) {
      group.nextRejectionReasons.put(
          Operation.Kind.LOCATE_STREAM,
          "not applied: the sender's earlier calls have used up its work budget");
      fixture.runFor(100 * MILLI);
    }
    assertThat(recorder.calls).isEmpty();

    fixture.runFor(2000 * MILLI);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 2));
  }

  @Test
  void startsFromOldestAfterOutageOutlastsFirstLocate() {
    group.emitEvents(5);
    group.firstSequence = 3;
    group.isCommitting = false;
    subscribe(StreamStart.OLDEST);
    fixture.runFor(60 * SECOND);
    group.isCommitting = true;
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(3, 5));
  }

  @Test
  void reportsGapOnlyAsFarAsThirdHighestClaim() {
    for (int slot = 0; slot < 2; slot++) {
      fixture.getReplica(slot).outputFilter =
          frame ->
              frame instanceof ReplicaFrame.Gap gap
                  ? new ReplicaFrame.Gap(gap.stream(), 1, 1L << 62)
                  : frame;
    }
    group.emitEvents(3001);
    group.firstSequence = 3000;
    subscribe(StreamStart.at(1));

    assertThat(recorder.calls).containsExactly("start 1", "gap 1 3000", "event 3000", "event 3001");
  }

  @Test
  void restartsWhenCorrectMembersSplitBetweenEventAndGap() {
    List.of(0, 1, 2).forEach(slot -> fixture.getReplica(slot).becomeSilent());
    subscribe(StreamStart.at(1));
    group.events.add(
        group.createEvent(1, Event.Kind.APPLICATION, Transaction.NO_EXPIRY, new byte[0]));
    fixture.getReplica(3).sendEvents();
    fixture.getReplica(4).sendEvents();
    group.firstSequence = 2;
    group.emitEvents(1);
    fixture.runFor(110 * MILLI);

    assertThat(recorder.calls).containsExactly("start 1", "gap 1 2", "event 2");
  }

  @Test
  void reportsExpiredEventsAndViews() {
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 1_000_000, new byte[0]);
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 30_100_000, new byte[0]);
    group.emitEvent(Event.Kind.VIEW, Transaction.NO_EXPIRY, group.view.encode());
    fixture.runFor(30 * SECOND);
    subscribe(StreamStart.at(1));

    assertThat(recorder.calls).containsExactly("start 1", "expired 1", "event 2", "view 7");
  }

  @Test
  void expiresTheEventsOfAnEarlierEpoch() {
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 600_000_000, new byte[0]);
    group.emitEvent(Event.Kind.APPLICATION, Transaction.NO_EXPIRY, new byte[0]);
    fixture.runFor(SECOND);
    group.epochMicros = group.getCellMicros();
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 600_000_000, new byte[0]);
    fixture.runFor(10 * SECOND);
    subscribe(StreamStart.at(1));

    assertThat(recorder.calls).containsExactly("start 1", "expired 1", "event 2", "event 3");
  }

  @Test
  void neverDeliversAfterExpiryWhenMembersDelayTheLease() {
    CoreFixture delayed = new CoreFixture();
    Arrays.stream(delayed.group.replicas).forEach(replica -> replica.sendDelayNanos = 3 * SECOND);
    delayed.group.emitEvent(
        Event.Kind.APPLICATION, delayed.group.getCellMicros() + 2_000_000, new byte[0]);
    delayed.core.subscribe(StreamId.OUTBOX, StreamStart.at(1), recorder, recorder::recordFailure);
    delayed.runFor(10 * MILLI);
    delayed.group.isSigning = false;
    Arrays.stream(delayed.group.replicas).forEach(replica -> replica.sendDelayNanos = 0);
    delayed.runFor(4 * SECOND);

    assertThat(recorder.calls).containsExactly("start 1", "expired 1");
  }

  @Test
  void pausesWindowAndResumesWithGap() {
    subscribe(StreamStart.at(1));
    fixture.core.setPaused(StreamId.GROUP, true);
    group.emitEvents(3000);
    fixture.runFor(SECOND);
    assertThat(recorder.calls).containsExactly("start 1");
    group.firstSequence = 3000;
    fixture.core.setPaused(StreamId.GROUP, false);
    fixture.runFor(10 * MILLI);

    List<String> expected = EventRecorder.listCalls(1, Limits.SUBSCRIPTION_WINDOW);
    expected.addAll(List.of("gap 1025 3000", "event 3000"));
    assertThat(recorder.calls).isEqualTo(expected);
  }

  @Test
  void coalescesPositionFramesOfShortGaps() {
    subscribe(StreamStart.at(1));
    fixture.runFor(MILLI);
    ScriptedReplica replica = fixture.getReplica(0);
    replica.receivedFrames.clear();
    for (long sequence = 1; sequence <= 50; sequence++) {
      ReplicaFrame gap = new ReplicaFrame.Gap(StreamId.GROUP, sequence, sequence + 1);
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        fixture.getReplica(slot).injectFrame(gap);
      }
      fixture.runFor(MILLI);
    }
    fixture.runFor(100 * MILLI);

    assertThat(recorder.calls).hasSize(51);
    assertThat(replica.receivedFrames)
        .filteredOn(ClientFrame.Subscribe.class::isInstance)
        .extracting(frame -> ((ClientFrame.Subscribe) frame).nextSequence())
        .containsExactly(51L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 3 * Limits.SUBSCRIPTION_WINDOW})
  void eventAfterGapWaitsForNoRead(int sequence) {
    subscribe(StreamStart.at(1));
    group.isCommitting = false;
    group.firstSequence = sequence;
    group.emitEvents(sequence);
    fixture.runFor(10 * MILLI);

    assertThat(recorder.calls).endsWith("event " + sequence);
    assertThat(recorder.calls.get(1)).startsWith("gap 1 ");
  }

  @Test
  void reportsFinalGapOnceAReadHasCommitted() {
    subscribe(StreamStart.at(1));
    group.isCommitting = false;
    emitGap();
    fixture.runFor(60 * SECOND);
    assertThat(recorder.calls).containsExactly("start 1");

    group.isCommitting = true;
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls).containsExactly("start 1", "gap 1 4");
  }

  @Test
  void reportsFinalGapWhoseReadIsRejected() {
    subscribe(StreamStart.at(1));
    group.nextRejectionReasons.put(Operation.Kind.LOCATE_STREAM, "not applied: work budget");
    emitGap();
    fixture.runFor(10 * MILLI);

    assertThat(recorder.calls).containsExactly("start 1", "gap 1 4");
  }

  @Test
  void restoreDiscardsUnreportedGap() {
    subscribe(StreamStart.at(1));
    long backupIndex = group.logIndex;
    group.isCommitting = false;
    emitGap();
    fixture.runFor(10 * MILLI);

    group.forkLog(backupIndex);
    group.isCommitting = true;
    group.firstSequence = 1;
    group.emitEvents(4);
    fixture.runFor(10 * SECOND);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 4));
  }

  @Test
  void resumesAcrossReplacementOfEveryMember() {
    subscribe(StreamStart.at(1));
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      group.replaceIncarnation(slot);
      group.announceView();
      group.emitEvents(3);
      fixture.runFor(5 * MILLI);
    }

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 21));
  }

  @Test
  void discardsCopiesAndClaimsOfIncarnationThatLeft() {
    subscribe(StreamStart.at(1));
    List.of(0, 1).forEach(this::forgeAllFrames);
    fixture.runFor(MILLI);
    group.replaceIncarnation(0);
    group.announceView();
    fixture.runFor(MILLI);
    forgeAllFrames(2);
    fixture.runFor(MILLI);
    group.emitEvents(1);
    fixture.runFor(MILLI);

    assertThat(recorder.calls).containsExactly("start 1", "event 1");
  }

  @Test
  void keepsNoCopyBeyondWindow() {
    EventTally tally = new EventTally(1);
    Event event =
        group.createEvent(1 + Limits.SUBSCRIPTION_WINDOW, Event.Kind.APPLICATION, 0, new byte[0]);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      tally.addCopy(slot, event.sequence(), () -> Fingerprint.compute(event.encode()), event, 0);
      tally.addGap(slot, 1, event.sequence());
    }

    assertThat(tally.skipGap()).isTrue();
    assertThat(tally.takeEvent()).isNull();
  }

  @Test
  void skipsALaterGapOnlyAfterTheEventsBeforeIt() {
    EventTally tally = new EventTally(1);
    Event event = group.createEvent(1, Event.Kind.APPLICATION, 0, new byte[0]);
    List.of(0, 1)
        .forEach(
            slot ->
                tally.addCopy(
                    slot, event.sequence(), () -> Fingerprint.compute(event.encode()), event, 0));
    List.of(0, 1, 2).forEach(slot -> tally.addGap(slot, 2, 50));
    assertThat(tally.skipGap()).isFalse();

    tally.addCopy(3, event.sequence(), () -> Fingerprint.compute(event.encode()), event, 0);

    assertThat(tally.takeEvent()).isSameAs(event);
    assertThat(tally.skipGap()).isTrue();
    assertThat(tally.getNextSequence()).isEqualTo(50);
  }

  @Test
  void endsSubscriptionOnThreeDenials() {
    List.of(0, 1, 2).forEach(slot -> fixture.getReplica(slot).isDenying = true);
    subscribe(StreamStart.at(1));

    assertThat(recorder.calls).containsExactly("start 1", "SubscriptionDeniedException");
    assertThat(fixture.getReplica(6).countFrames(ClientFrame.Unsubscribe.class)).isEqualTo(1);
  }

  @Test
  void continuesAfterListenerThrows() {
    EventRecorder throwing =
        new EventRecorder() {
          @Override
          public void onEvent(Event event) {
            super.onEvent(event);
            if (event.sequence() == 2) {
              throw new IllegalStateException("listener failure");
            }
          }
        };
    group.emitEvents(4);
    fixture.core.subscribe(StreamId.GROUP, StreamStart.at(1), throwing, throwing::recordFailure);
    assertThatThrownBy(() -> fixture.runFor(MILLI)).hasMessage("listener failure");
    fixture.runFor(MILLI);

    assertThat(throwing.calls).isEqualTo(EventRecorder.listCalls(1, 4));
  }

  private void subscribe(StreamStart start) {
    fixture.core.subscribe(StreamId.GROUP, start, recorder, recorder::recordFailure);
    fixture.runFor(10 * MILLI);
  }

  /** Commits the events 1 to 3, which the stream drops before it sends them. */
  private void emitGap() {
    group.logIndex++;
    group.firstSequence = 4;
    group.emitEvents(3);
  }

  private void forgeAllFrames(int slot) {
    fixture.getReplica(slot).injectFrame(Forgeries.createDelivery(StreamId.GROUP, 1));
    fixture.getReplica(slot).injectFrame(new ReplicaFrame.Gap(StreamId.GROUP, 1, 100));
    fixture.getReplica(slot).injectFrame(new ReplicaFrame.SubscriptionDenied(StreamId.GROUP));
  }
}
