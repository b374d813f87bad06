package io.gridcast.gateway;

import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Claims and reports a backlog of expired commands in two round trips, so that it does not make new
 * commands expire. They are never written, so they need no order.
 */
final class ExpiredCommands {
  /** A full outbox. */
  private static final int MAX_BATCH_COUNT = 256;

  private final GroupCalls group;
  private final Set<Long> completedNumbers = new HashSet<>();

  /** The agreed time of the last claim, or 0 if a batch has used it. */
  private long claimMicros;

  ExpiredCommands(GroupCalls group) {
    this.group = group;
  }

  void recordClaim(CommandClaim.Receipt claim) {
    claimMicros = claim.timestampMicros();
  }

  /** Returns, once, whether a batch has given {@code issued} a result or found that it has one. */
  boolean takeCompletion(GridEvent.CommandIssued issued) {
    return completedNumbers.remove(issued.commandNumber());
  }

  /** Handles the first of {@code commands} that had expired at the last claim. */
  void completeCommands(Stream<GridEvent.CommandIssued> commands, long leaseId)
      throws InterruptedException {
    List<GridEvent.CommandIssued> batch =
        commands
            .takeWhile(issued -> issued.expiryMicros() <= claimMicros)
            .filter(issued -> !completedNumbers.contains(issued.commandNumber()))
            .limit(MAX_BATCH_COUNT)
            .toList();
    claimMicros = 0;
    List<CompletableFuture<Boolean>> completions =
        batch.stream().map(issued -> submitCommand(issued, leaseId)).toList();
    for (int index = 0; index < batch.size(); index++) {
      CompletableFuture<Boolean> completion = completions.get(index);
      if (group.callUntilAnswered(() -> completion)) {
        completedNumbers.add(batch.get(index).commandNumber());
      }
    }
  }

  /**
   * A command that was claimed earlier, or whose call fails, is left to {@link CommandExecutor}.
   */
  private CompletableFuture<Boolean> submitCommand(GridEvent.CommandIssued issued, long leaseId) {
    GroupPort port = group.getPort();
    return port.submitUpdate(new CommandClaim(issued, leaseId))
        .thenCompose(
            claim ->
                claim.status() == CommandClaim.Status.EXPIRED
                    ? port.submitUpdate(new CommandResult(issued, CommandResult.Status.EXPIRED, ""))
                        .thenApply(receipt -> true)
                    : CompletableFuture.completedFuture(
                        claim.status() == CommandClaim.Status.COMPLETED))
        .exceptionally(failure -> false);
  }
}
