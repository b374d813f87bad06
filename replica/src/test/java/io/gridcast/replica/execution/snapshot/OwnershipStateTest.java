package io.gridcast.replica.execution.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.ExecutorFixture;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placements and orders that commit late or twice cannot make a second shard serve a group. */
class OwnershipStateTest {
  private static final GroupAssignment OUTBOUND =
      new GroupAssignment(0, 2, 0, 1, GroupAssignment.Phase.COPYING);

  private final ExecutorFixture fixture = new ExecutorFixture();
  private final List<Long> epochsMicros = new ArrayList<>();
  private final OwnershipState ownership = fixture.executor.getOwnership();
  private long orderEpochMicros;

  @Test
  void onlyAnAdministratorFreezesAndOnlyForTheAssignedMove() {
    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.FREEZE, 0);
    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.FREEZE, 2);
    ownership.followAssignment(OUTBOUND, 0, 0, 0);
    sendOrder(Role.CONSOLE, TransferOrder.Step.FREEZE, 2);
    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.RELEASE, 2);
    assertThat(ownership.isServing()).isTrue();

    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.FREEZE, 2);
    assertThat(ownership.getState()).isEqualTo(Ownership.State.FROZEN);
  }

  /** The group was frozen at time 500, and arrives at 1000. */
  @ParameterizedTest
  @CsvSource({"400, 400, 0", "600, 600, 600", "400, 1100, 1100"})
  void movedGroupIgnoresOnlyEpochsOfTheTargetBeforeItsFreeze(
      long arrivalEpochMicros, long laterEpochMicros, long expectedMicros) {
    Executor executor = fixture.executor;

    executor.resumeFrom(0, arrivalEpochMicros, GroupLimits.DEFAULT);
    LogEntry adoption = new LogEntry.BatchCommitted(1, 1000, Digest.ZERO);
    executor.applyAdoption(
        adoption,
        new GroupSnapshot(
            0,
            Digest.ZERO,
            7,
            900,
            new HistoryId(1),
            List.of(),
            VerificationKey.NONE,
            new StateSummary(0, Digest.ZERO, 0)),
        true,
        VerificationKey.NONE,
        () ->
            fixture.store.put(
                StateKeys.OWNERSHIP, new Ownership(Ownership.State.FROZEN, 2, 500, 0).encode()));
    executor.applyFirstView(adoption, fixture);
    fixture.nowMicros = 2000;
    executor.applyEntry(
        new LogEntry.ViewCommitted(2, 2000, laterEpochMicros, View.INITIAL, 0), List.of(), fixture);

    fixture.commitUpdate(
        ClientId.ofConsole(0), (message, transaction) -> epochsMicros.add(message.epochMicros()));

    assertThat(epochsMicros).containsExactly(expectedMicros);
  }

  @Test
  void orderOfAnEpochThatARollbackHasWithdrawnFreezesNothing() {
    ownership.followAssignment(OUTBOUND, 0, 0, 0);
    orderEpochMicros = 1;

    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.FREEZE, 2);

    assertThat(ownership.isServing()).isTrue();
  }

  @Test
  void noPlacementDeletesDataBeforeItsRelease() {
    GroupAssignment complete = OUTBOUND.advanceTo(GroupAssignment.Phase.COMPLETE);
    // As after a truncation, the source has lost its freeze.
    ownership.followAssignment(complete, 0, 0, 0);
    assertThat(ownership.getState()).isEqualTo(Ownership.State.FROZEN);
    assertThat(ownership.isDeletedBy(complete)).isFalse();

    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.RELEASE, 2);
    assertThat(ownership.isDeletedBy(OUTBOUND)).isFalse();
    assertThat(ownership.isDeletedBy(complete)).isTrue();
  }

  @Test
  void earlierAssignmentsDoNotReviveADepartedGroup() {
    ownership.followAssignment(OUTBOUND, 0, 0, 0);
    ownership.handleReplacedRows(Ownership.State.ABSENT);
    for (int source : List.of(0, 1)) {
      ownership.followAssignment(
          new GroupAssignment(0, 1, source, 0, GroupAssignment.Phase.COMPLETE), 0, 0, 0);
      assertThat(ownership.isAbsent()).isTrue();
    }
  }

  @Test
  void targetIgnoresTheSourcesOrders() {

    ownership.handleReplacedRows(Ownership.State.ABSENT);
    ownership.followAssignment(OUTBOUND, 1, 0, 0);
    ownership.handleReplacedRows(Ownership.State.SERVING);

    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.FREEZE, 2);
    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.RELEASE, 2);

    assertThat(ownership.getState()).isEqualTo(Ownership.State.SERVING);
  }

  @Test
  void frozenRowsSurviveTheReleaseOfAnotherShard() {
    ownership.followAssignment(OUTBOUND, 0, 0, 0);
    sendOrder(Role.ADMINISTRATOR, TransferOrder.Step.FREEZE, 2);

    sendOrder(Role.ADMINISTRATOR, TransferOrder.createRelease(2, 1));
    assertThat(ownership.getState()).isEqualTo(Ownership.State.FROZEN);

    sendOrder(Role.ADMINISTRATOR, TransferOrder.createRelease(2, 0));
    assertThat(ownership.getState()).isEqualTo(Ownership.State.RELEASED);
  }

  @Test
  void secondClaimOfAGroupReturnsTheFirst() {

    Operation claim = new RosterEntry(new ClientId(Role.ADMINISTRATOR, 9), 1, true).toOperation();

    List<Outcome> outcomes =
        fixture.commitOperations(
            new ClientId(Role.ADMINISTRATOR, 0), claim.kind(), 2, claim.payload());

    assertThat(outcomes).map(Outcome::value).containsExactly(new byte[0], claim.encode());
  }

  private void sendOrder(Role role, TransferOrder.Step step, long moveId) {
    sendOrder(role, new TransferOrder(step, 0, null, moveId));
  }

  private void sendOrder(Role role, TransferOrder order) {
    Identity signer = Identity.generate();
    Credential credential = Credential.issue(signer, 0, new ClientId(role, 0), 0, signer.getKey());
    Operation operation = new Operation(Operation.Kind.TRANSFER, order.encode());
    ownership.followOrders(
        new Request(credential, 1, 1, 1, orderEpochMicros, false, List.of(operation)), 0, 0);
  }
}
