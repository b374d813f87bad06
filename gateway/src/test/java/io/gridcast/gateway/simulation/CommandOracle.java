package io.gridcast.gateway.simulation;

import static io.gridcast.grid.message.Command.Action.CANCEL;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static io.gridcast.grid.message.CommandResult.Status.EXPIRED;
import static io.gridcast.grid.message.CommandResult.Status.FAILED;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static io.gridcast.grid.message.CommandResult.Status.UNKNOWN;

import io.gridcast.gateway.outstation.ControlRequest;
import io.gridcast.gateway.outstation.Equipment;
import io.gridcast.gateway.outstation.OutstationLink;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.StandingClaim;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Follows each command from its issue to the outstation, and checks its write and its result. */
final class CommandOracle {
  private static final class TrackedCommand {
    final GridEvent.CommandIssued issued;
    OutstationLink link;
    long writeMillis;

    /** The machine whose running process wrote it, until it submits the result. */
    SimulatedGateway writer;

    /** Whether a tag or a cancellation was reported as having stopped it. */
    boolean isStopped;

    /** The time of its grant to a standing claim, or 0. */
    long grantMicros;

    /** The outstation's decision, or null if the command has not arrived. */
    Equipment.Response response;

    TrackedCommand(GridEvent.CommandIssued issued) {
      this.issued = issued;
    }
  }

  private final Simulation simulation;
  private final NavigableMap<Long, TrackedCommand> commands = new TreeMap<>();
  private final Map<SimulatedGateway, TrackedCommand> unusedGrants = new HashMap<>();
  private final Map<OutstationLink, Deque<TrackedCommand>> commandsInTransit = new HashMap<>();
  private final Map<SimulatedGateway, Long> standingClaimIds = new HashMap<>();
  private int standingWriteCount;
  private long lastWrittenNumber = -1;

  CommandOracle(Simulation simulation) {
    this.simulation = simulation;
  }

  int getCommandCount() {
    return commands.size();
  }

  void recordCommand(GridEvent.CommandIssued issued) {
    commands.put(issued.commandNumber(), new TrackedCommand(issued));
  }

  /** Returns how many commands were written without a claim of their own. */
  int getStandingWriteCount() {
    return standingWriteCount;
  }

  boolean wasWritten(long commandNumber) {
    return commands.get(commandNumber).link != null;
  }

  void recordStop(long commandNumber) {
    TrackedCommand command = commands.get(commandNumber);
    command.isStopped = true;
    checkCommand(command.link == null, command, "was reported as stopped after its write");
  }

  /** An end gives up the grants after its {@code lastUsedMicros}. */
  void recordStandingClaim(SimulatedGateway gateway, StandingClaim claim) {
    if (claim.action() == StandingClaim.Action.START) {
      standingClaimIds.put(gateway, claim.claimId());
    } else if (standingClaimIds.remove(gateway, claim.claimId())) {
      TrackedCommand unused = unusedGrants.get(gateway);
      if (unused != null && unused.grantMicros > claim.lastUsedMicros()) {
        unusedGrants.remove(gateway);
      }
    }
  }

  void recordStandingGrant(SimulatedGateway gateway, GridEvent.CommandGranted grant) {
    if (standingClaimIds.getOrDefault(gateway, 0L) == grant.claimId()) {
      recordGrant(gateway, grant.issued().commandNumber());
      unusedGrants.get(gateway).grantMicros = grant.grantMicros();
    }
  }

  void recordGrant(SimulatedGateway gateway, long commandNumber) {
    commands.get(commandNumber).grantMicros = 0;
    unusedGrants.put(gateway, commands.get(commandNumber));
  }

  void recordExit(SimulatedGateway gateway) {
    standingClaimIds.remove(gateway);
    commands.values().stream()
        .filter(command -> command.writer == gateway)
        .forEach(command -> command.writer = null);
  }

  void recordWrite(SimulatedGateway gateway, OutstationLink link) {
    TrackedCommand command = unusedGrants.remove(gateway);
    if (command == null) {
      throw new IllegalStateException("gateway " + gateway.index + " wrote without a grant");
    }
    long commandNumber = command.issued.commandNumber();
    checkCommand(commandNumber > lastWrittenNumber, command, "was repeated or reordered");
    checkCommand(
        simulation.clock.getUnixMicros() < command.issued.expiryMicros(),
        command,
        "was written after its expiry");
    if (command.issued.command().action() == Command.Action.OPERATE) {
      checkCommand(findSelect(command).link == link, command, "has no select on its connection");
    }
    checkCommand(!command.isStopped, command, "was written after a reported stop");
    standingWriteCount += command.grantMicros == 0 ? 0 : 1;
    lastWrittenNumber = commandNumber;
    command.link = link;
    command.writer = gateway;
    command.writeMillis = simulation.clock.getMillis();
    commandsInTransit.computeIfAbsent(link, unused -> new ArrayDeque<>()).add(command);
  }

  void recordDecision(OutstationLink link, ControlRequest request, Equipment.Response response) {
    TrackedCommand command = commandsInTransit.get(link).remove();
    command.response = response;
    checkCommand(
        request.equals(createExpectedRequest(command.issued.command())),
        command,
        "arrived as " + request);
  }

  void recordResult(SimulatedGateway gateway, CommandResult result) {
    TrackedCommand command = commands.get(result.commandNumber());
    if (command.writer != gateway) {
      return;
    }
    command.writer = null;
    long deadlineMillis =
        Math.max(
            command.writeMillis + Simulation.CONFIRMATION_TIMEOUT_MILLIS,
            gateway.getPauseEndMillis());
    checkCommand(simulation.clock.getMillis() <= deadlineMillis, command, "has a late result");
    if (result.status() == Status.SUCCEEDED && hasFeedback(command)) {
      double position = createExpectedRequest(command.issued.command()).value();
      checkCommand(
          simulation.substation.wasTrueSince(
              SimulatedSubstation.BREAKER, position, 0, command.writeMillis),
          command,
          "succeeded, but the breaker has not had its position since the write");
    }
  }

  void checkResults(List<CommandResult> results) {
    for (CommandResult result : results) {
      TrackedCommand command = commands.get(result.commandNumber());
      boolean isAccepted = command.response == Equipment.Response.POSITIVE;
      boolean isTrue =
          switch (result.status()) {
            case SUCCEEDED -> isAccepted || (hasFeedback(command) && command.link != null);
            case FAILED -> !isAccepted;
            case EXPIRED -> command.link == null;
            case UNKNOWN -> true;
          };
      checkCommand(isTrue, command, "has response=" + command.response + ", but " + result);
    }
  }

  private TrackedCommand findSelect(TrackedCommand operate) {
    return commands.headMap(operate.issued.commandNumber(), false).descendingMap().values().stream()
        .filter(each -> each.issued.command().action() == Command.Action.SELECT)
        .filter(each -> each.issued.command().point().equals(operate.issued.command().point()))
        .findFirst()
        .orElseThrow();
  }

  private boolean hasFeedback(TrackedCommand command) {
    ControlRequest request = createExpectedRequest(command.issued.command());
    return simulation.gatewayOptions.contains(GatewayOption.FEEDBACK)
        && request.action() == ControlRequest.Action.EXECUTE
        && request.address() == SimulatedSubstation.BREAKER_COMMAND;
  }

  private static ControlRequest createExpectedRequest(Command command) {
    return new ControlRequest(
        switch (command.action()) {
          case SELECT -> ControlRequest.Action.SELECT;
          case CANCEL -> ControlRequest.Action.CANCEL;
          default -> ControlRequest.Action.EXECUTE;
        },
        ControlRequest.Type.valueOf(command.type().name()),
        command.point().number(),
        command.value() + (command.type() == Command.Type.DOUBLE ? 1 : 0));
  }

  private void checkCommand(boolean condition, TrackedCommand command, String defect) {
    simulation.findings.checkCondition(
        condition, Oracle.FALSE_RESULT, "command", command.issued.commandNumber(), defect);
  }
}
