package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.snapshot.StateImporter;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an executor does because other groups share its log and its thread. */
class GroupInShardTest {
  private static final ClientId CLIENT = ClientId.ofSubstation(1);

  private final ExecutorFixture fixture = new ExecutorFixture();

  @Test
  void entryThatYieldsAfterEachOperationGivesTheSameRepliesAndState() {
    ExecutorFixture yielding = new ExecutorFixture();
    yielding.yieldsAlways = true;

    assertThat(commitOutOfOrder(yielding))
        .hasSize(2)
        .containsExactlyElementsOf(commitOutOfOrder(fixture));
    assertThat(yielding.yieldCount).isEqualTo(6);
    assertThat(yielding.chargedNanos).isNotEmpty().isEqualTo(fixture.chargedNanos);
    assertThat(yielding.store.entries.values())
        .containsExactlyElementsOf(fixture.store.entries.values());
  }

  @Test
  void queueOfAVerifiedVersionYieldsAfterEachOutboxScan() {
    ExecutorFixture yielding = new ExecutorFixture();
    yielding.yieldsAlways = true;

    assertThat(commitOutboxScans(yielding)).isEqualTo(commitOutboxScans(fixture));
    assertThat(yielding.yieldCount).isEqualTo(5);
    assertThat(yielding.store.entries.values())
        .containsExactlyElementsOf(fixture.store.entries.values());
    assertThat(yielding.executor.getRounds().getGeneration())
        .isGreaterThan(fixture.executor.getRounds().getGeneration());
  }

  @Test
  void checkpointWithoutAnEntrySinceTheLastOneWritesNothing() {
    fixture.commitUpdate(CLIENT, (message, transaction) -> {});
    fixture.executor.sealCheckpoint();
    fixture.store.entries.clear();

    fixture.executor.sealCheckpoint();

    assertThat(fixture.store.entries).isEmpty();
  }

  @Test
  void applicationRepliesAndEventsHaveThePositionsOfTheGroup() {
    new StateImporter(fixture.store)
        .writeOrigin(GroupOrigin.INITIAL.enterShard(List.of(), new Fork(500, 900), 0, 40, 900));
    fixture.restoreFromCheckpoint();
    List<Message> messages = new ArrayList<>();
    fixture.updateHandler = (message, transaction) -> messages.add(message);

    fixture.declareLimits(GroupLimits.DEFAULT, 0);
    List<ReplicaFrame.Reply> replies = fixture.commitRequests(List.of(createUpdate(fixture, 1)));

    List<Event> events = fixture.readStream(StreamKey.GROUP);
    assertThat(events).extracting(Event::logIndex).containsExactly(501L, 502L);
    assertThat(Decoder.decode(events.get(0).payload(), View::readFrom).number()).isEqualTo(41);
    assertThat(replies).extracting(ReplicaFrame.Reply::logIndex).containsExactly(502L);
    assertThat(messages).extracting(Message::logIndex).containsExactly(502L);
    assertThat(messages).extracting(Message::epochMicros).containsExactly(900L);
  }

  private static byte[] commitOutboxScans(ExecutorFixture target) {
    target.commitUpdate(
        CLIENT,
        (message, transaction) ->
            transaction.sendEvent(CLIENT, new byte[9], Transaction.NO_EXPIRY));
    target.executor.setDirectApplication(null);
    byte[] range = Acknowledgement.createCumulative(1).encode();
    SignedRequest scans = target.createRequest(CLIENT, 1, Operation.Kind.READ_CHECKSUMS, 5, range);
    ReplicaFrame.Reply reply = target.commitRequests(List.of(scans)).get(0);
    assertThat(reply.outcomes()).hasSize(5).allMatch(Outcome::succeeded);
    target.executor.sealCheckpoint();
    return reply.encode();
  }

  private static SignedRequest createUpdate(ExecutorFixture target, int operationCount) {
    return target.createRequest(CLIENT, 1, Operation.Kind.UPDATE, operationCount, new byte[0]);
  }

  private static List<byte[]> commitOutOfOrder(ExecutorFixture target) {
    byte[] key = {1};
    target.updateHandler =
        (message, transaction) -> {
          byte[] value = transaction.get(key);
          transaction.put(key, new byte[10_000 + (value == null ? 0 : value.length)]);
        };
    SignedRequest first = createUpdate(target, 3);
    List<ReplicaFrame.Reply> replies =
        target.commitRequests(List.of(createUpdate(target, 3), first));
    target.executor.sealCheckpoint();
    return replies.stream().map(ReplicaFrame.Reply::encode).toList();
  }
}
