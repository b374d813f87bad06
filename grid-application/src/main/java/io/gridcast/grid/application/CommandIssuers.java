package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.CommandRevocation;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridQuery;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether the credential that issued a command has been revoked since. The enrollment alone
 * cannot, because replacing a stolen bundle revokes and provisions a console in one step.
 */
final class CommandIssuers {
  /**
   * From that number on, the console's commands to the substation have had {@code generation}, or
   * one that was rotated to it.
   */
  private record Row(long generation, long firstCommandNumber) {}

  private CommandIssuers() {}

  /** Writes only for a console's first command to a substation under a new credential. */
  static void recordIssuer(GridEvent.CommandIssued issued, Transaction transaction) {
    ClientId console = ClientId.ofConsole(issued.console());
    long generation = transaction.getCredentialGeneration(console);
    if (generation == 0) {
      return;
    }
    Row row = readRow(issued, transaction);
    if (generation != row.generation()) {
      long firstNumber =
          isOnlyRotated(console, row.generation(), generation, transaction)
              ? row.firstCommandNumber()
              : issued.commandNumber();
      Encoder encoder = GridFormat.putVersion(new Encoder(17));
      transaction.put(
          createKey(issued), encoder.putLong(generation).putLong(firstNumber).toBytes());
    }
  }

  /** Returns whose usage the command's rows are in. An extension usually runs as the substation. */
  static ClientId getWriter(GridEvent.CommandIssued issued) {
    return issued.isFromExtension()
        ? ClientId.ofSubstation(issued.command().substation())
        : ClientId.ofConsole(issued.console());
  }

  static boolean isIssuerRevoked(GridEvent.CommandIssued issued, StateReader state) {
    ClientId console = ClientId.ofConsole(issued.console());
    if (state.getEnrollment(console) == Enrollment.REVOKED) {
      return true;
    }
    long generation = state.getCredentialGeneration(console);
    if (generation == 0) { // It never decreases, so every command has it.
      return false;
    }
    Row row = readRow(issued, state);
    return issued.commandNumber() < row.firstCommandNumber()
        || (generation != row.generation()
            && !isOnlyRotated(console, row.generation(), generation, state));
  }

  /** A claimed command is not revoked: its claimant must still learn that it is claimed. */
  static List<byte[]> listRevocations(GridQuery.ListCommandRevocations query, StateReader state) {
    int substation = query.substation();
    byte[] fromKey = Numbering.createCommandKey(substation, query.fromCommandNumber(), state);
    List<byte[]> elements = new ArrayList<>();
    for (byte[] row :
        Table.COMMANDS.scanValues(
            state, substation, fromKey, GridQuery.ListCommandRevocations.PAGE_SIZE)) {
      CommandState command = GridFormat.decode(row, CommandState::readFrom);
      boolean isRevoked = !command.claimed() && isIssuerRevoked(command.issued(), state);
      elements.add(new CommandRevocation(command.issued().commandNumber(), isRevoked).encode());
    }
    return elements;
  }

  /** Returns whether only rotations have led from {@code oldGeneration} to {@code generation}. */
  private static boolean isOnlyRotated(
      ClientId console, long oldGeneration, long generation, StateReader state) {
    long startGeneration =
        ConsoleMarkers.findRotationStart(console, generation, state::getCredentialGeneration);
    return startGeneration > 0
        && oldGeneration >= startGeneration - 1
        && oldGeneration < generation;
  }

  private static Row readRow(GridEvent.CommandIssued issued, StateReader state) {
    byte[] stored = state.get(createKey(issued));
    if (stored == null) {
      return new Row(0, 0);
    }
    Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
    return new Row(decoder.getCounter(), decoder.getCounter());
  }

  private static byte[] createKey(GridEvent.CommandIssued issued) {
    return Table.COMMAND_ISSUERS.createKey(issued.command().substation(), issued.console());
  }
}
