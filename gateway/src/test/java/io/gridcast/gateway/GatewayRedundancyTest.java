package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two gateways with one identity carry out each command once, and report its true result. */
class GatewayRedundancyTest extends ScriptedGatewayFixture {
  @Test
  void standbyLeavesCommandsToActiveGateway() throws Exception {
    startActiveAndStandby();
    assertCommandsSucceedOnce();
    assertLeaseIsExclusive();
    assertThat(outstation.connectionCount).hasValue(1);
  }

  /** Both find the lease vacant, so only the group's exclusion separates them. */
  @Test
  void gatewayThatLosesRaceForLeaseStartsNoDataTransfer() throws Exception {
    CompletableFuture<Void> acquisitionGate = new CompletableFuture<>();
    new GatewayProcess(
        outstation.getPort(),
        process ->
            process.failingUpdates =
                update -> update instanceof GatewayLeaseUpdate && !acquisitionGate.isDone());
    waitUntilLogged("retrying");
    startActiveGateway();
    long leaseId = readLease().leaseId();
    acquisitionGate.complete(null);
    waitUntil(() -> countLogLines("standing by") > 0 || outstation.connectionCount.get() > 1);

    assertThat(outstation.connectionCount).hasValue(1);
    assertThat(readLease().leaseId()).isEqualTo(leaseId);
    assertCommandsSucceedOnce();
  }

  @Test
  void gatewayThatIsCutOffLeavesCommandsToOther() throws Exception {
    ScriptedOutstation secondPath = new ScriptedOutstation();
    new GatewayProcess(secondPath.getPort());
    waitUntilLogged("connected");
    long firstLeaseId = readLease().leaseId();
    assertThat(firstLeaseId).isPositive();
    secondPath.close();
    waitUntil(() -> logLines.stream().anyMatch(line -> line.startsWith("outstation ")));
    waitUntil(() -> readLease().leaseId() == 0); // An expiry would keep the identifier.
    startActiveGateway();
    long secondLeaseId = readLease().leaseId();
    assertThat(secondLeaseId).isNotIn(0L, firstLeaseId);
    waitUntil(() -> logLines.stream().anyMatch(line -> line.contains("standing by")));
    assertLeaseIsExclusive();

    assertCommandsSucceedOnce();
    assertThat(readLease().leaseId()).isEqualTo(secondLeaseId);
  }

  @Test
  void standbyTakesOverAfterStop() throws Exception {
    startActiveAndStandby().gateway.close();
    assertCommandsSucceedOnce();
  }

  @Test
  void pendingCommandMakesStandbyTakeOverBeforeLeaseWouldExpire() throws Exception {
    startActiveAndStandby().killProcess();
    long number = issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> readLease().remainingMicros() <= 3_000_000);
    group.advanceTime(3_000_000);
    assertThat(awaitStatus(number)).isEqualTo(Status.SUCCEEDED);
    assertThat(outstation.commands).hasSize(1);
  }

  @Test
  void standbyReportsUnknownForCommandInProgressAtKill() throws Exception {
    GatewayProcess active = startActiveAndStandby();
    outstation.responder = command -> List.of();
    long number = issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> !outstation.commands.isEmpty());
    active.killProcess();
    group.advanceTime(45_000_000);
    assertThat(awaitStatus(number)).isEqualTo(Status.UNKNOWN);
    assertThat(outstation.commands).hasSize(1);
  }

  /** Returns the active gateway, once it has answered the standby's probe. */
  private GatewayProcess startActiveAndStandby() throws Exception {
    GatewayProcess active = startActiveGateway();
    new GatewayProcess(outstation.getPort());
    waitUntil(() -> !group.getOutbox(GatewayFixture.SUBSTATION).isEmpty());
    waitUntil(() -> readLease().remainingMicros() == GatewayLeaseState.DURATION_MICROS);
    return active;
  }

  private void assertLeaseIsExclusive() {
    GatewayLeaseUpdate acquisition =
        new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 1, 0);
    assertThatThrownBy(() -> group.applyUpdate(GatewayFixture.SUBSTATION, acquisition))
        .hasMessageContaining("active");
  }

  private void assertCommandsSucceedOnce() throws InterruptedException {
    for (int address = 1; address <= 8; address++) {
      assertThat(awaitStatus(issueCommand(address, Action.DIRECT_OPERATE)))
          .isEqualTo(Status.SUCCEEDED);
    }
    assertThat(outstation.commands).hasSize(8).doesNotHaveDuplicates();
  }
}
