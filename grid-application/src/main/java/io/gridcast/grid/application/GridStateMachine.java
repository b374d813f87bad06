package io.gridcast.grid.application;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandReference;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.DerivedUpdate;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.PointListPermission;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordDeletion;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.grid.message.StandingClaim;
import java.util.function.Function;

/** The default application: telemetry, alarms, commands, tags, history and records. */
public final class GridStateMachine implements StateMachine {
  private final CommandHooks hooks;

  public GridStateMachine() {
    this(CommandHooks.NONE);
  }

  GridStateMachine(CommandHooks hooks) {
    this.hooks = hooks;
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    if (ExtensionInbox.ownsTimer(timer)) {
      ExtensionInbox.postponeTimers(timer, transaction);
    } else if (PointListDeletion.ownsTimer(timer)) {
      PointListDeletion.applyTimer(timer, transaction);
    } else {
      LeaseTimers.applyTimer(timer, transaction);
    }
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    GridUpdate<?> update = decodePayload(message, GridUpdate::decode);
    if (update instanceof KeyedCommand keyed) {
      return CommandKeys.applyOnce(
          keyed, message, transaction, plain -> applyUpdate(plain, transaction));
    }
    if (update instanceof DerivedUpdate) {
      throw new RejectedMessageException("only the group creates a derived update");
    }
    if (!(update instanceof RecordWrite
        || update instanceof RecordBatch
        || update instanceof PointListUpdate.Stage
        || update instanceof PointUpdate)) {
      transaction.markEssential(); // A full group refuses only records, new points and lists.
    }
    if (update instanceof Command command) {
      return applyCommand(requireCommander(message), message, command, transaction);
    }
    if (update instanceof RelayedCommand relayed) {
      int console = requireCommander(message);
      return RelayedCommands.applyOnce(
          relayed,
          message,
          transaction,
          plain -> applyCommand(console, message, plain, transaction));
    }
    if (update instanceof PointListUpdate step) {
      return PointLists.applyUpdate(message, step, hooks, transaction).encode();
    }
    if (update instanceof PointListPermission permission) {
      requireRole(message, Role.ADMINISTRATOR, "permit changes of point lists");
      return PointLists.applyPermission(message, permission, transaction);
    }
    if (update instanceof OperatorUpdate<?> action) {
      int console = requireRole(message, Role.CONSOLE, "change tags, alarm entries or commands");
      return OperatorActions.applyUpdate(console, message, action, transaction).encode();
    }
    return applySubstationUpdate(message, update, transaction);
  }

  private static int requireCommander(Message message) {
    int console = requireRole(message, Role.CONSOLE, "send a command");
    if (console == GridEvent.CommandIssued.EXTENSION_CONSOLE) {
      throw new RejectedMessageException("console=" + console + " is reserved for extensions");
    }
    return console;
  }

  private byte[] applyCommand(
      int console, Message message, Command command, Transaction transaction) {
    GridEvent.CommandIssued issued =
        Commands.applyCommand(console, message, command, hooks, transaction);
    boolean isBound = issued.command().binding() != null;
    if (isBound || command.binding() != null) {
      transaction.setStreamPayload(issued.command().encode());
    }
    return new Command.Receipt(
            issued.commandNumber(), issued.expiryMicros(), isBound ? issued.computeChecksum() : 0)
        .encode();
  }

  /** These name no substation: each applies to its authenticated sender's own state. */
  private byte[] applySubstationUpdate(
      Message message, GridUpdate<?> update, Transaction transaction) {
    int substation = requireRole(message, Role.SUBSTATION, "write points, results or records");
    if (update instanceof PointUpdate pointUpdate) {
      return Telemetry.applyUpdate(substation, message, pointUpdate, transaction).encode();
    }
    if (update instanceof CommandReference reference && reference.hasAddedIdentity()) {
      transaction.setStreamPayload(reference.withIdentity(0, 0).encode());
    }
    if (update instanceof ConnectionAppend append) {
      return ConnectionLog.applyAppend(substation, message, append, transaction).encode();
    }
    if (update instanceof CommandClaim claim) {
      return Commands.applyClaim(substation, message, claim, hooks, transaction).encode();
    }
    if (update instanceof StandingClaim claim) {
      return new StandingClaimRow(transaction, substation, message)
          .applyUpdate(claim, hooks)
          .encode();
    }
    if (update instanceof CommandResult result) {
      return Commands.applyResult(substation, message, result, hooks, transaction).encode();
    }
    if (update instanceof GatewayLeaseUpdate leaseUpdate) {
      return GatewayLease.applyUpdate(substation, message, leaseUpdate, transaction).encode();
    }
    if (update instanceof RecordWrite write) {
      return Records.writeRecord(substation, message.timestampMicros(), write, transaction)
          .encode();
    }
    if (update instanceof RecordBatch batch) {
      return RecordBatch.encodeResult(
          Records.writeRecords(substation, message.timestampMicros(), batch, transaction));
    }
    long recordNumber = ((RecordDeletion) update).recordNumber();
    return GridResults.encodeOptional(Records.deleteRecord(substation, recordNumber, transaction));
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    GridQuery<?> query = decodePayload(message, GridQuery::decode);
    int substation = query.substation();
    if (message.sender().role() == Role.SUBSTATION && message.sender().index() != substation) {
      throw new RejectedMessageException(
          message.sender() + " may not read substation-" + substation);
    }
    if (query.lastSubstation() == substation) {
      SubstationMarkers.requireSubstation(state, substation);
    } else if (message.sender().role() == Role.SUBSTATION) {
      throw new RejectedMessageException(message.sender() + " may not read other substations");
    }
    if (query instanceof GridQuery.ReadPoint read) {
      return GridResults.encodeList(Telemetry.readPoint(read, message, state));
    }
    if (query instanceof GridQuery.ListPoints list) {
      return GridResults.encodeList(Telemetry.listPoints(list, message, state));
    }
    if (query instanceof GridQuery.ScanPoints scan) {
      return new PointScanner(scan.filter(), message, state).readPage(scan.range()).encode();
    }
    if (query instanceof GridQuery.ScanSnapshot scan) {
      return new PointScanner(scan.filter(), message, state)
          .readSnapshotPage(scan.range())
          .encode();
    }
    if (query instanceof GridQuery.ReadPointList read) {
      return PointLists.readPage(read, state).encode();
    }
    if (query instanceof GridQuery.ListPointLists list) {
      return PointLists.listRevisions(list.range(), state).encode();
    }
    if (query instanceof GridQuery.ReadPointDefinition read) {
      ListedPoint listed = ListedPoints.readActive(state, substation).findPoint(read.point());
      return GridResults.encodeOptional(listed == null ? null : listed.encode());
    }
    return answerControlQuery(message, query, state);
  }

  private static byte[] answerControlQuery(Message message, GridQuery<?> query, StateReader state) {
    int substation = query.substation();
    if (query instanceof GridQuery.ReadFeedback read) {
      return GridResults.encodeOptional(Telemetry.readFeedback(read, message, state));
    }
    if (query instanceof GridQuery.ReadGatewayLease) {
      return new GatewayLease(state, substation, message).readState(state).encode();
    }
    if (query instanceof GridQuery.ReadCommand read) {
      CommandState command = Commands.findCommand(substation, read.commandNumber(), state);
      return GridResults.encodeOptional(command == null ? null : command.encode());
    }
    if (query instanceof GridQuery.ListCommandRevocations list) {
      return GridResults.encodeList(CommandIssuers.listRevocations(list, state));
    }
    if (query instanceof GridQuery.ListPendingCommands list) {
      return CommandLists.listPendingCommands(list.range(), message, state).encode();
    }
    if (query instanceof GridQuery.ListSelections list) {
      return CommandLists.listSelections(list.range(), message, state).encode();
    }
    if (query instanceof GridQuery.ListTags list) {
      return Tags.listTags(list.range(), state).encode();
    }
    if (query instanceof GridQuery.ListAlarms list) {
      return AlarmList.listAlarms(list, message, state).encode();
    }
    if (query instanceof GridQuery.ReadAlarm read) {
      return GridResults.encodeOptional(AlarmList.readAlarm(read, message, state));
    }
    if (query instanceof GridQuery.ReadHistory read) {
      long fromCount = History.findFirstCount(state, substation, read.fromSequence());
      return listRows(Table.HISTORY, substation, fromCount, GridQuery.ReadHistory.PAGE_SIZE, state);
    }
    if (query instanceof GridQuery.ReadRecord read) {
      return GridResults.encodeOptional(Records.readRecord(substation, read.recordNumber(), state));
    }
    long fromNumber = ((GridQuery.ListRecords) query).fromRecordNumber();
    return listRows(
        Table.RECORD_INDEX, substation, fromNumber, GridQuery.ListRecords.PAGE_SIZE, state);
  }

  private static byte[] listRows(
      Table table, int substation, long fromNumber, int maxCount, StateReader state) {
    byte[] fromKey = table.createKey(substation, fromNumber);
    return GridResults.encodeList(table.scanValues(state, substation, fromKey, maxCount));
  }

  private static <T> T decodePayload(Message message, Function<byte[], T> decoder) {
    try {
      return decoder.apply(message.payload());
    } catch (MalformedDataException e) {
      throw new RejectedMessageException("malformed message: " + e.getMessage());
    }
  }

  private static int requireRole(Message message, Role role, String operation) {
    if (message.sender().role() != role) {
      throw new RejectedMessageException(
          message.sender() + " may not " + operation + ": that needs role=" + role);
    }
    return message.sender().index();
  }
}
