package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.ReplyPart;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.verified.Round;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundsTest {
  private static final ClientId SENDER = ClientId.ofSubstation(0);
  private static final ClientId OTHER = ClientId.ofSubstation(1);
  private static final String TIMED_OUT = "not applied: the application did not compute";
  private static final String THROTTLED = "not applied: the sender's earlier calls";

  private int callCount;

  /** Stores each payload under itself, and returns it. */
  private final StateMachine application =
      new StateMachine() {
        @Override
        public byte[] applyUpdate(Message message, Transaction transaction) {
          byte[] payload = message.payload();
          for (int row = 0; payload[0] == '!' && row < 63; row++) {
            transaction.put(new byte[] {0, (byte) row}, new byte[StateReader.MAX_VALUE_BYTES]);
          }
          transaction.put(payload, payload);
          callCount += ReadPredictor.isPrediction(transaction) ? 0 : 1;
          return payload;
        }

        @Override
        public byte[] answerQuery(Message message, StateReader state) {
          return message.payload();
        }
      };

  private final VerifiedMember member = new VerifiedMember(application);

  @Test
  void answersOnlyAtTheDecisionAndWithItsPosition() {
    SignedRequest request = member.commitRequest(SENDER, createUpdates("a"));
    MemberRecord result = member.computeResult();

    assertThat(member.replies).isEmpty();
    assertThat(member.executor.getSessions().findReply(request)).isNull();
    assertThat(member.executor.getSessions().getSequenceStatus(request.request()).canApply())
        .isFalse();
    assertThat(member.executor.getStreams().getExtent(StreamKey.GROUP).nextSequence()).isOne();

    member.nowMicros = 5000;
    member.commitRecord(result);

    ReplicaFrame.Reply reply = member.replies.get(0);
    Event event = member.executor.getStreams().readEvents(StreamKey.GROUP, 1).get(0);
    assertThat(List.of(reply.logIndex(), event.logIndex())).containsOnly(2L);
    assertThat(List.of(reply.timestampMicros(), event.timestampMicros())).containsOnly(5000L);
    assertThat(member.executor.getSessions().findReply(request)).isEqualTo(reply.encode());
  }

  @Test
  void firstRecordOfARoundDecidesIt() {
    member.commitRequest(SENDER, createUpdates("a"));
    MemberRecord lateResult = member.computeResult();
    member.commitTimeout();
    member.commitRequest(SENDER, createUpdates("b"));
    MemberRecord lateTimeout = member.createRecord(RecordHeader.Kind.TIMEOUT, new byte[0]);
    member.commitRequest(SENDER, createUpdates("c"));

    member.commitRecord(lateResult);
    member.commitRecord(member.computeResult());
    member.commitRecord(lateTimeout);
    member.decideAllRounds();

    assertOutcomesStartWith(TIMED_OUT, "b", "c");
  }

  @Test
  void timeoutsHalveTheRoundAndRejectOnlyALoneCall() {
    member.commitRequest(SENDER, createUpdates("a", "b", "c", "d", "e"));
    List<Integer> roundSizes = new ArrayList<>();

    while (member.getRound() != null) {
      member.restoreFromCheckpoint();
      roundSizes.add(member.getRound().calls().size());
      if (member.getRound().calls().stream().anyMatch(call -> call.payload()[0] == 'c')) {
        member.commitTimeout();
      } else {
        member.commitRecord(member.computeResult());
      }
    }

    assertThat(roundSizes).containsExactly(5, 2, 3, 1, 1, 1);
    assertOutcomesStartWith("a", "b", TIMED_OUT, "d", "e");
    assertThat(member.replies.get(0).earlierParts())
        .containsExactly(
            new ReplyPart(2, 3, 1000), new ReplyPart(3, 5, 1000), new ReplyPart(4, 6, 1000));
    member.restoreFromCheckpoint();
    assertThat(member.store.scan(new byte[] {10}, new byte[] {13}, 9))
        .as("the round's row")
        .hasSize(1);
  }

  @Test
  void splitRoundRepeatsNoCall() {
    member.commitRequest(SENDER, createUpdates("a", "b", "c", "d"));
    member.computeResult();
    member.commitTimeout();
    member.commitRequest(SENDER, createUpdates("e"));

    member.decideAllRounds();

    assertThat(callCount).isEqualTo(5);
  }

  @Test
  void successorAppliesTheLargestRecordWithoutACall() {
    member.commitRequest(SENDER, createUpdates("a", "!", "b"));
    MemberRecord result = member.computeResult();
    member.restoreFromCheckpoint();
    callCount = 0;

    member.commitRecord(result);

    assertThat(result.chunks()).hasSize(31);
    assertThat(callCount).isZero();
    assertThat(member.store.get(new byte[] {5, 0, 62})).hasSize(StateReader.MAX_VALUE_BYTES);
    assertThat(member.getRound().calls()).as("the call after the size limit").hasSize(1);
  }

  @Test
  void roundOfManyKeysTakesFewMessagesAndOneOnceTheyAreCached() {
    Operation[] updates =
        createUpdates(IntStream.range(0, 200).mapToObj(key -> key + "key").toArray(String[]::new));
    member.commitRequest(SENDER, updates);
    member.workerMessageCount = 0;
    member.decideAllRounds();
    assertThat(member.workerMessageCount).isLessThanOrEqualTo(5);

    member.commitRequest(SENDER, updates);
    member.workerMessageCount = 0;
    member.decideAllRounds();
    assertThat(member.workerMessageCount).isOne();
  }

  @Test
  void throttleRefusesAllButTheSendersFirstCallForOneSecond() {
    member.commitRequest(SENDER, createUpdates("a", "b"));
    member.commitRequest(OTHER, createUpdates("c"));
    member.computeResult();
    byte[] body = ClientIds.write(new Encoder(8), SENDER).toBytes();

    member.commitRecord(member.createRecord(RecordHeader.Kind.THROTTLE, body));
    member.restoreFromCheckpoint();
    member.commitRecord(member.computeResult());
    member.nowMicros += 999_999;
    member.commitRequest(SENDER, createUpdates("d"));
    member.nowMicros += 1;
    member.commitRequest(SENDER, createUpdates("e"));
    member.restoreFromCheckpoint();
    member.decideAllRounds();

    assertOutcomesStartWith("a", THROTTLED, "c", THROTTLED, "e");
  }

  @Test
  void slowExemptCallExtendsTheThrottleByThreeTimesItsDuration() {
    member.commitRequest(SENDER, createUpdates("a"));
    byte[] body = ClientIds.write(new Encoder(8), SENDER).toBytes();
    member.commitRecord(member.createRecord(RecordHeader.Kind.THROTTLE, body));
    member.nowMicros += 1_500_000;
    member.commitRequest(SENDER, createUpdates("b"));
    member.restoreFromCheckpoint();

    member.decideAllRounds();
    member.nowMicros += 4_499_999;
    member.commitRequest(SENDER, createUpdates("c"));
    member.nowMicros += 1;
    member.commitRequest(SENDER, createUpdates("d"));
    member.decideAllRounds();

    assertOutcomesStartWith("a", THROTTLED, THROTTLED, "d");
  }

  @Test
  void throttleKeepsTheResultsBeforeTheFirstRefusedCall() {
    member.commitRequest(OTHER, createUpdates("a"));
    member.commitRequest(SENDER, createUpdates("b", "c"));
    member.commitRequest(OTHER, createUpdates("d"));
    member.commitRecord(member.computeResult());
    member.computeResult();
    callCount = 0;

    byte[] body = ClientIds.write(new Encoder(8), SENDER).toBytes();
    member.commitRecord(member.createRecord(RecordHeader.Kind.THROTTLE, body));
    member.decideAllRounds();

    assertOutcomesStartWith("a", "b", THROTTLED, "d");
    assertThat(callCount).as("only the call that saw the refused one's write").isOne();
  }

  @Test
  void secondTimeoutRefusesTheSendersCallsUntilTheFirstIsRepaid() {
    member.commitRequest(SENDER, createUpdates("a"));
    member.commitRequest(SENDER, createUpdates("b", "c"));
    member.commitTimeout();
    member.nowMicros += 2_000_000;

    member.commitTimeout();
    member.commitRequest(OTHER, createUpdates("d"));
    member.nowMicros += 6_000_000;
    member.commitRequest(SENDER, createUpdates("e"));
    member.decideAllRounds();

    assertOutcomesStartWith(TIMED_OUT, TIMED_OUT, THROTTLED, "d", "e");
  }

  @Test
  void outageExpiresTheQueuedRequestsThatHaveAnExpiry() {
    member.commitView(1, GroupLimits.DEFAULT);
    member.decideAllRounds(); // A log without any decision is that of a replay.
    member.expiryMicros = 1_000_000;
    member.commitRequest(SENDER, createUpdates("a"));
    MemberRecord resultBeforeOutage = member.computeResult();
    member.expiryMicros = Transaction.NO_EXPIRY;
    member.commitRequest(SENDER, createUpdates("b"));

    member.nowMicros = 2000;
    member.epochMicros = 2000;
    member.commitView(0, GroupLimits.DEFAULT);
    member.commitRecord(resultBeforeOutage);

    assertThat(member.getRound().calls().get(0).origin())
        .isEqualTo(new Origin(4, 2000, 2000, SENDER));
    member.decideAllRounds();
    assertOutcomesStartWith("EXPIRED", "b");
  }

  @Test
  void revocationRefusesTheRequestsThatAreQueuedBehindIt() {
    member.commitRequest(SENDER, createUpdates("a"));
    member.commitRequest(SENDER, createUpdates("b"));
    member.commitRequest(
        new ClientId(Role.ADMINISTRATOR, 0), new RosterEntry(SENDER, 2, false).toOperation());
    member.commitRequest(SENDER, createUpdates("c"));
    member.commitRequest(OTHER, createUpdates("d"));

    member.decideAllRounds();

    assertOutcomesStartWith("a", "b", "", "REVOKED", "d");
  }

  @Test
  void firstRequestEnrollsItsSenderEvenIfItEmptiesTheQueue() {
    member.commitRequest(SENDER, createUpdates("a"));
    member.commitRequest(OTHER, new Operation(Operation.Kind.MULTICAST, new byte[1]));

    member.decideAllRounds();

    assertThat(member.store.scan(new byte[] {6}, new byte[] {7}, 9)).as("roster rows").hasSize(2);
  }

  @Test
  void directVersionAppliesTheQueueBeforeNewRequests() {
    member.commitRequest(SENDER, createUpdates("a", "b"));

    member.executor.setDirectApplication(application);
    member.commitRequest(OTHER, createUpdates("c"));

    assertOutcomesStartWith("a", "b", "c");
    assertThat(member.getRound()).isNull();
  }

  @Test
  void malformedOrForeignRecordDecidesNothing() {
    member.commitRequest(SENDER, createUpdates("a", "b"));
    Round round = member.getRound();
    byte[] body = member.computeResult().getBody();
    byte[] success = new Outcome(true, new byte[0]).encode();
    byte[] longResult = new Outcome(true, new byte[1025]).encode();
    Round shifted = new Round(round.index(), round.calls().subList(1, 2), round.limits());
    List<byte[]> bodies = new ArrayList<>();
    IntStream.range(0, body.length).forEach(length -> bodies.add(Arrays.copyOf(body, length)));
    bodies.add(round.encodeResult(List.of()));
    bodies.add(round.encodeResult(List.of(success, success, success)));
    bodies.add(round.encodeResult(List.of(success, longResult)));
    bodies.add(shifted.encodeResult(List.of(success)));

    bodies.forEach(
        each -> member.commitRecord(member.createRecord(RecordHeader.Kind.RESULT, each)));
    member.commitRecord(member.createRecord(RecordHeader.Kind.THROTTLE, new byte[] {9}));
    member.commitRecord(MemberRecord.create(1, RecordHeader.Kind.RESULT, round.index(), body));

    assertThat(member.getRound()).isSameAs(round);
    member.decideAllRounds();
    assertOutcomesStartWith("a", "b");
  }

  @Test
  void mutatedRecordNeverStopsTheGroup() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 5000; count++) {
      member.commitRequest(SENDER, createUpdates("a", "bb"));
      byte[] body = member.computeResult().getBody();
      body[random.nextInt(body.length)] ^= (byte) (1 << random.nextInt(8));

      member.commitRecord(member.createRecord(RecordHeader.Kind.RESULT, body));
      member.decideAllRounds();
    }

    assertThat(member.replies).hasSize(5000);
  }

  private void assertOutcomesStartWith(String... prefixes) {
    assertThat(member.listOutcomes())
        .zipSatisfy(List.of(prefixes), (outcome, prefix) -> assertThat(outcome).startsWith(prefix));
  }

  private static Operation[] createUpdates(String... payloads) {
    return Stream.of(payloads)
        .map(text -> new Operation(Operation.Kind.UPDATE, text.getBytes(StandardCharsets.US_ASCII)))
        .toArray(Operation[]::new);
  }
}
