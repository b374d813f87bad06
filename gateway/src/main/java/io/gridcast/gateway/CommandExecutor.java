package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.client.RejectedException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one command at a time, at most once each: claim, send, report. A command whose
 * sequence was interrupted is delivered again, and its claim tells how far it got. A standby
 * gateway keeps each command until it has a result, in case it has to take over.
 */
final class CommandExecutor {
  /** How long a command may lack a result before a standby probes the active gateway. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long another gateway gets to take over, or to report a result, before this one reports. */
  private static final long TAKEOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A sample of the agreed time with a shorter round trip is not worth repeating. */
  private static final long MIN_RESAMPLED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final GatewaySettings settings;
  private final GroupCalls group;
  private final GatewayRole role;
  private final Consumer<String> log;
  private final ExpiredCommands expiredCommands;
  private final BooleanSupplier hasQueuedCommand;
  private final BooleanSupplier isNextCommandOverdue;

  CommandExecutor(
      GatewaySettings settings,
      GroupCalls group,
      GatewayRole role,
      Consumer<String> log,
      BooleanSupplier hasQueuedCommand,
      BooleanSupplier isNextCommandOverdue) {
    this.settings = settings;
    this.group = group;
    this.role = role;
    this.log = log;
    this.hasQueuedCommand = hasQueuedCommand;
    this.isNextCommandOverdue = isNextCommandOverdue;
    expiredCommands = new ExpiredCommands(group);
  }

  /** Returns whether this gateway has reported a result. */
  boolean executeCommand(GridEvent.CommandIssued issued, long arrivalNanos)
      throws InterruptedException {
    Command command = issued.command();
    String label =
        "command "
            + issued.commandNumber()
            + " ("
            + command.action()
            + " "
            + command.type()
            + " point="
            + command.point()
            + " from console-"
            + issued.console()
            + "): ";
    OutstationConnection connection = role.getConnection();
    if (connection != null && command.action() != Command.Action.OPERATE) {
      connection.discardSelection(issued); // Also if this command ends at its claim.
    }
    if (expiredCommands.takeCompletion(issued)) {
      log.accept(label + "it has expired, and has a result");
      return true;
    }
    role.setWaitingCommand(true);
    try {
      CommandResult result = obtainResult(issued, arrivalNanos);
      if (result != null) {
        log.accept((label + result.status() + " " + result.detail()).strip());
        if (group.callUpdate(result) == CommandResult.Receipt.DUPLICATE) {
          log.accept(label + "the group keeps an earlier result");
        }
        return true;
      }
    } catch (RejectedException e) {
      log.accept(label + e.getMessage());
    } finally {
      role.setWaitingCommand(false);
    }
    return false;
  }

  /**
   * Completes the first of {@code queuedCommands} together, if the last claim shows that they have
   * expired.
   */
  void completeExpiredCommands(Stream<GridEvent.CommandIssued> queuedCommands)
      throws InterruptedException {
    expiredCommands.completeCommands(queuedCommands, role.getLeaseId());
  }

  /** Returns null if the command already has a result. */
  private @Nullable CommandResult obtainResult(GridEvent.CommandIssued issued, long arrivalNanos)
      throws InterruptedException {
    long number = issued.commandNumber();
    long deadlineNanos = arrivalNanos + PROBE_DELAY_NANOS;
    while (true) {
      boolean connected = role.waitUntilConnected(deadlineNanos);
      long claimNanos = BootClock.getNanos();
      long takeoverNanos = claimNanos - TAKEOVER_TIMEOUT_NANOS;
      if (connected || (arrivalNanos <= takeoverNanos && role.isDisconnectedSince(takeoverNanos))) {
        long leaseId = role.getLeaseId();
        CommandClaim.Receipt claim = claimCommand(issued, leaseId, connected);
        if (claim != null) {
          expiredCommands.recordClaim(claim);
          return handleClaim(issued, claim, leaseId, claimNanos);
        }
        role.requestLeaseCheck(); // If this gateway has lost the lease unawares, the renewal fails.
        TimeUnit.NANOSECONDS.sleep(PROBE_DELAY_NANOS);
      } else if (hasResult(number)) {
        return null;
      } else {
        role.requestProbe();
      }
      deadlineNanos = claimNanos + PROBE_DELAY_NANOS;
    }
  }

  /**
   * Returns null if the lease refuses the claim, or if its connection ends first. A further attempt
   * would make that connection's points topical again.
   */
  private CommandClaim.@Nullable Receipt claimCommand(
      GridEvent.CommandIssued issued, long leaseId, boolean isConnected)
      throws InterruptedException {
    return group.callFencedUpdate(
        new CommandClaim(issued, leaseId), () -> !isConnected || role.getConnection() != null);
  }

  /**
   * Returns a time that is no later than the expiry. A claim is timestamped after its submission,
   * so that time is early by up to the claim's round trip. If that exceeds what is left, a repeated
   * claim, which is not granted, gives a better sample.
   */
  private long computeExpiry(
      GridEvent.CommandIssued issued, CommandClaim.Receipt grant, long leaseId, long claimNanos)
      throws InterruptedException {
    long remainingNanos = computeRemainingNanos(issued, grant);
    long latestNanos = BootClock.getNanos() + remainingNanos;
    long expiryNanos = claimNanos + remainingNanos;
    long delayNanos = BootClock.getNanos() - claimNanos;
    while (delayNanos > Math.max(MIN_RESAMPLED_DELAY_NANOS, expiryNanos - BootClock.getNanos())
        && BootClock.getNanos() < latestNanos) {
      long sampleNanos = BootClock.getNanos();
      CommandClaim.Receipt sample = claimCommand(issued, leaseId, true);
      if (sample == null || sample.status() != CommandClaim.Status.ALREADY_CLAIMED) {
        break;
      }
      delayNanos = BootClock.getNanos() - sampleNanos;
      latestNanos =
          Math.min(latestNanos, BootClock.getNanos() + computeRemainingNanos(issued, sample));
      expiryNanos = Math.max(expiryNanos, sampleNanos + computeRemainingNanos(issued, sample));
    }
    return Math.min(expiryNanos, latestNanos);
  }

  private static long computeRemainingNanos(
      GridEvent.CommandIssued issued, CommandClaim.Receipt claim) {
    return TimeUnit.MICROSECONDS.toNanos(issued.expiryMicros() - claim.timestampMicros());
  }

  private boolean hasResult(long number) throws InterruptedException {
    return group
        .callQuery(substation -> new GridQuery.ReadCommand(substation, number))
        .map(state -> state.result() != null)
        .orElse(true);
  }

  private @Nullable CommandResult handleClaim(
      GridEvent.CommandIssued issued, CommandClaim.Receipt claim, long leaseId, long claimNanos)
      throws InterruptedException {
    long number = issued.commandNumber();
    return switch (claim.status()) {
      case COMPLETED -> null;
      case EXPIRED -> new CommandResult(issued, Status.EXPIRED, "");
      case ALREADY_CLAIMED -> {
        TimeUnit.NANOSECONDS.sleep(TAKEOVER_TIMEOUT_NANOS); // The claimant may know the result.
        yield hasResult(number)
            ? null
            : new CommandResult(
                issued,
                Status.UNKNOWN,
                "an earlier attempt was interrupted, and the command is not repeated");
      }
      case GRANTED -> {
        long expiryNanos = computeExpiry(issued, claim, leaseId, claimNanos);
        CommandExchange exchange =
            new CommandExchange(
                issued, expiryNanos, settings, hasQueuedCommand, isNextCommandOverdue);
        OutstationConnection connection = role.getConnection();
        // Between two leases, another gateway may have reported this command and sent the next.
        if (connection == null || connection.getLeaseId() != leaseId) {
          exchange.handleDisconnect("the outstation is not connected");
        } else {
          connection.submitCommand(exchange, claimNanos);
        }
        yield group.callUntilAnswered(exchange::getResult);
      }
    };
  }
}
