package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandClaim.Status;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridEvent.CommandGranted;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.grid.message.TagSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandingClaimTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final PointId POINT = PointId.ofNumber(7);
  private static final long CLAIM_ID = 11;
  private static final long LEASE_ID = 22;

  private final InMemoryGroup group = new InMemoryGroup();

  @BeforeEach
  void startFirstClaim() {
    startClaim(CLAIM_ID, 0);
  }

  @Test
  void grantsOnlyAfterThePreviousResultAndOnlyOnce() {
    CommandGranted grant = sendGrantedCommand();
    assertThat(GridEvent.decodeIfGrid(GridEvent.TOPIC, grant.encode()))
        .isInstanceOf(GridEvent.CommandIssued.class);
    assertThat(claimCommand(grant)).isEqualTo(Status.ALREADY_CLAIMED);

    GridEvent.CommandIssued queued = (GridEvent.CommandIssued) sendCommand();
    reportResult(grant.issued());
    reportResult(queued);

    assertThat(sendGrantedCommand().claimId()).isEqualTo(CLAIM_ID);
  }

  @Test
  void endReturnsAnUnusedGrantOnce() {
    CommandGranted grant = sendGrantedCommand();
    endClaim(CLAIM_ID + 1, 0);
    assertThat(claimCommand(grant)).isEqualTo(Status.ALREADY_CLAIMED);

    endClaim(CLAIM_ID, grant.grantMicros() - 1);
    assertThat(claimCommand(grant)).isEqualTo(Status.GRANTED);

    startClaim(CLAIM_ID, 0); // Delayed copies.
    endClaim(CLAIM_ID, 0);
    assertThat(claimCommand(grant)).isEqualTo(Status.ALREADY_CLAIMED);
  }

  @Test
  void endKeepsAUsedGrant() {
    CommandGranted grant = sendGrantedCommand();
    endClaim(CLAIM_ID, grant.grantMicros());
    assertThat(claimCommand(grant)).isEqualTo(Status.ALREADY_CLAIMED);
  }

  @Test
  void epochEndsTheClaimAndItsGrantIsNotReturned() {
    CommandGranted grant = sendGrantedCommand();
    group.epochMicros = group.advanceTime(1);
    endClaim(CLAIM_ID, 0);
    assertThat(readCommand(grant).claimed()).isTrue();

    reportResult(grant.issued());
    startClaim(CLAIM_ID, 0);
    group.epochMicros = group.advanceTime(1);
    assertThat(sendCommand()).isInstanceOf(GridEvent.CommandIssued.class);
  }

  @Test
  void tagNamesAGrantedCommandAndRefusesItAfterItsReturn() {
    CommandGranted grant = sendGrantedCommand();
    TagSet.Receipt receipt = group.applyUpdate(CONSOLE, new TagSet(3, POINT, "work", ""));
    assertThat(receipt.claimedCommandNumbers()).containsExactly(grant.issued().commandNumber());
    assertThat(receipt.refusedCount()).isZero();

    endClaim(CLAIM_ID, 0);

    assertThat(claimCommand(grant)).isEqualTo(Status.COMPLETED);
    assertThat(readCommand(grant).refusal()).contains("work");
  }

  @Test
  void rejectedCancellationRefusesTheCommandAfterItsReturn() {
    CommandGranted grant = sendGrantedCommand();
    assertThatThrownBy(
            () -> group.applyUpdate(CONSOLE, new CommandCancellation(grant.issued(), "")))
        .hasMessageContaining("has claimed it");

    endClaim(CLAIM_ID, 0);

    assertThat(readCommand(grant).refusal()).contains("cancelled");
  }

  @Test
  void returnedCommandOfRevokedConsoleIsNotGranted() {
    CommandGranted grant = sendGrantedCommand();
    group.revokedClients.add(CONSOLE);
    endClaim(CLAIM_ID, 0);
    assertThat(claimCommand(grant)).isEqualTo(Status.EXPIRED);
  }

  @Test
  void claimWithoutLeaseExpiresUnlessItIsRepeated() {
    group.advanceTime(StandingClaim.DURATION_MICROS - 10);
    startClaim(CLAIM_ID, 0);
    group.advanceTime(StandingClaim.DURATION_MICROS - 10);
    CommandGranted grant = sendGrantedCommand();
    assertThat(startClaim(CLAIM_ID, 0).openGrantMicros()).isEqualTo(grant.grantMicros());
    reportResult(grant.issued());

    group.advanceTime(StandingClaim.DURATION_MICROS + 1);

    assertThat(sendCommand()).isInstanceOf(GridEvent.CommandIssued.class);
  }

  @Test
  void gatewayLeaseExcludesOtherClaimsAndMustBeRecent() {
    group.applyUpdate(
        SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, LEASE_ID));
    reportResult((GridEvent.CommandIssued) sendCommand());
    for (long otherLeaseId : List.of(0L, LEASE_ID + 1)) {
      assertThatThrownBy(() -> startClaim(CLAIM_ID, otherLeaseId))
          .hasMessageStartingWith(GatewayLeaseState.REJECTION_PREFIX);
    }
    startClaim(CLAIM_ID + 1, LEASE_ID);
    reportResult(sendGrantedCommand().issued());

    group.advanceTime(StandingClaim.MAX_LEASE_AGE_MICROS);

    assertThat(sendCommand()).isInstanceOf(GridEvent.CommandIssued.class);
  }

  @Test
  void successorNeverGetsTheGrantAndItsStartCompletesAnExpiredOne() {
    CommandGranted first = sendGrantedCommand();
    startClaim(CLAIM_ID + 1, 0);
    endClaim(CLAIM_ID, 0);
    assertThat(claimCommand(first)).isEqualTo(Status.ALREADY_CLAIMED);
    reportResult(first.issued());

    CommandGranted second = sendGrantedCommand();
    group.advanceTime(Command.DEFAULT_LIFETIME_MILLIS * 1000L);
    startClaim(CLAIM_ID + 2, 0);

    assertThat(readCommand(second).result().status()).isEqualTo(CommandResult.Status.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadHolderTakesOneCommandUntilItRenews(boolean isReported) {
    CommandGranted lost = sendGrantedCommand();
    if (isReported) {
      group.applyUpdate(
          SUBSTATION, new CommandResult(lost.issued(), CommandResult.Status.UNKNOWN, ""));
    }
    for (int count = 0; count < 2; count++) {
      GridEvent event = sendCommand();
      assertThat(event).isInstanceOf(GridEvent.CommandIssued.class);
      reportResult((GridEvent.CommandIssued) event);
    }

    startClaim(CLAIM_ID, 0);

    assertThat(sendCommand()).isInstanceOf(CommandGranted.class);
  }

  @Test
  void consoleCannotStartAClaim() {
    StandingClaim start = new StandingClaim(StandingClaim.Action.START, CLAIM_ID, 0, 0);
    assertThatThrownBy(() -> group.applyUpdate(CONSOLE, start)).hasMessageContaining("role=");
  }

  private StandingClaim.Receipt startClaim(long claimId, long leaseId) {
    return group.applyUpdate(
        SUBSTATION, new StandingClaim(StandingClaim.Action.START, claimId, leaseId, 0));
  }

  private void endClaim(long claimId, long lastUsedMicros) {
    group.applyUpdate(
        SUBSTATION, new StandingClaim(StandingClaim.Action.END, claimId, 0, lastUsedMicros));
  }

  /** Returns the substation's event. */
  private GridEvent sendCommand() {
    group.advanceTime(1);
    group.applyUpdate(
        CONSOLE, new Command(3, POINT, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1));
    List<GridEvent> outbox = group.getOutbox(SUBSTATION);
    return outbox.get(outbox.size() - 1);
  }

  private CommandGranted sendGrantedCommand() {
    return (CommandGranted) sendCommand();
  }

  private Status claimCommand(CommandGranted grant) {
    return group.applyUpdate(SUBSTATION, new CommandClaim(grant.issued())).status();
  }

  private void reportResult(GridEvent.CommandIssued issued) {
    group.applyUpdate(SUBSTATION, new CommandResult(issued, CommandResult.Status.SUCCEEDED, ""));
  }

  private CommandState readCommand(CommandGranted grant) {
    return group
        .answerQuery(CONSOLE, new GridQuery.ReadCommand(3, grant.issued().commandNumber()))
        .orElseThrow();
  }
}
