package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.TagSet;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.List;

/** Group 1 of the grid application, on an executor with an in-memory store. */
final class GridGroup implements ApplyListener {
  static final int GROUP = 1;

  private final MemoryStateStore store = new MemoryStateStore();
  private final Executor executor = new Executor(store, new GridStateMachine(), GROUP);
  private final List<Outcome> outcomes = new ArrayList<>();
  private final long startMicros;

  GridGroup(long startMicros) {
    this.startMicros = startMicros;
  }

  /** Returns a group that a placement with its assignment founds at {@code startMicros}. */
  static GridGroup createAdded(long startMicros) {
    GridGroup group = new GridGroup(startMicros);
    group.executor.getAdoptionState().recordFounding(startMicros);
    return group;
  }

  SnapshotValidator.Rows getRows() {
    return (fromKey, toKey, action) ->
        store
            .scan(fromKey, toKey, Integer.MAX_VALUE)
            .forEach(row -> action.accept(row.getKey(), row.getValue()));
  }

  /** Returns the tag's number. */
  long setTag(int substation) {
    TagSet tag = new TagSet(substation, PointId.ofNumber(1), "crew", "");
    Operation operation = new Operation(Operation.Kind.UPDATE, tag.encode());
    return tag.decodeResult(commitOperation(ClientId.ofConsole(0), operation).value()).tagNumber();
  }

  /** Each operation has a session of its own, and must succeed. */
  Outcome commitOperation(ClientId sender, Operation operation) {
    long index = executor.getAppliedIndex() + 1;
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Credential credential = new Credential(GROUP, sender, 1, VerificationKey.NONE, signature);
    Request request =
        new Request(credential, index, 1, Transaction.NO_EXPIRY, 0, false, List.of(operation));
    byte[] body = request.encode();
    outcomes.clear();
    executor.applyEntry(
        new LogEntry.BatchCommitted(index, startMicros + 1000 * index, Digest.ZERO),
        List.of(new SignedRequest(request, body, Digest.compute(body), signature)),
        this);
    assertThat(outcomes).singleElement().matches(Outcome::succeeded);
    return outcomes.get(0);
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {
    outcomes.addAll(
        ((ReplicaFrame.Reply) Decoder.decode(reply, ReplicaFrame::readFrom)).outcomes());
  }

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {}
}
