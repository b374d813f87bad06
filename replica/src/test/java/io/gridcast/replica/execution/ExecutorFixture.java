package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.ReplicaFrame.Reply;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** An executor on an in-memory store, with an application that the test scripts. */
public final class ExecutorFixture implements StateMachine, ApplyListener {
  public final InMemoryStateStore store = new InMemoryStateStore();
  final Map<ClientId, Long> chargedNanos = new HashMap<>();
  public Executor executor = new Executor(store, this, 0);
  public BiConsumer<Message, Transaction> updateHandler = (message, transaction) -> {};
  BiConsumer<DueTimer, Transaction> timerHandler = (timer, transaction) -> {};
  public Runnable urgentUpdateListener = () -> {};
  public long nowMicros = 1000;
  boolean yieldsAlways;
  int yieldCount;

  private final Map<List<Object>, Long> sequences = new HashMap<>();
  private final List<Reply> replies = new ArrayList<>();
  private ShardLogState shard = new ShardLogState(0, 1);
  private View view = View.INITIAL;

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    updateHandler.accept(message, transaction);
    return new byte[0];
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return new byte[65_536];
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    timerHandler.accept(timer, transaction);
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {
    replies.add((Reply) Decoder.decode(reply, ReplicaFrame::readFrom));
  }

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onUrgentUpdate() {
    urgentUpdateListener.run();
  }

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {
    chargedNanos.merge(sender, workNanos, Long::sum);
  }

  @Override
  public boolean shouldYield() {
    return yieldsAlways;
  }

  /** Returns the next request of {@code session}, with {@code count} equal operations. */
  SignedRequest createRequest(
      ClientId client, long session, Operation.Kind kind, int count, byte[] payload) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, client, 1, VerificationKey.NONE, signature),
            session,
            sequences.merge(List.of(client, session), 1L, Long::sum),
            Transaction.NO_EXPIRY,
            0,
            false,
            Collections.nCopies(count, new Operation(kind, payload)));
    byte[] body = request.encode();
    return new SignedRequest(request, body, Digest.compute(body), signature);
  }

  List<Reply> commitRequests(List<SignedRequest> requests) {
    long index = executor.getAppliedIndex() + 1;
    replies.clear();
    LogEntry entry = new LogEntry.BatchCommitted(index, nowMicros, Digest.ZERO);
    for (boolean isComplete = executor.applyEntry(entry, requests, this);
        !isComplete;
        yieldCount++) {
      isComplete = executor.continueEntry(this);
    }
    return List.copyOf(replies);
  }

  public List<Outcome> commitOperations(
      ClientId client, Operation.Kind kind, int count, byte[] payload) {
    return commitRequests(List.of(createRequest(client, 1, kind, count, payload)))
        .get(0)
        .outcomes();
  }

  public Outcome commitUpdate(ClientId client, BiConsumer<Message, Transaction> handler) {
    updateHandler = handler;
    nowMicros += 10_000;
    return commitOperations(client, Operation.Kind.UPDATE, 1, new byte[0]).get(0);
  }

  void commitTimerRecord(long subject, long timestampMicros) {
    LogEntry entry =
        new LogEntry.BatchCommitted(executor.getAppliedIndex() + 1, timestampMicros, Digest.ZERO);
    boolean isComplete = executor.applyTimerRecord(entry, subject, this);
    while (!isComplete) {
      isComplete = executor.continueEntry(this);
    }
  }

  /** Names a joiner with {@code limits} in each of {@code slots}. */
  public void declareLimits(GroupLimits limits, int... slots) {
    for (int slot : slots) {
      long index = executor.getAppliedIndex() + 1;
      view = view.replaceSlot(slot, new Member(Member.State.JOINING, index, VerificationKey.NONE));
      shard.addEntry(
          new LogEntry.ViewCommitted(
              shard.getLastIndex() + 1, nowMicros, 0, view, limits.toBits()));
      executor.setLimits(shard.getLimits());
      executor.applyEntry(
          new LogEntry.ViewCommitted(index, nowMicros, 0, view, limits.toBits()), List.of(), this);
    }
  }

  /** Continues as a successor would, from a checkpoint. */
  public void restoreFromCheckpoint() {
    long index = executor.getAppliedIndex();
    executor.sealCheckpoint();
    executor = new Executor(store, this, 0);
    byte[] metadata = shard.sealCheckpoint();
    shard = new ShardLogState(0, 1);
    shard.resumeFrom(index, metadata);
    executor.resumeFrom(index, 0, shard.getLimits());
  }

  public List<Event> readStream(StreamKey key) {
    List<Event> events = new ArrayList<>();
    Streams streams = executor.getStreams();
    long sequence = streams.getExtent(key).firstSequence();
    while (sequence < streams.getExtent(key).nextSequence()
        && events.addAll(streams.readEvents(key, sequence))) {
      sequence = events.get(events.size() - 1).sequence() + 1;
    }
    return events;
  }

  public long countStoredBytes() {
    executor.sealCheckpoint();
    return store.entries.entrySet().stream()
        .mapToLong(row -> row.getKey().length + row.getValue().length)
        .sum();
  }
}
