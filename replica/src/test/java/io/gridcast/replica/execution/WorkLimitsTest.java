package io.gridcast.replica.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Operation.Kind;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.ReplicaFrame.Reply;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.stream.StreamKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  private void writeMebibytes(Transaction transaction, int mib) {
    for (int row = 0; row < 8 * mib; row++) {
      transaction.put(new Encoder(4).putInt(nextRow++).toBytes(), new byte[128 << 10]);
    }
  }
}
