package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads by receipt. It is in this package for access to the scripted group. */
class CommandReceiptTest extends LoopbackFixture {
  private static final int SUBSTATION = 3;
  private static final long EXPIRY_MICROS = 1_900_000_000_000_000L;

  private GridClient grid;
  private volatile GridEvent.CommandIssued stored;

  @BeforeEach
  void connectConsole() {
    runInGroup(() -> group.application = this::applyOperation);
    grid = new GridClient(runtime.connect(bundle, 0));
  }

  @Test
  void readsCommandThatWasSentWithDeadlineAndAttachment() {
    Command.Receipt receipt = grid.sendCommand(createCommand(1).withAttachment(new byte[9])).join();

    assertThat(readPoint(receipt)).contains(PointId.ofNumber(1));
  }

  @Test
  void readyClientSetsDeadlineWithoutReadingTheTime() {
    grid.getGroupClient().whenReady().join();
    long startMicros = readAgreedMicros();

    grid.sendCommand(createCommand(1)).join();

    assertThat(callGroup(() -> group.appliedOperations.stream().map(Operation::kind).toList()))
        .containsExactly(Operation.Kind.QUERY, Operation.Kind.UPDATE);
    long callMicros = stored.command().deadlineMicros() - Command.DEFAULT_LIFETIME_MILLIS * 1000L;
    assertThat(callMicros).isBetween(startMicros - 1000, readAgreedMicros());
  }

  @Test
  void timeBoundBindsToItsEpochAndHistory() {
    SendOptions options = new TimeBound(9000, 7000, 2).bindOptions(SendOptions.DEFAULT);

    assertThat(options.basisMicros()).isEqualTo(7000);
    assertThat(options.historyNumber()).isEqualTo(2);
  }

  @Test
  void omitsOtherCommandThatReplayGaveTheSameNumberAndExpiry() {
    Command.Receipt receipt = grid.submitUpdate(createCommand(1)).join().value();
    assertThat(readPoint(receipt)).contains(PointId.ofNumber(1));

    stored = new GridEvent.CommandIssued(1, 0, EXPIRY_MICROS, createCommand(2));

    assertThat(readPoint(receipt)).isEmpty();
  }

  @Test
  void omitsEqualCommandOfOtherConsole() {
    Command.Receipt receipt = grid.submitUpdate(createCommand(1)).join().value();

    stored = new GridEvent.CommandIssued(1, 1, EXPIRY_MICROS, createCommand(1));

    assertThat(readPoint(receipt)).isEmpty();
  }

  @Test
  void refusesReceiptWithoutChecksum() {
    grid.submitUpdate(createCommand(1)).join();

    assertThatThrownBy(() -> readPoint(new Command.Receipt(1, EXPIRY_MICROS)))
        .hasRootCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("checksum");
  }

  private long readAgreedMicros() {
    return grid.getGroupClient().query(new byte[0]).join().timestampMicros();
  }

  private Optional<PointId> readPoint(Command.Receipt receipt) {
    return grid.readCommand(SUBSTATION, receipt)
        .join()
        .map(state -> state.issued().command().point());
  }

  private static Command createCommand(int point) {
    return new Command(
        SUBSTATION, PointId.ofNumber(point), Command.Action.SELECT, Command.Type.SINGLE, 1);
  }

  private Outcome applyOperation(Operation operation) {
    if (operation.kind() == Operation.Kind.QUERY) {
      return new Outcome(
          true,
          GridResults.encodeOptional(
              stored == null ? null : new CommandState(stored, false, null).encode()));
    }
    Command command = (Command) GridUpdate.decode(operation.payload());
    stored = new GridEvent.CommandIssued(1, 0, EXPIRY_MICROS, command.withAttachment(new byte[0]));
    return new Outcome(true, new Command.Receipt(1, EXPIRY_MICROS).encode());
  }
}
