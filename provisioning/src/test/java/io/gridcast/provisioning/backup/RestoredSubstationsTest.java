package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.StreamKey;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 1 of the backup has revoked substations 4 and 6, which have never sent a message. */
class RestoredSubstationsTest implements Executor.Listener {
  private static final int GROUP = 1;

  private final MemoryStateStore store = new MemoryStateStore();
  private final Executor executor = new Executor(store, new GridStateMachine(), GROUP);

  @BeforeEach
  void revokeSubstations() {
    for (int substation : List.of(4, 6)) {
      commitOperation(
          Provisioner.ADMINISTRATOR,
          new RosterEntry(ClientId.ofSubstation(substation), 2, false).toOperation());
    }
  }

  @Test
  void needsNoAssignmentOfARevokedSubstationWithoutData() throws IOException {
    readSnapshot().checkGroups();
  }

  @Test
  void needsTheAssignmentOfARevokedSubstationWithATag() {
    TagSet tag = new TagSet(4, PointId.ofNumber(1), "crew", "");
    commitOperation(ClientId.ofConsole(0), new Operation(Operation.Kind.UPDATE, tag.encode()));

    assertThatThrownBy(readSnapshot()::checkGroups)
        .hasMessageEndingWith("each of: --substation 4 --groups 1");
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {
    assertThat(((ReplicaFrame.Reply) Decoder.decode(reply, ReplicaFrame::readFrom)).outcomes())
        .singleElement()
        .matches(Outcome::succeeded);
  }

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {}

  private RestoredSubstations readSnapshot() {
    RestoredSubstations substations = new RestoredSubstations(2, List.of());
    substations.addSnapshot(
        GROUP,
        (fromKey, toKey, action) ->
            store
                .scan(fromKey, toKey, Integer.MAX_VALUE)
                .forEach(row -> action.accept(row.getKey(), row.getValue())));
    return substations;
  }

  /** Each operation has a session of its own. */
  private void commitOperation(ClientId sender, Operation operation) {
    long index = executor.getAppliedIndex() + 1;
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Credential credential = new Credential(GROUP, sender, 1, VerificationKey.NONE, signature);
    Request request =
        new Request(credential, index, 1, Transaction.NO_EXPIRY, 0, false, List.of(operation));
    byte[] body = request.encode();
    executor.applyEntry(
        new LogEntry.BatchCommitted(index, 1000 * index, Digest.ZERO),
        List.of(new SignedRequest(request, body, Digest.compute(body), signature)),
        this);
  }
}
