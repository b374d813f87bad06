package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandReference;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import org.jspecify.annotations.Nullable;

/** Routes commands to substations, and their results back to consoles. */
final class Commands {
  /** A result expires, so that the outbox of a console that never acknowledges can drain. */
  private static final long RESULT_LIFETIME_MICROS = 3_600_000_000L;

  private static final byte[] NO_ATTACHMENT = new byte[0];

  private Commands() {}

  static GridEvent.CommandIssued applyCommand(
      int console, Message message, Command request, CommandHooks hooks, Transaction transaction) {
    ClientId recipient = ClientId.ofSubstation(request.substation());
    SubstationMarkers.requireSubstation(transaction, request.substation());
    if (transaction.getEnrollment(recipient) == Enrollment.REVOKED) {
      throw new RejectedMessageException(recipient + " is revoked, and has no new bundle");
    }
    Command command = CommandBinder.bindCommand(request, transaction);
    long timestampMicros = message.timestampMicros();
    long expiryMicros = command.computeExpiry(timestampMicros);
    if (expiryMicros <= timestampMicros) {
      throw new RejectedMessageException(
          "command expired before its commit: deadlineMicros="
              + expiryMicros
              + ", timestampMicros="
              + timestampMicros);
    }
    String refusal = hooks.findRefusal(console, command, message, transaction);
    if (!refusal.isEmpty()) {
      throw new RejectedMessageException(refusal);
    }
    SubstationAccount account = new SubstationAccount(transaction, command.substation());
    // An extension or CommandKeys may catch a rejection, so nothing is written before the last one.
    boolean isUnseen = !account.isStored() && console != GridEvent.CommandIssued.EXTENSION_CONSOLE;
    if (isUnseen) {
      requireUnseenQuota(console, transaction);
    }
    long commandNumber = account.allocateCommandNumber();
    Command stored = command.withAttachment(NO_ATTACHMENT);
    if (expiryMicros - command.lifetimeMillis() * 1000L < message.epochMicros()) {
      // With its early deadline, hasExpired would date the command before the current epoch.
      stored = stored.withLifetime((int) Math.max(1, (expiryMicros - timestampMicros) / 1000));
    }
    GridEvent.CommandIssued retained =
        new GridEvent.CommandIssued(commandNumber, console, expiryMicros, stored);
    Selections selections = new Selections(transaction, command.substation(), message);
    selections.applyCommand(retained);

    GridEvent.CommandIssued issued =
        new GridEvent.CommandIssued(commandNumber, console, expiryMicros, command);
    StandingClaimRow standing = new StandingClaimRow(transaction, command.substation(), message);
    GridEvent.CommandGranted grant = standing.createGrant(issued, hooks);
    byte[] event = (grant == null ? issued : grant).encode();
    if (!transaction.sendEvent(recipient, GridEvent.TOPIC, event, expiryMicros)) {
      throw new RejectedMessageException("the outbox of " + recipient + " is full");
    }
    if (isUnseen) {
      countUnseenSubstation(console, transaction);
    }
    selections.save();
    CommandIssuers.recordIssuer(retained, transaction);
    if (grant != null) {
      standing.recordGrant(grant);
    }
    account.appendCommand(new CommandState(retained, grant != null, null));
    account.appendHistory(timestampMicros, retained);
    account.save();
    return issued;
  }

  static CommandClaim.Receipt applyClaim(
      int substation,
      Message message,
      CommandClaim claim,
      CommandHooks hooks,
      Transaction transaction) {
    CommandState state = readCommand(substation, claim, transaction);
    // A standby must not take the active gateway's claim for an interrupted attempt.
    if (claim.leaseId() != 0 && state.result() == null) {
      new GatewayLease(transaction, substation, message).admitClaim(claim.leaseId(), transaction);
    }

    CommandClaim.Status status = decideClaim(state, message, transaction);
    GridEvent.CommandIssued issued = state.issued();
    String refusal =
        status == CommandClaim.Status.GRANTED
            ? hooks.findRefusal(issued.console(), issued.command(), message, transaction)
            : "";
    if (!refusal.isEmpty()) {
      state = CommandRefusals.storeRefusal(state, refusal, transaction);
    }

    // A gateway reports this result itself: after a rollback, only its spool knows of an execution.
    boolean storesResult =
        !state.refusal().isEmpty() && state.result() == null && claim.leaseId() == 0;
    if (storesResult || !refusal.isEmpty()) {
      // The stream has only granted claims, so it gets what has happened instead.
      if (storesResult) {
        CommandResult result =
            new CommandResult(issued, CommandResult.Status.FAILED, state.refusal());
        applyResult(substation, message, result, hooks, transaction);
        transaction.setStreamPayload(result.encode());
      } else {
        transaction.setStreamPayload(new CommandCancellation(issued, hooks.getName()).encode());
      }
      return new CommandClaim.Receipt(
          CommandClaim.Status.COMPLETED, message.timestampMicros(), 0, state.refusal());
    }
    if (status != CommandClaim.Status.GRANTED) {
      throw new RejectedMessageException(status.getRejectionReason(state.refusal()));
    }
    transaction.put(
        Numbering.createCommandKey(substation, claim.commandNumber(), transaction),
        new CommandState(state.issued(), true, null).encode());
    return new CommandClaim.Receipt(
        status, message.timestampMicros(), state.issued().expiryMicros());
  }

  /** A command also expires with the credential that issued it, which may have been stolen. */
  static boolean hasExpired(GridEvent.CommandIssued issued, Message message, StateReader reader) {
    long issuedMicros = issued.computeIssuedMicros();
    return message.hasExpired(issuedMicros, issued.expiryMicros() - 1) // The expiry is exclusive.
        || CommandIssuers.isIssuerRevoked(issued, reader);
  }

  static CommandClaim.Status decideClaim(CommandState state, Message message, StateReader reader) {
    if (state.result() != null || !state.refusal().isEmpty()) {
      return CommandClaim.Status.COMPLETED;
    }
    if (state.mayBeClaimed(message.epochMicros())) {
      return CommandClaim.Status.ALREADY_CLAIMED;
    }
    return hasExpired(state.issued(), message, reader)
        ? CommandClaim.Status.EXPIRED
        : CommandClaim.Status.GRANTED;
  }

  static CommandResult.Receipt applyResult(
      int substation,
      Message message,
      CommandResult report,
      CommandHooks hooks,
      Transaction transaction) {
    CommandState state = readCommand(substation, report, transaction);
    CommandResult result = report.withExpiry(0); // It is stored beside its command.
    if (state.result() != null) {
      throw new RejectedMessageException(CommandResult.DUPLICATE_REASON);
    }
    GridEvent.CommandIssued issued = state.issued();
    transaction.put(
        Numbering.createCommandKey(substation, result.commandNumber(), transaction),
        new CommandState(issued, state.claimed(), result, state.refusal()).encode());
    if (issued.command().action() == Command.Action.SELECT && !result.permitsOperate()) {
      Selections selections = new Selections(transaction, substation, message);
      selections.releaseSelection(result.commandNumber());
      selections.save();
    }
    if (issued.command().binding() != null) {
      transaction.markUrgent(); // An IEC 104 server confirms the command when the stream has this.
    }
    GridEvent.CommandCompleted completed = new GridEvent.CommandCompleted(issued, result);
    SubstationAccount account = new SubstationAccount(transaction, substation);
    account.appendHistory(message.timestampMicros(), completed);
    account.save();
    hooks.onResult(completed, message, transaction);
    if (issued.isFromExtension()) {
      return CommandResult.Receipt.DELIVERED;
    }
    // A full outbox does not refuse the result: an absent console must not block a substation.
    boolean delivered =
        transaction.sendEvent(
            ClientId.ofConsole(issued.console()),
            GridEvent.TOPIC,
            completed.encode(),
            message.timestampMicros() + RESULT_LIFETIME_MICROS);
    return delivered ? CommandResult.Receipt.DELIVERED : CommandResult.Receipt.RECORDED;
  }

  /**
   * Bounds the accounts and outboxes that a console can create with invented substation indexes.
   */
  static void countUnseenSubstation(int console, Transaction transaction) {
    int count = requireUnseenQuota(console, transaction);
    transaction.put(
        Table.CONSOLES.createKey(console),
        GridFormat.putVersion(new Encoder(5)).putInt(count + 1).toBytes());
  }

  /** Returns the console's count of unseen substations, if that is below its quota. */
  private static int requireUnseenQuota(int console, StateReader state) {
    byte[] stored = state.get(Table.CONSOLES.createKey(console));
    int count = stored == null ? 0 : GridFormat.checkVersion(new Decoder(stored)).getInt();
    if (count >= Quotas.MAX_UNSEEN_SUBSTATIONS_PER_CONSOLE) {
      throw new RejectedMessageException(
          "console-"
              + console
              + " has reached its quota of "
              + count
              + " commanded substations that had never published to this group");
    }
    return count;
  }

  static @Nullable CommandState findCommand(
      int substation, long commandNumber, StateReader reader) {
    byte[] stored = reader.get(Numbering.createCommandKey(substation, commandNumber, reader));
    CommandState state = stored == null ? null : GridFormat.decode(stored, CommandState::readFrom);
    return state != null && state.issued().commandNumber() == commandNumber ? state : null;
  }

  static CommandState readCommand(
      int substation, CommandReference reference, Transaction transaction) {
    long commandNumber = reference.commandNumber();
    CommandState state = findCommand(substation, commandNumber, transaction);
    if (state == null) {
      throw new RejectedMessageException(
          "commandNumber="
              + commandNumber
              + " is not a retained command of substation-"
              + substation);
    }
    long expiryMicros = state.issued().expiryMicros();
    if (reference.expiryMicros() == 0) {
      throw new RejectedMessageException(
          "commandNumber="
              + commandNumber
              + " alone may name a command from before a format, a restore or a replay: create"
              + " the claim or result from its CommandIssued, or pass the command's expiry");
    }
    if (reference.expiryMicros() != expiryMicros) {
      throw new RejectedMessageException(
          "commandNumber="
              + commandNumber
              + " names another command, with expiryMicros="
              + expiryMicros
              + " instead of "
              + reference.expiryMicros()
              + ": a restore, a replay or a format has reused the number");
    }
    if (reference.checksum() != 0 && reference.checksum() != state.issued().computeChecksum()) {
      throw new RejectedMessageException(
          "commandNumber="
              + commandNumber
              + " names another command than that with checksum="
              + reference.checksum()
              + ": a replay has shifted the numbers");
    }
    return state;
  }
}
