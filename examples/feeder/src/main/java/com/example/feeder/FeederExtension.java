package com.example.feeder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import java.util.Locale;

/**
 * Controls one feeder in each substation.
 *
 * <pre>supply -- upstream breaker -- busbar -- breaker -- disconnector -- line</pre>
 *
 * <p>A disconnector cannot switch a current, so it moves only while the breaker is open. After a
 * fault, the extension opens the breaker and then the disconnector, and keeps both from closing
 * until an operator resets the feeder. A fault that is reported as not topical may be a replay, so
 * it only locks the feeder out.
 *
 * <p>If the breaker is not open after 5 s, the extension opens the upstream breaker. It refuses
 * that command, also at its claim, while a gateway may still confirm that the breaker is open, and
 * repeats it after such a refusal or an expiry. After about 60 s without a topical position, it
 * sends one command regardless. A tag or a cancellation ends the repetition. A breaker that was
 * reported open, and is closed again while the fault signal is off, has not failed: the feeder only
 * stays locked out. The interlock needs the gateway's {@code --feedback} for each switch.
 */
public final class FeederExtension implements GridExtension {
  static final Switch UPSTREAM_BREAKER = new Switch("upstream breaker", 501, 2001);
  static final Switch DISCONNECTOR = new Switch("disconnector", 502, 2002);
  static final Switch BREAKER = new Switch("breaker", 503, 2003);
  static final PointId FAULT_SIGNAL = PointId.ofNumber(510);
  static final long BREAKER_TIMEOUT_MICROS = 5_000_000;

  /**
   * A gateway's connection settles about 40 s after a takeover, but an outstation can mark a point
   * as not topical for ever. Unlike a deadline, a count is not used up while the cell is down.
   */
  private static final int MAX_TIMEOUT_COUNT = 12;

  private static final String BREAKER_TIMER = "breaker";
  private static final String UPSTREAM_REFUSAL = "the breaker is not known to have failed";

  /** The points that report and that command a switch. */
  record Switch(String name, PointId position, PointId control) {
    Switch(String name, int position, int control) {
      this(name, PointId.ofNumber(position), PointId.ofNumber(control));
    }

    Command createCommand(int substation, SwitchState state) {
      return new Command(
          substation, control, Command.Action.DIRECT_OPERATE, Command.Type.DOUBLE, state);
    }
  }

  /** It is stored by name. */
  private enum Phase {
    IN_SERVICE,
    FAULT_UNCONFIRMED,
    OPENING_BREAKER,
    BREAKER_FAILED,
    OPENING_DISCONNECTOR,
    ISOLATED
  }

  @Override
  public void validateCommand(Command command, int console, GridView grid) {
    int substation = command.substation();
    if (command.point().equals(UPSTREAM_BREAKER.control)) {
      checkCondition(
          console != GridEvent.CommandIssued.EXTENSION_CONSOLE
              || (readPhase(substation, grid) == Phase.BREAKER_FAILED
                  && hasBreakerFailed(substation, grid)),
          UPSTREAM_REFUSAL);
      return;
    }
    if (command.state() != SwitchState.OFF) {
      checkCondition(
          readPhase(substation, grid) == Phase.IN_SERVICE,
          "the feeder is locked out after a fault");
    }
    if (command.point().equals(DISCONNECTOR.control)) {
      checkCondition(isOpen(substation, BREAKER, grid), "the breaker is not known to be open");
      checkCondition(!mayMove(substation, BREAKER, grid), "the breaker may be closing");
    } else if (command.point().equals(BREAKER.control) && command.state() != SwitchState.OFF) {
      SwitchState position = readState(substation, DISCONNECTOR.position, grid);
      checkCondition(
          (position == SwitchState.ON || position == SwitchState.OFF)
              && !mayMove(substation, DISCONNECTOR, grid),
          "the disconnector may be moving");
    }
  }

  @Override
  public void onPointUpdate(int substation, PointUpdate update, GridContext grid) {
    // A fault signal can be a short pulse, so the update counts, and not the point's present value.
    boolean isFault = update.point().equals(FAULT_SIGNAL) && update.value() == 1;
    Phase phase = readPhase(substation, grid);
    if (isFault) {
      grid.deleteValue("opened/" + substation);
    } else if (phase != Phase.IN_SERVICE && isOpenBreakerReport(update)) {
      writeNumber("opened/" + substation, 1, grid);
    }
    if (isFault && phase == Phase.IN_SERVICE && isUnconfirmedReport(update)) {
      writePhase(substation, Phase.FAULT_UNCONFIRMED, grid);
    }
    boolean awaitsFault = phase == Phase.IN_SERVICE || phase == Phase.FAULT_UNCONFIRMED;
    if (isFault && awaitsFault && isGood(update.quality())) {
      writePhase(substation, Phase.OPENING_BREAKER, grid);
      long nowMicros = grid.getTimeMicros(); // After an outage, the fault is much earlier.
      long faultMicros =
          grid.readPoint(substation, FAULT_SIGNAL)
              .map(PointState::timestampMicros)
              .orElse(nowMicros);
      writeNumber("fault/" + substation, faultMicros, grid);
      writeNumber("timeouts/" + substation, 0, grid);
      long topicalVersion =
          grid.readPoint(substation, BREAKER.position)
              .filter(position -> isGood(position.quality()))
              .map(PointState::version)
              .orElse(0L);
      writeNumber("version/" + substation, topicalVersion, grid);
      grid.setTimer(substation, BREAKER_TIMER, nowMicros + BREAKER_TIMEOUT_MICROS);
      openSwitch(substation, BREAKER, grid);
    }
    if (update.point().equals(BREAKER.position)
        && readNumber("timeouts/" + substation, grid) > MAX_TIMEOUT_COUNT) {
      writeNumber("timeouts/" + substation, 0, grid); // A gateway is back, so the bound restarts.
    }
    continueIsolation(substation, grid);
  }

  @Override
  public void onCommandResult(GridEvent.CommandCompleted completed, GridContext grid) {
    CommandResult result = completed.result();
    if (!completed.issued().isFromExtension()) {
      return;
    }
    Command command = completed.issued().command();
    int substation = command.substation();
    if (result.status() != CommandResult.Status.SUCCEEDED) {
      recordError(command, result.status().name().toLowerCase(Locale.ROOT), grid);
    }
    if (command.point().equals(UPSTREAM_BREAKER.control)
        && readPhase(substation, grid) == Phase.BREAKER_FAILED
        && (isUpstreamCommandStopped(substation, grid)
            || !needsRepetition(substation, result, grid))) {
      grid.cancelTimer(substation, BREAKER_TIMER);
    }
  }

  @Override
  public void onTimer(int substation, String name, GridContext grid) {
    if (isOpen(substation, BREAKER, grid)) { // A position can become topical without an update.
      continueIsolation(substation, grid);
      return;
    }
    if (isUpstreamCommandStopped(substation, grid)) {
      grid.cancelTimer(substation, BREAKER_TIMER);
      return;
    }
    if (isReclosed(substation, grid)
        && readState(substation, FAULT_SIGNAL, grid) == SwitchState.OFF) {
      writePhase(substation, Phase.FAULT_UNCONFIRMED, grid); // The next fault starts again.
      return;
    }
    grid.setTimer(substation, BREAKER_TIMER, grid.getTimeMicros() + BREAKER_TIMEOUT_MICROS);
    if (readPhase(substation, grid) == Phase.BREAKER_FAILED
        && mayMove(substation, UPSTREAM_BREAKER, grid)) {
      return;
    }
    long timeoutCount = readNumber("timeouts/" + substation, grid) + 1;
    writeNumber("timeouts/" + substation, timeoutCount, grid);
    if (hasBreakerFailed(substation, grid)) {
      writePhase(substation, Phase.BREAKER_FAILED, grid);
      if (!openSwitch(substation, UPSTREAM_BREAKER, grid)) {
        grid.cancelTimer(substation, BREAKER_TIMER); // Clearing a tag must move no equipment.
      }
    } else if (timeoutCount == 1
        && readPhase(substation, grid) == Phase.OPENING_BREAKER
        && !isReclosed(substation, grid)
        && !isReportedOpen(substation, grid)) {
      openSwitch(substation, BREAKER, grid); // A waiting command makes a standby take over.
    }
  }

  /** {@code reset S} ends the lockout of substation S. */
  @Override
  public byte[] applyUpdate(Message message, GridContext grid) {
    int substation = parseRequest("reset", message, grid);
    checkCondition(
        readState(substation, FAULT_SIGNAL, grid) == SwitchState.OFF,
        "the fault signal is not known to be off");
    grid.cancelTimer(substation, BREAKER_TIMER);
    grid.deleteValue("phase/" + substation);
    grid.deleteValue("error/" + substation);
    return formatStatus(substation, grid);
  }

  /** {@code status S} returns the phase of substation S, and its last error. */
  @Override
  public byte[] answerQuery(Message message, GridView grid) {
    return formatStatus(parseRequest("status", message, grid), grid);
  }

  /** After a takeover a report is not topical, and no later value will show a pulse. */
  private static boolean isUnconfirmedReport(PointUpdate update) {
    return update.derivation() != null
        && update.derivation().evidence() == Evidence.REPORT
        && isOnlyNotTopical(update.quality());
  }

  private static boolean isOpenBreakerReport(PointUpdate update) {
    return update.point().equals(BREAKER.position)
        && update.type().findSwitchState(update.value()) == SwitchState.OFF
        && (isGood(update.quality()) || isOnlyNotTopical(update.quality()));
  }

  /** Returns whether the breaker has opened and closed, and the fault has ended, topical or not. */
  private static boolean isReclosed(int substation, GridView grid) {
    return readNumber("opened/" + substation, grid) == 1
        && hasLastState(substation, BREAKER.position, SwitchState.ON, grid)
        && hasLastState(substation, FAULT_SIGNAL, SwitchState.OFF, grid);
  }

  private static boolean hasLastState(
      int substation, PointId point, SwitchState expected, GridView grid) {
    return grid.readPoint(substation, point)
        .filter(state -> isGood(state.quality()) || isOnlyNotTopical(state.quality()))
        .filter(state -> state.type().findSwitchState(state.value()) == expected)
        .isPresent();
  }

  /** Returns whether a tag or a cancellation has stopped an upstream command of this fault. */
  private static boolean isUpstreamCommandStopped(int substation, GridView grid) {
    long faultMicros = readNumber("fault/" + substation, grid);
    return grid.listStoppedCommands(substation, faultMicros).stream()
        .filter(recent -> recent.issued().isFromExtension())
        .filter(recent -> recent.issued().command().point().equals(UPSTREAM_BREAKER.control))
        .filter(recent -> recent.issued().computeIssuedMicros() > faultMicros)
        .map(CommandState::refusal)
        .anyMatch(refusal -> !refusal.endsWith(UPSTREAM_REFUSAL));
  }

  /**
   * Any other failure is final, such as the outstation's refusal. The caller checks for a tag or a
   * cancellation.
   */
  private static boolean needsRepetition(int substation, CommandResult result, GridView grid) {
    return result.status() == CommandResult.Status.EXPIRED
        || result.detail().endsWith(UPSTREAM_REFUSAL)
        || (result.status() != CommandResult.Status.SUCCEEDED && awaitsPosition(substation, grid));
  }

  /**
   * Only the command at {@link #MAX_TIMEOUT_COUNT} needs no position. A gateway that returns later
   * would claim a repeated one before its interrogation.
   */
  private static boolean hasBreakerFailed(int substation, GridView grid) {
    return !isOpen(substation, BREAKER, grid)
        && !isReclosed(substation, grid)
        && (!awaitsPosition(substation, grid)
            || readNumber("timeouts/" + substation, grid) == MAX_TIMEOUT_COUNT);
  }

  /**
   * Returns whether the breaker's position is not topical, and a gateway may soon confirm that it
   * is open: it was reported so since the fault, it was topical at the fault and has had no update
   * since, or the fault signal is out of date too.
   */
  private static boolean awaitsPosition(int substation, GridView grid) {
    PointState position = grid.readPoint(substation, BREAKER.position).orElse(null);
    if (position == null || !isOnlyNotTopical(position.quality())) {
      return false;
    }
    return isReportedOpen(substation, grid)
        || position.version() == readNumber("version/" + substation, grid)
        || grid.readPoint(substation, FAULT_SIGNAL)
            .filter(signal -> isOnlyNotTopical(signal.quality()))
            .isPresent();
  }

  private static boolean isReportedOpen(int substation, GridView grid) {
    return grid.readPoint(substation, BREAKER.position)
        .filter(state -> state.type().findSwitchState(state.value()) == SwitchState.OFF)
        .filter(state -> state.timestampMicros() >= readNumber("fault/" + substation, grid))
        .isPresent();
  }

  private static void continueIsolation(int substation, GridContext grid) {
    Phase phase = readPhase(substation, grid);
    boolean waitsForBreaker = phase == Phase.OPENING_BREAKER || phase == Phase.BREAKER_FAILED;
    if (waitsForBreaker && isOpen(substation, BREAKER, grid)) {
      phase = Phase.OPENING_DISCONNECTOR;
      writePhase(substation, phase, grid);
      grid.cancelTimer(substation, BREAKER_TIMER);
      openSwitch(substation, DISCONNECTOR, grid);
    }
    if (phase == Phase.OPENING_DISCONNECTOR && isOpen(substation, DISCONNECTOR, grid)) {
      writePhase(substation, Phase.ISOLATED, grid);
    }
  }

  /** Returns whether a command was issued. */
  private static boolean openSwitch(int substation, Switch target, GridContext grid) {
    if (isOpen(substation, target, grid)) {
      return false;
    }
    Command command = target.createCommand(substation, SwitchState.OFF);
    try {
      grid.sendCommand(command);
      return true;
    } catch (RejectedMessageException e) { // The lockout must hold even if the switch is tagged.
      recordError(command, e.getMessage(), grid);
      return false;
    }
  }

  /**
   * Returns whether a command may take the switch out of the position that it shows. This needs the
   * gateway's {@code --feedback}, with which a command succeeds only once its position shows.
   */
  private static boolean mayMove(int substation, Switch target, GridView grid) {
    SwitchState position = readState(substation, target.position, grid);
    boolean mayMove = false;
    for (CommandState recent : grid.listRecentCommands(substation)) {
      Command command = recent.issued().command();
      boolean operates =
          command.action() == Command.Action.DIRECT_OPERATE
              || command.action() == Command.Action.OPERATE;
      if (!operates || !command.point().equals(target.control) || !recent.refusal().isEmpty()) {
        continue;
      }
      if (recent.result() == null || recent.result().status() == CommandResult.Status.UNKNOWN) {
        mayMove |= command.state() != position;
      }
    }
    return mayMove;
  }

  private static boolean isOpen(int substation, Switch target, GridView grid) {
    return readState(substation, target.position, grid) == SwitchState.OFF;
  }

  /** Returns null unless the point has a position of good quality. */
  private static SwitchState readState(int substation, PointId point, GridView grid) {
    return grid.readPoint(substation, point)
        .filter(state -> isGood(state.quality()))
        .filter(state -> state.type() == PointType.SINGLE || state.type() == PointType.DOUBLE)
        .map(PointState::getSwitchState)
        .orElse(null);
  }

  private static boolean isGood(Quality quality) {
    return quality.withoutFlag(Quality.Flag.AMBIGUOUS_TIME).equals(Quality.GOOD);
  }

  private static boolean isOnlyNotTopical(Quality quality) {
    return quality.hasFlag(Quality.Flag.NOT_TOPICAL)
        && isGood(quality.withoutFlag(Quality.Flag.NOT_TOPICAL));
  }

  private static Phase readPhase(int substation, GridView grid) {
    return grid.readValue("phase/" + substation)
        .map(name -> Phase.valueOf(new String(name, UTF_8)))
        .orElse(Phase.IN_SERVICE);
  }

  private static void writePhase(int substation, Phase phase, GridContext grid) {
    grid.writeValue("phase/" + substation, phase.name().getBytes(UTF_8));
  }

  private static long readNumber(String key, GridView grid) {
    return grid.readValue(key).map(text -> Long.parseLong(new String(text, UTF_8))).orElse(0L);
  }

  private static void writeNumber(String key, long number, GridContext grid) {
    grid.writeValue(key, Long.toString(number).getBytes(UTF_8));
  }

  private static void recordError(Command command, String reason, GridContext grid) {
    String error = "; command for point=" + command.point() + ": " + reason;
    grid.writeValue("error/" + command.substation(), error.getBytes(UTF_8));
  }

  private static byte[] formatStatus(int substation, GridView grid) {
    String error = new String(grid.readValue("error/" + substation).orElse(new byte[0]), UTF_8);
    return (readPhase(substation, grid).name().toLowerCase(Locale.ROOT) + error).getBytes(UTF_8);
  }

  private static int parseRequest(String verb, Message message, GridView grid) {
    String text = new String(message.payload(), UTF_8).strip();
    checkCondition(text.matches(verb + " [0-9]{1,9}"), "expected: " + verb + " SUBSTATION");
    int substation = Integer.parseInt(text.substring(verb.length() + 1));
    grid.requireSubstation(substation); // This group knows nothing of another group's feeder.
    return substation;
  }

  private static void checkCondition(boolean holds, String refusal) {
    if (!holds) {
      throw new RejectedMessageException(refusal);
    }
  }
}
