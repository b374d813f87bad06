package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import org.junit.jupiter.api.Test;

class CommandKeysTest {
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final Command COMMAND =
      new Command(
          3, PointId.ofNumber(7), Command.Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1.0);

  private final InMemoryGroup group = new InMemoryGroup();

  @Test
  void delayedAttemptGetsTheRefusalOfItsRepetition() {
    InMemoryGroup tagged = new InMemoryGroup();
    ClientId console = ClientId.ofConsole(0);
    PointId point = PointId.ofNumber(2001);
    KeyedCommand keyed =
        new KeyedCommand(
            "a", new Command(1, point, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1));
    tagged.applyUpdate(console, new TagSet(1, point, "crew", ""));
    assertThatThrownBy(() -> tagged.applyUpdate(console, keyed)).hasMessageContaining("crew");
    tagged.applyUpdate(console, new TagClear(1, point, 0, "crew", ""));

    assertThatThrownBy(() -> tagged.applyUpdate(console, keyed)).hasMessageContaining("crew");
  }

  @Test
  void appliesOneCommandForEachKeyOfAConsole() {
    KeyedCommand.Receipt first = group.applyUpdate(CONSOLE, new KeyedCommand("a", COMMAND));
    group.applyUpdate(CONSOLE, new TagSet(3, PointId.ofNumber(8), "crew", ""));

    assertThat(group.applyUpdate(CONSOLE, new KeyedCommand("a", COMMAND.withDeadline(1))))
        .isEqualTo(new KeyedCommand.Receipt(first.command().withChecksumOf(0, COMMAND), true));
    assertThatThrownBy(
            () ->
                group.applyUpdate(
                    CONSOLE, new KeyedCommand("a", COMMAND.withAction(Command.Action.SELECT))))
        .hasMessageContaining("a different command");
    assertThat(
            group.applyUpdate(ClientId.ofConsole(1), new KeyedCommand("a", COMMAND)).isDuplicate())
        .isFalse();
    assertThat(group.getOutbox(ClientId.ofSubstation(3))).hasSize(2);
    assertThat(group.getGroupStream())
        .hasExactlyElementsOfTypes(Command.class, TagSet.class, Command.class);
  }

  @Test
  void refusalUsesOnlyItsOwnKey() {
    group.applyUpdate(CONSOLE, new TagSet(3, COMMAND.point(), "crew", ""));
    assertThatThrownBy(() -> group.applyUpdate(CONSOLE, new KeyedCommand("a", COMMAND)))
        .hasMessageContaining("crew");
    group.applyUpdate(CONSOLE, new TagClear(3, COMMAND.point(), 0, "crew", ""));

    assertThatThrownBy(
            () ->
                group.applyUpdate(
                    CONSOLE, new KeyedCommand("a", COMMAND.withAction(Command.Action.SELECT))))
        .hasMessageContaining("a different command, which was refused");
    KeyedCommand.Receipt receipt = group.applyUpdate(CONSOLE, new KeyedCommand("b", COMMAND));
    assertThat(receipt.isDuplicate()).isFalse();
    assertThat(receipt.command().commandNumber()).isEqualTo(1);
    assertThat(group.getGroupStream())
        .hasExactlyElementsOfTypes(TagSet.class, TagClear.class, Command.class);
  }

  @Test
  void refusalStoresOnlyItsKey() {
    group.outboxCapacity = 0;
    assertThatThrownBy(() -> group.applyUpdate(CONSOLE, new KeyedCommand("a", COMMAND)))
        .hasMessageContaining("is full");

    assertThat(group.getKeyCount()).as("the key, its order and the count of keys").isEqualTo(3);
  }

  @Test
  void retainsOnlyTheLatestKeys() {
    for (int index = 0; index <= KeyedCommand.RETAINED_KEY_COUNT; index++) {
      group.applyUpdate(CONSOLE, createNumbered(index));
    }

    assertThat(group.applyUpdate(CONSOLE, createNumbered(1)).isDuplicate()).isTrue();
    assertThat(group.applyUpdate(CONSOLE, createNumbered(0)).isDuplicate()).isFalse();
  }

  /** Spreads the commands, so that no outbox fills. */
  private static KeyedCommand createNumbered(int index) {
    return new KeyedCommand(
        "key " + index,
        new Command(index % 100, COMMAND.point(), COMMAND.action(), COMMAND.type(), 1.0));
  }
}
