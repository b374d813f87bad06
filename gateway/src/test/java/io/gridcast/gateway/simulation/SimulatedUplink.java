package io.gridcast.gateway.simulation;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.Rejections;
import io.gridcast.gateway.GroupPort;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.StandingClaim;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One machine's link to the group. A request that was sent commits even if its sender has died. */
final class SimulatedUplink implements GroupPort {
  private static final int REQUEST_TIMEOUT_MILLIS = 8000;
  private static final int MEMBER_COUNT = 7;
  private static final int REQUEST_OVERHEAD_BYTES = 80;

  private final Simulation simulation;
  private final SimulatedGateway gateway;
  private final SimulatedClock clock;
  private long outageEndMillis;
  private long busyUntilMillis;
  private long acquiredLeaseId;

  /** The delay in each direction. */
  long delayMillis = SimulatedClock.TICK_MILLIS;

  /** The rate towards the group, or 0 for no limit. */
  int bitsPerSecond;

  /** The probability that a request is held back for up to 8 s, so that later ones overtake it. */
  double holdProbability;

  /** Selects the requests that the group refuses with {@link #refusalReason}. */
  Predicate<Object> isRefused = request -> false;

  String refusalReason = "not applied: busy";

  /** Loses each reply, while the requests still commit. */
  boolean dropsReplies;

  /** Confirms an append before its commit, to simulate a broken rule. */
  boolean confirmsEarly;

  SimulatedUplink(Simulation simulation, SimulatedGateway gateway) {
    this.simulation = simulation;
    this.gateway = gateway;
    this.clock = simulation.clock;
  }

  /** Holds back both directions for {@code durationMillis} from now; 0 ends an outage. */
  void setOutage(long durationMillis) {
    outageEndMillis = clock.getMillis() + durationMillis;
  }

  boolean isUp() {
    return clock.getMillis() >= outageEndMillis;
  }

  long getAcquiredLeaseId() {
    return acquiredLeaseId;
  }

  @Override
  public int getSubstation() {
    return SimulatedGroup.SUBSTATION_INDEX;
  }

  @Override
  public <R> CompletableFuture<Committed<R>> submitQuery(GridQuery<R> query) {
    return submitRequest(
        query, query.encode().length, () -> simulation.group.answerGatewayQuery(query));
  }

  @Override
  @SuppressWarnings("unchecked") // R is the receipt of a ConnectionAppend.
  public <R> CompletableFuture<Committed<R>> submitUpdate(GridUpdate<R> update) {
    if (update instanceof CommandResult result) {
      simulation.commandOracle.recordResult(gateway, result);
    } else if (update instanceof StandingClaim claim) {
      simulation.commandOracle.recordStandingClaim(gateway, claim);
    }
    CompletableFuture<Committed<R>> future =
        submitRequest(
            update, update.encode().length, () -> simulation.group.applyGatewayUpdate(update));
    if (confirmsEarly && update instanceof ConnectionAppend append) {
      long nextIndex = append.firstIndex() + append.records().size();
      Object receipt =
          new ConnectionAppend.Receipt(nextIndex, true, clock.getUnixMicros(), false, List.of());
      future.complete(createCommitted((R) receipt));
    }
    return future;
  }

  @Override
  public CompletableFuture<?> acknowledgeOutbox(long sequence) {
    SimulatedGroup group = simulation.group;
    return submitRequest(
        sequence,
        Long.BYTES,
        () -> group.acknowledgedSequence = Math.max(group.acknowledgedSequence, sequence));
  }

  private <R> CompletableFuture<Committed<R>> submitRequest(
      Object request, int byteCount, Supplier<R> operation) {
    CompletableFuture<Committed<R>> future = new CompletableFuture<>();
    long expiryMillis = clock.getMillis() + REQUEST_TIMEOUT_MILLIS;
    clock.scheduleAction(
        expiryMillis,
        () -> {
          if (!future.isDone()) {
            future.completeExceptionally(new TimeoutException("no reply"));
          }
        });
    busyUntilMillis = Math.max(busyUntilMillis, clock.getMillis());
    if (bitsPerSecond > 0) {
      busyUntilMillis +=
          8000L * MEMBER_COUNT * (byteCount + REQUEST_OVERHEAD_BYTES) / bitsPerSecond;
    }
    boolean isHeld = simulation.random.nextDouble() < holdProbability;
    long holdMillis = isHeld ? simulation.random.nextInt(REQUEST_TIMEOUT_MILLIS) : 0;
    scheduleDelivery(
        busyUntilMillis + delayMillis + holdMillis,
        expiryMillis,
        () ->
            scheduleDelivery(
                clock.getMillis() + delayMillis,
                expiryMillis,
                executeRequest(request, operation, future)));
    return future;
  }

  /** Returns the action that delivers the reply. */
  private <R> Runnable executeRequest(
      Object request, Supplier<R> operation, CompletableFuture<Committed<R>> future) {
    if (isRefused.test(request)) {
      return () -> future.completeExceptionally(Rejections.createRejection(refusalReason));
    }
    try {
      Committed<R> committed = createCommitted(operation.get());
      return () -> {
        if (!dropsReplies && future.complete(committed)) {
          recordReply(request, committed.value());
        }
      };
    } catch (RejectedMessageException e) {
      simulation.findings.recordEvent("rejected", request, e.getMessage());
      return () -> future.completeExceptionally(Rejections.createRejection(e.getMessage()));
    }
  }

  private void recordReply(Object request, Object receipt) {
    if (request instanceof GatewayLeaseUpdate update
        && update.action() == GatewayLeaseUpdate.Action.ACQUIRE) {
      acquiredLeaseId = update.leaseId();
    } else if (request instanceof CommandClaim claim
        && ((CommandClaim.Receipt) receipt).status() == CommandClaim.Status.GRANTED) {
      simulation.commandOracle.recordGrant(gateway, claim.commandNumber());
    }
  }

  private void scheduleDelivery(long dueMillis, long expiryMillis, Runnable delivery) {
    if (dueMillis < expiryMillis) {
      clock.scheduleAction(
          dueMillis,
          () -> {
            if (isUp()) {
              delivery.run();
            } else {
              scheduleDelivery(clock.getMillis() + 1, expiryMillis, delivery);
            }
          });
    }
  }

  private <R> Committed<R> createCommitted(R value) {
    return new Committed<>(
        value, new MessagePosition(0, simulation.group.getTimestampMicros(), 0, 0, 0, 0));
  }
}
