package io.gridcast.replica.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.ExecutorFixture;
import io.gridcast.storage.TransferStore;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The group is reserved for a move, and so has no session that makes an old order a duplicate. */
class OpenTransfersTest {
  private static final long MOVE_ID = 2;
  private static final long RESERVED_MICROS = 60_000_000;
  private static final long LIFETIME_MICROS = 10_000_000;

  private final Executor executor = new ExecutorFixture().executor;
  private final Identity administrator = Identity.generate();
  private final OpenTransfers transfers =
      new OpenTransfers(
          executor,
          (TransferStore)
              Proxy.newProxyInstance(
                  TransferStore.class.getClassLoader(),
                  new Class<?>[] {TransferStore.class},
                  (proxy, method, arguments) -> null));

  @BeforeEach
  void reserveGroup() {
    executor.resumeFrom(0, 0, View.INITIAL, GroupLimits.DEFAULT, false);
    executor.applyAssignment(
        new LogEntry.BatchCommitted(1, RESERVED_MICROS, Digest.ZERO),
        new GroupAssignment(0, MOVE_ID, 0, 1, GroupAssignment.Phase.COPYING),
        1);
  }

  @Test
  void replayedOfferOfARestoreIsNeitherStagedNorHidesTheMove() {
    applyOffer(MOVE_ID, RESERVED_MICROS - 1);
    applyOffer(0, RESERVED_MICROS - 1);

    assertThat(transfers.findOffer().moveId()).isEqualTo(MOVE_ID);
  }

  @Test
  void takesOfferOfARestoreThatFollowsTheReservation() {
    applyOffer(0, RESERVED_MICROS + 1);

    assertThat(transfers.findOffer()).isNotNull();
  }

  private void applyOffer(long moveId, long issuedMicros) {
    GroupSnapshot snapshot =
        new GroupSnapshot(
            0,
            Digest.ZERO,
            1,
            1,
            new HistoryId(1),
            List.of(),
            VerificationKey.NONE,
            new StateSummary(Limits.STATE_VERSION, Digest.ZERO, 0));
    TransferOrder order = new TransferOrder(TransferOrder.Step.ADOPT, moveId + 1, snapshot, moveId);
    Credential credential =
        Credential.issue(
            administrator, 0, new ClientId(Role.ADMINISTRATOR, 0), 0, administrator.getKey());
    List<Operation> operations = List.of(new Operation(Operation.Kind.TRANSFER, order.encode()));
    List<Outcome> outcomes = List.of(new Outcome(true, new byte[0]));
    transfers.handleReply(
        new Request(credential, 1, 1, issuedMicros + LIFETIME_MICROS, 0, false, operations),
        new ReplicaFrame.Reply(
                1, 2, RESERVED_MICROS + 2, ReplicaFrame.Status.APPLIED, outcomes, List.of())
            .encode(),
        0);
  }
}
