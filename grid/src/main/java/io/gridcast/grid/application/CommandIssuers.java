package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;

/**
 * Tells whether the credential that issued a command has been revoked since. The enrollment alone
 * cannot, because replacing a stolen bundle revokes and provisions a console in one step.
 */
final class CommandIssuers {
  /** The console's commands to the substation have had {@code generation} from that number on. */
  private record Row(long generation, long firstCommandNumber) {}

  private CommandIssuers() {}

  /** Writes only for a console's first command to a substation under a new credential. */
  static void recordIssuer(GridEvent.CommandIssued issued, Transaction transaction) {
    long generation = transaction.getCredentialGeneration(ClientId.ofConsole(issued.console()));
    if (generation != 0 && generation != readRow(issued, transaction).generation()) {
      Encoder encoder = GridFormat.putVersion(new Encoder(17));
      transaction.put(
          createKey(issued), encoder.putLong(generation).putLong(issued.commandNumber()).toBytes());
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
    return generation != row.generation() || issued.commandNumber() < row.firstCommandNumber();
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
