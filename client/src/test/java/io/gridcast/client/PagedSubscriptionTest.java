package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four members send whole pages and three send digests, each with its own page boundaries. */
class PagedSubscriptionTest {
  private static final long MILLI = ScriptedGroup.MILLI;

  private final CoreFixture fixture = CoreFixture.createConnected();
  private final ScriptedGroup group = fixture.group;
  private final EventRecorder recorder = new EventRecorder();
  private List<ScriptedReplica> sources;
  private List<ScriptedReplica> digestSenders;

  @BeforeEach
  void subscribe() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      fixture.getReplica(slot).pageEventCount = 11 + 7 * slot;
    }
    fixture.core.subscribe(StreamId.ROLE, StreamStart.NOW, recorder, recorder::recordFailure);
    fixture.runFor(20 * MILLI);
    sources = listReplicas(PageMode.WHOLE, PageMode.SPARE);
    digestSenders = listReplicas(PageMode.DIGESTS);
    assertThat(List.of(sources.size(), digestSenders.size())).containsExactly(4, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void needsNoTimeoutBesideTwoLyingSourcesAndASilentOne(int correctIndex) {
    sources.get((correctIndex + 1) % 4).outputFilter = Forgeries::falsifyFrame;
    sources.get((correctIndex + 2) % 4).outputFilter = Forgeries::falsifyFrame;
    sources.get((correctIndex + 3) % 4).becomeSilent();
    sources.get(correctIndex).sendDelayNanos = MILLI;

    emitBacklog(5000, 20);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 5000));
    assertThat(listReplicas(PageMode.WHOLE, PageMode.SPARE)).isEqualTo(sources);
  }

  @Test
  void rejectsACopyThatOneLiarsDigestConfirms() {
    sources.get(0).outputFilter = Forgeries::falsifyFrame;
    digestSenders.get(0).outputFilter = this::confirmForgery;
    sources.subList(1, 4).forEach(source -> source.sendDelayNanos = MILLI);

    emitBacklog(2000, 20);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 2000));
  }

  @Test
  void replacesASourceWhenTheOnlyCorrectOneIsSlow() {
    sources.subList(0, 3).forEach(ScriptedReplica::becomeSilent);
    sources.get(3).sendDelayNanos = 2000 * MILLI;

    emitBacklog(3000, 120);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 3000));
    assertThat(listReplicas(PageMode.WHOLE, PageMode.SPARE))
        .hasSize(4)
        .containsAnyElementsOf(digestSenders);
  }

  @Test
  void replacesASourceThatSendsEachEventJustInTime() {
    sources.subList(1, 4).forEach(ScriptedReplica::becomeSilent);
    ScriptedReplica slow = sources.get(0);
    slow.outputFilter = frame -> null;
    emitBacklog(500, 0);

    for (int index = 0; index < 3; index++) {
      fixture.runFor(50 * MILLI);
      slow.injectFrame(new ReplicaFrame.Delivery(StreamId.ROLE, group.events.get(index)));
    }

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 500));
  }

  @Test
  void keepsItsSourcesWhileAllOfThemAdvanceSlowly() {
    sources.forEach(source -> source.outputFilter = frame -> null);
    emitBacklog(500, 0);

    for (int index = 0; index < 20; index++) {
      fixture.runFor(50 * MILLI);
      ReplicaFrame frame = new ReplicaFrame.Delivery(StreamId.ROLE, group.events.get(index));
      sources.forEach(source -> source.injectFrame(frame));
    }

    assertThat(listReplicas(PageMode.WHOLE, PageMode.SPARE)).isEqualTo(sources);
  }

  @Test
  void needsOneWholeCopyOfABusyStream() {
    List<ScriptedReplica> mainSources = listReplicas(PageMode.WHOLE);
    sources.forEach(source -> source.isStreamBusy = true);

    emitBacklog(5000, 20);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 5000));
    assertThat(listReplicas(PageMode.WHOLE)).hasSize(1).isEqualTo(mainSources);
  }

  /** Each liar confirms the events with its digests, and forges them once it is the main source. */
  @Test
  void findsACorrectSourceOfABusyStreamAfterASilentOneAndTwoLiars() {
    int mainSlot = listReplicas(PageMode.WHOLE).get(0).slot;
    listReplicas(PageMode.values()).forEach(replica -> replica.isStreamBusy = true);
    fixture.getReplica(mainSlot).becomeSilent();
    for (int offset = 1; offset <= Thresholds.MAX_HOSTILE; offset++) {
      fixture.getReplica((mainSlot + offset) % Thresholds.SLOT_COUNT).outputFilter =
          frame -> frame instanceof ReplicaFrame.Delivery ? Forgeries.falsifyFrame(frame) : frame;
    }

    emitBacklog(3000, 720);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 3000));
  }

  @Test
  void replacesTheMainSourceOfABusyStreamAtItsSecondTimeoutIfItAdvances() {
    ScriptedReplica slow = listReplicas(PageMode.WHOLE).get(0);
    sources.forEach(source -> source.isStreamBusy = true);
    slow.outputFilter = frame -> null;
    emitBacklog(500, 0);

    for (int index = 0; index < 7; index++) {
      assertThat(slow.getPageMode()).isEqualTo(PageMode.WHOLE);
      fixture.runFor(49 * MILLI);
      slow.injectFrame(new ReplicaFrame.Delivery(StreamId.ROLE, group.events.get(index)));
    }

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 500));
  }

  @Test
  void ignoresMalformedEventsInAPage() {
    byte[] truncated =
        Arrays.copyOf(new byte[] {3, (byte) StreamId.ROLE.ordinal(), 0, 0, 0, 0, 0, 0, 0, 1}, 20);
    sources.get(0).injectFrame(new ReplicaFrame.Page(StreamId.ROLE, List.of(truncated)));
    fixture.runFor(MILLI);

    emitBacklog(10, 5);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 10));
  }

  @Test
  void countsEachEventOfAPageTowardTheFloodLimit() {
    emitBacklog(1, 5);
    ScriptedReplica flooder = sources.get(0);
    byte[] frame = new ReplicaFrame.Delivery(StreamId.ROLE, group.events.get(0)).encode();

    for (int count = 0; count < 10; count++) {
      flooder.injectFrame(
          new ReplicaFrame.Page(
              StreamId.ROLE, Collections.nCopies(Limits.SUBSCRIPTION_WINDOW, frame)));
    }
    fixture.runFor(MILLI);

    assertThat(flooder.link).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 80})
  void requestsPagesOnADistantFastLink(int roundTripMillis) {
    CoreFixture distant = CoreFixture.createConnected();
    List<ScriptedReplica> replicas =
        IntStream.range(0, Thresholds.SLOT_COUNT).mapToObj(distant::getReplica).toList();
    replicas.forEach(replica -> replica.sendDelayNanos = roundTripMillis * MILLI);

    distant.core.subscribe(StreamId.ROLE, StreamStart.NOW, recorder, recorder::recordFailure);
    distant.runFor(500 * MILLI);

    assertThat(replicas).extracting(ScriptedReplica::getPageMode).doesNotContain(PageMode.NONE);
  }

  /** The start's replies take 200 ms longer than its pongs, as behind a pause of the process. */
  @Test
  void requestsPagesAfterASpoiledFirstMeasurement() {
    CoreFixture cold = CoreFixture.createConnected();
    List<ScriptedReplica> replicas =
        IntStream.range(0, Thresholds.SLOT_COUNT).mapToObj(cold::getReplica).toList();
    cold.group.commitNanos = () -> 10 * MILLI;
    cold.core.subscribe(StreamId.ROLE, StreamStart.NOW, recorder, recorder::recordFailure);
    cold.runFor(5 * MILLI);
    replicas.forEach(replica -> replica.sendDelayNanos = 200 * MILLI);
    cold.runFor(500 * MILLI);
    assertThat(replicas).extracting(ScriptedReplica::getPageMode).containsOnly(PageMode.NONE);

    replicas.forEach(replica -> replica.sendDelayNanos = 0);
    cold.runFor(5000 * MILLI);

    assertThat(replicas).extracting(ScriptedReplica::getPageMode).doesNotContain(PageMode.NONE);
  }

  private ReplicaFrame confirmForgery(ReplicaFrame frame) {
    if (frame instanceof ReplicaFrame.DeliveryDigest digest) {
      ReplicaFrame genuine =
          new ReplicaFrame.Delivery(digest.stream(), group.events.get((int) digest.sequence() - 1));
      return new ReplicaFrame.DeliveryDigest(
          digest.stream(),
          digest.sequence(),
          Fingerprint.compute(Forgeries.falsifyFrame(genuine).encode()));
    }
    return frame;
  }

  /** Appends the events before any member sends one, so that the pages are full. */
  private void emitBacklog(int eventCount, int durationMillis) {
    for (int sequence = 1; sequence <= eventCount; sequence++) {
      group.events.add(
          group.createEvent(
              sequence, Event.Kind.APPLICATION, Transaction.NO_EXPIRY, new byte[] {1}));
    }
    IntStream.range(0, Thresholds.SLOT_COUNT)
        .forEach(slot -> fixture.getReplica(slot).sendEvents());
    fixture.runFor(durationMillis * MILLI);
  }

  private List<ScriptedReplica> listReplicas(PageMode... modes) {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .mapToObj(fixture::getReplica)
        .filter(replica -> List.of(modes).contains(replica.getPageMode()))
        .toList();
  }
}
