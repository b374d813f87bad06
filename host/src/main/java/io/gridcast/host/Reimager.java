package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.host.reimage.ReimageCore;
import io.gridcast.host.reimage.ReimageFile;
import io.gridcast.host.reimage.ReimageState;
import io.gridcast.monitoring.status.HostAlarms;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.core.StatusBuilder;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ReimageCore} in the launcher of a separate wormhole. Thread-safe. */
final class Reimager implements ReimageCore.Ports, AutoCloseable {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration ALARM_DURATION = Duration.ofSeconds(5);

  private final HostBundle bundle;
  private final AdminClient wormhole;
  private final HostAlarms alarms;
  private final Consumer<String> log;
  private final ReimageCore core;
  private final FenceCommand command;

  /** Open during a poll. */
  private @Nullable ReimageFile file;

  private boolean isClosed;

  Reimager(HostBundle bundle, AdminClient wormhole, HostAlarms alarms, Consumer<String> log) {
    this.bundle = bundle;
    this.wormhole = wormhole;
    this.alarms = alarms;
    this.log = log;
    core = new ReimageCore(bundle.inventory().isolation().reimage(), bundle.getSlot(), this);
    command = new FenceCommand(bundle, BootClock::getNanos);
  }

  synchronized void poll() throws IOException {
    if (isClosed) {
      return;
    }
    try (ReimageFile locked = new ReimageFile(bundle)) {
      file = locked;
      ReimageState state = readState(locked);
      if (state.phase() != ReimageState.Phase.INSTALLING) {
        command.close(); // An operator may have cancelled the attempt.
      }
      CoreExport export = wormhole.exportState().core();
      core.findAlarm(state, export.nowMicros()).ifPresent(this::raiseAlarm);
      core.poll(state, StatusBuilder.buildStatus(export), export.nowMicros());
    }
  }

  @Override
  public void storeState(ReimageState state) throws IOException {
    try {
      Objects.requireNonNull(file).writeState(state);
    } catch (IOException e) {
      raiseAlarm("cannot store the state of the reinstallations: " + e);
      throw e;
    }
    log.accept(
        "%s has reimagePhase=%s%s"
            .formatted(
                bundle.host().name(),
                state.phase(),
                state.failure().isEmpty() ? "" : ": " + state.failure()));
  }

  @Override
  public void setFence(boolean isFenced) throws IOException {
    wormhole.setFence(isFenced);
  }

  @Override
  public Optional<String> pollCommand() {
    return command.poll();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    command.close();
  }

  private ReimageState readState(ReimageFile locked) throws IOException {
    try {
      return locked.readState();
    } catch (IOException e) {
      raiseAlarm("the host is not reinstalled: " + e.getMessage());
      throw e;
    }
  }

  private void raiseAlarm(String message) {
    alarms.raiseAlarm(CellStatus.AlarmType.EXPOSURE_EXCEEDED, -1, message, ALARM_DURATION);
  }
}
