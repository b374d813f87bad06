package io.gridcast.gateway;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one command at most once: claim, record, send, report. A command whose sequence was
 * interrupted is delivered again, and its claim tells how far it got. A standby gateway keeps the
 * command until it has a result, in case it has to take over.
 */
final class CommandTask {
  /** How long a command may lack a result before a standby probes the active gateway. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long another gateway gets to take over, or to report a result, before this one reports. */
  private static final long TAKEOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long NEVER = Long.MAX_VALUE;

  private sealed interface State {}

  /**
   * Waits for a connection. Without one, it looks for another gateway's result at {@code
   * readAtNanos}.
   */
  private record Waiting(long claimAtNanos, long readAtNanos) implements State {}

  /** Waits for the result of an earlier claimant. */
  private record Interrupted(long readAtNanos) implements State {}

  /** {@code reportAtNanos} ends the wait for an earlier claimant, and is NEVER without one. */
  private record Reading(GroupCall<Optional<CommandState>> call, long reportAtNanos)
      implements State {}

  private record Claiming(GroupCall<CommandClaim.Receipt> call, long leaseId) implements State {}

  private record Executing(CommandExchange exchange) implements State {}

  private record Reporting(GroupCall<CommandResult.Receipt> call, CommandResult result)
      implements State {}

  private record Finished(boolean hasReported) implements State {}

  private final GatewayContext context;
  private final ConnectionManager connections;
  private final StandingClaimKeeper standingClaim;
  private final GridEvent.@Nullable CommandGranted grant;
  private final GridEvent.CommandIssued issued;
  private final long arrivalNanos;
  private State state;

  CommandTask(
      GatewayContext context,
      ConnectionManager connections,
      StandingClaimKeeper standingClaim,
      GridEvent.@Nullable CommandGranted grant,
      GridEvent.CommandIssued issued) {
    this.standingClaim = standingClaim;
    this.grant =
        grant == null
            ? null
            : new GridEvent.CommandGranted(
                grant.claimId(), grant.grantMicros(), grant.isValidated(), issued);
    this.context = context;
    this.connections = connections;
    this.issued = issued;
    arrivalNanos = context.getNanos();
    state = new Waiting(arrivalNanos, arrivalNanos + PROBE_DELAY_NANOS);
  }

  boolean isFinished() {
    return state instanceof Finished;
  }

  /** Returns whether this gateway has reported the result. */
  boolean hasReported() {
    return state instanceof Finished finished && finished.hasReported();
  }

  /** Returns whether this gateway may hold the claim, and has not yet committed a result. */
  boolean isInProgress() {
    return state instanceof Claiming || state instanceof Executing || state instanceof Reporting;
  }

  /** Returns whether the next command need not wait: this one has expired without being written. */
  boolean isExpiredUnsent() {
    return issued.expiryMicros() <= context.clock().getMinAgreedMicros()
        && !(state instanceof Executing)
        && mayClaim();
  }

  /** Returns whether the state has changed. */
  boolean advanceState() {
    State previous = state;
    if (state instanceof Waiting waiting) {
      state = advanceWait(waiting);
    } else if (state instanceof Interrupted interrupted
        && context.getNanos() >= interrupted.readAtNanos()) {
      state = readCommand(interrupted.readAtNanos());
    } else if (state instanceof Reading reading) {
      state = advanceRead(reading);
    } else if (state instanceof Claiming claiming) {
      state = advanceClaim(claiming);
    } else if (state instanceof Executing executing) {
      CommandResult result = executing.exchange().getResult();
      state = result == null ? state : reportResult(result);
    } else if (state instanceof Reporting reporting) {
      state = advanceReport(reporting);
    }
    return !state.equals(previous);
  }

  private boolean mayClaim() {
    long takeoverNanos = context.getNanos() - TAKEOVER_TIMEOUT_NANOS;
    return connections.isActive()
        || (arrivalNanos <= takeoverNanos && connections.isDisconnectedSince(takeoverNanos));
  }

  private State advanceWait(Waiting waiting) {
    if (context.getNanos() < waiting.claimAtNanos() || !mayClaim()) {
      return context.getNanos() >= waiting.readAtNanos() ? readCommand(NEVER) : waiting;
    }
    try {
      context.spool().containsCommand(issued); // After the claim, no other gateway could send it.
    } catch (IOException e) {
      handleSpoolFailure(e);
      // Another gateway may report the result meanwhile.
      return context.getNanos() >= waiting.readAtNanos()
          ? readCommand(NEVER)
          : new Waiting(waiting.readAtNanos(), waiting.readAtNanos());
    }
    OutstationConnection connection = connections.getConnection();
    if (connection != null && issued.command().action() != Command.Action.OPERATE) {
      connection.getCommands().discardSelection(issued); // Also if this command ends at its claim.
    }
    long leaseId =
        connection == null ? GatewayLeaseState.NO_LEASE_ID : connection.getLease().getLeaseId();
    if (grant != null && standingClaim.tryUseGrant(grant, connections)) {
      return handleFirstClaim(
          new CommandClaim.Receipt(
              CommandClaim.Status.GRANTED, grant.grantMicros(), issued.expiryMicros()),
          leaseId,
          null);
    } else if (standingClaim.isEnding()) {
      return waiting;
    }
    return new Claiming(context.group().submitUpdate(new CommandClaim(issued, leaseId)), leaseId);
  }

  private State readCommand(long reportAtNanos) {
    return new Reading(
        context
            .group()
            .submitQuery(
                substation -> new GridQuery.ReadCommand(substation, issued.commandNumber())),
        reportAtNanos);
  }

  private State advanceRead(Reading reading) {
    return switch (reading.call().pollOutcome()) {
      case PENDING -> reading;
      case THROTTLED, UNANSWERED -> new Waiting(context.getNanos(), context.getNanos());
      case FENCED, REJECTED -> handleRejection(reading.call());
      case COMMITTED -> {
        if (reading.call().getValue().map(stored -> stored.result() != null).orElse(true)) {
          yield new Finished(false);
        }
        if (reading.reportAtNanos() != NEVER) {
          yield handleEarlierClaim(reading);
        }
        connections.requestProbe();
        yield new Waiting(
            context.getNanos(), reading.call().getSubmittedAtNanos() + PROBE_DELAY_NANOS);
      }
    };
  }

  /** Only a claim that the group still has can be followed by its claimant's result. */
  private State handleEarlierClaim(Reading reading) {
    boolean isClaimed = reading.call().getValue().orElseThrow().claimed();
    if (isClaimed && reading.call().getSubmittedAtNanos() < reading.reportAtNanos()) {
      return new Interrupted(reading.reportAtNanos());
    }
    String detail =
        isClaimed
            ? "an earlier attempt was interrupted, and the command is not repeated"
            : "the command has expired with its epoch, whose last claims the group may have lost";
    return reportResult(new CommandResult(issued, Status.UNKNOWN, detail));
  }

  private State advanceClaim(Claiming claiming) {
    long nowNanos = context.getNanos();
    return switch (claiming.call().pollOutcome()) {
      case PENDING -> claiming;
      case THROTTLED, UNANSWERED -> new Waiting(nowNanos, nowNanos);
      case REJECTED -> handleRejection(claiming.call());
      case FENCED -> {
        connections
            .requestLeaseCheck(); // If this gateway has lost the lease unawares, the renewal fails.
        yield new Waiting(nowNanos + PROBE_DELAY_NANOS, nowNanos + PROBE_DELAY_NANOS);
      }
      case COMMITTED ->
          switch (claiming.call().getValue().status()) {
            case COMPLETED ->
                claiming.call().getValue().refusal().isEmpty()
                    ? new Finished(false)
                    : handleFirstClaim(claiming);
            case ALREADY_CLAIMED -> readCommand(nowNanos + TAKEOVER_TIMEOUT_NANOS);
            case GRANTED, EXPIRED -> handleFirstClaim(claiming);
          };
    };
  }

  private State handleFirstClaim(Claiming claiming) {
    return handleFirstClaim(claiming.call().getValue(), claiming.leaseId(), claiming.call());
  }

  /**
   * After a rollback of the cell, only the spool knows that the group has granted a claim before.
   *
   * @param call null for the grant of the standing claim, which does not extend the lease
   */
  private State handleFirstClaim(
      CommandClaim.Receipt receipt, long leaseId, @Nullable GroupCall<?> call) {
    OutstationConnection connection = connections.getConnection();
    Status statusAtFailure = Status.UNKNOWN;
    try {
      if (context.spool().containsCommand(issued)) {
        return reportResult(
            new CommandResult(
                issued,
                Status.UNKNOWN,
                "the group has lost an earlier claim of this command, which is not repeated"));
      }
      statusAtFailure = Status.FAILED;
      String refusal = receipt.refusal();
      if (!refusal.isEmpty()) {
        logOutcome("not sent: " + refusal);
        return submitResult(new CommandResult(issued, Status.FAILED, refusal));
      }
      if (receipt.status() == CommandClaim.Status.EXPIRED) {
        return reportResult(new CommandResult(issued, Status.EXPIRED, ""));
      }
      long claimMicros = receipt.timestampMicros();
      long earliestClaimNanos =
          call == null
              ? context.clock().computeEarliestNanos(claimMicros)
              : call.getSubmittedAtNanos();
      CommandExchange exchange =
          new CommandExchange(context, issued, claimMicros, earliestClaimNanos);
      // Between two leases, another gateway may have reported this command and sent the next.
      if (connection == null
          || !connection.isActive()
          || connection.getLease().getLeaseId() != leaseId) {
        exchange.failUnsent("the outstation is not connected");
      } else if (!exchange.completeIfExpired()) {
        context.spool().recordCommand(issued);
        if (call != null) {
          connection.getLease().recordExtension(call);
        }
        connection.getCommands().submitCommand(exchange);
      }
      return new Executing(exchange);
    } catch (IOException e) {
      handleSpoolFailure(e);
      return reportResult(
          new CommandResult(
              issued, statusAtFailure, "not sent in this attempt: the spool is unusable"));
    }
  }

  private void handleSpoolFailure(IOException failure) {
    context.log().reportSpoolFailure(failure);
    OutstationConnection connection = connections.getConnection();
    if (connection != null) {
      connection.beginClose(DisconnectCause.GATEWAY_FAILED, "the spool cannot record commands");
    }
  }

  private State reportResult(CommandResult result) {
    logOutcome(result.status() + " " + result.detail());
    return submitResult(result);
  }

  private State submitResult(CommandResult result) {
    return new Reporting(context.group().submitUpdate(result), result);
  }

  private State advanceReport(Reporting reporting) {
    return switch (reporting.call().pollOutcome()) {
      case PENDING -> reporting;
      case THROTTLED, UNANSWERED -> submitResult(reporting.result());
      case FENCED, REJECTED -> handleRejection(reporting.call());
      case COMMITTED -> {
        if (reporting.call().getValue() == CommandResult.Receipt.DUPLICATE) {
          logOutcome("the group keeps an earlier result");
        }
        yield new Finished(true);
      }
    };
  }

  private State handleRejection(GroupCall<?> call) {
    logOutcome(call.describeFailure());
    return new Finished(false);
  }

  private void logOutcome(String outcome) {
    Command command = issued.command();
    context
        .log()
        .writeLine(
            "command %s (%s %s point=%s from %s): %s"
                .formatted(
                    issued.commandNumber(),
                    command.action(),
                    command.type(),
                    command.point(),
                    issued.describeIssuer(),
                    outcome.strip()));
  }
}
