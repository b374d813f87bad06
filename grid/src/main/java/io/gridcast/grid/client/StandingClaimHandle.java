package io.gridcast.grid.client;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.protocol.Event;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a program's standing claim, and returns the grants that it does not use in time. */
@SuppressWarnings("FutureReturnValueIgnored") // Each failure leads to a later attempt.
public final class StandingClaimHandle {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final long NO_EPOCH = -1;

  private record Delivery(GridEvent.CommandGranted grant, MessagePosition position) {}

  private final GridClient grid;
  private final CompletableFuture<Void> firstAnswer = new CompletableFuture<>();

  // Guarded by this.
  private final SecureRandom random = new SecureRandom();
  private final GrantTracker tracker = new GrantTracker(random);
  private @Nullable StandingClaim lastEnd;
  private @Nullable Delivery lastDelivery;
  private CompletableFuture<Void> endAttempt = CompletableFuture.completedFuture(null);
  private long timerNumber;
  private long lastUseEpochMicros = NO_EPOCH;
  private int pendingUpdateCount;
  private long lastUpdateMicros;
  private volatile boolean isStopped;

  StandingClaimHandle(GridClient grid) {
    this.grid = grid;
  }

  /** Returns a future that completes when the first start has succeeded or failed. */
  public CompletableFuture<Void> whenStarted() {
    return firstAnswer.copy();
  }

  /**
   * Ends the standing claim. Await the future before closing the client, or the next command within
   * 60 s gets the result {@code UNKNOWN} unless another process starts a standing claim first.
   */
  public synchronized CompletableFuture<Void> stop() {
    isStopped = true;
    if (tracker.isStarted()) {
      sendEnd(tracker.endClaim());
    }
    return awaitEnd().copy();
  }

  boolean isStopped() {
    return isStopped;
  }

  synchronized void sendStart() {
    if (isStopped) {
      return;
    }
    // After a rollback, new grants can have earlier times than a used one, and would seem used.
    if (lastUseEpochMicros != NO_EPOCH
        && lastUseEpochMicros != grid.getGroupClient().getEpochMicros()
        && tracker.isStarted()) {
      sendEnd(tracker.endClaim());
      return;
    }
    StandingClaim start = tracker.startClaim(0);
    // Random, so that substations that started together do not renew together.
    long delayMicros =
        random.nextLong(StandingClaim.DURATION_MICROS / 4, StandingClaim.DURATION_MICROS * 3 / 4);
    setTimer(Duration.of(delayMicros, ChronoUnit.MICROS), this::sendStart);
    grid.submitUpdate(start)
        .whenComplete(
            (answer, failure) -> {
              if (answer != null) { // Its event may have expired while the link was down.
                returnGrantIfLate(start.claimId(), answer.value().openGrantMicros());
              } else if (isPermanent(failure)) {
                stop();
              }
              firstAnswer.complete(null);
            });
  }

  synchronized boolean isUnused(GridEvent.CommandGranted grant) {
    return tracker.isUnused(grant.claimId(), grant.grantMicros());
  }

  /** Takes a grant before the outbox listener gets its command. */
  synchronized void recordDelivery(GridEvent.CommandGranted grant, Event event) {
    if (isUnused(grant)) {
      lastDelivery =
          new Delivery(
              grant, new MessagePosition(event.logIndex(), event.timestampMicros(), 0, 0, 0, 0));
      runLater(
          Duration.of(StandingClaim.MAX_GRANT_AGE_MICROS, ChronoUnit.MICROS),
          () -> returnGrant(grant.claimId(), grant.grantMicros()));
    }
  }

  /** Returns the answer to a claim of that command, or null if the group must be asked. */
  synchronized @Nullable Committed<CommandClaim.Receipt> useGrant(
      long commandNumber, DeliveredCommands.Identity identity) {
    if (lastDelivery == null) {
      return null;
    }
    GridEvent.CommandGranted grant = lastDelivery.grant();
    if (grant.issued().commandNumber() != commandNumber
        || !identity.matchesCommand(grant.issued())) {
      return null;
    }
    returnGrantIfLate(grant.claimId(), grant.grantMicros());
    // An ordinary claim follows those updates, so its interlock sees them.
    if (grant.isValidated()
        && (pendingUpdateCount > 0 || lastUpdateMicros >= grant.grantMicros())) {
      returnGrant(grant.claimId(), grant.grantMicros());
    }
    if (!tracker.tryUseGrant(grant)) {
      return null;
    }
    lastUseEpochMicros = grid.getGroupClient().getEpochMicros();
    CommandClaim.Receipt receipt =
        new CommandClaim.Receipt(
            CommandClaim.Status.GRANTED, grant.grantMicros(), grant.issued().expiryMicros());
    return new Committed<>(grid.revalidateClaim(receipt), lastDelivery.position());
  }

  /** Notes an update of the substation that an interlock may depend on, and returns its answer. */
  <R> CompletableFuture<Committed<R>> trackUpdate(CompletableFuture<Committed<R>> answer) {
    synchronized (this) {
      pendingUpdateCount++;
    }
    return answer.whenComplete(
        (committed, failure) -> {
          synchronized (this) {
            pendingUpdateCount--;
            if (committed != null) {
              lastUpdateMicros = Math.max(lastUpdateMicros, committed.position().timestampMicros());
            }
          }
        });
  }

  /**
   * Sends a claim of {@code client} behind the last end. The same client keeps their order, so the
   * claim need not wait, but is repeated if that end has failed and left the command claimed.
   */
  CompletableFuture<Committed<CommandClaim.Receipt>> sendClaim(
      GroupClient client, Supplier<CompletableFuture<Committed<CommandClaim.Receipt>>> sender) {
    CompletableFuture<Void> end = awaitEnd();
    if (end.isDone() || !client.equals(grid.getGroupClient())) {
      return end.thenCompose(unused -> sender.get());
    }
    return sender
        .get()
        .thenCompose(
            answer ->
                answer.value().status() != CommandClaim.Status.ALREADY_CLAIMED
                    ? CompletableFuture.completedFuture(answer)
                    : end.thenApply(unused -> answer)
                        .exceptionallyCompose(
                            failure -> awaitEnd().thenCompose(unused -> sender.get())));
  }

  /** Returns a future that completes once the group has the last end, or fails like its attempt. */
  private synchronized CompletableFuture<Void> awaitEnd() {
    if (lastEnd != null && endAttempt.isCompletedExceptionally()) {
      sendEnd(lastEnd);
    }
    return endAttempt;
  }

  private void returnGrantIfLate(long claimId, long grantMicros) {
    long expiryMicros = grantMicros + StandingClaim.MAX_GRANT_AGE_MICROS;
    if (grid.getGroupClient().mayHaveExpired(grantMicros, expiryMicros)) {
      returnGrant(claimId, grantMicros);
    }
  }

  private synchronized void returnGrant(long claimId, long grantMicros) {
    if (tracker.isUnused(claimId, grantMicros)) {
      sendEnd(tracker.endClaim());
    }
  }

  /** A start would discard the unused grant, so none is sent until this has committed. */
  private synchronized void sendEnd(StandingClaim end) {
    timerNumber++;
    lastUseEpochMicros = NO_EPOCH;
    lastUpdateMicros = 0; // The next start follows them, also in a branch with earlier times.
    lastEnd = end;
    endAttempt =
        grid.submitUpdate(end)
            .handle(
                (answer, failure) -> {
                  if (answer != null) {
                    setTimer(GrantTracker.RESTART_DELAY, this::sendStart);
                  } else if (!isPermanent(failure)) {
                    setTimer(RETRY_DELAY, () -> sendEnd(end));
                    throw failure instanceof CompletionException wrapped
                        ? wrapped
                        : new CompletionException(failure);
                  }
                  return null;
                });
  }

  /** Replaces the pending timer. */
  private synchronized void setTimer(Duration delay, Runnable action) {
    long number = ++timerNumber;
    runLater(
        delay,
        () -> {
          synchronized (this) {
            if (number == timerNumber) {
              action.run();
            }
          }
        });
  }

  private void runLater(Duration delay, Runnable action) {
    CompletableFuture.delayedExecutor(
            delay.toNanos(), TimeUnit.NANOSECONDS, grid.getGroupClient().getCallbackExecutor())
        .execute(action);
  }

  private static boolean isPermanent(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ClientClosedException
        || cause instanceof RevokedException
        || (cause instanceof RejectedException rejection
            && !rejection.isTemporary()
            && !rejection.getReason().startsWith(GatewayLeaseState.REJECTION_PREFIX));
  }
}
