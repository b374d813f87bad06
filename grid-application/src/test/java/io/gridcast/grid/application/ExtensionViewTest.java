package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import org.junit.jupiter.api.Test;

class ExtensionViewTest {
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final InMemoryGroup group = new InMemoryGroup();

  /** An extension that repeats an expired command must know whether it was cancelled before. */
  @Test
  void cancellationIsVisibleAfterTheExpiry() {
    Command command =
        new Command(1, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
    long commandNumber = group.applyUpdate(CONSOLE, command).commandNumber();
    GridEvent.CommandIssued issued = group.getCommand(ClientId.ofSubstation(1), commandNumber);
    group.advanceTime(Command.DEFAULT_LIFETIME_MILLIS * 1000L - 100_000);
    group.applyUpdate(CONSOLE, new CommandCancellation(issued, ""));

    Message message = new Message(CONSOLE, 1, group.advanceTime(200_000), new byte[0]);

    assertThat(new ExtensionView(message, group).listStoppedCommands(1, 0))
        .anyMatch(state -> !state.refusal().isEmpty());
    assertThat(new ExtensionView(message, group).listStoppedCommands(1, issued.expiryMicros()))
        .isEmpty();
  }
}
