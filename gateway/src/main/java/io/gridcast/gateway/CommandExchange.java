package io.gridcast.gateway;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One claimed command, and the result that the outstation's responses give it. */
final class CommandExchange {
  private static final String AMBIGUITY_DETAIL =
      ", but that may be the response to an earlier equal command";

  /** What the command waits for. */
  private enum Phase {
    WRITE,
    CONFIRMATION,
    TERMINATION,
    FEEDBACK
  }

  private final GatewayContext context;
  private final CommandSettings settings;
  private final GridEvent.CommandIssued issued;
  private final Command command;
  private final long latestExpiryNanos;
  private long earliestExpiryNanos;
  private Phase phase = Phase.WRITE;
  private @Nullable Asdu request;
  private long sendNanos;
  private boolean hasUniqueTimeTag;

  /** Whether any matching confirmation can only answer this write. */
  private boolean isUnambiguous;

  private boolean hasSelected;
  private @Nullable CommandResult result;

  CommandExchange(
      GatewayContext context,
      GridEvent.CommandIssued issued,
      long claimMicros,
      long earliestClaimNanos) {
    this.context = context;
    this.issued = issued;
    settings = context.settings().commands();
    command = issued.command();
    // The claim was timestamped between earliestClaimNanos and now.
    long remainingNanos = TimeUnit.MICROSECONDS.toNanos(issued.expiryMicros() - claimMicros);
    earliestExpiryNanos = earliestClaimNanos + remainingNanos;
    latestExpiryNanos = context.getNanos() + remainingNanos;
  }

  /** {@code detail} may quote a system message, of any length and in any character set. */
  static CommandResult createResult(GridEvent.CommandIssued issued, Status status, String detail) {
    String printable = detail.replaceAll("[^ -~]", "?");
    int length = Math.min(printable.length(), CommandResult.MAX_DETAIL_BYTES);
    return new CommandResult(issued, status, printable.substring(0, length));
  }

  GridEvent.CommandIssued getIssued() {
    return issued;
  }

  Asdu getRequest() {
    return Objects.requireNonNull(request);
  }

  @Nullable CommandResult getResult() {
    return result;
  }

  boolean isSent() {
    return phase != Phase.WRITE;
  }

  /** Returns whether this is a select with a positive confirmation, ambiguous or not. */
  boolean hasSelected() {
    return hasSelected;
  }

  boolean isTimedOut() {
    return context.getNanos() - sendNanos >= settings.confirmationTimeout().toNanos();
  }

  /** Returns a time that is no later than the expiry. Each answer of the group can improve it. */
  long getEarliestExpiryNanos() {
    earliestExpiryNanos =
        Math.max(earliestExpiryNanos, context.clock().computeEarliestNanos(issued.expiryMicros()));
    return Math.min(earliestExpiryNanos, latestExpiryNanos);
  }

  /** Completes an unsent command that has certainly expired, and returns whether it has. */
  boolean completeIfExpired() {
    if (context.getNanos() >= latestExpiryNanos
        || context.clock().getMinAgreedMicros() >= issued.expiryMicros()) {
      completeWith(Status.EXPIRED, "");
    }
    return result != null;
  }

  /** {@code ledger} does not have this write yet. */
  void markSent(Asdu sentRequest, CommandLedger ledger) {
    phase = Phase.CONFIRMATION;
    request = sentRequest;
    sendNanos = context.getNanos();
    hasUniqueTimeTag = context.settings().encoder().timeTagged() && ledger.isUnique(sentRequest);
    isUnambiguous = settings.hasSingleConfirmations() && !ledger.isUnanswered(sentRequest);
  }

  void markUnsent() {
    phase = Phase.WRITE;
  }

  void failUnsent(String reason) {
    completeWith(Status.FAILED, "not sent: " + reason);
  }

  void handleDisconnect(String reason) {
    if (isSent()) {
      completeWith(Status.UNKNOWN, "sent, then the connection ended: " + reason);
    } else {
      failUnsent(reason);
    }
  }

  /** Advances a sent command. */
  void advanceTime(FeedbackReader feedback) {
    PointId feedbackPoint = phase == Phase.FEEDBACK ? findFeedbackPoint() : null;
    if (feedbackPoint != null && feedback.pollPosition(feedbackPoint, command)) {
      completeWith(Status.SUCCEEDED, "");
    } else if (isTimedOut()) {
      String finding =
          feedbackPoint != null
              ? "confirmed, but point=" + feedbackPoint + " did not read good in that position"
              : "no " + phase.name().toLowerCase(Locale.ROOT) + " of the command";
      completeWith(
          Status.UNKNOWN, finding + " within " + settings.confirmationTimeout().toMillis() + " ms");
    }
  }

  boolean isAnsweredBy(Asdu response, CommandLedger ledger) {
    if (!isSent() || !response.isResponseTo(getRequest())) {
      return false;
    }
    if (!response.hasSameObjects(getRequest()) && ledger.mirrorsRequest(response)) {
      return false; // It has the time tag of an earlier command.
    }
    int confirmationCause =
        command.action() == Command.Action.CANCEL
            ? Asdu.CAUSE_DEACTIVATION_CONFIRMATION
            : Asdu.CAUSE_ACTIVATION_CONFIRMATION;
    return response.getCause() == confirmationCause
        || response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION
        || response.hasUnknownFieldCause();
  }

  /** Handles a response that answers this command. */
  void handleResponse(Asdu response) {
    boolean isTermination = response.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION;
    if (phase == Phase.CONFIRMATION) {
      // A termination before the confirmation belongs to an earlier command to the same point.
      if (!isTermination) {
        handleConfirmation(response);
      }
    } else if (response.describeRefusal() != null) {
      completeWith(
          Status.UNKNOWN,
          isTermination
              ? "the outstation accepted the command, then terminated it negatively"
              : "the outstation both confirmed and refused the command");
    } else if (isTermination && findFeedbackPoint() != null) {
      phase = Phase.FEEDBACK;
    } else if (isTermination && isAttributed(response)) {
      completeWith(Status.SUCCEEDED, "");
    } else if (isTermination) {
      completeWith(Status.UNKNOWN, "the outstation terminated the command" + AMBIGUITY_DETAIL);
    }
  }

  /** Returns whether {@code response} can only answer this write. */
  private boolean isAttributed(Asdu response) {
    return isUnambiguous || (hasUniqueTimeTag && response.hasSameObjects(getRequest()));
  }

  private void handleConfirmation(Asdu response) {
    boolean isAttributed = isAttributed(response);
    String refusal = response.describeRefusal();
    if (refusal != null) {
      String detail = "the outstation refused the command: " + refusal;
      completeWith(
          isAttributed ? Status.FAILED : Status.UNKNOWN,
          isAttributed ? detail : detail + AMBIGUITY_DETAIL);
      return;
    }
    hasSelected = command.action() == Command.Action.SELECT;
    boolean isExecute = response.isAcceptedExecute();
    boolean hasFeedback = isExecute && findFeedbackPoint() != null;
    if (!isAttributed && !hasFeedback) {
      CommandResult unknown =
          createResult(
              issued, Status.UNKNOWN, "the outstation confirmed the command" + AMBIGUITY_DETAIL);
      result = hasSelected ? unknown.withKeptSelection() : unknown;
    } else if (isExecute && settings.awaitTermination()) {
      phase = Phase.TERMINATION;
    } else if (hasFeedback) {
      phase = Phase.FEEDBACK;
    } else {
      completeWith(Status.SUCCEEDED, "");
    }
  }

  private @Nullable PointId findFeedbackPoint() {
    if (command.type() == Command.Type.STEP) {
      return null; // A step orders no position.
    }
    CommandBinding binding = command.binding();
    if (binding == null || binding.feedbackAddress() == null) {
      return settings.feedbackPoints().get(command.point().number());
    }
    return binding.feedbackRawValue() == null ? null : PointId.ofNumber(binding.feedbackAddress());
  }

  private void completeWith(Status status, String detail) {
    result = createResult(issued, status, detail);
  }
}
