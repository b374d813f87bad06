package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandRevocation;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RevokedConsoleTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId REVOKED_CONSOLE = ClientId.ofConsole(0);
  private static final ClientId OTHER_CONSOLE = ClientId.ofConsole(1);
  private static final Command SELECT =
      new Command(3, PointId.ofNumber(1), Command.Action.SELECT, Command.Type.SINGLE, 1);
  private static final Command OPERATE = SELECT.withAction(Command.Action.OPERATE);

  private final InMemoryGroup group = new InMemoryGroup();

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "5,false", "5,true"})
  void revocationEndsSelectionAndUnclaimedCommand(long generation, boolean isReissued) {
    group.credentialGenerations.put(REVOKED_CONSOLE, generation);
    group.applyUpdate(REVOKED_CONSOLE, SELECT);
    assertThatThrownBy(() -> group.applyUpdate(OTHER_CONSOLE, SELECT))
        .hasMessageContaining("is selected by console-0");

    group.credentialGenerations.put(REVOKED_CONSOLE, generation + 1);
    if (!isReissued) {
      group.revokedClients.add(REVOKED_CONSOLE);
    }
    group.applyUpdate(OTHER_CONSOLE, SELECT);
    assertThat(List.of(claimCommand(1), claimCommand(2)))
        .containsExactly(CommandClaim.Status.EXPIRED, CommandClaim.Status.GRANTED);
  }

  @Test
  void newBundleDoesNotReviveCommandsOfRevokedOne() {
    group.applyUpdate(REVOKED_CONSOLE, SELECT);
    group.credentialGenerations.put(REVOKED_CONSOLE, 1L);
    assertThatThrownBy(() -> group.applyUpdate(REVOKED_CONSOLE, OPERATE))
        .hasMessageContaining("is not selected");
    group.applyUpdate(REVOKED_CONSOLE, SELECT);
    group.applyUpdate(REVOKED_CONSOLE, OPERATE);
    assertThat(List.of(claimCommand(1), claimCommand(2)))
        .containsExactly(CommandClaim.Status.EXPIRED, CommandClaim.Status.GRANTED);
  }

  @Test
  void claimedCommandIsNotReportedAsExpired() {
    group.applyUpdate(REVOKED_CONSOLE, SELECT);
    claimCommand(1);
    group.revokedClients.add(REVOKED_CONSOLE);
    assertThat(claimCommand(1)).isEqualTo(CommandClaim.Status.ALREADY_CLAIMED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsOnlyUnclaimedCommandsOfRevokedCredentialAsRevoked(boolean isReissued) {
    Command command = SELECT.withAction(Command.Action.DIRECT_OPERATE);
    group.applyUpdate(REVOKED_CONSOLE, command);
    group.applyUpdate(REVOKED_CONSOLE, command);
    group.applyUpdate(OTHER_CONSOLE, command);
    claimCommand(1);
    rotateCredential(1, 100);
    assertThat(listRevocations(1)).containsExactly(false, false, false);

    group.credentialGenerations.put(REVOKED_CONSOLE, 101L);
    if (!isReissued) {
      group.revokedClients.add(REVOKED_CONSOLE);
    }
    group.applyUpdate(isReissued ? REVOKED_CONSOLE : OTHER_CONSOLE, command);

    assertThat(listRevocations(1)).containsExactly(false, true, false, false);
    assertThat(listRevocations(2)).containsExactly(true, false, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5})
  void rotationsKeepSelectionAndUnclaimedCommand(long generation) {
    group.credentialGenerations.put(REVOKED_CONSOLE, generation);
    group.applyUpdate(REVOKED_CONSOLE, SELECT);

    rotateCredential(generation + 1, 100);
    assertThatThrownBy(() -> group.applyUpdate(OTHER_CONSOLE, SELECT))
        .hasMessageContaining("is selected by console-0");
    group.applyUpdate(REVOKED_CONSOLE, OPERATE);
    rotateCredential(generation + 1, 200);

    assertThat(List.of(claimCommand(1), claimCommand(2))).containsOnly(CommandClaim.Status.GRANTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementBetweenRotationsEndsUnclaimedCommand(boolean isRotatedAgain) {
    group.applyUpdate(REVOKED_CONSOLE, SELECT);
    rotateCredential(1, 100);
    group.credentialGenerations.put(REVOKED_CONSOLE, 101L);
    if (isRotatedAgain) {
      rotateCredential(102, 200);
    }
    group.applyUpdate(REVOKED_CONSOLE, SELECT);

    assertThat(List.of(claimCommand(1), claimCommand(2)))
        .containsExactly(CommandClaim.Status.EXPIRED, CommandClaim.Status.GRANTED);
  }

  @ParameterizedTest
  @CsvSource({"0,500000000", "500000000,0", "500000000,2000000000"})
  void rotationOfAnotherConsoleRevivesNoCommand(int replacedIndex, int rotatedIndex) {
    ClientId replaced = ClientId.ofConsole(replacedIndex);
    ClientId rotated = ClientId.ofConsole(rotatedIndex);
    Command command = SELECT.withAction(Command.Action.DIRECT_OPERATE);
    group.applyUpdate(replaced, command);
    group.applyUpdate(rotated, command);

    group.credentialGenerations.put(replaced, 100L);
    rotateCredential(rotated, 1, 200);

    assertThat(List.of(claimCommand(1), claimCommand(2)))
        .containsExactly(CommandClaim.Status.EXPIRED, CommandClaim.Status.GRANTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500_000_000, 2_000_000_000})
  void rotationThatSpansAReplacementRevivesNoCommand(int index) {
    ClientId console = ClientId.ofConsole(index);
    Command command = SELECT.withAction(Command.Action.DIRECT_OPERATE);
    group.applyUpdate(console, command);
    group.credentialGenerations.put(console, 100L);
    group.applyUpdate(console, command);

    rotateCredential(console, 1, 200);
    group.credentialGenerations.put(ConsoleMarkers.getRevocationId(console), 101L);

    assertThat(List.of(claimCommand(1), claimCommand(2)))
        .containsExactly(CommandClaim.Status.EXPIRED, CommandClaim.Status.GRANTED);
  }

  private void rotateCredential(long startGeneration, long generation) {
    rotateCredential(REVOKED_CONSOLE, startGeneration, generation);
  }

  /** Sets the markers as {@code client rotate} does, and uses the new bundle. */
  private void rotateCredential(ClientId console, long startGeneration, long generation) {
    group.credentialGenerations.put(
        ConsoleMarkers.getRotationStartId(console, generation), startGeneration);
    group.credentialGenerations.put(
        ConsoleMarkers.getRotationEndId(console, generation), generation);
    group.credentialGenerations.put(console, generation);
  }

  private List<Boolean> listRevocations(long fromCommandNumber) {
    return group
        .answerQuery(SUBSTATION, new GridQuery.ListCommandRevocations(3, fromCommandNumber))
        .stream()
        .map(CommandRevocation::isRevoked)
        .toList();
  }

  private CommandClaim.Status claimCommand(long commandNumber) {
    CommandClaim claim = new CommandClaim(group.getCommand(SUBSTATION, commandNumber));
    return group.applyUpdate(SUBSTATION, claim).status();
  }
}
