package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.GridcastException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridQuery;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Waits for a command's result. It polls instead of consuming the outbox, which another process of
 * the console may own.
 */
public final class CommandWaiter {
  /** What a refusal means. */
  public static final String STOP_NOTICE = "stopped, unless the substation acts without a claim";

  /** Polls get rarer with time, and delay a result by at most this fraction of the wait. */
  private static final int POLL_INTERVAL_DIVISOR = 4;

  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final GridClient grid;

  public CommandWaiter(GridClient grid) {
    this.grid = grid;
  }

  /**
   * Blocks until the committed {@code command} has a result, or returns {@code UNKNOWN} at its
   * expiry. A claimed command and a silent group get the client's timeout in addition. It is empty
   * if the group no longer has the command, whose outcome is then unknown too.
   *
   * @param refusalListener gets the reason once if a tag or a cancellation stops the command
   * @throws CompletionException if the group refuses the query for good
   */
  public Optional<CommandResult> waitForResult(
      Command command, Command.Receipt receipt, Consumer<String> refusalListener)
      throws InterruptedException {
    GridQuery.ReadCommand query =
        new GridQuery.ReadCommand(command.substation(), receipt.commandNumber());
    long timeoutMicros = grid.getSendOptions().timeout().toMillis() * 1000;
    long startNanos = BootClock.getNanos();
    long deadlineNanos = startNanos + (command.lifetimeMillis() * 1000L + timeoutMicros) * 1000;
    boolean isRefusalReported = false;
    for (; ; sleepUntilNextPoll(startNanos)) {
      Committed<Optional<CommandState>> read = pollCommand(query);
      if (read == null) {
        // The command is committed, so a failed poll says nothing about it.
        if (BootClock.getNanos() < deadlineNanos) {
          continue;
        }
        return createTimeout(
            receipt, " and may have been carried out, but the group does not answer");
      }
      Optional<CommandState> found = read.value().filter(receipt::matchesCommand);
      if (found.isEmpty() || found.get().result() != null) {
        return found.map(CommandState::result);
      }
      CommandState state = found.get();
      // A refusal is no result: a substation that does not claim can still report success.
      if (!state.refusal().isEmpty() && !isRefusalReported) {
        refusalListener.accept(state.refusal());
        isRefusalReported = true;
      }
      // A claimed command may still be in progress at its expiry.
      if (read.position().timestampMicros()
          >= receipt.expiryMicros() + (state.claimed() ? timeoutMicros : 0)) {
        return createTimeout(
            receipt,
            ", and substation-"
                + command.substation()
                + (state.claimed() ? " claimed it but" : "")
                + " reported no result"
                + (state.refusal().isEmpty()
                    ? ""
                    : "; it was " + STOP_NOTICE + ": " + state.refusal()));
      }
    }
  }

  /** Returns why {@link #waitForResult} can be empty. */
  public static String describeLoss(Command.Receipt receipt) {
    return "the group no longer has command "
        + receipt.commandNumber()
        + "; a restore, a replay, a format or a forced cold start withdrew it, or newer commands displaced it";
  }

  /** Returns null if the query has timed out, expired or exceeded the work budget. */
  private @Nullable Committed<Optional<CommandState>> pollCommand(GridQuery.ReadCommand query) {
    try {
      return grid.submitQuery(query).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof GridcastException cause && cause.isTransient()) {
        return null;
      }
      throw e;
    }
  }

  private static void sleepUntilNextPoll(long startNanos) throws InterruptedException {
    long elapsedNanos = BootClock.getNanos() - startNanos;
    TimeUnit.NANOSECONDS.sleep(
        Math.min(elapsedNanos / POLL_INTERVAL_DIVISOR, MAX_POLL_INTERVAL_NANOS));
  }

  /** A long refusal is truncated; the listener has had all of it. */
  private static Optional<CommandResult> createTimeout(Command.Receipt receipt, String cause) {
    CharBuffer text = CharBuffer.wrap("timed out: it has expired" + cause);
    StandardCharsets.UTF_8
        .newEncoder()
        .encode(text, ByteBuffer.allocate(CommandResult.MAX_DETAIL_BYTES), true);
    return Optional.of(
        new CommandResult(
            receipt.commandNumber(), CommandResult.Status.UNKNOWN, text.flip().toString()));
  }
}
