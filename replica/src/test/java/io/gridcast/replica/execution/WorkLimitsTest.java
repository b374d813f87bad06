package io.gridcast.replica.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Operation.Kind;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.ReplicaFrame.Reply;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.MeteredApplication;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkLimitsTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(1);
  private static final byte[] PAYLOAD = {};

  private final ExecutorFixture fixture = new ExecutorFixture();
  private int nextRow;

  @Test
  void boundsTheWritesOfOneRequestUntilItsWorkIsRepaid() {
    fixture.updateHandler = (message, transaction) -> writeMebibytes(transaction, 4);

    List<Outcome> outcomes = fixture.commitOperations(CLIENT, Kind.UPDATE, 256, PAYLOAD);

    assertThat(fixture.countStoredBytes()).isLessThan(48 << 20);
    assertThat(outcomes.get(0).succeeded()).isTrue();
    assertThat(new String(outcomes.get(255).value(), UTF_8)).contains("not applied", "work budget");
    fixture.restoreFromCheckpoint();
    assertThat(fixture.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD))
        .noneMatch(Outcome::succeeded);
    assertThat(fixture.commitOperations(ClientId.ofSubstation(2), Kind.UPDATE, 1, PAYLOAD))
        .allMatch(Outcome::succeeded);
    fixture.nowMicros += 100_000;
    assertThat(fixture.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD))
        .allMatch(Outcome::succeeded);
  }

  @Test
  void boundsTheWritesOfOneEntryAndStillAppliesOrdinaryMessages() {
    fixture.updateHandler =
        (message, transaction) -> {
          transaction.put(PAYLOAD, new byte[200]);
          writeMebibytes(transaction, message.sender().equals(CLIENT) ? 0 : 1);
        };
    List<SignedRequest> requests = new ArrayList<>();
    for (int substation = 12; substation >= CLIENT.index(); substation--) {
      requests.add(
          fixture.createRequest(ClientId.ofSubstation(substation), 1, Kind.UPDATE, 30, PAYLOAD));
    }

    List<Reply> replies = fixture.commitRequests(requests);

    assertThat(fixture.countStoredBytes()).isLessThan(80 << 20);
    assertThat(replies.get(11).outcomes()).hasSize(30).allMatch(Outcome::succeeded);
  }

  @Test
  void boundsTheStepsOfOneRequestAndDiscardsTheWritesOfLoopingCalls() {
    useMeteredApplication(fixture, Integer.MAX_VALUE);

    List<Outcome> outcomes = fixture.commitOperations(CLIENT, Kind.UPDATE, 256, PAYLOAD);

    assertThat(new String(outcomes.get(2).value(), UTF_8)).endsWith("budget of steps=25000000");
    assertThat(new String(outcomes.get(3).value(), UTF_8)).contains("not applied", "work budget");
    assertThat(fixture.store.get(StateKeys.getApplicationKey(PAYLOAD))).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_SEQUENCES", "READ_CHECKSUMS", "ACKNOWLEDGE"})
  void boundsTheOutboxScansOfOneEntry(Kind kind) {
    fillOutbox();
    byte[] lastEvent =
        new Acknowledgement(256, 256, Acknowledgement.ANY_TIMESTAMP, List.of()).encode();

    List<Outcome> outcomes = fixture.commitOperations(CLIENT, kind, 256, lastEvent);

    assertThat(outcomes.stream().filter(Outcome::succeeded).count()).isBetween(40L, 60L);
    assertThat(new String(outcomes.get(255).value(), UTF_8)).contains("not applied", "work budget");
  }

  @Test
  void acknowledgesAFullOutboxOfASenderBeyondItsLimit() {
    fillOutbox();
    byte[] allEvents = Acknowledgement.createCumulative(256).encode();
    fixture.commitOperations(CLIENT, Kind.READ_SEQUENCES, 256, allEvents);

    for (Kind kind : List.of(Kind.READ_SEQUENCES, Kind.READ_CHECKSUMS, Kind.ACKNOWLEDGE)) {
      assertThat(fixture.commitOperations(CLIENT, kind, 1, allEvents)).allMatch(Outcome::succeeded);
      assertThat(fixture.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD))
          .noneMatch(Outcome::succeeded);
    }
    assertThat(fixture.readStream(StreamKey.resolve(StreamId.OUTBOX, CLIENT))).isEmpty();
  }

  @Test
  void acknowledgesAfterABurstOfReadsInTheSameEntry() {
    fillOutbox();
    byte[] allEvents = Acknowledgement.createCumulative(256).encode();

    var replies =
        fixture.commitRequests(
            List.of(
                fixture.createRequest(CLIENT, 1, Kind.READ_SEQUENCES, 256, allEvents),
                fixture.createRequest(CLIENT, 1, Kind.ACKNOWLEDGE, 1, allEvents)));

    assertThat(replies.get(0).outcomes().get(255).succeeded()).isFalse();
    assertThat(replies.get(1).outcomes().get(0).succeeded()).isTrue();
  }

  private void fillOutbox() {
    fixture.updateHandler =
        (message, transaction) ->
            transaction.sendEvent(CLIENT, new byte[8000], Transaction.NO_EXPIRY);
    fixture.commitOperations(CLIENT, Kind.UPDATE, 256, PAYLOAD);
  }

  @Test
  void membersWithDifferentCachesWriteEqualCheckpoints() {
    ExecutorFixture successor = new ExecutorFixture();
    useMeteredApplication(fixture, 100);
    useMeteredApplication(successor, 1_000_000);

    fixture.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD);
    successor.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD);

    assertEqualCheckpoints(fixture, successor);
    assertThat(successor.chargedNanos.get(CLIENT)).isGreaterThan(1_900_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 4_900_000, 6_000_000, 24_000_000})
  void storesNoStepCountInACheckpoint(int stepCount) {
    ExecutorFixture otherMember = new ExecutorFixture();
    useMeteredApplication(fixture, stepCount);
    useMeteredApplication(otherMember, 20_000_000);

    fixture.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD);
    otherMember.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD);

    assertEqualCheckpoints(fixture, otherMember);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000_000})
  void refusesTheSameCallsWithAnEmptyAndAFullCache(int cachedStepCount) {
    ExecutorFixture successor = new ExecutorFixture();
    Set<Long> cachedKeys = new HashSet<>();
    useMeteredApplication(fixture, message -> cachedStepCount);
    useMeteredApplication(
        successor, message -> cachedKeys.add(message.logIndex()) ? 6_000_000 : cachedStepCount);

    for (int entry = 0; entry < 40; entry++) {
      assertThat(successor.commitOperations(CLIENT, Kind.UPDATE, 4, PAYLOAD))
          .usingRecursiveComparison()
          .isEqualTo(fixture.commitOperations(CLIENT, Kind.UPDATE, 4, PAYLOAD));
    }
    assertEqualCheckpoints(fixture, successor);
  }

  @ParameterizedTest
  @ValueSource(ints = {24_900_000, 25_000_000, 25_000_001, 27_400_000, 27_600_000})
  void decidesACallAtItsLimitWithoutTheStepsThatFillACache(int cachedStepCount) {
    ExecutorFixture otherJdk = new ExecutorFixture();
    Set<Long> cachedKeys = new HashSet<>();
    useMeteredApplication(fixture, cachedStepCount);
    useMeteredApplication(
        otherJdk, message -> cachedStepCount + (cachedKeys.add(message.logIndex()) ? 200_000 : 0));

    List<Outcome> outcomes = fixture.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD);

    assertThat(outcomes.get(0).succeeded()).isEqualTo(cachedStepCount <= 25_000_000);
    assertThat(otherJdk.commitOperations(CLIENT, Kind.UPDATE, 1, PAYLOAD))
        .usingRecursiveComparison()
        .isEqualTo(outcomes);
    assertEqualCheckpoints(fixture, otherJdk);
  }

  @Test
  void chargesAWriterForTheLoadThatItsCheckpointForces() {
    // Loading 5,000 classes has a price of 500 ms, and the reset always fails.
    MeteredApplication.Instance instance =
        new MeteredApplication.Instance(fixture, new CallBudget(), 5000, () -> false);
    StateMachine application = new MeteredApplication(instance, () -> () -> instance);
    fixture.executor = new Executor(fixture.store, application, 0, 10_000_000);
    fixture.commitUpdate(CLIENT, (message, transaction) -> {});
    fixture.executor.sealCheckpoint(); // The first failed reset reveals the price.

    // 16 MiB exceed the 12 MiB of unsaved writes that force a checkpoint.
    for (int update = 0; update < 4; update++) {
      fixture.nowMicros += 500_000;
      fixture.commitUpdate(CLIENT, (message, transaction) -> writeMebibytes(transaction, 4));
    }
    fixture.executor.sealCheckpoint();
    fixture.commitUpdate(CLIENT, (message, transaction) -> {});

    assertThat(fixture.chargedNanos.get(CLIENT)).isGreaterThanOrEqualTo(500_000_000L);
  }

  @Test
  void callsOneInstanceForTheLogAloneAndResetsItAtEachCheckpoint() {
    List<String> events = new ArrayList<>();
    StateMachine application =
        new MeteredApplication(
            createInstance("first", events), () -> () -> createInstance("second", events));
    fixture.executor = new Executor(fixture.store, application, 0, 10_000_000);
    SignedRequest request = fixture.createRequest(CLIENT, 1, Kind.QUERY, 1, PAYLOAD);

    new ReadPredictor(application)
        .predictKeys(new LogEntry.BatchCommitted(1, 1000, Digest.ZERO), List.of(request));
    fixture.executor.maySubscribe(request.request().credential(), StreamId.GROUP);
    fixture.commitRequests(List.of(request));
    fixture.executor.sealCheckpoint();

    assertThat(events)
        .containsExactly(
            "second query", "second follow", "first query", "first reset", "second reset");
  }

  @ParameterizedTest
  @ValueSource(ints = {200_000, 1_000_000, 4_999_999, 9_999_999})
  void boundsTheStepsOfABurstOfCallsWithinTheirBudget(int stepCount) {
    AtomicLong totalSteps = new AtomicLong();
    useMeteredApplication(
        fixture,
        message -> {
          totalSteps.addAndGet(stepCount);
          return stepCount;
        });

    for (int request = 0; request < 4; request++) {
      fixture.commitOperations(CLIENT, Kind.UPDATE, 256, PAYLOAD);
    }

    assertThat(totalSteps.get()).isBetween(50_000_000L, 100_000_000L); // 100 to 200 ms.
  }

  @Test
  void appliesEachCallOfABurstOfOrdinaryCallsOnce() {
    AtomicLong callCount = new AtomicLong();
    useMeteredApplication(
        fixture,
        message -> {
          callCount.incrementAndGet();
          return 40_000;
        });

    for (int request = 0; request < 16; request++) {
      assertThat(fixture.commitOperations(CLIENT, Kind.UPDATE, 256, PAYLOAD))
          .allMatch(Outcome::succeeded);
    }
    assertThat(callCount).hasValue(16 * 256);
  }

  @Test
  void stopsPredictingForASenderWhoseCallLoops() {
    ReadPredictor predictor = new ReadPredictor(useMeteredApplication(fixture, Integer.MAX_VALUE));
    SignedRequest request = fixture.createRequest(CLIENT, 1, Kind.UPDATE, 256, PAYLOAD);
    LogEntry entry = new LogEntry.BatchCommitted(1, 1000, Digest.ZERO);

    assertThat(predictor.predictKeys(entry, List.of(request))).hasSize(1);
  }

  @Test
  void rejectsACallThatScansTooMuch() {
    fixture.commitUpdate(CLIENT, (message, transaction) -> writeMebibytes(transaction, 4));

    Outcome outcome =
        fixture.commitUpdate(
            CLIENT,
            (message, transaction) -> {
              for (int pass = 0; pass < 100; pass++) {
                transaction.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE);
              }
            });

    assertThat(new String(outcome.value(), UTF_8)).contains("state access exceeds");
  }

  @Test
  void chargesForLargeRepliesButNotForOrdinaryUpdates() {
    fixture.commitUpdate(CLIENT, (message, transaction) -> transaction.put(PAYLOAD, new byte[200]));
    assertThat(fixture.chargedNanos).isEmpty();

    fixture.commitOperations(CLIENT, Kind.QUERY, 4, PAYLOAD);
    assertThat(fixture.chargedNanos.get(CLIENT)).isGreaterThan(1_000_000);
  }

  @Test
  void boundsTheStoredRepliesOfAClientAndDiscardsThemAtItsRevocation() {
    List<SignedRequest> requests = new ArrayList<>();
    for (int index = 0; index < 256; index++) {
      requests.add(fixture.createRequest(CLIENT, 1 + index / 4, Kind.QUERY, 4, PAYLOAD));
      fixture.nowMicros += 10_000;
      fixture.commitRequests(List.of(requests.get(index)));
      if (index % 50 == 0) {
        fixture.restoreFromCheckpoint();
      }
    }

    assertThat(fixture.countStoredBytes()).isLessThan(5 << 20);
    assertThat(findReply(requests.get(252)).outcomes()).hasSize(4).allMatch(Outcome::succeeded);
    assertThat(findReply(requests.get(0)).status()).isEqualTo(ReplicaFrame.Status.APPLIED);
    assertThat(findReply(requests.get(0)).outcomes()).isEmpty();

    byte[] revocation = ClientIds.write(new Encoder(16), CLIENT).putLong(2).toBytes();
    fixture.commitOperations(new ClientId(Role.ADMINISTRATOR, 0), Kind.REVOKE, 1, revocation);
    assertThat(fixture.countStoredBytes()).isLessThan(32 << 10);
  }

  private Reply findReply(SignedRequest request) {
    return (Reply)
        Decoder.decode(fixture.executor.getSessions().findReply(request), ReplicaFrame::readFrom);
  }

  /** Makes each update read a row, write it, and take {@code stepCount} steps. */
  private static StateMachine useMeteredApplication(ExecutorFixture member, int stepCount) {
    return useMeteredApplication(member, message -> stepCount);
  }

  private static StateMachine useMeteredApplication(
      ExecutorFixture member, ToIntFunction<Message> stepCounts) {
    CallBudget budget = new CallBudget();
    StateMachine application = new MeteredApplication(member, budget);
    member.executor = new Executor(member.store, application, 0, 10_000_000);
    member.updateHandler =
        (message, transaction) -> {
          if (transaction.get(PAYLOAD) == null && !ReadPredictor.isPrediction(transaction)) {
            transaction.put(PAYLOAD, PAYLOAD);
          }
          budget.chargeSteps(stepCounts.applyAsInt(message));
        };
    return application;
  }

  private static MeteredApplication.Instance createInstance(String name, List<String> events) {
    StateMachine application =
        new StateMachine() {
          @Override
          public byte[] applyUpdate(Message message, Transaction transaction) {
            throw new UnsupportedOperationException();
          }

          @Override
          public byte[] answerQuery(Message message, StateReader state) {
            events.add(name + " query");
            return PAYLOAD;
          }

          @Override
          public boolean mayFollowGroup(ClientId client) {
            return events.add(name + " follow");
          }
        };
    return new MeteredApplication.Instance(
        application, new CallBudget(), 1, () -> events.add(name + " reset"));
  }

  private static void assertEqualCheckpoints(ExecutorFixture first, ExecutorFixture second) {
    assertThat(second.countStoredBytes()).isEqualTo(first.countStoredBytes());
    assertThat(second.store.entries.values())
        .containsExactlyElementsOf(first.store.entries.values());
  }

  private void writeMebibytes(Transaction transaction, int mib) {
    for (int row = 0; row < 8 * mib; row++) {
      transaction.put(new Encoder(4).putInt(nextRow++).toBytes(), new byte[128 << 10]);
    }
  }
}
