package io.gridcast.gateway;

import io.gridcast.base.BootClock;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.InterrogationSchedule;
import io.gridcast.gateway.iec104.LinkLayer;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One claimed command on its way to the outstation, and the outstation's responses to it. */
final class CommandExchange {
  /** The wait of a response that may be a copy of an earlier one for a contradiction. */
  private static final long REPEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The wait for a contradiction while another command is queued. */
  private static final long QUEUED_REPEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds a select's wait under a full receive window, since its selection expires. */
  private static final long MAX_REPEAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The lease must be exclusive for this long after the write, to verify the frame's delivery. */
  private static final long DELIVERY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_SHUTDOWN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_BLOCKED_NANOS = InterrogationSchedule.MAX_DURATION_NANOS;

  private static final String CONTRADICTION_DETAIL =
      "the outstation both confirmed and refused the command";

  private static final String BACKLOG_DETAIL =
      "no response during a backlog, and further commands are waiting";

  private static final String IGNORED_CONFIRMATION_DETAIL =
      "the only confirmation may be that of an earlier equal command";

  private static final String DEFERRED_COMMAND_DETAIL =
      "not sent: the confirmation of an earlier equal command may still arrive";

  private final GridEvent.CommandIssued issued;
  private final long expiryNanos;
  private final GatewaySettings settings;
  private final BooleanSupplier hasQueuedCommand;
  private final BooleanSupplier isNextCommandOverdue;
  private final CompletableFuture<CommandResult> result = new CompletableFuture<>();
  private @Nullable Asdu sentRequest;
  private long frameNumber;
  private long sendNanos;
  private boolean confirmed;
  private @Nullable Asdu lastConfirmation;
  private @Nullable Asdu repeatedConfirmation;
  private long repeatDeadlineNanos;
  private long repeatReceivedNanos;

  /** Whether a termination, which may be a copy too, has followed {@code repeatedConfirmation}. */
  private boolean isRepeatTerminated;

  private @Nullable Asdu lastTermination;

  /** Whether a confirmation that answers this command was taken for an earlier one's. */
  private boolean hasIgnoredConfirmation;

  /** Whether this command waits until its confirmation can be told from an earlier one's. */
  private boolean isDeferred;

  private long polledAtNanos;

  /** The time since the write in which unacknowledged frames may have held back a response. */
  private long blockedNanos;

  /** The start of the confirmation timeout, less the {@code blockedNanos} of that time. */
  private long timeoutStartNanos;

  /**
   * {@code expiryNanos} is on {@link BootClock#getNanos}, and no later than the agreed expiry.
   *
   * @param isNextCommandOverdue whether a further wait could make a queued command expire
   */
  CommandExchange(
      GridEvent.CommandIssued issued,
      long expiryNanos,
      GatewaySettings settings,
      BooleanSupplier hasQueuedCommand,
      BooleanSupplier isNextCommandOverdue) {
    this.hasQueuedCommand = hasQueuedCommand;
    this.isNextCommandOverdue = isNextCommandOverdue;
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

  boolean isDeferred() {
    return isDeferred;
  }

  Asdu getSentRequest() {
    return Objects.requireNonNull(sentRequest);
  }

  Command getCommand() {
    return issued.command();
  }

  CompletableFuture<CommandResult> getResult() {
    return result;
  }

  /** Adds the last confirmation of a completed command to {@code history}, or the missing one. */
  void recordConfirmation(ConfirmationHistory history) {
    if (sentRequest != null && lastConfirmation == null) {
      Asdu expected = sentRequest.withCause(getConfirmationCause());
      if (hasIgnoredConfirmation) {
        history.addIgnoredConfirmation(expected, polledAtNanos - blockedNanos - timeoutStartNanos);
      } else {
        history.addMissingConfirmation(expected);
      }
    } else if (lastConfirmation != null) {
      history.addConfirmation(
          lastConfirmation, getSentRequest(), result.join().status() == Status.UNKNOWN);
    }
    if (lastTermination != null) {
      history.recordTermination(lastTermination);
    }
  }

  /**
   * Sends the command if it can, and throws when only a reset of the connection is safe.
   *
   * @param outputShutdown makes the link's writes fail, also one that another thread has begun
   */
  void advanceTime(
      LinkLayer link, LeaseHolder lease, ConfirmationHistory history, Runnable outputShutdown)
      throws IOException {
    if (sentRequest == null) {
      sendCommand(link, lease, history, outputShutdown);
      return;
    }
    long nowNanos = BootClock.getNanos();
    if (link.isReceiveWindowFull()) {
      blockedNanos = Math.min(MAX_BLOCKED_NANOS, blockedNanos + nowNanos - polledAtNanos);
    }
    polledAtNanos = nowNanos;
    if (repeatedConfirmation != null) {
      awaitContradiction(nowNanos, repeatedConfirmation);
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
    boolean isTimedOut =
        nowNanos - blockedNanos - timeoutStartNanos >= settings.confirmationTimeout().toNanos();
    if (hasIgnoredConfirmation
        && lastConfirmation == null
        && (isTimedOut || isNextCommandOverdue.getAsBoolean())) {
      // The outstation responds, so the connection needs no reset.
      completeWith(Status.UNKNOWN, IGNORED_CONFIRMATION_DETAIL);
      return;
    }
    if (isTimedOut) {
      // The reset keeps a late response from being taken for that of the next command.
      throw new SocketTimeoutException(
          "no "
              + (confirmed ? "termination" : "confirmation")
              + " of a command within "
              + settings.confirmationTimeout().toMillis()
              + " ms");
    }
    if (nowNanos - sendNanos >= settings.confirmationTimeout().toNanos()
        && link.isAcknowledged(frameNumber)
        && isNextCommandOverdue.getAsBoolean()) {
      // A reset would restart the interrogation that may be the cause of the backlog.
      completeWith(Status.UNKNOWN, BACKLOG_DETAIL);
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
    return response.getCause() == getConfirmationCause()
        || response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION
        || response.hasUnknownFieldCause();
  }

  /**
   * Restarts a retry's timeout, which causes no reset: an outstation that processes commands
   * sequentially begins the retry only after the earlier commands.
   *
   * @param answersCommand whether the confirmation could also answer this command
   */
  void recordIgnoredConfirmation(boolean answersCommand) {
    hasIgnoredConfirmation |= answersCommand;
    if (hasIgnoredConfirmation) {
      timeoutStartNanos = polledAtNanos - blockedNanos;
    }
  }

  /** Handles a response that answers this command. */
  void handleResponse(Asdu response, ConfirmationHistory history) {
    ConfirmationHistory.Match match = history.findMatch(response, getSentRequest());
    if (match == ConfirmationHistory.Match.COPY) {
      return;
    }
    if (response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION) {
      handleTermination(response, match);
      return;
    }
    lastConfirmation = response;

    if (repeatedConfirmation != null) {
      if (response.causeOctet() != repeatedConfirmation.causeOctet()) {
        completeWith(Status.UNKNOWN, CONTRADICTION_DETAIL);
      }
    } else if (match != ConfirmationHistory.Match.NONE && !confirmed) {
      repeatedConfirmation = response;
      repeatReceivedNanos = BootClock.getNanos();
      repeatDeadlineNanos =
          Math.max(
              repeatReceivedNanos - blockedNanos + REPEAT_TIMEOUT_NANOS,
              sendNanos + (isSelect() ? 0 : settings.confirmationTimeout().toNanos()));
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

  private int getConfirmationCause() {
    return getCommand().action() == Command.Action.CANCEL
        ? Asdu.CAUSE_DEACTIVATION_CONFIRMATION
        : Asdu.CAUSE_ACTIVATION_CONFIRMATION;
  }

  private boolean isSelect() {
    return getCommand().action() == Command.Action.SELECT;
  }

  /** The genuine response may follow a copy until the confirmation timeout. */
  private void awaitContradiction(long nowNanos, Asdu confirmation) {
    long waitNanos = nowNanos - repeatReceivedNanos;
    // Each repeated command at a conforming outstation gets here, and must not delay the next.
    if (isRepeatTerminated) {
      if (waitNanos >= REPEAT_TIMEOUT_NANOS || hasQueuedCommand.getAsBoolean()) {
        completeWith(Status.SUCCEEDED, "");
      }
    } else if (nowNanos - blockedNanos - repeatDeadlineNanos >= 0
        || (isSelect() && waitNanos >= MAX_REPEAT_TIMEOUT_NANOS)) {
      acceptRepeatedConfirmation();
    } else if (awaitsTermination() && confirmation.describeRefusal() == null) {
      if (nowNanos - sendNanos >= settings.confirmationTimeout().toNanos()
          && isNextCommandOverdue.getAsBoolean()) {
        completeWith(Status.UNKNOWN, BACKLOG_DETAIL);
      }
    } else if (waitNanos >= QUEUED_REPEAT_TIMEOUT_NANOS && hasQueuedCommand.getAsBoolean()) {
      acceptRepeatedConfirmation();
    }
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
  private void handleTermination(Asdu response, ConfirmationHistory.Match match) {
    if (repeatedConfirmation != null) {
      lastTermination = response;
    }
    boolean mayBeAccepted =
        repeatedConfirmation != null && repeatedConfirmation.describeRefusal() == null;
    boolean isNegative = response.describeRefusal() != null;
    if (!isNegative && mayBeAccepted) {
      isRepeatTerminated |= match == ConfirmationHistory.Match.POSSIBLE_COPY_OF_TERMINATED;
    } else if (!isNegative && awaitsTermination()) {
      acceptRepeatedConfirmation();
    }
    if (isNegative && (confirmed || mayBeAccepted)) {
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

  private void sendCommand(
      LinkLayer link, LeaseHolder lease, ConfirmationHistory history, Runnable outputShutdown)
      throws IOException {
    Asdu request;
    try {
      request = settings.encoder().encodeCommand(getCommand(), Instant.now());
    } catch (IllegalArgumentException e) {
      completeWith(Status.FAILED, "not sent: " + e.getMessage());
      return;
    }
    // This command would be unknown, and would make the next equal one unknown. An unknown select
    // is useless, but an unknown execute takes effect, so only a long chain defers it. No deferral
    // begins under a full receive window, which stops the earlier command's timeout.
    long minChainNanos = isSelect() ? 0 : 2 * settings.confirmationTimeout().toNanos();
    isDeferred =
        (isDeferred || !link.isReceiveWindowFull())
            && history.expectsRetryConfirmation(
                request.withCause(getConfirmationCause()), minChainNanos);
    long exclusionEndNanos = lease.getExclusionEndNanos();
    long nowNanos = BootClock.getNanos();
    if (nowNanos - expiryNanos >= 0) {
      completeWith(Status.EXPIRED, "");
    } else if (isDeferred) {
      if (isNextCommandOverdue.getAsBoolean()) {
        completeWith(Status.FAILED, DEFERRED_COMMAND_DETAIL);
      }
    } else if (link.canSendAsdu() && exclusionEndNanos - nowNanos > DELIVERY_TIMEOUT_NANOS) {
      long deadlineNanos = Math.min(expiryNanos, exclusionEndNanos);
      CompletableFuture<Boolean> isLate =
          scheduleShutdown(deadlineNanos - nowNanos, outputShutdown);
      try {
        writeRequest(link, request, nowNanos);
      } finally {
        isLate.complete(false);
      }
    }
  }

  /**
   * Writes nothing if this thread has stalled since {@code scheduledAtNanos}, which delays the
   * shutdown.
   */
  private void writeRequest(LinkLayer link, Asdu request, long scheduledAtNanos)
      throws IOException {
    sendNanos = BootClock.getNanos(); // Nothing queues between this check and the socket.
    if (sendNanos - expiryNanos < 0 && sendNanos - scheduledAtNanos < MAX_SHUTDOWN_DELAY_NANOS) {
      polledAtNanos = sendNanos;
      timeoutStartNanos = sendNanos;
      sentRequest = request; // Set first: a write that fails may still have reached the outstation.
      frameNumber = link.sendAsdu(request, sendNanos);
      link.verifyDelivery();
    }
  }

  /** This thread can stall between its check and its write, which the kernel then refuses. */
  @SuppressWarnings("FutureReturnValueIgnored") // Neither stage fails.
  private static CompletableFuture<Boolean> scheduleShutdown(
      long timeoutNanos, Runnable outputShutdown) {
    CompletableFuture<Boolean> isLate = new CompletableFuture<>();
    isLate.thenAccept(
        late -> {
          if (late) {
            outputShutdown.run();
          }
        });
    return isLate.completeOnTimeout(true, timeoutNanos, TimeUnit.NANOSECONDS);
  }
}
