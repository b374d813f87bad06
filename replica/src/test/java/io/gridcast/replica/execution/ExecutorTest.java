package io.gridcast.replica.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.ReplicaFrame.Reply;
import io.gridcast.protocol.ReplicaFrame.Status;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.replica.execution.session.ClientRecord;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.stream.Outbox;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExecutorTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(1);
  private static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);
  private static final byte[] KEY = {1};

  private final InMemoryStateStore store = new InMemoryStateStore();
  private BiConsumer<Message, Transaction> afterIncrement = (message, transaction) -> {};
  private final StateMachine counter =
      new StateMachine() {
        @Override
        public byte[] applyUpdate(Message message, Transaction transaction) {
          byte[] value = {(byte) (answerQuery(message, transaction)[0] + 1)};
          transaction.put(KEY, value);
          afterIncrement.accept(message, transaction);
          return value;
        }

        @Override
        public byte[] answerQuery(Message message, StateReader state) {
          try {
            return Objects.requireNonNullElse(state.get(KEY), new byte[1]);
          } catch (RuntimeException e) {
            return new byte[1];
          }
        }
      };
  private Executor executor = new Executor(store, counter, 0);
  private long generation = 1;
  private long nowMicros = 1000;
  private long requestEpochMicros;

  @Test
  void appliesEachRequestOnceAndInSessionOrder() {
    SignedRequest first = createUpdate(1, 1);
    SignedRequest second = createUpdate(1, 2);
    assertThat(commit(second)).isEmpty();
    assertThat(commit(first, first, second))
        .extracting(reply -> reply.outcomes().get(0).value()[0])
        .containsExactly((byte) 1, (byte) 2);
    assertThat(commit(first, second)).isEmpty();
  }

  @Test
  void holdsAnEarlyRequestUntilItsPredecessorAppliesOrACheckpointIsTaken() {
    assertThat(commit(createUpdate(1, 3), createUpdate(1, 2), createUpdate(2, 2))).isEmpty();
    assertThat(commit(createUpdate(1, 1))).extracting(Reply::logIndex).containsExactly(2L, 2L, 2L);
    executor.sealCheckpoint();
    assertThat(commit(createUpdate(2, 1))).hasSize(1);
  }

  @Test
  void keepsTheFirstReplyAcrossARestore() {
    SignedRequest request = createUpdate(1, 1);
    Reply reply = commit(request).get(0);
    executor.sealCheckpoint();

    executor = new Executor(store, counter, 0);
    executor.resumeFrom(1, 0, GroupLimits.DEFAULT);

    assertThat(commit(request)).isEmpty();
    assertThat(executor.getSessions().findReply(request)).isEqualTo(reply.encode());
  }

  @Test
  void answersARetryBeforeAndAfterLaterRepliesReachTheStore() {
    SignedRequest first = createUpdate(1, 1);
    SignedRequest second = createUpdate(1, 2);
    byte[] firstReply = commit(first).get(0).encode();
    executor.sealCheckpoint();
    byte[] secondReply = commit(second).get(0).encode();

    assertThat(executor.getSessions().findReply(first)).isEqualTo(firstReply);
    assertThat(executor.getSessions().findReply(second)).isEqualTo(secondReply);
  }

  @Test
  void keepsOnlyTheRepliesThatTheClientMayLack() {
    List<SignedRequest> requests = new ArrayList<>();
    for (int sequence = 1; sequence <= 40; sequence++) {
      Request plain = createUpdate(1, sequence).request();
      Request request =
          new Request(
              plain.credential(),
              1,
              sequence,
              plain.expiryMicros(),
              plain.epochMicros(),
              false,
              sequence < 40 ? Math.min(sequence, Limits.SESSION_WINDOW) : 3,
              plain.operations());
      requests.add(
          new SignedRequest(
              request,
              request.encode(),
              Digest.compute(request.encode()),
              new byte[Signer.SIGNATURE_BYTES]));
      commit(requests.get(sequence - 1));
      if (sequence == 39) {
        executor.sealCheckpoint();
        assertThat(listAnsweredSequences(requests)).hasSize(Limits.SESSION_WINDOW).startsWith(24L);
      }
    }
    assertThat(listAnsweredSequences(requests)).containsExactly(38L, 39L, 40L);

    executor.sealCheckpoint();
    executor = new Executor(store, counter, 0);
    executor.resumeFrom(40, 0, GroupLimits.DEFAULT);

    assertThat(listAnsweredSequences(requests)).containsExactly(38L, 39L, 40L);
    ClientRecord.Session session =
        Decoder.decode(store.get(StateKeys.getClientKey(CLIENT)), ClientRecord::readFrom)
            .sessions
            .get(0);
    assertThat(IntStream.range(0, Limits.SESSION_WINDOW))
        .filteredOn(index -> store.get(StateKeys.getReplyKey(CLIENT, session, index)) != null)
        .hasSize(3);
  }

  private List<Long> listAnsweredSequences(List<SignedRequest> requests) {
    return requests.stream()
        .filter(signed -> executor.getSessions().findReply(signed) != null)
        .map(signed -> signed.request().sequence())
        .toList();
  }

  @Test
  void keepsTheOpenPageOfAStreamAcrossARestore() {
    commit(createRequest(CLIENT, 1, 1, Operation.Kind.MULTICAST, new byte[] {1}));
    executor.sealCheckpoint();
    executor = new Executor(store, counter, 0);
    executor.resumeFrom(1, 0, GroupLimits.DEFAULT);
    commit(createRequest(CLIENT, 1, 2, Operation.Kind.MULTICAST, new byte[] {2}));

    for (int sequence = 1; sequence <= 2; sequence++) {
      assertThat(executor.getStreams().readEvents(StreamKey.GROUP, sequence).get(0).payload())
          .containsExactly(sequence);
    }
  }

  @Test
  void ignoresASecondBodyForOneSequenceNumber() {
    commit(createUpdate(1, 1));
    SignedRequest other = createRequest(CLIENT, 1, 1, Operation.Kind.UPDATE, new byte[] {9});
    assertThat(commit(other)).isEmpty();
    assertThat(executor.getSessions().findReply(other)).isNull();
  }

  @Test
  void consumesTheSequenceNumberOfAnExpiredRequest() {
    SignedRequest request = createUpdate(1, 1);
    nowMicros += 1_000_001;
    assertThat(commit(request).get(0).status()).isEqualTo(Status.EXPIRED);
    assertThat(commit(createUpdate(1, 2)).get(0).outcomes().get(0).value()).containsExactly(1);
  }

  @Test
  void expiresRequestOfAnEarlierEpoch() {
    SignedRequest request = createUpdate(1, 1);
    applyEntry(new LogEntry.ViewCommitted(1, nowMicros, nowMicros, View.INITIAL, 0));

    assertThat(commit(request).get(0).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void expiresRequestOfAnEpochThatARollbackHasWithdrawn() {
    applyEntry(new LogEntry.ViewCommitted(1, nowMicros, nowMicros, View.INITIAL, 0));
    requestEpochMicros = nowMicros + 1;
    nowMicros += 2;

    assertThat(commit(createUpdate(1, 1)).get(0).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void appliesOnlyRequestsOfTheEpochThatAMovedGroupHasKept() {
    GroupOrigin origin = GroupOrigin.INITIAL.enterShard(List.of(), new Fork(0, 900), 0, 0, 100);
    store.put(StateKeys.ORIGIN, origin.withOwnEpoch().encode());
    executor.resumeFrom(0, 500, GroupLimits.DEFAULT);

    requestEpochMicros = 500;
    assertThat(commit(createUpdate(1, 1)).get(0).status()).isEqualTo(Status.EXPIRED);
    requestEpochMicros = 100;
    assertThat(commit(createUpdate(1, 2)).get(0).status()).isEqualTo(Status.APPLIED);
  }

  @Test
  void expiresRequestOfAWithdrawnEpochAfterAMove() {
    assertWithdrawnEpochExpires(
        GroupOrigin.INITIAL.enterShard(List.of(), new Fork(0, 900), 0, 0, 500));
  }

  @Test
  void expiresRequestOfAWithdrawnEpochAfterAMoveIntoAShardOfAnotherEpoch() {
    assertWithdrawnEpochExpires(
        GroupOrigin.INITIAL.enterShard(List.of(), new Fork(0, 900), 0, 0, 100).withOwnEpoch());
  }

  private void assertWithdrawnEpochExpires(GroupOrigin origin) {
    store.put(StateKeys.ORIGIN, origin.encode());
    executor.resumeFrom(0, 500, GroupLimits.DEFAULT);
    requestEpochMicros = 700;

    assertThat(commit(createUpdate(1, 1)).get(0).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void neverReopensAnEvictedSession() {
    for (int session = 1; session <= Limits.MAX_SESSIONS_PER_CLIENT; session++) {
      commit(createUpdate(session, 1));
    }
    commit(createUpdate(1, 2));
    commit(createUpdate(100, 1));
    Reply replayed = findRefusal(createUpdate(2, 1));
    assertThat(replayed.status()).isEqualTo(Status.SESSION_EVICTED);
    assertThat(replayed.outcomes().get(0).value())
        .isEqualTo(new Encoder(16).putLong(2).putLong(2).toBytes());
    assertThat(commit(createUpdate(1, 3)).get(0).status()).isEqualTo(Status.APPLIED);
  }

  @Test
  void keepsAFloorAndSessionsForEachGeneration() {
    for (int offset = 0; offset <= Limits.MAX_SESSIONS_PER_CLIENT; offset++) {
      commit(createUpdate((1L << 62) - offset, 1));
    }
    assertThat(findRefusal(createUpdate(7, 1)).status()).isEqualTo(Status.SESSION_EVICTED);
    generation = 2;
    assertThat(commit(createUpdate(7, 1)).get(0).status()).isEqualTo(Status.APPLIED);
    assertThat(commit(createUpdate((1L << 62) - Limits.MAX_SESSIONS_PER_CLIENT, 1)).get(0).status())
        .isEqualTo(Status.APPLIED);
    executor.sealCheckpoint();
    Sessions restored = new Sessions(store);
    assertThat(restored.getSequenceStatus(createUpdate(7, 1).request()))
        .isEqualTo(Sessions.SequenceStatus.CONSUMED);
    assertThat(restored.getSequenceStatus(createUpdate(8, 1).request()))
        .isEqualTo(Sessions.SequenceStatus.NEXT);
    generation = 1;
    assertThat(restored.getSequenceStatus(createUpdate(7, 1).request()))
        .isEqualTo(Sessions.SequenceStatus.EVICTED);
  }

  @Test
  void discardsTheEffectsOfAFailedUpdate() {
    afterIncrement =
        (message, transaction) -> {
          transaction.sendEvent(CLIENT, KEY, Transaction.NO_EXPIRY);
          throw new AssertionError("differs between replicas");
        };
    Outcome failure = commit(createUpdate(1, 1)).get(0).outcomes().get(0);
    assertThat(failure.succeeded()).isFalse();
    assertThat(new String(failure.value(), UTF_8))
        .isEqualTo("the application threw java.lang.AssertionError");
    assertThat(getExtent(StreamId.OUTBOX).nextSequence()).isEqualTo(1);
    assertThat(getExtent(StreamId.GROUP).nextSequence()).isEqualTo(1);
    afterIncrement = (message, transaction) -> {};
    assertThat(commit(createUpdate(1, 2)).get(0).outcomes().get(0).value()).containsExactly(1);
  }

  @Test
  void endsOnAStackOverflowInsteadOfReplying() {
    afterIncrement =
        (message, transaction) -> {
          throw new StackOverflowError();
        };
    assertThatThrownBy(() -> commit(createUpdate(1, 1))).isInstanceOf(StackOverflowError.class);
  }

  @Test
  void endsOnDamagedStateEvenIfTheApplicationCatchesIt() {
    store.isDamaged = true;
    assertThatThrownBy(() -> commit(createUpdate(1, 1))).isInstanceOf(DamagedStateException.class);
  }

  @Test
  void refusesEventsForAFullOutboxUntilTheyAreAcknowledgedOrExpired() {
    List<Boolean> results = new ArrayList<>();
    afterIncrement =
        (message, transaction) ->
            results.add(transaction.sendEvent(CLIENT, KEY, message.timestampMicros() + 500));
    int sequence = 1;
    while (sequence <= Outbox.MAX_EVENTS + 1) {
      commit(createUpdate(1, sequence++));
    }
    assertThat(results.indexOf(false)).isEqualTo(Outbox.MAX_EVENTS);
    results.clear();
    commit(
        createRequest(
            CLIENT,
            1,
            sequence++,
            Operation.Kind.ACKNOWLEDGE,
            new Encoder(8).putLong(1).toBytes()));
    commit(createUpdate(1, sequence++), createUpdate(1, sequence++));
    nowMicros += 501;
    commit(createUpdate(1, sequence));
    assertThat(results).containsExactly(true, false, true);
    assertThat(getExtent(StreamId.OUTBOX)).isEqualTo(new Streams.Extent(258, 259));
  }

  @Test
  void readsTheGroupStreamFromTheMiddleOfAPage() {
    for (int batch = 0; batch < 3; batch++) {
      SignedRequest[] requests = new SignedRequest[100];
      for (int index = 0; index < requests.length; index++) {
        requests[index] =
            createRequest(
                CLIENT, 1, 100L * batch + index + 1, Operation.Kind.MULTICAST, new byte[200]);
      }
      commit(requests);
    }
    List<Long> sequences = new ArrayList<>();
    while (sequences.size() < 270) {
      executor
          .getStreams()
          .readEvents(StreamKey.GROUP, 31L + sequences.size())
          .forEach(event -> sequences.add(event.sequence()));
    }
    assertThat(sequences)
        .isSorted()
        .doesNotHaveDuplicates()
        .hasSize(270)
        .startsWith(31L)
        .endsWith(300L);
  }

  @Test
  void letsOnlyAnAdministratorRevoke() {
    byte[] payload = ClientIds.write(new Encoder(16), CLIENT).putLong(2).toBytes();
    assertThat(
            commit(createRequest(CLIENT, 1, 1, Operation.Kind.REVOKE, payload))
                .get(0)
                .outcomes()
                .get(0)
                .succeeded())
        .isFalse();
    assertThat(commit(createUpdate(1, 2)).get(0).status()).isEqualTo(Status.APPLIED);
    commit(createRequest(ADMINISTRATOR, 1, 1, Operation.Kind.REVOKE, payload));
    assertThat(findRefusal(createUpdate(1, 3)).status()).isEqualTo(Status.REVOKED);
    assertThat(executor.getSessions().isRevoked(createUpdate(1, 1).request().credential()))
        .isTrue();
  }

  @Test
  void doesNotReportAnAppliedRequestAsRevoked() {
    SignedRequest request = createUpdate(1, 1);
    assertThat(commit(request).get(0).status()).isEqualTo(Status.APPLIED);
    for (int session = 2; session <= 1 + Limits.MAX_SESSIONS_PER_CLIENT; session++) {
      commit(createUpdate(session, 1));
    }
    commit(createRosterUpdate(ADMINISTRATOR, new RosterEntry(CLIENT, 2, false)));
    assertThat(findRefusal(request).status()).isEqualTo(Status.SESSION_EVICTED);
    assertThat(findRefusal(createUpdate(1000, 1)).status()).isEqualTo(Status.REVOKED);
  }

  @Test
  void ignoresRosterUpdateThatIsObsoleteOrNotAnAdministrators() {
    RosterEntry revocation = new RosterEntry(CLIENT, 2, false);
    assertThat(commit(createRosterUpdate(ClientId.ofConsole(0), revocation))).isEmpty();
    assertThat(commit(createRosterUpdate(ADMINISTRATOR, revocation))).hasSize(1);
    assertThat(commit(createRosterUpdate(ADMINISTRATOR, new RosterEntry(CLIENT, 1, true))))
        .isEmpty();
    commit(createRosterUpdate(ADMINISTRATOR, new RosterEntry(ADMINISTRATOR, 2, false)));
    assertThat(commit(createRosterUpdate(ADMINISTRATOR, new RosterEntry(CLIENT, 3, true))))
        .isEmpty();
    assertThat(new Roster(store).getEnrollment(CLIENT)).isEqualTo(Enrollment.REVOKED);
  }

  @Test
  void revokesEarlierGenerationAtFirstRequestOfLaterOne() {
    SignedRequest earlier = createUpdate(1, 1);
    generation = 2;
    commit(createUpdate(2, 1));
    assertThat(findRefusal(earlier).status()).isEqualTo(Status.REVOKED);
  }

  @Test
  void rejectsEventForClientOutsideTheRosterUntilItsFirstRequest() {
    ClientId recipient = ClientId.ofSubstation(2);
    afterIncrement =
        (message, transaction) -> transaction.sendEvent(recipient, KEY, Transaction.NO_EXPIRY);
    commit(createRosterUpdate(ADMINISTRATOR, RosterEntry.AUTHORITY));
    assertThat(new String(commit(createUpdate(1, 1)).get(0).outcomes().get(0).value(), UTF_8))
        .startsWith("substation-2 is not provisioned");
    commit(createRequest(recipient, 1, 1, Operation.Kind.MULTICAST, KEY));
    assertThat(commit(createUpdate(1, 2)).get(0).outcomes().get(0).succeeded()).isTrue();
  }

  @Test
  void rejectsAcknowledgementPastTheEndOfTheOutbox() {
    afterIncrement =
        (message, transaction) -> transaction.sendEvent(CLIENT, KEY, Transaction.NO_EXPIRY);
    commit(createUpdate(1, 1));
    Reply reply =
        commit(
                createRequest(
                    CLIENT, 1, 2, Operation.Kind.ACKNOWLEDGE, new Encoder(8).putLong(2).toBytes()))
            .get(0);
    assertThat(reply.outcomes().get(0).succeeded()).isFalse();
    assertThat(getExtent(StreamId.OUTBOX).firstSequence()).isEqualTo(1);
  }

  @Test
  void answersAMalformedBuiltInOperationWithAnError() {
    Outcome outcome =
        commit(createRequest(CLIENT, 1, 1, Operation.Kind.ACKNOWLEDGE, new byte[3]))
            .get(0)
            .outcomes()
            .get(0);
    assertThat(new String(outcome.value(), UTF_8)).startsWith("malformed payload");
  }

  @Test
  void scansATransactionsOwnWritesOverTheStoredOnes() {
    afterIncrement =
        (message, transaction) ->
            List.of(2, 3, 5).forEach(key -> transaction.put(new byte[] {key.byteValue()}, KEY));
    commit(createUpdate(1, 1));
    List<Integer> keys = new ArrayList<>();
    afterIncrement =
        (message, transaction) -> {
          transaction.delete(new byte[] {2});
          transaction.put(new byte[] {4}, KEY);
          transaction
              .scan(new byte[] {2}, new byte[] {9}, 2)
              .forEach(entry -> keys.add((int) entry.getKey()[0]));
        };
    commit(createUpdate(1, 2));
    assertThat(keys).containsExactly(3, 4);
  }

  private Streams.Extent getExtent(StreamId stream) {
    return executor.getStreams().getExtent(StreamKey.resolve(stream, CLIENT));
  }

  private SignedRequest createRosterUpdate(ClientId sender, RosterEntry entry) {
    Identity signer = Identity.generate();
    Credential credential = Credential.issue(signer, 0, sender, generation, signer.getKey());
    return RosterUpdate.signEntries(List.of(entry), credential, signer).get(0).getSignedRequest();
  }

  private SignedRequest createUpdate(long session, long sequence) {
    return createRequest(CLIENT, session, sequence, Operation.Kind.UPDATE, new byte[0]);
  }

  private SignedRequest createRequest(
      ClientId client, long session, long sequence, Operation.Kind kind, byte[] payload) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, client, generation, VerificationKey.NONE, signature),
            session,
            sequence,
            nowMicros + 1_000_000,
            requestEpochMicros,
            false,
            List.of(new Operation(kind, payload)));
    return new SignedRequest(
        request, request.encode(), Digest.compute(request.encode()), signature);
  }

  private Reply findRefusal(SignedRequest request) {
    assertThat(commit(request)).isEmpty();
    return (Reply)
        Decoder.decode(executor.getSessions().findReply(request), ReplicaFrame::readFrom);
  }

  private List<Reply> commit(SignedRequest... requests) {
    long index = executor.getAppliedIndex() + 1;
    return applyEntry(new LogEntry.BatchCommitted(index, nowMicros, Digest.ZERO), requests);
  }

  private List<Reply> applyEntry(LogEntry entry, SignedRequest... requests) {
    List<Reply> replies = new ArrayList<>();
    executor.applyEntry(
        entry,
        List.of(requests),
        new ApplyListener() {
          @Override
          public void onReply(SignedRequest request, byte[] reply) {
            replies.add((Reply) Decoder.decode(reply, ReplicaFrame::readFrom));
          }

          @Override
          public void onStreamChanged(StreamKey stream) {}

          @Override
          public void onWorkCharged(ClientId sender, long workNanos) {}
        });
    return replies;
  }
}
