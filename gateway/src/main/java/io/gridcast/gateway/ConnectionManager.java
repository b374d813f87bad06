package io.gridcast.gateway;

import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the gateway from one connection to the next. It acquires the lease after the TCP handshake,
 * so that a gateway that is cut off never holds it, and before STARTDT, which may stop another
 * gateway's data transfer.
 */
final class ConnectionManager {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long MIN_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The outstation may refuse connections until the replaced gateway has closed its own. */
  private static final long TAKEOVER_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private sealed interface State {}

  /** Waits for the reconnect delay, the commit of ended logs and a usable spool. */
  private record Waiting(long endNanos) implements State {}

  private record Watching(LeaseWatcher watcher) implements State {}

  private record Connecting(long deadlineNanos) implements State {}

  private record Acquiring(GroupCall<GatewayLeaseState> call) implements State {}

  private record Connected(OutstationConnection connection, LogUploader uploader)
      implements State {}

  private final GatewayContext context;
  private final OutstationPort outstation;
  private final RandomGenerator leaseIdGenerator;
  private final EndedLogs endedLogs;
  private State state = new Waiting(Long.MIN_VALUE);
  private boolean sendsTestCommands = true;
  private long reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
  private long takeoverEndNanos = Long.MIN_VALUE;

  /**
   * Since when the outstation or the spool, not the group or another gateway, prevents commands.
   */
  private long disconnectedSinceNanos = NEVER;

  private long nextLeaseId;
  private boolean isStopping;

  ConnectionManager(
      GatewayContext context, OutstationPort outstation, RandomGenerator leaseIdGenerator) {
    this.context = context;
    this.outstation = outstation;
    this.leaseIdGenerator = leaseIdGenerator;
    endedLogs = new EndedLogs(context);
    generateLeaseId();
  }

  /** Returns the connection whose lease this gateway holds, or null. */
  @Nullable OutstationConnection getConnection() {
    return state instanceof Connected connected ? connected.connection() : null;
  }

  /** Returns whether the connection has read a value that the group lacked at {@code micros}. */
  boolean hasValuesAfter(long micros) {
    return state instanceof Connected connected && connected.uploader().hasValuesAfter(micros);
  }

  /** Returns whether a connection accepts commands. */
  boolean isActive() {
    return state instanceof Connected connected && connected.connection().isActive();
  }

  /** Returns the lease of the connection that accepts commands, or 0. */
  long getActiveLeaseId() {
    OutstationConnection connection = getConnection();
    return connection != null && connection.isActive() ? connection.getLease().getLeaseId() : 0;
  }

  boolean isDisconnectedSince(long nanos) {
    return disconnectedSinceNanos <= nanos;
  }

  /** Makes a holder renew its lease, and a standby read it again. */
  void requestLeaseCheck() {
    if (state instanceof Connected connected) {
      connected.connection().getLease().requestRenewal();
    } else if (state instanceof Watching watching) {
      watching.watcher().requestRead();
    }
  }

  void requestProbe() {
    if (state instanceof Watching watching) {
      watching.watcher().requestProbe();
    }
  }

  /**
   * Closes the connection, and opens no other. An acquisition in flight is awaited and released.
   */
  void requestStop(DisconnectCause cause) {
    isStopping = true;
    if (state instanceof Connected connected) {
      connected.connection().beginClose(cause, "the gateway stopped");
    } else if (!(state instanceof Acquiring)) {
      outstation.closeConnection();
      state = new Waiting(NEVER);
    }
  }

  void releaseLease() {
    endedLogs.releaseLease();
  }

  /** Returns whether nothing is left to tell the group. */
  boolean isDrained() {
    return state instanceof Waiting && endedLogs.isEmpty();
  }

  /** Spools and reports what remains at the end of a stop. */
  void finishStop() {
    if (state instanceof Connected connected) {
      connected.connection().abortConnection();
      state = handleEnd(connected);
    }
    outstation.closeConnection();
    endedLogs.reportRemainder();
  }

  /** Returns whether the state has changed. */
  boolean advanceState(boolean hasPendingCommand) {
    endedLogs.submitLogs();
    State previous = state;
    try {
      state = computeNextState(hasPendingCommand);
    } catch (IOException e) {
      context
          .log()
          .writeLine(
              "outstation "
                  + context.settings().formatAddress()
                  + ": "
                  + GatewayLog.describeFailure(e));
      state = scheduleReconnection();
    }
    boolean isStandby = state instanceof Watching watching && watching.watcher().isStandby();
    if (isActive() || isStandby || state instanceof Acquiring) {
      disconnectedSinceNanos = NEVER;
    } else if (!(state instanceof Watching) && endedLogs.isEmpty()) {
      disconnectedSinceNanos = Math.min(disconnectedSinceNanos, context.getNanos());
    }
    return !state.equals(previous);
  }

  private State computeNextState(boolean hasPendingCommand) throws IOException {
    if (state instanceof Waiting waiting) {
      boolean isDue =
          !isStopping && context.getNanos() >= waiting.endNanos() && endedLogs.isEmpty();
      return isDue
          ? checkSpool().orElseGet(() -> new Watching(new LeaseWatcher(context, nextLeaseId)))
          : state;
    } else if (state instanceof Watching watching) {
      return watching.watcher().pollVacancy() ? openConnection(watching.watcher()) : state;
    } else if (state instanceof Connecting connecting) {
      return finishConnection(connecting);
    } else if (state instanceof Acquiring acquiring) {
      GroupCall.Outcome outcome = acquiring.call().pollOutcome();
      if (outcome == GroupCall.Outcome.COMMITTED || outcome == GroupCall.Outcome.FENCED) {
        generateLeaseId();
      }
      return switch (outcome) {
        case PENDING -> state;
        case COMMITTED -> startConnection(acquiring.call());
        default ->
            throw new IOException(
                "the lease was not acquired: " + acquiring.call().describeFailure());
      };
    }
    Connected connected = (Connected) state;
    connected.uploader().handleReceipts();
    if (!connected.connection().advanceConnection(hasPendingCommand)) {
      return handleEnd(connected);
    }
    connected.uploader().submitRecords();
    return state;
  }

  /** Returns the next state if the spool is unusable or has logs to submit. */
  private Optional<State> checkSpool() {
    try {
      endedLogs.loadLogs();
      if (!endedLogs.isEmpty()) {
        return Optional.of(new Waiting(context.getNanos()));
      }
      context.spool().reserveSpace();
      return Optional.empty();
    } catch (IOException e) {
      context.log().reportSpoolFailure(e);
      return Optional.of(scheduleReconnection());
    }
  }

  private State openConnection(LeaseWatcher watcher) throws IOException {
    if (watcher.hasSeenOtherLease()) {
      takeoverEndNanos =
          context.getNanos() + TimeUnit.MICROSECONDS.toNanos(GatewayLeaseState.DURATION_MICROS);
      reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
    }
    // The previous holder may share the spool, and the disk may have failed during the wait.
    Optional<State> waiting = checkSpool();
    if (waiting.isPresent()) {
      return waiting.get();
    }
    outstation.openConnection();
    return new Connecting(
        context.getNanos() + context.settings().link().connectTimeout().toNanos());
  }

  private State finishConnection(Connecting connecting) throws IOException {
    if (outstation.finishConnection()) {
      return new Acquiring(
          context
              .group()
              .submitUpdate(
                  new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, nextLeaseId)));
    }
    if (context.getNanos() >= connecting.deadlineNanos()) {
      throw new SocketTimeoutException(
          "no connection within t0="
              + context.settings().link().connectTimeout().toMillis()
              + " ms");
    }
    return connecting;
  }

  /** It is random, since a counter in the group would repeat after a restore. */
  private void generateLeaseId() {
    nextLeaseId = leaseIdGenerator.nextLong(1, GatewayLeaseState.NO_LEASE_ID);
  }

  private State startConnection(GroupCall<GatewayLeaseState> acquisition) {
    GatewayLeaseState lease = acquisition.getValue();
    ConnectionLog records = new ConnectionLog(lease.leaseId(), lease.connectionId());
    records.recordExtension(acquisition.getSubmittedAtNanos());
    return new Connected(
        new OutstationConnection(
            context, outstation, records, lease.missingHeartbeatCount(), sendsTestCommands),
        new LogUploader(context, records));
  }

  private State handleEnd(Connected connected) {
    sendsTestCommands = !connected.connection().mayHaveEndedAtTestCommand();
    if (!connected.connection().hasWorked()) {
      outstation.recordAddressFailure();
    }
    if (connected.connection().getTransferNanos() > reconnectDelayNanos) {
      reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
    }
    State waiting = scheduleReconnection(); // The reset must not wait for the spool's disk.
    endedLogs.addLog(connected.uploader());
    return waiting;
  }

  private State scheduleReconnection() {
    outstation.closeConnection();
    State waiting = new Waiting(context.getNanos() + reconnectDelayNanos);
    boolean isTakingOver = context.getNanos() < takeoverEndNanos;
    reconnectDelayNanos =
        Math.min(
            2 * reconnectDelayNanos,
            isTakingOver ? TAKEOVER_RECONNECT_DELAY_NANOS : MAX_RECONNECT_DELAY_NANOS);
    return waiting;
  }
}
