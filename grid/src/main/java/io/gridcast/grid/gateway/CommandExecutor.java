package io.gridcast.grid.gateway;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.wormhole.api.BootClock;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one command at a time, at most once each: claim, send, report, acknowledge. A command
 * whose sequence was interrupted is delivered again, and its claim tells how far it got.
 */
final class CommandExecutor {
  private static final long RETRY_DELAY_MILLIS = 200;

  private final GatewaySettings settings;
  private final GroupPort group;
  private final Consumer<CommandExchange> outstation;
  private final Consumer<String> log;

  CommandExecutor(
      GatewaySettings settings,
      GroupPort group,
      Consumer<CommandExchange> outstation,
      Consumer<String> log) {
    this.settings = settings;
    this.group = group;
    this.outstation = outstation;
    this.log = log;
  }

  void executeCommand(long outboxSequence, GridEvent.CommandIssued issued)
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
    try {
      CommandResult result = claimAndSend(issued);
      if (result != null) {
        log.accept((label + result.status() + " " + result.detail()).strip());
        callUntilAnswered(() -> group.submitUpdate(result));
      }
    } catch (RejectedException e) {
      log.accept(label + e.getMessage());
    }
    callUntilAnswered(() -> group.acknowledgeOutbox(outboxSequence));
  }

  /** Returns null if the command already has a result. */
  private @Nullable CommandResult claimAndSend(GridEvent.CommandIssued issued)
      throws InterruptedException {
    long number = issued.commandNumber();
    long claimNanos = BootClock.getNanos();
    CommandClaim.Receipt claim =
        callUntilAnswered(() -> group.submitUpdate(new CommandClaim(number)));
    return switch (claim.status()) {
      case COMPLETED -> null;
      case EXPIRED -> new CommandResult(number, Status.EXPIRED, "");
      case ALREADY_CLAIMED ->
          new CommandResult(
              number,
              Status.UNKNOWN,
              "an earlier attempt was interrupted, and the command is not repeated");
      case GRANTED -> {
        // The claim was timestamped after claimNanos, so this deadline can only be early.
        long expiryNanos =
            claimNanos
                + TimeUnit.MICROSECONDS.toNanos(issued.expiryMicros() - claim.timestampMicros());
        CommandExchange exchange = new CommandExchange(issued, expiryNanos, settings);
        outstation.accept(exchange);
        yield callUntilAnswered(exchange::getResult);
      }
    };
  }

  /** Repeats a call that is safe to repeat, until it succeeds or fails for a permanent cause. */
  private <T> T callUntilAnswered(Supplier<CompletableFuture<T>> call) throws InterruptedException {
    while (true) {
      try {
        return call.get().get();
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        if (cause instanceof RejectedException
            || cause instanceof RevokedException
            || cause instanceof ClientClosedException) {
          throw (RuntimeException) cause;
        }
        log.accept("retrying a call to the group: " + cause.getMessage());
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }
}
