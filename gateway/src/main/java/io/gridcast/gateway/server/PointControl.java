package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.ControlObject;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.RelayedCommand;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One master's commands to one point, during one data transfer. A positive confirmation means that
 * the outstation has accepted the command, and a negative one that it is not carried out. IEC 104
 * has no third answer, so an unknown outcome gets none.
 */
final class PointControl {
  private static final long UNSENT = Long.MAX_VALUE;

  private final ServerContext context;
  private final CommandRelay relay;
  private final MasterSession session;
  private final CommandRelay.Target target;

  /** The last request, unless its outcome was unknown. */
  private @Nullable Asdu lastRequest;

  private long confirmationFrame = UNSENT;

  /**
   * The last request, if that was a select. Its failure or expiry must not allow a direct operate.
   */
  private @Nullable ControlObject lastSelect;

  private boolean isSelectPending;
  private long selectionEndNanos = Long.MIN_VALUE;

  /** See {@link RelayedCommand#confirmedNumber}. */
  private long confirmedNumber;

  PointControl(
      ServerContext context,
      CommandRelay relay,
      MasterSession session,
      CommandRelay.Target target) {
    this.context = context;
    this.relay = relay;
    this.session = session;
    this.target = target;
  }

  boolean isSelecting() {
    return isSelectPending || context.nowNanos < selectionEndNanos;
  }

  /** Returns whether the outstation may have carried out a copy of {@code request}. */
  static boolean isExecute(Asdu request, ControlObject object) {
    return !request.isTest()
        && request.causeOctet() == Asdu.CAUSE_ACTIVATION
        && !object.isSelect()
        && object.findDefect() == null;
  }

  /** A {@code request} for a point that is not listed must be an execute. */
  void handleRequest(Asdu request, ControlObject object) {
    if (lastRequest != null && !session.isAcknowledged(confirmationFrame)) {
      // The master cannot have seen the answer, and would take a copy's refusal for it.
      if (request.causeOctet() != lastRequest.causeOctet()
          || !request.hasSameObjects(lastRequest)) {
        session.refuseRequest(request, "the point's previous command is not yet confirmed");
      }
      return;
    }
    lastRequest = request;
    confirmationFrame = UNSENT;
    ControlObject select = lastSelect;
    boolean isCancel = request.getCause() == Asdu.CAUSE_DEACTIVATION;
    if (relay.isFull()) { // It may be a copy, so no refusal is certain.
      session.logRefusal(request, "too many commands are in progress, so it gets no answer");
      lastRequest = null;
    } else if (!target.station().hasCommand(object.address(), object.type())) {
      refuseUnlessCopy(
          request, object, Asdu.CAUSE_UNKNOWN_OBJECT_ADDRESS, describeUnlisted(object));
    } else if (relay.isSelectedByOther(target, this)) {
      refuseUnlessCopy(
          request,
          object,
          request.getConfirmationCause(),
          "another connection has selected the point");
    } else if (object.isSelect() && !isCancel) {
      selectPoint(request, object);
    } else if (select == null && !isCancel) {
      operateDirectly(request, object);
    } else if (select == null || !isSelecting()) {
      lastSelect = null;
      refuseRequest(request, "this connection has no selection of the point, or it has expired");
    } else if (isCancel) {
      cancelSelection(select, run -> answerRequest(request, run));
    } else if (object.matchesSelect(select)) {
      endSelection();
      executeCommand(request, object, Command.Action.OPERATE);
    } else {
      cancelSelection(select, run -> {});
      refuseRequest(request, "it differs from its select");
    }
  }

  static String describeUnlisted(ControlObject object) {
    return "address=" + object.address() + " is not listed with this type";
  }

  /** Releases the point at the outstation, once a pending select has its result. */
  void releaseSelection() {
    if (lastSelect != null && !isSelectPending && isSelecting()) {
      cancelSelection(lastSelect, run -> {});
    }
  }

  private void selectPoint(Asdu request, ControlObject object) {
    boolean wasSelected = isSelecting();
    lastSelect = object;
    isSelectPending = true;
    relay.setSelector(target, this);
    long endNanos = context.nowNanos + context.settings.selectionLifetime().toNanos();
    submitCommand(
        object,
        Command.Action.SELECT,
        run -> {
          isSelectPending = false;
          boolean isAccepted = run.getOutcome() == CommandRun.Outcome.ACCEPTED;
          selectionEndNanos = isAccepted ? endNanos : Long.MIN_VALUE;
          if (wasSelected && !run.isIssued()) { // The group still has the earlier one.
            submitCommand(object, Command.Action.CANCEL, cancel -> {});
          }
          // No execute can follow an unknown select, so that is a refusal too.
          confirmRequest(request, isAccepted);
          if (session.isClosed()) {
            releaseSelection();
          }
        });
  }

  private void operateDirectly(Asdu request, ControlObject object) {
    if (target.station().group.mayHaveLostExecute(object.timeTagMicros())) {
      refuseUnlessCopy(
          request,
          object,
          request.getConfirmationCause(),
          "the group's history has just changed; select first");
    } else {
      executeCommand(request, object, Command.Action.DIRECT_OPERATE);
    }
  }

  /** Submits no command. The group says whether an execute repeats one, whose answer it gets. */
  private void refuseUnlessCopy(Asdu request, ControlObject object, int cause, String reason) {
    if (!isExecute(request, object)) {
      refuseRequest(request, reason);
      return;
    }
    session.logRefusal(request, reason);
    relay.startRun(
        target.station(),
        createCommand(object, Command.Action.DIRECT_OPERATE).toCopyCheck(),
        run -> {
          if (run.getOutcome() == CommandRun.Outcome.NOT_EXECUTED && run.getCommandNumber() == 0) {
            sendAnswer(request.createRefusal(cause));
          } else {
            answerExecute(request, Command.Action.DIRECT_OPERATE, run);
          }
        });
  }

  private void executeCommand(Asdu request, ControlObject object, Command.Action action) {
    submitCommand(
        object,
        action,
        run -> {
          if (action == Command.Action.OPERATE && !run.isIssued()) { // It has used no selection.
            submitCommand(object, Command.Action.CANCEL, cancel -> {});
          }
          answerExecute(request, action, run);
        });
  }

  private void answerExecute(Asdu request, Command.Action action, CommandRun run) {
    answerRequest(request, run);
    if (run.getOutcome() == CommandRun.Outcome.ACCEPTED) {
      session.queue.addResponse(request.withCause(Asdu.CAUSE_ACTIVATION_TERMINATION));
      // A copy of an operate would have no selection, and must not become a direct operate.
      confirmedNumber = action == Command.Action.DIRECT_OPERATE ? run.getCommandNumber() : 0;
    }
  }

  private void cancelSelection(ControlObject select, Consumer<CommandRun> listener) {
    endSelection();
    submitCommand(select, Command.Action.CANCEL, listener);
  }

  private void endSelection() {
    lastSelect = null;
    selectionEndNanos = Long.MIN_VALUE;
  }

  private void submitCommand(
      ControlObject object, Command.Action action, Consumer<CommandRun> listener) {
    relay.startRun(target.station(), createCommand(object, action), listener);
  }

  private RelayedCommand createCommand(ControlObject object, Command.Action action) {
    Duration lifetime =
        action == Command.Action.SELECT
            ? context.settings.selectionLifetime()
            : context.settings.commandLifetime();
    RelayedCommand relayed = object.toCommand(target.station().substation, action, confirmedNumber);
    Command command =
        relayed.command().withLifetime((int) lifetime.toMillis()).withOperator(session.name);
    return relayed.withCommand(command);
  }

  private void answerRequest(Asdu request, CommandRun run) {
    if (run.getOutcome() == CommandRun.Outcome.UNKNOWN) {
      lastRequest = null;
    } else {
      confirmRequest(request, run.getOutcome() == CommandRun.Outcome.ACCEPTED);
    }
  }

  private void refuseRequest(Asdu request, String reason) {
    session.logRefusal(request, reason);
    confirmRequest(request, false);
  }

  private void confirmRequest(Asdu request, boolean isPositive) {
    int cause = request.getConfirmationCause();
    sendAnswer(isPositive ? request.withCause(cause) : request.createRefusal(cause));
  }

  private void sendAnswer(Asdu answer) {
    session.queue.addResponse(answer, frameNumber -> confirmationFrame = frameNumber);
  }
}
