package io.gridcast.gateway;

import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GridEvent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Connects one IEC 60870-5-104 outstation to its substation's group, as an ordered, durable pipe.
 * It has no I/O, thread or clock: one thread calls {@link #advanceTime}, which polls the ports.
 */
public final class GatewayCore {
  /** The limit of a stop, which leaves time for the process to exit within 5 s. */
  public static final long STOP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(4_000);

  /** How long a stop waits for the command in progress. */
  private static final long STOP_COMMAND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** When a stop releases the lease, even if the connection's log is not yet committed. */
  private static final long STOP_RELEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private record OutboxEvent(long sequence, @Nullable GridEvent event) {}

  private final GatewayClock clock = new GatewayClock();
  private final GroupCalls calls;
  private final ConnectionManager connections;
  private final StandingClaimKeeper standingClaim;
  private final CommandExecutor commands;
  private final List<OutboxEvent> newEvents = new ArrayList<>();
  private boolean isStopRequested;
  private long stopStartNanos = Long.MAX_VALUE;
  private boolean isStopped;

  /**
   * Creates a gateway that has not yet used its ports.
   *
   * @param log gets one line for each notable event
   * @param leaseIdGenerator must not repeat the values of another core
   */
  public GatewayCore(
      GatewaySettings settings,
      OutstationPort outstation,
      GroupPort group,
      SpoolPort spool,
      Consumer<String> log,
      RandomGenerator leaseIdGenerator) {
    GatewayLog gatewayLog = new GatewayLog(log, clock::getNanos);
    calls = new GroupCalls(group, clock, gatewayLog);
    GatewayContext context = new GatewayContext(settings, clock, calls, spool, gatewayLog);
    connections = new ConnectionManager(context, outstation, leaseIdGenerator);
    standingClaim = new StandingClaimKeeper(context, leaseIdGenerator);
    commands = new CommandExecutor(context, connections, standingClaim);
  }

  /**
   * Queues an event of the substation's outbox on which 3 members agree. Expired commands are
   * queued too, so that they get a result.
   *
   * @param event null for another topic; it is only acknowledged, or it would fill the outbox
   */
  public void enqueueEvent(long outboxSequence, @Nullable GridEvent event) {
    newEvents.add(new OutboxEvent(outboxSequence, event));
  }

  /**
   * Does the work that is due. Returns whether it should be called again at once, with new times.
   */
  public boolean advanceTime(long nowNanos, Instant wallTime) {
    if (isStopped) {
      return false;
    }
    clock.advanceTime(nowNanos, wallTime);
    newEvents.forEach(next -> commands.addEvent(next.sequence(), next.event()));
    newEvents.clear();
    boolean isStopping = isStopRequested || getFailure() != null;
    if (isStopping) {
      stopStartNanos = Math.min(stopStartNanos, nowNanos);
      if (!commands.hasCommandInProgress()
          || nowNanos - stopStartNanos >= STOP_COMMAND_TIMEOUT_NANOS) {
        connections.requestStop(
            getFailure() == null
                ? DisconnectCause.GATEWAY_STOPPED
                : DisconnectCause.GATEWAY_FAILED);
      }
      if (nowNanos - stopStartNanos >= STOP_RELEASE_DELAY_NANOS) {
        connections.releaseLease();
      }
    }
    // In this order, a command is written in the step after its sync, and thus at a fresh time.
    boolean hasChanged = connections.advanceState(commands.hasPendingCommand());
    standingClaim.followConnection(isStopping ? 0 : connections.getActiveLeaseId());
    hasChanged |= commands.advanceCommands(isStopping);
    if (isStopping && (isDrained() || nowNanos - stopStartNanos >= STOP_TIMEOUT_NANOS)) {
      connections.finishStop();
      isStopped = true;
    }
    return hasChanged;
  }

  /** Finishes the command in progress, closes the connection, and commits or spools its records. */
  public void requestStop() {
    isStopRequested = true;
  }

  /**
   * Stops at once, after {@link #advanceTime} has thrown. It spools or reports what is uncommitted.
   */
  public void abortRun() {
    isStopped = true;
    connections.requestStop(DisconnectCause.GATEWAY_FAILED);
    connections.finishStop();
  }

  /** Returns whether it holds the lease, and data transfer has started. */
  public boolean isConnected() {
    return connections.isActive();
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** Returns why the gateway stops by itself, such as a revocation or a new history, or null. */
  public @Nullable Throwable getFailure() {
    return calls.getFatalFailure();
  }

  private boolean isDrained() {
    return connections.isDrained()
        && !standingClaim.isEnding()
        && !commands.hasCommandInProgress()
        && !commands.isAcknowledging();
  }
}
