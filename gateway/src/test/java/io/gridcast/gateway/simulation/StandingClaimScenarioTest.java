package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.grid.message.Command.Action.DIRECT_OPERATE;
import static io.gridcast.grid.message.Command.Action.OPERATE;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.ConnectionAppend;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that the group grants in their own entries. */
class StandingClaimScenarioTest extends ScenarioFixture {
  @BeforeEach
  void startGateway() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
  }

  @Test
  void selectAndOperateNeedNoClaim() {
    assertThat(runCommand(SELECT)).isEqualTo(Status.SUCCEEDED);
    assertThat(runCommand(OPERATE)).isEqualTo(Status.SUCCEEDED);
    assertThat(countClaims()).isZero();
  }

  @Test
  void commandBehindAnotherIsClaimedAndCanBeStopped() {
    long firstNumber = sendCommand(DIRECT_OPERATE);
    long secondNumber = sendCommand(DIRECT_OPERATE);

    assertThat(simulation.group.cancelCommand(firstNumber)).isFalse();
    assertThat(simulation.group.cancelCommand(secondNumber)).isTrue();

    assertThat(awaitResult(firstNumber).status()).isEqualTo(Status.SUCCEEDED);
    assertThat(awaitResult(secondNumber).status()).isEqualTo(Status.FAILED);
  }

  @Test
  void lateGrantIsReturnedAndClaimedAndTheStandingClaimResumes() {
    primary.uplink.setOutage(600);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);
    assertThat(countClaims()).isOne();

    advanceTime(11_000);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);
    assertThat(countClaims()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopOfUnusedGrantTakesEffectAtItsReturn(boolean isTag) {
    primary.uplink.setOutage(1000);
    long number = sendCommand(DIRECT_OPERATE);

    SimulatedGroup group = simulation.group;
    assertThat(isTag ? group.tagCommand(number) : group.cancelCommand(number)).isFalse();

    assertThat(awaitResult(number).status()).isEqualTo(Status.FAILED);
    assertThat(substation.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, true, 0", "true, false, 0", "true, true, 1"})
  void claimsValidatedCommandBehindAValueThatItsGrantLacked(
      boolean isValidated, boolean hasValue, int expectedClaimCount) {
    simulation.group.validatesCommands = isValidated;
    primary.uplink.isRefused = ConnectionAppend.class::isInstance;
    if (hasValue) {
      reportValues(SimulatedSubstation.BREAKER, 2);
    }
    advanceTime(300);
    primary.uplink.isRefused = request -> false;

    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);

    assertThat(countClaims()).isEqualTo(expectedClaimCount);
  }

  @Test
  void stoppingGatewayLeavesItsUnusedGrantToTheStandby() {
    startStandby();
    primary.requestStop();
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void resetConnectionLeavesItsUnusedGrantToTheNext() {
    primary.socket.resetConnection();
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void commandJustAfterKillIsUnknownAndShortensTakeover() {
    startStandby();
    primary.killProcess();
    long number = sendCommand(DIRECT_OPERATE);

    waitUntil(standby::isConnected, 5000);

    assertThat(awaitResult(number).status()).isEqualTo(Status.UNKNOWN);
    assertThat(substation.requests).isEmpty();
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void commandOver2SecondsAfterKillSucceeds() {
    startStandby();
    primary.killProcess();
    advanceTime(2200);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void replacedGatewayDoesNotWriteItsGrant() {
    startStandby();
    primary.pauseProcess(8000);
    assertThat(runCommand(createCommand(DIRECT_OPERATE).withLifetime(30_000)))
        .isEqualTo(Status.UNKNOWN);
    advanceTime(10_000);
    assertThat(substation.requests).isEmpty();
  }

  @Test
  void resetsConnectionSoThatHeldFrameIsNotDeliveredAfterExpiry() {
    primary.socket.stallConnection(2000 + SimulatedClock.TICK_MILLIS);
    assertThat(runCommand(createCommand(DIRECT_OPERATE).withLifetime(2000)))
        .isEqualTo(Status.UNKNOWN);
    advanceTime(5000);
    assertThat(substation.requests).isEmpty();
  }

  private long countClaims() {
    return simulation.group.getGroupStream().stream()
        .filter(CommandClaim.class::isInstance)
        .count();
  }
}
