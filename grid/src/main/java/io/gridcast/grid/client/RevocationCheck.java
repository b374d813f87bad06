package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.WithdrawalCheck;
import io.gridcast.grid.message.CommandRevocation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.protocol.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws a command whose console was revoked while it waited in the outbox or for the listener.
 * A command that arrives within the deadline costs no query, since a revocation can overtake an
 * answer in the same way. It is thread-safe.
 */
final class RevocationCheck implements WithdrawalCheck {
  /** How long a command's commit, or an answer, is evidence that its console is not revoked. */
  private static final long MAX_AGE_MICROS = 200_000;

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final SendOptions OPTIONS = SendOptions.DEFAULT.withUrgent(true);

  private record Answer(List<CommandRevocation> commands, long arrivalNanos) {}

  private final GroupClient group;
  private final long startNanos = BootClock.getNanos();
  private volatile Answer lastAnswer = new Answer(List.of(), startNanos);

  RevocationCheck(GroupClient group) {
    this.group = group;
  }

  @Override
  public CompletableFuture<Boolean> checkEvent(Event event) {
    if (!(DeliveredCommands.decodeEvent(event) instanceof GridEvent.CommandIssued issued)) {
      return CompletableFuture.completedFuture(false);
    }
    Answer answer = lastAnswer;
    CommandRevocation known = findCommand(answer, issued);
    if (known != null
        && (known.isRevoked() || getAgeMicros(answer.arrivalNanos()) < MAX_AGE_MICROS)) {
      return CompletableFuture.completedFuture(known.isRevoked());
    }
    // A revocation may have completed before the subscription, however recent the command is.
    long maxAgeMicros = Math.min(MAX_AGE_MICROS, getAgeMicros(startNanos));
    if (!group.mayHaveExpired(event.timestampMicros(), event.timestampMicros() + maxAgeMicros)) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> isWithdrawn = new CompletableFuture<>();
    queryGroup(event, issued, isWithdrawn);
    return isWithdrawn;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // isWithdrawn gets the outcome.
  private void queryGroup(
      Event event, GridEvent.CommandIssued issued, CompletableFuture<Boolean> isWithdrawn) {
    if (isWithdrawn.isDone()
        || group.mayHaveExpired(event.timestampMicros(), event.expiryMicros())) {
      isWithdrawn.complete(true);
      return;
    }
    GridQuery.ListCommandRevocations query =
        new GridQuery.ListCommandRevocations(issued.command().substation(), issued.commandNumber());
    // Behind a backlog of the program's updates, the command would expire.
    group
        .queryUnordered(query.encode(), OPTIONS)
        .thenApply(result -> query.decodeResult(result.value()))
        .whenComplete(
            (commands, failure) -> {
              Throwable cause = failure == null ? null : failure.getCause();
              if (failure == null) {
                Answer answer = new Answer(commands, BootClock.getNanos());
                lastAnswer = answer;
                CommandRevocation found = findCommand(answer, issued);
                // Later commands have evicted a missing one, so its console may be revoked.
                isWithdrawn.complete(found == null || found.isRevoked());
              } else if (cause instanceof ClientClosedException
                  || cause instanceof RevokedException) {
                isWithdrawn.completeExceptionally(cause);
              } else {
                CompletableFuture.delayedExecutor(
                        RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, group.getCallbackExecutor())
                    .execute(() -> queryGroup(event, issued, isWithdrawn));
              }
            });
  }

  private static @Nullable CommandRevocation findCommand(
      Answer answer, GridEvent.CommandIssued issued) {
    return answer.commands().stream()
        .filter(command -> command.commandNumber() == issued.commandNumber())
        .findFirst()
        .orElse(null);
  }

  private static long getAgeMicros(long sinceNanos) {
    return (BootClock.getNanos() - sinceNanos) / 1000;
  }
}
