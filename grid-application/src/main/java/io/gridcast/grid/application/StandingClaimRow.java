package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.StandingClaim;
import org.jspecify.annotations.Nullable;

/**
 * A substation's standing claim, at the agreed time of one message. Only its holder can return a
 * grant: no timeout shows that the holder has not acted.
 */
final class StandingClaimRow {
  private final Transaction transaction;
  private final int substation;
  private final Message message;

  /** 0 if the substation has no standing claim. */
  private long claimId;

  private long leaseId;
  private long startMicros;

  // The last grant.
  private long commandNumber;
  private long grantMicros;

  /** Why that command is refused if its grant is returned, or empty. */
  private String pendingRefusal = "";

  StandingClaimRow(Transaction transaction, int substation, Message message) {
    this.transaction = transaction;
    this.substation = substation;
    this.message = message;
    byte[] stored = transaction.get(Table.STANDING_CLAIMS.createKey(substation));
    if (stored != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
      claimId = decoder.getCounter();
      leaseId = decoder.getCounter();
      startMicros = decoder.getCounter();
      commandNumber = decoder.getCounter();
      grantMicros = decoder.getCounter();
      pendingRefusal = decoder.getRemaining() > 0 ? GridFormat.getRefusal(decoder) : "";
    }
  }

  StandingClaim.Receipt applyUpdate(StandingClaim update, CommandHooks hooks) {
    if (update.action() == StandingClaim.Action.START) {
      startClaim(update, hooks);
      return new StandingClaim.Receipt(findOpenCommand() == null ? 0 : grantMicros);
    }
    if (update.claimId() == claimId) {
      endClaim(update.lastUsedMicros());
    }
    return new StandingClaim.Receipt(0);
  }

  /**
   * Returns the grant of a command that is about to be stored, or null if it needs an ordinary
   * claim. Behind an unfinished command, a grant would wait, and no tag could stop it meanwhile.
   */
  GridEvent.@Nullable CommandGranted createGrant(
      GridEvent.CommandIssued issued, CommandHooks hooks) {
    if (claimId == 0 || issued.isFromExtension() || !isValid()) {
      return null;
    }
    long previousCount = SubstationAccount.readCommandCount(transaction, substation);
    byte[] previous = transaction.get(Table.COMMANDS.createKey(substation, previousCount));
    return previous == null || GridFormat.decode(previous, CommandState::readFrom).result() != null
        ? new GridEvent.CommandGranted(
            claimId, message.timestampMicros(), hooks.validatesCommand(issued.command()), issued)
        : null;
  }

  void recordGrant(GridEvent.CommandGranted grant) {
    commandNumber = grant.issued().commandNumber();
    grantMicros = grant.grantMicros();
    pendingRefusal = "";
    save();
  }

  /** Returns whether the claimed command is that of the last grant, and so may be returned. */
  boolean tryRecordRefusal(long claimedNumber, String refusal) {
    if (claimedNumber != commandNumber || !pendingRefusal.isEmpty()) {
      return false;
    }
    pendingRefusal = refusal;
    save();
    return true;
  }

  private boolean isValid() {
    GatewayLease lease = new GatewayLease(transaction, substation, message);
    return leaseId != 0
        ? lease.wasExtendedBy(leaseId, StandingClaim.MAX_LEASE_AGE_MICROS)
        : !lease.isHeld()
            && !message.hasExpired(startMicros, startMicros + StandingClaim.DURATION_MICROS)
            && !mayHaveLostHolder();
  }

  /** Without a lease, only a success or a renewal shows that the holder outlived its last grant. */
  private boolean mayHaveLostHolder() {
    if (grantMicros <= startMicros) {
      return false;
    }
    CommandState state = Commands.findCommand(substation, commandNumber, transaction);
    CommandResult result = state == null ? null : state.result();
    return result == null || result.status() != CommandResult.Status.SUCCEEDED;
  }

  private void startClaim(StandingClaim update, CommandHooks hooks) {
    new GatewayLease(transaction, substation, message)
        .admitStandingClaim(update.leaseId(), transaction);
    if (update.claimId() != claimId) {
      completeExpiredGrant(hooks);
      claimId = update.claimId();
      commandNumber = 0;
      grantMicros = 0;
      pendingRefusal = "";
    }
    leaseId = update.leaseId();
    startMicros = message.timestampMicros();
    save();
  }

  /** The successor may never get an expired event, and each tag would name the command for ever. */
  private void completeExpiredGrant(CommandHooks hooks) {
    CommandState open = findOpenCommand();
    if (open != null && open.issued().expiryMicros() <= message.timestampMicros()) {
      CommandResult result =
          new CommandResult(
              open.issued(),
              CommandResult.Status.UNKNOWN,
              "the process with the standing claim was replaced before it reported a result");
      Commands.applyResult(substation, message, result, hooks, transaction);
      transaction.appendStreamUpdate(result.encode());
    }
  }

  /** A new epoch may have withdrawn a use's result, or lowered the times that are compared. */
  private void endClaim(long lastUsedMicros) {
    CommandState open = findOpenCommand();
    if (open != null && grantMicros > lastUsedMicros && grantMicros >= message.epochMicros()) {
      CommandRefusals.storeRefusal(open, pendingRefusal, transaction);
    }
    transaction.delete(Table.STANDING_CLAIMS.createKey(substation));
  }

  private @Nullable CommandState findOpenCommand() {
    CommandState state =
        commandNumber == 0 ? null : Commands.findCommand(substation, commandNumber, transaction);
    return state != null && state.result() == null ? state : null;
  }

  private void save() {
    Encoder encoder = GridFormat.putVersion(new Encoder(41)).putLong(claimId).putLong(leaseId);
    encoder.putLong(startMicros).putLong(commandNumber).putLong(grantMicros);
    GridFormat.putRefusal(encoder, pendingRefusal);
    transaction.put(Table.STANDING_CLAIMS.createKey(substation), encoder.toBytes());
  }
}
