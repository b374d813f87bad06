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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One claimed command on its way to the outstation, and the outstation's responses to it. */
final class CommandExchange {
  /** How long a response that may be a copy of an earlier one waits for a contradiction. */
  private static final long REPEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
  private long repeatedConfirmationNanos;

  /** {@code expiryNanos} is on {@link BootClock#getNanos}, and no later than the agreed expiry. */
  CommandExchange(GridEvent.CommandIssued issued, long expiryNanos, GatewaySettings settings) {
    this.issued = issued;
    this.expiryNanos = expiryNanos;
    this.settings = settings;
  }

  Command getCommand() {
    return issued.command();
  }

  CompletableFuture<CommandResult> getResult() {
    return result;
  }

  /** Returns the last positive or negative confirmation, or null. */
  @Nullable Asdu getLastConfirmation() {
    return lastConfirmation;
  }

  /** Sends the command if it can, and throws when only a reset of the connection is safe. */
  void advanceTime(LinkLayer link) throws IOException {
    if (sentRequest == null) {
      sendCommand(link);
      return;
    }
    long nowNanos = BootClock.getNanos();
    if (repeatedConfirmation != null) {
      if (nowNanos - repeatedConfirmationNanos >= REPEAT_TIMEOUT_NANOS) {
        acceptRepeatedConfirmation();
      }
      return;
    }
    if (nowNanos - expiryNanos >= 0 && !link.isAcknowledged(frameNumber)) {
      // The reset stops TCP from retransmitting the command after its expiry.
      throw new SocketTimeoutException(
          "the outstation did not acknowledge a command before its expiry");
    }
    if (nowNanos - sendNanos >= settings.confirmationTimeout().toNanos()) {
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

  /**
   * Handles a response that answers this command.
   *
   * @param repeated whether an earlier command of the connection got one with the same objects
   */
  void handleResponse(Asdu response, boolean repeated) {
    if (repeated && sentRequest != null && !response.hasSameObjects(sentRequest)) {
      return; // It has the time tag of the earlier response.
    }
    if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      handleTermination(response);
      return;
    }
    lastConfirmation = response;
    if (repeatedConfirmation != null) {
      if (response.causeOctet() != repeatedConfirmation.causeOctet()) {
        completeWith(Status.UNKNOWN, CONTRADICTION_DETAIL);
      }
    } else if (repeated && !confirmed) {
      repeatedConfirmation = response;
      repeatedConfirmationNanos = BootClock.getNanos();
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
    if (awaitsTermination()) {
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

  private void sendCommand(LinkLayer link) throws IOException {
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
    } else if (link.canSendAsdu()) {
      sentRequest = request; // Set first: a write that fails may still have reached the outstation.
      frameNumber = link.sendAsdu(request, sendNanos);
    }
  }
}
