package io.gridcast.gateway.simulation;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The real grid application on one copy of its state, as its clients see it. */
final class SimulatedGroup {
  static final int SUBSTATION_INDEX = 12;
  private static final ClientId SUBSTATION = ClientId.ofSubstation(SUBSTATION_INDEX);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);

  private final Simulation simulation;
  private InMemoryGroup group = new InMemoryGroup();
  private List<GridEvent> outbox = List.of();
  private int alarmCount;

  /** The sequence number of the last acknowledged event of the substation's outbox. */
  long acknowledgedSequence;

  /** Rewrites each of the gateways' updates, to simulate a broken rule. */
  UnaryOperator<GridUpdate<?>> updateMutator = UnaryOperator.identity();

  /** Marks each grant as an extension's validation does. */
  boolean validatesCommands;

  SimulatedGroup(Simulation simulation) {
    this.simulation = simulation;
  }

  @SuppressWarnings("unchecked") // A mutator keeps the update's class.
  <R> R applyGatewayUpdate(GridUpdate<R> update) {
    R receipt = applyUpdate(SUBSTATION, (GridUpdate<R>) updateMutator.apply(update));
    List<GridEvent> alarms = group.getAlarms();
    for (; alarmCount < alarms.size(); alarmCount++) {
      simulation.findings.recordEvent("alarm", alarms.get(alarmCount));
      if (alarms.get(alarmCount) instanceof GridEvent.Alarm alarm
          && alarm.evidence() != null
          && alarm.update().point().number() != SimulatedSubstation.UNTRACKED_ALARM) {
        simulation.alarmOracle.checkAlarm(((ConnectionAppend) update).leaseId(), alarm);
      }
    }
    return receipt;
  }

  <R> R answerGatewayQuery(GridQuery<R> query) {
    assignTimestamp();
    return group.answerQuery(SUBSTATION, query);
  }

  void fireDueTimers() {
    if (group.hasTimerDueBy(simulation.clock.getUnixMicros())) {
      assignTimestamp();
      group.fireDueTimers();
    }
  }

  TagSet.Receipt setTag(PointId point, String reason) {
    return applyUpdate(CONSOLE, new TagSet(SUBSTATION_INDEX, point, reason, ""));
  }

  /** Sets and clears a tag on the command's point. Returns whether that has stopped the command. */
  boolean tagCommand(long commandNumber) {
    CommandState state = readCommand(commandNumber);
    PointId point = state.issued().command().point();
    TagSet.Receipt receipt = setTag(point, "work");
    applyUpdate(CONSOLE, new TagClear(SUBSTATION_INDEX, point, receipt.tagNumber(), "", ""));
    boolean isStopped =
        state.result() == null && !receipt.claimedCommandNumbers().contains(commandNumber);
    if (isStopped) {
      simulation.commandOracle.recordStop(commandNumber);
    }
    return isStopped;
  }

  /** Returns whether the group has stopped the command. */
  boolean cancelCommand(long commandNumber) {
    try {
      applyUpdate(CONSOLE, new CommandCancellation(readCommand(commandNumber).issued(), ""));
    } catch (RejectedMessageException e) {
      return false;
    }
    simulation.commandOracle.recordStop(commandNumber);
    return true;
  }

  long getTimestampMicros() {
    return group.advanceTime(0);
  }

  /** Returns the command's number. */
  long sendCommand(Command command) {
    long commandNumber = applyUpdate(CONSOLE, command).commandNumber();
    simulation.commandOracle.recordCommand(readCommand(commandNumber).issued());
    return commandNumber;
  }

  CommandState readCommand(long commandNumber) {
    return answerConsoleQuery(new GridQuery.ReadCommand(SUBSTATION_INDEX, commandNumber))
        .orElseThrow();
  }

  Optional<PointState> readPoint(PointId point) {
    return answerConsoleQuery(new GridQuery.ReadPoint(SUBSTATION_INDEX, point));
  }

  /** Returns the results that the console has received. */
  List<CommandResult> getResults() {
    return group.getOutbox(CONSOLE).stream()
        .map(event -> ((GridEvent.CommandCompleted) event).result())
        .toList();
  }

  List<GridEvent> getOutbox() {
    return outbox;
  }

  List<GridEvent> getAlarmStream() {
    return group.getAlarms();
  }

  List<GridUpdate<?>> getGroupStream() {
    return group.getGroupStream();
  }

  Optional<AlarmEntry> readAlarm(PointId point) {
    return answerConsoleQuery(new GridQuery.ReadAlarm(SUBSTATION_INDEX, point));
  }

  /** Begins an epoch, as a restore of the present state does. */
  void beginEpoch() {
    group.epochMicros = group.advanceTime(1);
  }

  /** Discards the state, as a format of the cell does. No gateway may be running. */
  void formatState() {
    group = new InMemoryGroup();
    outbox = List.of();
    alarmCount = 0;
    acknowledgedSequence = 0;
  }

  private <R> R answerConsoleQuery(GridQuery<R> query) {
    assignTimestamp();
    return group.answerQuery(CONSOLE, query);
  }

  private <R> R applyUpdate(ClientId sender, GridUpdate<R> update) {
    assignTimestamp();
    R receipt = group.applyUpdate(sender, update);
    simulation.findings.recordEvent("commit", update, "->", receipt);
    outbox = group.getOutbox(SUBSTATION);
    if (validatesCommands) {
      outbox = outbox.stream().map(SimulatedGroup::markValidated).toList();
    }
    return receipt;
  }

  private static GridEvent markValidated(GridEvent event) {
    return event instanceof GridEvent.CommandGranted grant
        ? new GridEvent.CommandGranted(grant.claimId(), grant.grantMicros(), true, grant.issued())
        : event;
  }

  private void assignTimestamp() {
    group.advanceTime(Math.max(1, simulation.clock.getUnixMicros() - getTimestampMicros()));
  }
}
