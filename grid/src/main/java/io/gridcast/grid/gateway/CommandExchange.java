package io.gridcast.grid.gateway;

import io.gridcast.grid.iec104.Asdu;
import io.gridcast.grid.iec104.LinkLayer;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.wormhole.api.BootClock;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One claimed command on its way to the outstation, and the outstation's responses to it. */
final class CommandExchange {
  /** How long a response that may be a copy of an earlier one waits for a contradiction. */
  private static final long REPEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Bounds that wait under a full receive window, since later commands expire behind it. */
  private static final long MAX_REPEAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The lease must be exclusive for this long after the write, to verify the frame's delivery. */
  private static final long DELIVERY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The longest interrogation, of 65,536 points at 64 kbit/s, takes less. */
  private static final long MAX_BLOCKED_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final String CONTRADICTION_DETAIL =
      "the outstation both confirmed and refused the command";

  private final GridEvent.CommandIssued issued;
  private final long expiryNanos;
  private final GatewaySettings settings;
  private final CompletableFuture<CommandResult> result = new CompletableFuture<>();
  private @Nullable Asdu sentRequest;
  private long frameNumber;
  private long sendNanos;
  private boolean confirmed;
  private @Nullable Asdu lastConfirmation;
  private @Nullable Asdu repeatedConfirmation;
  private long repeatDeadlineNanos;
  private long repeatReceivedNanos;
  private boolean expectsTermination;
  private long confirmationNanos;
  private long polledAtNanos;

  /** The time since the write in which unacknowledged frames may have held back a response. */
  private long blockedNanos;

  /** {@code expiryNanos} is on {@link BootClock#getNanos}, and no later than the agreed expiry. */
  CommandExchange(GridEvent.CommandIssued issued, long expiryNanos, GatewaySettings settings) {
    this.issued = issued;
    this.expiryNanos = expiryNanos;
    this.settings = settings;
  }

  GridEvent.CommandIssued getIssued() {
    return issued;
  }

  boolean isSent() {
    return sentRequest != null;
  }

  Command getCommand() {
    return issued.command();
  }

  CompletableFuture<CommandResult> getResult() {
    return result;
  }

  /** Adds the last positive or negative confirmation, if any, to {@code history}. */
  void recordConfirmation(ConfirmationHistory history) {
    if (lastConfirmation != null && sentRequest != null) {
      history.addConfirmation(lastConfirmation, sentRequest, confirmationNanos);
    }
  }

  /** Sends the command if it can, and throws when only a reset of the connection is safe. */
  void advanceTime(LinkLayer link, LeaseHolder lease) throws IOException {
    if (sentRequest == null) {
      sendCommand(link, lease);
      return;
    }
    long nowNanos = BootClock.getNanos();
    if (link.isReceiveWindowFull()) {
      blockedNanos = Math.min(MAX_BLOCKED_NANOS, blockedNanos + nowNanos - polledAtNanos);
    }
    polledAtNanos = nowNanos;
    if (repeatedConfirmation != null) {
      if (nowNanos - blockedNanos - repeatDeadlineNanos >= 0
          || (!expectsTermination && nowNanos - repeatReceivedNanos >= MAX_REPEAT_TIMEOUT_NANOS)) {
        acceptRepeatedConfirmation();
      }
      return;
    }
    if (!link.isDelivered(frameNumber) && !lease.isExclusiveUntil(nowNanos)) {
      // The reset stops TCP from retransmitting the command after a successor's commands.
      throw new SocketTimeoutException(
          "the outstation did not receive a command while the lease was exclusive");
    }
    if (nowNanos - expiryNanos >= 0 && !link.isAcknowledged(frameNumber)) {
      // The reset stops TCP from retransmitting the command after its expiry.
      throw new SocketTimeoutException(
          "the outstation did not acknowledge a command before its expiry");
    }
    if (nowNanos - blockedNanos - sendNanos >= settings.confirmationTimeout().toNanos()) {
      // The reset keeps a late response from being taken for that of the next command.
      throw new SocketTimeoutException(
          "no "
              + (confirmed ? "termination" : "confirmation")
              + " of a command within "
              + settings.confirmationTimeout().toMillis()
              + " ms");
    }
  }

  /**
   * Returns whether {@code response} answers this command. One whose frame does not acknowledge the
   * command's frame was sent before the outstation had the command.
   */
  boolean isAnsweredBy(Asdu response, LinkLayer link) {
    if (sentRequest == null
        || !link.isAcknowledged(frameNumber)
        || !response.isResponseTo(sentRequest)) {
      return false;
    }
    int confirmationCause =
        getCommand().action() == Command.Action.CANCEL
            ? Asdu.CAUSE_DEACTIVATION_CONFIRMATION
            : Asdu.CAUSE_ACTIVATION_CONFIRMATION;
    return response.getCause() == confirmationCause
        || response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION
        || response.hasUnknownFieldCause();
  }

  /** Handles a response that answers this command. */
  void handleResponse(Asdu response, ConfirmationHistory history) {
    ConfirmationHistory.Match match =
        history.findMatch(response, Objects.requireNonNull(sentRequest));
    if (match == ConfirmationHistory.Match.COPY) {
      return;
    }
    if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      handleTermination(response);
      return;
    }
    lastConfirmation = response;
    confirmationNanos = BootClock.getNanos();
    if (repeatedConfirmation != null) {
      if (response.causeOctet() != repeatedConfirmation.causeOctet()) {
        completeWith(Status.UNKNOWN, CONTRADICTION_DETAIL);
      }
    } else if (match != ConfirmationHistory.Match.NONE && !confirmed) {
      repeatedConfirmation = response;
      repeatReceivedNanos = confirmationNanos;
      expectsTermination =
          match == ConfirmationHistory.Match.POSSIBLE_COPY_OF_TERMINATED
              && response.describeRefusal() == null;
      repeatDeadlineNanos =
          expectsTermination
              ? sendNanos + settings.confirmationTimeout().toNanos()
              : confirmationNanos - blockedNanos + REPEAT_TIMEOUT_NANOS;
    } else {
      handleConfirmation(response);
    }
  }

  void handleDisconnect(String cause) {
    if (sentRequest == null) {
      completeWith(Status.FAILED, "not sent: " + cause);
    } else {
      completeWith(Status.UNKNOWN, "sent, then the connection ended: " + cause);
    }
  }

  void completeWith(Status status, String detail) {
    // A detail may quote a system message, of any length and in any character set.
    String printable = detail.replaceAll("[^ -~]", "?");
    int length = Math.min(printable.length(), CommandResult.MAX_DETAIL_BYTES);
    result.complete(new CommandResult(issued, status, printable.substring(0, length)));
  }

  private void acceptRepeatedConfirmation() {
    if (repeatedConfirmation != null) {
      handleConfirmation(repeatedConfirmation);
      repeatedConfirmation = null;
    }
  }

  private void handleConfirmation(Asdu response) {
    String refusal = response.describeRefusal();
    if (refusal != null && confirmed) {
      completeWith(Status.UNKNOWN, CONTRADICTION_DETAIL);
    } else if (refusal != null) {
      completeWith(Status.FAILED, "the outstation refused the command: " + refusal);
    } else if (awaitsTermination()) {
      confirmed = true;
    } else {
      completeWith(Status.SUCCEEDED, "");
    }
  }

  /** A termination before the confirmation belongs to an earlier command to the same point. */
  private void handleTermination(Asdu response) {
    if (awaitsTermination() || expectsTermination) {
      acceptRepeatedConfirmation();
    }
    if (confirmed && response.describeRefusal() != null) {
      completeWith(
          Status.UNKNOWN, "the outstation accepted the command, then terminated it negatively");
    } else if (confirmed) {
      completeWith(Status.SUCCEEDED, "");
    }
  }

  private boolean awaitsTermination() {
    Command.Action action = getCommand().action();
    return settings.awaitTermination()
        && (action == Command.Action.OPERATE || action == Command.Action.DIRECT_OPERATE);
  }

  private void sendCommand(LinkLayer link, LeaseHolder lease) throws IOException {
    Asdu request;
    try {
      request = settings.encoder().encodeCommand(getCommand(), Instant.now());
    } catch (IllegalArgumentException e) {
      completeWith(Status.FAILED, "not sent: " + e.getMessage());
      return;
    }
    sendNanos = BootClock.getNanos(); // Nothing queues between this check and the socket.
    if (sendNanos - expiryNanos >= 0) {
      completeWith(Status.EXPIRED, "");
    } else if (link.canSendAsdu() && lease.isExclusiveUntil(sendNanos + DELIVERY_TIMEOUT_NANOS)) {
      polledAtNanos = sendNanos;
      sentRequest = request; // Set first: a write that fails may still have reached the outstation.
      frameNumber = link.sendAsdu(request, sendNanos);
      link.verifyDelivery();
    }
  }
}
