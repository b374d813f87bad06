package io.gridcast.gateway.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.SwitchState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandJournalTest {
  private static final GridEvent.CommandIssued COMMAND = createCommand(5, 1_000, SwitchState.ON);

  @TempDir private Path directory;
  private DirectorySpool spool;

  @BeforeEach
  void recordFirstCommand() throws IOException {
    reopenSpool();
    assertThat(spool.containsCommand(COMMAND)).isFalse();
    spool.recordCommand(COMMAND);
  }

  @Test
  void recognizesCommandAfterRestartByNumberExpiryAndChecksum() throws IOException {
    reopenSpool();
    assertThat(spool.containsCommand(COMMAND)).isTrue();
    assertThat(
            spool.containsCommand(
                createCommand(5 + CommandJournal.BUCKET_COUNT, 1_000, SwitchState.ON)))
        .isFalse();
    assertThat(spool.containsCommand(createCommand(5, 1_001, SwitchState.ON))).isFalse();
    assertThat(spool.containsCommand(createCommand(5, 1_000, SwitchState.OFF))).isFalse();
  }

  @Test
  void fullBucketEvictsEarliestExpiry() throws IOException {
    List<GridEvent.CommandIssued> commands = new ArrayList<>(List.of(COMMAND));
    for (long expiryMicros : List.of(3_000L, 500L, 2_000L, 4_000L)) {
      commands.add(createCommand(5, expiryMicros, SwitchState.ON));
      spool.recordCommand(commands.get(commands.size() - 1));
    }
    for (GridEvent.CommandIssued issued : commands) {
      assertThat(spool.containsCommand(issued)).isEqualTo(issued.expiryMicros() != 500);
    }
  }

  @Test
  void damagedEntryMakesSpoolUnusableUntilFileIsRemoved() throws IOException {
    Path file = directory.resolve("commands");
    byte[] bytes = Files.readAllBytes(file);
    bytes[Arrays.mismatch(bytes, new byte[bytes.length])] ^= 2;
    Files.write(file, bytes);
    assertThatThrownBy(() -> spool.containsCommand(COMMAND))
        .hasMessageContaining(file + " is damaged");
    assertThatThrownBy(spool::reserveSpace).hasMessageContaining(file + " is damaged");

    Files.delete(file);
    spool.reserveSpace();
    assertThat(spool.containsCommand(COMMAND)).isFalse();
  }

  @Test
  void refusesTruncatedFile() throws IOException {
    Files.write(directory.resolve("commands"), new byte[0]);
    assertThatThrownBy(this::reopenSpool).hasMessageContaining("size=0");
  }

  private void reopenSpool() throws IOException {
    spool = new DirectorySpool(directory, line -> {});
    spool.reserveSpace();
  }

  private static GridEvent.CommandIssued createCommand(
      long number, long expiryMicros, SwitchState state) {
    Command command =
        new Command(
            1, PointId.ofNumber(2001), Command.Action.DIRECT_OPERATE, Command.Type.DOUBLE, state);
    return new GridEvent.CommandIssued(number, 0, expiryMicros, command);
  }
}
