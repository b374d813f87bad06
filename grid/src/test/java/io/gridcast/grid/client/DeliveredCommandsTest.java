package io.gridcast.grid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.client.HistoryChangedException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.protocol.Event;
import org.junit.jupiter.api.Test;

class DeliveredCommandsTest {
  private static final long OLD_EXPIRY = 1000;
  private static final long NEW_EXPIRY = 2000;

  private final DeliveredCommands commands = new DeliveredCommands();

  @Test
  void reusedNumberIsAmbiguousOnlyOutsideTheListener() {
    startCall(OLD_EXPIRY);
    commands.onCallEnd();
    assertThat(commands.resolveIdentity(1).expiryMicros()).isEqualTo(OLD_EXPIRY);

    startCall(NEW_EXPIRY);
    assertThat(commands.resolveIdentity(1).expiryMicros()).isEqualTo(NEW_EXPIRY);
    commands.onCallEnd();
    assertThatThrownBy(() -> commands.resolveIdentity(1))
        .isInstanceOf(HistoryChangedException.class);
    assertThat(commands.resolveIdentity(2).expiryMicros()).isZero();
  }

  @Test
  void numberOfFinishedCommandIsFreeForAnotherHistory() {
    startCall(OLD_EXPIRY);
    commands.onCallEnd();
    commands.markFinished(1, commands.resolveIdentity(1));
    startCall(NEW_EXPIRY);
    commands.onCallEnd();

    assertThat(commands.resolveIdentity(1).expiryMicros()).isEqualTo(NEW_EXPIRY);
  }

  private void startCall(long expiryMicros) {
    Command command =
        new Command(0, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
    byte[] payload = new GridEvent.CommandIssued(1, 0, expiryMicros, command).encode();
    commands.onCallStart(
        new Event(1, 1, 0, expiryMicros, Event.Kind.APPLICATION, GridEvent.TOPIC, null, payload));
  }
}
