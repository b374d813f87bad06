package io.gridcast.testkit;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Commits entries to a replica's executor, with no other member and no clock. */
final class LocalLog implements ApplyListener {
  private final Executor executor;
  private final Map<ClientId, Long> sequences = new HashMap<>();
  private View view = View.INITIAL;
  private byte[] lastReply = new byte[0];

  LocalLog(StateMachine application) {
    executor = new Executor(new MemoryStateStore(), application, 0);
  }

  Outcome commitOperation(ClientId sender, Operation operation, long timeMicros) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, sender, 0, VerificationKey.NONE, signature),
            1,
            sequences.merge(sender, 1L, Long::sum),
            Transaction.NO_EXPIRY,
            0,
            false,
            List.of(operation));
    byte[] body = request.encode();
    SignedRequest signed = new SignedRequest(request, body, Digest.compute(body), signature);
    executor.applyEntry(createEntry(timeMicros), List.of(signed), this);
    return ((ReplicaFrame.Reply) Decoder.decode(lastReply, ReplicaFrame::readFrom))
        .outcomes()
        .get(0);
  }

  void commitView(int rebuiltSlot, long timeMicros) {
    long index = executor.getAppliedIndex() + 1;
    long incarnation = view.slots().get(rebuiltSlot).incarnation() + 1;
    view =
        view.replaceSlot(
            rebuiltSlot, new Member(Member.State.MEMBER, incarnation, VerificationKey.NONE));
    executor.applyEntry(
        new LogEntry.ViewCommitted(index, timeMicros, 0, view, GroupLimits.DEFAULT.toBits()),
        List.of(),
        this);
  }

  void commitTimerRecord(long timeMicros) {
    executor.applyTimerRecord(createEntry(timeMicros), executor.getTimerSubject(), this);
  }

  long getTimerDueMicros() {
    return executor.getTimerDueMicros();
  }

  List<Event> readEvents(StreamKey stream, long fromSequence) {
    Streams streams = executor.getStreams();
    List<Event> events = new ArrayList<>();
    for (long sequence = fromSequence; sequence < streams.getExtent(stream).nextSequence(); ) {
      if (!events.addAll(streams.readEvents(stream, sequence))) {
        break;
      }
      sequence = events.get(events.size() - 1).sequence() + 1;
    }
    return events;
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {
    lastReply = reply;
  }

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {}

  private LogEntry createEntry(long timeMicros) {
    return new LogEntry.BatchCommitted(executor.getAppliedIndex() + 1, timeMicros, Digest.ZERO);
  }
}
