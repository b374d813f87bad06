package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.gateway.iec104.MalformedAsduException;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.DisconnectCause;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to the outstation, from STARTDT to its {@code End} record. A frame is
 * acknowledged once its record and all earlier ones are committed.
 */
final class OutstationConnection {
  /** Bounds the log, and thus the spool, for an outstation with a large window. */
  private static final int MAX_UNCOMMITTED_COUNT = 256;

  /** How long an orderly close waits for commits, whose acknowledgement prevents a replay. */
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** How long the outstation gets to answer FIN with its own. */
  private static final long SHUTDOWN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum Phase {
    NEW,
    STARTING,
    ACTIVE,
    DRAINING,
    OUTPUT_SHUT_DOWN,
    ENDED
  }

  private final GatewayContext context;
  private final OutstationPort outstation;
  private final ConnectionLog records;
  private final LinkLayer link;
  private final LeaseHolder lease;
  private final OutstationWindow window;
  private final TransferVerifier transfer;
  private final Heartbeats heartbeats;
  private final TelemetryReceiver telemetry;
  private final CommandChannel commands;
  private final ByteBuffer input = ByteBuffer.allocate(16 * LinkLayer.MAX_FRAME_BYTES).flip();

  /** For each unreleased frame, the number of records that must be committed first. */
  private final Deque<Long> requiredCommitCounts = new ArrayDeque<>();

  private Phase phase = Phase.NEW;
  private long phaseEndNanos;
  private long startNanos;
  private DisconnectCause closeCause = DisconnectCause.OUTSTATION_LOST;
  private @Nullable String closeReason;

  OutstationConnection(
      GatewayContext context,
      OutstationPort outstation,
      ConnectionLog records,
      long settlingCount,
      boolean sendsTestCommands) {
    this.context = context;
    this.outstation = outstation;
    this.records = records;
    link =
        new LinkLayer(
            context.settings().link(),
            (frame, deadlineNanos) ->
                phase != Phase.OUTPUT_SHUT_DOWN && outstation.writeFrame(frame, deadlineNanos));
    lease = new LeaseHolder(context, records);
    window = new OutstationWindow(link, context.settings().link().receiveWindow());
    transfer =
        new TransferVerifier(
            context, link, settlingCount > Heartbeats.CLEAN_SETTLING_COUNT, sendsTestCommands);
    heartbeats = new Heartbeats(context, link, window, records, transfer, settlingCount);
    telemetry = new TelemetryReceiver(context, records, heartbeats);
    commands =
        new CommandChannel(context, link, lease, new FeedbackReader(context, records, heartbeats));
    startNanos = context.getNanos();
  }

  LeaseHolder getLease() {
    return lease;
  }

  CommandChannel getCommands() {
    return commands;
  }

  /** An outstation may close the connection at a type that it does not know. */
  boolean mayHaveEndedAtTestCommand() {
    return transfer.isFirstTestUnanswered();
  }

  /** Returns whether the outstation has started data transfer, and sent an I frame. */
  boolean hasWorked() {
    return link.isStarted() && link.getReceivedCount() > 0;
  }

  boolean isActive() {
    return phase == Phase.ACTIVE;
  }

  /** Returns the time since data transfer started, or 0 if it never did. */
  long getTransferNanos() {
    return link.isStarted() ? context.getNanos() - startNanos : 0;
  }

  /** Starts an orderly close, unless one has begun. */
  void beginClose(DisconnectCause cause, String reason) {
    if (closeReason == null) {
      closeCause = cause;
      recordCloseReason(reason);
      phase = Phase.DRAINING;
      phaseEndNanos =
          context.getNanos() + (cause == DisconnectCause.GROUP_LOST ? 0 : DRAIN_TIMEOUT_NANOS);
    }
  }

  /** Ends the connection without waiting for the outstation. */
  void abortConnection() {
    receiveRemainingFrames();
    appendEnd(false);
  }

  /** Returns false once the connection has ended, and the caller must reset it. */
  boolean advanceConnection(boolean hasPendingCommand) {
    try {
      receiveFrames();
      if (phase == Phase.NEW || phase == Phase.STARTING) {
        advanceStart();
      }
      if (isActive() && heartbeats.appendHeartbeat()) {
        handleHeartbeat(hasPendingCommand);
      }
      sendFrames();
      advanceClose();
    } catch (IOException e) {
      recordCloseReason(GatewayLog.describeFailure(e));
      if (!(e instanceof ProtocolException)) {
        receiveRemainingFrames();
      }
      // A reset may be lost, or come from a firewall, so only the outstation's FIN is proof.
      appendEnd(e instanceof EOFException);
    }
    return phase != Phase.ENDED;
  }

  /** STARTDT can stop a successor's data transfer, so the lease fences it like a command. */
  private void advanceStart() throws IOException {
    long nowNanos = context.getNanos();
    if (link.isStarted()) {
      phase = Phase.ACTIVE;
      startNanos = nowNanos;
      heartbeats.recordStart();
      context.log().writeLine("connected to outstation " + context.settings().formatAddress());
    } else if (phase == Phase.NEW) {
      if (lease.permitsWrite() && link.startDataTransfer(nowNanos, lease.getExclusionEndNanos())) {
        phase = Phase.STARTING;
      }
    } else if (nowNanos >= lease.getExclusionEndNanos()) {
      throw new SocketTimeoutException("STARTDT was not confirmed while the lease was exclusive");
    }
  }

  private void handleHeartbeat(boolean hasPendingCommand) {
    telemetry.handleHeartbeat();
    if (!hasPendingCommand && commands.needsReconnection()) {
      beginClose(DisconnectCause.RECONNECTION, "reconnecting, since a command is still unanswered");
    } else if (heartbeats.mayHaveBeenStopped()) {
      beginClose(DisconnectCause.RECONNECTION, "reconnecting, since the outstation sends no data");
    }
  }

  private void sendFrames() throws IOException {
    boolean isProbing = isActive() && window.isProbing(context.getNanos());
    while (!isProbing
        && !requiredCommitCounts.isEmpty()
        && requiredCommitCounts.element() <= records.getCommittedCount()) {
      requiredCommitCounts.remove();
      link.releaseFrame();
    }
    link.sendAcknowledgement(context.getNanos());
    // While STARTDT is unconfirmed, a probe gets no answer, and moves the lease to another gateway.
    if (isActive()
        || phase == Phase.NEW
        || (phase == Phase.STARTING && !lease.isRenewalRequested())) {
      lease.renewLease();
    }
    String failure = records.getFailure();
    if (failure != null) {
      beginClose(DisconnectCause.GROUP_LOST, failure);
    }
    if (isActive()) {
      commands.advanceExchange();
      telemetry.sendRequests(link);
      heartbeats.sendTestFrame();
      if (link.isAcknowledgementOverdue(context.getNanos())) {
        context
            .log()
            .writeLimitedLine(
                "t2",
                "the group has committed no received frame within t2, so the outstation may close the connection");
      }
    } else {
      commands.advanceSentCommand();
    }
    link.advanceTime(context.getNanos());
  }

  private void advanceClose() throws IOException {
    boolean isTimedOut = context.getNanos() >= phaseEndNanos;
    if (phase == Phase.DRAINING && commands.hasUndeliveredCommand()) {
      abortConnection(); // After FIN, TCP would go on retransmitting the command.
    } else if (phase == Phase.DRAINING && (requiredCommitCounts.isEmpty() || isTimedOut)) {
      phase = Phase.OUTPUT_SHUT_DOWN;
      phaseEndNanos = context.getNanos() + SHUTDOWN_TIMEOUT_NANOS;
      outstation.shutDownOutput();
    } else if (phase == Phase.OUTPUT_SHUT_DOWN && isTimedOut) {
      abortConnection();
    }
  }

  private boolean hasCapacity() {
    return requiredCommitCounts.size() < MAX_UNCOMMITTED_COUNT
        && records.getNextIndex() - records.getCommittedCount() < MAX_UNCOMMITTED_COUNT;
  }

  private void receiveFrames() throws IOException {
    while (hasCapacity()) {
      if (receiveFrame()) {
        requiredCommitCounts.add(records.getNextIndex());
        continue;
      }
      int byteCount;
      try {
        byteCount = outstation.readBytes(input.compact());
      } finally {
        input.flip();
      }
      if (byteCount < 0) {
        throw new EOFException("the outstation closed the connection");
      } else if (byteCount == 0) {
        return;
      }
    }
  }

  /** Not every outstation sends unacknowledged frames again, so those in the socket are kept. */
  private void receiveRemainingFrames() {
    phase = Phase.OUTPUT_SHUT_DOWN;
    try {
      receiveFrames();
    } catch (IOException e) {
      return; // The input has ended, and the cause of the close is already recorded.
    }
    if (!hasCapacity()) {
      context
          .log()
          .writeLine(
              "the connection ends with uncommittedCount="
                  + MAX_UNCOMMITTED_COUNT
                  + ", the limit: further frames are unread and unacknowledged");
    }
  }

  /** Returns whether the input had a whole I frame. */
  private boolean receiveFrame() throws IOException {
    Asdu asdu = null;
    try {
      asdu = link.receiveAsdu(input, context.getNanos());
      if (asdu == null) {
        return false;
      }
      if (asdu.isTest()
          || !context.settings().encoder().commonAddresses().hasAddress(asdu.commonAddress())) {
        telemetry.ignoreAsdu(asdu);
      } else if (asdu.isProcessCommand()) {
        commands.handleResponse(asdu);
      } else if (asdu.typeId() != Asdu.TYPE_TEST_COMMAND) {
        if (asdu.typeId() == Asdu.TYPE_END_OF_INITIALIZATION) {
          commands.clearSelections();
        }
        telemetry.handleAsdu(asdu);
      }
    } catch (MalformedAsduException e) {
      telemetry.skipMalformedAsdu(asdu, e);
    }
    return true;
  }

  private void recordCloseReason(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      if (closeCause != DisconnectCause.GATEWAY_STOPPED) {
        context.log().writeLine("outstation " + context.settings().formatAddress() + ": " + reason);
      }
    }
  }

  private void appendEnd(boolean isClean) {
    phase = Phase.ENDED;
    commands.handleDisconnect(Objects.requireNonNull(closeReason));
    records.appendRecord(new ConnectionRecord.End(isClean, closeCause));
  }
}
