package io.gridcast.gateway;

import io.gridcast.client.RejectedException;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands of the substation's outbox one at a time, in order, and acknowledges its
 * events.
 */
final class CommandExecutor {
  /** While further events wait, one acknowledgement covers up to this many. */
  private static final int MAX_UNACKNOWLEDGED_EVENTS = 32;

  /** A full outbox. */
  private static final int MAX_CONCURRENT_EXPIRED_COUNT = 256;

  /**
   * A command and the other events that follow it, up to {@code outboxSequence}. {@code task} is
   * null if no command precedes them.
   */
  private record Entry(long outboxSequence, @Nullable CommandTask task) {}

  private final GatewayContext context;
  private final ConnectionManager connections;
  private final StandingClaimKeeper standingClaim;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private @Nullable CompletableFuture<?> acknowledgement;
  private long acknowledgeAtNanos = Long.MIN_VALUE;
  private long finishedSequence;
  private int unacknowledgedCount;
  private boolean hasReported;

  CommandExecutor(
      GatewayContext context, ConnectionManager connections, StandingClaimKeeper standingClaim) {
    this.standingClaim = standingClaim;
    this.context = context;
    this.connections = connections;
  }

  void addEvent(long outboxSequence, @Nullable GridEvent event) {
    CommandTask task = null;
    GridEvent.CommandGranted grant =
        event instanceof GridEvent.CommandGranted granted ? granted : null;
    if ((grant == null ? event : grant.issued()) instanceof GridEvent.CommandIssued issued) {
      Command command = issued.command().withAttachment(new byte[0]); // IEC 104 has no use for it.
      task =
          new CommandTask(
              context,
              connections,
              standingClaim,
              grant,
              new GridEvent.CommandIssued(
                  issued.commandNumber(), issued.console(), issued.expiryMicros(), command));
    } else if (event instanceof GridEvent.GatewayNotice) {
      connections.requestLeaseCheck();
    }
    if (task == null && !entries.isEmpty()) {
      // A standby's probes add notices for as long as the first command lacks a result.
      entries.add(new Entry(outboxSequence, entries.removeLast().task()));
    } else if (entries.size() < Quotas.RETAINED_COMMANDS_PER_SUBSTATION) {
      entries.add(new Entry(outboxSequence, task));
    } else {
      context
          .log()
          .writeLine(
              "outbox event " + outboxSequence + " is dropped: " + entries.size() + " are waiting");
    }
  }

  boolean hasPendingCommand() {
    return !entries.isEmpty();
  }

  boolean hasCommandInProgress() {
    return entries.stream().anyMatch(entry -> entry.task() != null && entry.task().isInProgress());
  }

  boolean isAcknowledging() {
    return acknowledgement != null;
  }

  /** Returns whether a command has changed its state. While {@code isStopping}, none is claimed. */
  boolean advanceCommands(boolean isStopping) {
    boolean hasChanged = false;
    int expiredCount = 0;
    for (Entry entry : entries) {
      CommandTask task = entry.task();
      if (task == null) {
        continue;
      }
      // Expired commands are never written, so a backlog of them completes in two round trips.
      boolean isExpired = task.isExpiredUnsent();
      if ((isExpired || expiredCount == 0) && (!isStopping || task.isInProgress())) {
        hasChanged |= task.advanceState();
      }
      if (!isExpired || ++expiredCount == MAX_CONCURRENT_EXPIRED_COUNT) {
        break;
      }
    }
    removeFinishedEntries();
    acknowledgeEvents(isStopping);
    return hasChanged;
  }

  private void removeFinishedEntries() {
    while (!entries.isEmpty()) {
      CommandTask task = entries.element().task();
      if (task != null && !task.isFinished()) {
        return;
      }
      hasReported |= task != null && task.hasReported();
      finishedSequence = entries.remove().outboxSequence();
      unacknowledgedCount = Math.min(unacknowledgedCount + 1, MAX_UNACKNOWLEDGED_EVENTS);
    }
  }

  private void acknowledgeEvents(boolean isStopping) {
    if (acknowledgement != null && acknowledgement.isDone()) {
      Throwable failure = GroupCall.findFailure(acknowledgement);
      acknowledgement = null;
      if (failure instanceof RejectedException rejection && !rejection.isTemporary()) {
        // A new history lacks these events, and the subscription reports that change.
        context
            .log()
            .writeLine(
                "the group refused an acknowledgement of the outbox: " + rejection.getReason());
      } else if (failure != null) {
        context.group().handleFailure(failure);
        acknowledgeAtNanos = context.getNanos() + GroupCall.RETRY_DELAY_NANOS;
        unacknowledgedCount = MAX_UNACKNOWLEDGED_EVENTS;
        hasReported = true;
      }
    }
    boolean isDue =
        unacknowledgedCount == MAX_UNACKNOWLEDGED_EVENTS
            || (unacknowledgedCount > 0 && (entries.isEmpty() || isStopping));
    // A standby's acknowledgement could remove a probe before the active gateway has seen it.
    if (acknowledgement == null
        && isDue
        && context.getNanos() >= acknowledgeAtNanos
        && (hasReported || connections.isActive())) {
      acknowledgement = context.group().acknowledgeOutbox(finishedSequence);
      unacknowledgedCount = 0;
      hasReported = false;
    }
  }
}
