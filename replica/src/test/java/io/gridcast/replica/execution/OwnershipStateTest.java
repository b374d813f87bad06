package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.TransferOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Placements and orders that commit late or twice cannot make a second shard serve a group. */
class OwnershipStateTest {
  private static final GroupAssignment OUTBOUND =
      new GroupAssignment(0, 2, 0, 1, GroupAssignment.Phase.COPYING);

  private final ExecutorFixture fixture = new ExecutorFixture();
  private final OwnershipState ownership = fixture.executor.getOwnership();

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

  private void sendOrder(Role role, TransferOrder.Step step, long moveId) {
    Identity signer = Identity.generate();
    Credential credential = Credential.issue(signer, 0, new ClientId(role, 0), 0, signer.getKey());
    Operation operation =
        new Operation(Operation.Kind.TRANSFER, new TransferOrder(step, 1, null, moveId).encode());
    ownership.followOrders(new Request(credential, 1, 1, 1, 0, false, List.of(operation)), 0, 0);
  }
}
