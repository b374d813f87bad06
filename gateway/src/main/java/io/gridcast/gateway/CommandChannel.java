package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The commands of one connection: it writes one at a time, and routes the responses. */
final class CommandChannel {
  /** The capacity of an outbox, whose commands can all have one expiry. */
  private static final int TIME_TAG_MODULUS_MILLIS = 256;

  private final GatewayContext context;
  private final CommandSettings settings;
  private final LinkLayer link;
  private final LeaseHolder lease;
  private final FeedbackReader feedback;
  private final CommandLedger ledger = new CommandLedger();
  private final ConfirmedSelections selections = new ConfirmedSelections();
  private @Nullable CommandExchange exchange;
  private long lastFrameNumber = LinkLayer.NOT_SENT;

  /** The last write at which no earlier command was unanswered. */
  private long unansweredSinceNanos;

  CommandChannel(
      GatewayContext context, LinkLayer link, LeaseHolder lease, FeedbackReader feedback) {
    this.context = context;
    this.link = link;
    this.lease = lease;
    this.feedback = feedback;
    settings = context.settings().commands();
  }

  /** Hands over a command. The caller waits for its result before it submits the next. */
  void submitCommand(CommandExchange next) {
    boolean isSelected = selections.takeSelect(next.getIssued());
    if (next.getIssued().command().action() == Command.Action.OPERATE && !isSelected) {
      next.failUnsent("the outstation has not confirmed a select on this connection");
    } else {
      exchange = next;
    }
  }

  /** Records that {@code issued} replaces any selection of its point. */
  void discardSelection(GridEvent.CommandIssued issued) {
    selections.takeSelect(issued);
  }

  void clearSelections() {
    selections.clearSelections();
  }

  boolean hasUndeliveredCommand() {
    return !link.isDelivered(lastFrameNumber);
  }

  /** Only a new connection rules out the late response that makes each equal command ambiguous. */
  boolean needsReconnection() {
    return exchange == null
        && ledger.hasUnansweredCommand()
        && context.getNanos() - unansweredSinceNanos >= settings.confirmationTimeout().toNanos()
        && !selections.hasSelection(context.clock().getMinAgreedMicros());
  }

  void handleDisconnect(String reason) {
    if (exchange != null) {
      exchange.handleDisconnect(reason);
      exchange = null;
    }
  }

  /** Writes or times out the command, and throws when only a reset of the connection is safe. */
  void advanceExchange() throws IOException {
    if (exchange == null) {
      if (ledger.isFull()) {
        throw new IOException("the outstation has left too many commands unanswered");
      }
    } else if (exchange.isSent()) {
      checkDelivery(exchange);
      exchange.advanceTime(feedback);
    } else {
      sendCommand(exchange);
    }
    finishExchange();
  }

  /** Runs the timeout of a written command while the connection closes. */
  void advanceSentCommand() {
    if (exchange != null && exchange.isSent()) {
      exchange.advanceTime(feedback);
      finishExchange();
    }
  }

  void handleResponse(Asdu response) {
    boolean isSurplus = false;
    if (response.isConfirmation()) {
      isSurplus = !ledger.recordConfirmation(response);
      if (!isSurplus && settings.awaitTermination() && response.isAcceptedExecute()) {
        ledger.expectTermination(response);
      }
    } else if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      ledger.recordTermination(response);
    }
    // A frame that does not acknowledge the command's was sent before the outstation had it.
    if (exchange != null
        && link.isAcknowledged(lastFrameNumber)
        && exchange.isAnsweredBy(response, ledger)) {
      exchange.handleResponse(response);
      finishExchange();
    } else if (response.getCause() != Asdu.CAUSE_ACTIVATION_TERMINATION) {
      selections.removeRefusedSelect(response);
      logIgnoredConfirmation(response, isSurplus);
    }
  }

  private void logIgnoredConfirmation(Asdu response, boolean isSurplus) {
    String line =
        "ignoring a confirmation that matches no command in progress: typeId="
            + response.typeId()
            + ", causeOctet="
            + response.causeOctet()
            + ", originator="
            + response.originator()
            + ", objects="
            + HexFormat.of().formatHex(response.objects());
    context.log().writeNotice(line);
    if (isSurplus && settings.hasSingleConfirmations() && ledger.mirrorsRequest(response)) {
      context
          .log()
          .writeLimitedLine(
              "surplus confirmation",
              AssumptionMonitor.VIOLATION_PREFIX
                  + "it has confirmed a command twice, so --confirmations single can give wrong results; use may-repeat");
    }
  }

  private void sendCommand(CommandExchange unsent) throws IOException {
    Asdu request;
    try {
      request =
          context
              .settings()
              .encoder()
              .encodeCommand(unsent.getIssued().command(), computeTimeTag(unsent.getIssued()));
    } catch (IllegalArgumentException e) {
      unsent.failUnsent(GatewayLog.describeFailure(e));
      return;
    }
    long nowNanos = context.getNanos();
    long expiryNanos = unsent.getEarliestExpiryNanos();
    long exclusionEndNanos = lease.getExclusionEndNanos();
    if (unsent.completeIfExpired() || !link.canSendAsdu()) {
      return;
    }
    if (nowNanos >= expiryNanos || !lease.permitsWrite()) {
      lease.requestRenewal(); // The grant came late. The answer also gives a better sample of the
      // time.
      return;
    }
    // Marked first: a write that fails may still have reached the outstation.
    unsent.markSent(request, ledger);
    long frameNumber =
        link.sendCommand(request, nowNanos, Math.min(expiryNanos, exclusionEndNanos));
    if (frameNumber == LinkLayer.NOT_SENT) {
      unsent.markUnsent();
    } else {
      lastFrameNumber = frameNumber;
      if (!ledger.hasUnansweredCommand()) {
        unansweredSinceNanos = nowNanos;
      }
      ledger.recordWrite(request);
      feedback.recordWrite();
    }
  }

  /**
   * The outstation refuses this tag from the command's expiry on. Its last bits are the command's
   * number, so that equal commands with one expiry differ, also at two gateways.
   */
  private Instant computeTimeTag(GridEvent.CommandIssued issued) {
    long millis =
        Math.min(
            context.clock().getWallTime().toEpochMilli(),
            issued.expiryMicros() / 1000 - settings.timeTagWindow().toMillis());
    return Instant.ofEpochMilli(
        millis - Math.floorMod(millis - issued.commandNumber(), TIME_TAG_MODULUS_MILLIS));
  }

  /** A reset stops TCP from retransmitting the command after its expiry, or after a successor's. */
  private void checkDelivery(CommandExchange sent) throws SocketTimeoutException {
    long deadlineNanos = Math.min(lease.getExclusionEndNanos(), sent.getEarliestExpiryNanos());
    if (hasUndeliveredCommand() && (context.getNanos() >= deadlineNanos || sent.isTimedOut())) {
      throw new SocketTimeoutException(
          "the outstation did not acknowledge a command before its expiry, its timeout or the end of the lease");
    }
  }

  private void finishExchange() {
    if (exchange != null && exchange.getResult() != null) {
      if (exchange.hasSelected()) {
        selections.addSelect(exchange.getIssued(), exchange.getRequest());
      }
      exchange = null;
    }
  }
}
