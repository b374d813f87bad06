package io.gridcast.replica.rounds;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.InMemoryStateStore;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.verified.DecisionListener;
import io.gridcast.replica.execution.verified.Round;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.replica.execution.verified.WorkerSession;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An executor, with a worker that runs in the test's thread and a log that the test writes. */
final class VerifiedMember
    implements ApplyListener, DecisionListener, Speculation.Listener, Applications {
  final InMemoryStateStore store = new InMemoryStateStore();
  final List<ReplicaFrame.Reply> replies = new ArrayList<>();
  Executor executor;
  long nowMicros = 1000;
  long epochMicros;
  long expiryMicros = Transaction.NO_EXPIRY;
  int workerMessageCount;
  private StateMachine directPart;

  private final StateMachine application;
  private final Map<ClientId, Long> sequences = new HashMap<>();
  private final ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();
  private Speculation speculation;
  private long generation = 1;
  private final ShardLogState shard = new ShardLogState(0, 1);
  private View view = View.INITIAL;

  VerifiedMember(StateMachine application) {
    this.application = application;
    startFrom(0);
  }

  void setDirectPart(StateMachine part) {
    directPart = part;
    executor.setExtendedApplication(part);
  }

  /** Continues as a successor would: from a checkpoint, with a new worker. */
  void restoreFromCheckpoint() {
    executor.sealCheckpoint();
    startFrom(executor.getAppliedIndex());
  }

  /** Gives every client a credential of the next generation. */
  void replaceKeys() {
    generation++;
    sequences.clear();
  }

  Round getRound() {
    return executor.getRounds().findOpenRound();
  }

  /** Commits {@code entry} without a session, so that it applies ahead of the queue. */
  void commitRosterUpdate(ClientId administrator, RosterEntry entry) {
    commitRequest(administrator, generation, 0, entry.toOperation());
  }

  SignedRequest commitRequest(ClientId client, Operation... operations) {
    return commitRequest(client, generation, sequences.merge(client, 1L, Long::sum), operations);
  }

  SignedRequest commitRequest(
      ClientId client, long keyGeneration, long sequence, Operation... operations) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, client, keyGeneration, VerificationKey.NONE, signature),
            1,
            sequence,
            expiryMicros,
            epochMicros,
            false,
            List.of(operations));
    byte[] body = request.encode();
    SignedRequest signed = new SignedRequest(request, body, Digest.compute(body), signature);
    executor.applyEntry(createEntry(), List.of(signed), this);
    return signed;
  }

  /** Commits a view that names a joiner with {@code limits} in {@code slot}. */
  void commitView(int slot, GroupLimits limits) {
    long index = executor.getAppliedIndex() + 1;
    view = view.replaceSlot(slot, new Member(Member.State.JOINING, slot + 1, VerificationKey.NONE));
    shard.addEntry(
        new LogEntry.ViewCommitted(
            shard.getLastIndex() + 1, nowMicros, epochMicros, view, limits.toBits()));
    executor.setLimits(shard.getLimits());
    executor.applyEntry(
        new LogEntry.ViewCommitted(index, nowMicros, epochMicros, view, limits.toBits()),
        List.of(),
        this);
  }

  void commitRecord(MemberRecord record) {
    executor.applyRecord(createEntry(), record, this);
  }

  MemberRecord createRecord(RecordHeader.Kind kind, byte[] body) {
    return MemberRecord.create(0, kind, getRound().index(), body);
  }

  void commitTimerRecord() {
    executor.applyTimerRecord(createEntry(), executor.getTimerSubject(), this);
  }

  void commitTimeout() {
    commitRecord(createRecord(RecordHeader.Kind.TIMEOUT, new byte[0]));
  }

  MemberRecord computeResult() {
    Round round = getRound();
    speculation.setGeneration(executor.getRounds().getGeneration());
    while (speculation.findResult(round) == null) {
      speculation.startRun(round);
      workerTasks.remove().run();
    }
    return createRecord(
        RecordHeader.Kind.RESULT, round.encodeResult(speculation.findResult(round)));
  }

  void decideAllRounds() {
    while (getRound() != null) {
      commitRecord(computeResult());
    }
  }

  /** Returns each outcome so far as text, and the status of each reply that has none. */
  List<String> listOutcomes() {
    List<String> outcomes = new ArrayList<>();
    for (ReplicaFrame.Reply reply : replies) {
      if (reply.outcomes().isEmpty()) {
        outcomes.add(reply.status().name());
      }
      for (Outcome outcome : reply.outcomes()) {
        outcomes.add(new String(outcome.value(), StandardCharsets.ISO_8859_1));
      }
    }
    return outcomes;
  }

  @Override
  public StateMachine findDirectApplication(int group, Digest version) {
    return null;
  }

  @Override
  public Worker startWorker(int group, Digest version, Worker.Listener listener) {
    WorkerSession.Channel channel =
        new WorkerSession.Channel() {
          private byte[] answer;

          @Override
          public void send(byte[] message) {
            workerMessageCount++;
            answer = listener.onMessage(message);
          }

          @Override
          public byte[] receive() {
            return answer;
          }
        };
    WorkerSession session = new WorkerSession(application, () -> false, channel, () -> 0);
    workerTasks.add(session::reportLoaded);
    return new Worker() {
      @Override
      public void send(byte[] message) {
        workerTasks.add(() -> session.handleMessage(message));
      }

      @Override
      public void close() {
        throw new AssertionError("the worker was replaced");
      }
    };
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {
    replies.add((ReplicaFrame.Reply) Decoder.decode(reply, ReplicaFrame::readFrom));
  }

  @Override
  public void onResultApplied(Round round, List<byte[]> encodedEffects) {
    speculation.handleDecision(encodedEffects);
  }

  @Override
  public void onSenderThrottled(ClientId sender, long exemptNumber) {
    speculation.discardFromRefusedCall(sender, exemptNumber);
  }

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {}

  @Override
  public void onCallTimedOut(Call call) {}

  @Override
  public void onWorkMeasured(ClientId sender, long workNanos) {}

  @Override
  public void onCallFailed(Call call, String cause) {}

  private void startFrom(long index) {
    executor = new Executor(store, null, 0);
    if (directPart != null) {
      executor.setExtendedApplication(directPart);
    }
    executor.resumeFrom(index, shard.getEpochMicros(), shard.getLimits());
    executor.getRounds().addListener(this);
    RunningClock clock = new RunningClock(nanos -> {}, 0);
    WorkerSupervisor supervisor = new WorkerSupervisor(this, 0, clock);
    speculation = new Speculation(supervisor, executor.getRowServer(), clock, this);
    supervisor.setVersion(Digest.ZERO);
    supervisor.maintainWorker();
    workerTasks.remove().run();
  }

  private LogEntry.BatchCommitted createEntry() {
    return new LogEntry.BatchCommitted(executor.getAppliedIndex() + 1, nowMicros, Digest.ZERO);
  }
}
