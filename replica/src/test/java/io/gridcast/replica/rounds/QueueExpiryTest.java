package io.gridcast.replica.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.DeferredCallException;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.stream.StreamKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A queued request never applies after its expiry, unless a replay has queued it. */
class QueueExpiryTest {
  private static final ClientId SENDER = ClientId.ofSubstation(0);
  private static final ClientId OTHER = ClientId.ofConsole(1);
  private static final Operation MULTICAST = new Operation(Operation.Kind.MULTICAST, new byte[1]);
  private static final byte[] KEY = {1};

  /** Returns the previous payload and its own, and broadcasts an event that lasts 60 s. */
  private final StateMachine application =
      new StateMachine() {
        @Override
        public byte[] applyUpdate(Message message, Transaction transaction) {
          byte[] previous = Objects.requireNonNullElse(transaction.get(KEY), new byte[0]);
          transaction.put(KEY, message.payload());
          transaction.broadcastEvent(Role.CONSOLE, KEY, message.timestampMicros() + 60_000_000);
          return new Encoder(2).putFixedBytes(previous).putFixedBytes(message.payload()).toBytes();
        }

        @Override
        public byte[] answerQuery(Message message, StateReader state) {
          return message.payload();
        }
      };

  private final VerifiedMember member = new VerifiedMember(application);

  @Test
  void requestsExpireBehindAHungCall() {
    commitUpdate(OTHER, "a", Transaction.NO_EXPIRY);
    commitUpdate(SENDER, "b", 1_000_000);
    member.commitRequest(SENDER, MULTICAST);
    commitUpdate(SENDER, "c", 2_000_000);
    member.nowMicros = 2_000_000;

    member.commitTimeout();
    member.restoreFromCheckpoint();
    member.decideAllRounds();

    assertThat(member.listOutcomes()).endsWith("EXPIRED", "EXPIRED", "c");
  }

  @Test
  void resultAppliesOnlyUpToTheFirstCallThatHasExpired() {
    decideFirstCall();
    commitUpdate(SENDER, "a", Transaction.NO_EXPIRY);
    commitUpdate(SENDER, "b", 6000);
    commitUpdate(SENDER, "c", 5999);
    commitUpdate(SENDER, "d", Transaction.NO_EXPIRY);
    member.commitRecord(member.computeResult());
    MemberRecord result = member.computeResult();
    member.nowMicros = 6000;

    member.commitRecord(result);
    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("0a", "ab", "EXPIRED", "bd");
  }

  @Test
  void splitRoundDiscardsTheResultsThatSawAnExpiredCall() {
    decideFirstCall();
    commitUpdate(SENDER, "a", Transaction.NO_EXPIRY);
    commitUpdate(SENDER, "b", Transaction.NO_EXPIRY);
    commitUpdate(SENDER, "c", 100_000);
    commitUpdate(SENDER, "d", Transaction.NO_EXPIRY);
    member.commitRecord(member.computeResult());
    member.computeResult();
    member.nowMicros = 200_000;

    member.commitTimeout();
    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("0a", "ab", "EXPIRED", "bd");
  }

  @Test
  void randomExpiriesLeaveEachAppliedCallTheStateOfThePreviousOne() {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> expiries = new ArrayList<>();
    decideFirstCall();
    for (int step = 0; step < 20_000; step++) {
      member.nowMicros += random.nextInt(5000);
      int choice = member.getRound() == null ? 0 : random.nextInt(100);
      if (choice < 60) {
        expiries.add(member.nowMicros + random.nextInt(300_000));
        String payload = Character.toString('a' + expiries.size() % 26);
        commitUpdate(SENDER, payload, expiries.get(expiries.size() - 1));
      } else if (choice < 80) {
        member.commitRecord(member.computeResult());
      } else if (choice < 90) {
        member.computeResult();
      } else if (choice == 99) {
        member.restoreFromCheckpoint();
      } else if (member.getRound().calls().size() > 1) {
        member.commitTimeout();
      }
    }
    member.decideAllRounds();

    List<String> outcomes = member.listOutcomes();
    assertThat(outcomes).filteredOn("EXPIRED"::equals).hasSizeBetween(1, expiries.size() / 2);
    String previous = "0";
    for (int index = 0; index < expiries.size(); index++) {
      if (!outcomes.get(index).equals("EXPIRED")) {
        String payload = Character.toString('a' + (index + 1) % 26);
        assertThat(outcomes.get(index)).isEqualTo(previous + payload);
        assertThat(member.replies.get(index).timestampMicros())
            .isLessThanOrEqualTo(expiries.get(index));
        previous = payload;
      }
    }
  }

  @Test
  void backlogDrainsAlthoughItsHeadIsAlwaysAboutToExpire() {
    decideFirstCall();
    for (int index = 1; index <= 1000; index++) {
      commitUpdate(SENDER, "a", index * 10_000L);
    }

    while (member.getRound() != null) {
      member.restoreFromCheckpoint();
      member.nowMicros += 150_000;
      member.commitRecord(member.computeResult());
    }

    assertThat(member.listOutcomes()).filteredOn("EXPIRED"::equals).hasSizeBetween(15, 150);
  }

  @Test
  void expiriesInAnIdleGroupShortenNoLaterExpiry() {
    decideFirstCall();
    for (int count = 0; count < 10; count++) {
      member.nowMicros += 20_000;
      commitUpdate(SENDER, "a", member.nowMicros + 1000);
      member.nowMicros += 2000;
      member.decideAllRounds();
    }

    commitUpdate(OTHER, "b", member.nowMicros + 20_000);
    member.decideAllRounds();

    assertThat(member.listOutcomes()).endsWith("EXPIRED", "0b");
  }

  @Test
  void directVersionAppliesNoRequestThatExpiredInTheQueue() {
    decideFirstCall();
    commitUpdate(SENDER, "a", 5000);
    member.nowMicros = 6000;

    member.executor.setDirectApplication(application);
    commitUpdate(SENDER, "b", Transaction.NO_EXPIRY);

    assertThat(member.listOutcomes()).containsExactly("EXPIRED", "0b");
  }

  @Test
  void outageAlsoExpiresTheBuiltInOperationsOfAPartlyAppliedRequest() {
    decideFirstCall();
    member.expiryMicros = 1_000_000;
    member.commitRequest(SENDER, createUpdate("a"), createUpdate("b"), MULTICAST);
    member.commitTimeout();
    member.commitRecord(member.computeResult());

    commitColdStart(2000);
    member.decideAllRounds();

    assertThat(member.listOutcomes().subList(1, 3)).allMatch(text -> text.contains("expired"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartWithoutAReplayExpiresAnExtensionsFirstCall(boolean isColdStart) {
    member.setDirectPart(
        new StateMachine() {
          @Override
          public byte[] applyUpdate(Message message, Transaction transaction) {
            throw new DeferredCallException();
          }

          @Override
          public byte[] answerQuery(Message message, StateReader state) {
            throw new DeferredCallException();
          }
        });
    member.executor.setMayEndReplay(false);
    commitUpdate(SENDER, "a", 3_000_000);
    commitUpdate(OTHER, "b", 3_000_000);

    member.nowMicros = 20_000_000;
    member.epochMicros = isColdStart ? member.nowMicros : 0;
    member.commitView(0, GroupLimits.DEFAULT);
    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("EXPIRED", "EXPIRED");
  }

  @Test
  void expiresQueuedRequestOfAnEpochThatARollbackHasWithdrawn() {
    member.epochMicros = 1;
    commitUpdate(SENDER, "a", 60_000_000);
    member.epochMicros = 0;
    commitUpdate(SENDER, "b", 60_000_000);
    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("EXPIRED", "b");
  }

  /** The log of a direct version has no records, and a replay ends with a view of no members. */
  @Test
  void replayLosesNoConfirmedWriteToAThrottleOrAnExpiry() {
    commitUpdate(SENDER, "a", 5000);
    commitUpdate(SENDER, "b", 1000);
    commitUpdate(SENDER, "c", 999);
    commitUpdate(OTHER, "d", 5000);
    member.nowMicros = 600_000_000;
    member.commitView(0, GroupLimits.DEFAULT);

    byte[] body = ClientIds.write(new Encoder(8), SENDER).toBytes();
    member.commitRecord(member.createRecord(RecordHeader.Kind.THROTTLE, body));
    member.restoreFromCheckpoint();
    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("a", "ab", "EXPIRED", "bd");
  }

  @Test
  void replayKeepsTheWritesBeforeAColdStartAndExpiresTheirEvents() {
    commitUpdate(SENDER, "a", 5000);
    commitColdStart(2000);
    member.restoreFromCheckpoint();

    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("a");
    StreamKey stream = StreamKey.resolve(StreamId.ROLE, OTHER);
    Event event = member.executor.getStreams().readEvents(stream, 1).get(0);
    assertThat(event.expiryMicros()).isLessThan(event.timestampMicros());
  }

  @Test
  void replayKeepsTheWritesOfAKeyThatWasReplacedLater() {
    commitUpdate(SENDER, "a", 5000);
    member.replaceKeys();
    commitUpdate(SENDER, "b", 5000);
    member.commitView(0, GroupLimits.DEFAULT);

    member.decideAllRounds();

    assertThat(member.listOutcomes()).containsExactly("a", "ab");
  }

  private void decideFirstCall() {
    commitUpdate(SENDER, "0", Transaction.NO_EXPIRY);
    member.decideAllRounds();
    member.replies.clear();
  }

  private void commitColdStart(long epochMicros) {
    member.nowMicros = epochMicros;
    member.epochMicros = epochMicros;
    member.commitView(0, GroupLimits.DEFAULT);
  }

  private void commitUpdate(ClientId client, String payload, long expiryMicros) {
    member.expiryMicros = expiryMicros;
    member.commitRequest(client, createUpdate(payload));
  }

  private static Operation createUpdate(String payload) {
    return new Operation(Operation.Kind.UPDATE, payload.getBytes(StandardCharsets.US_ASCII));
  }
}
