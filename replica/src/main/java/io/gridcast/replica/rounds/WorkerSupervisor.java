package io.gridcast.replica.rounds;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.replica.execution.verified.WorkerMessages;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a worker of the active version running, gives it one run at a time, and replaces it. */
final class WorkerSupervisor implements Worker.Listener {
  static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  static final String TIMEOUT_CAUSE = "timeout";
  private static final long LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A call that hangs in its prediction would otherwise pause the group twice for 2 s. */
  private static final long PREDICTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Delays the successor of a worker that has ended before its first run. */
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Receives the events of one run. */
  interface RunListener {
    /** Returns the answer if the status is {@code READING} and the rows are in memory, or null. */
    WorkerMessages.@Nullable Rows onReport(WorkerMessages.Report report);

    /** Returns, once, the answer that {@link #onReport} did not have, or null. */
    default WorkerMessages.@Nullable Rows pollAnswer() {
      return null;
    }

    /** The worker has ended, or was ended, before the run did. */
    void onWorkerLost(String cause);
  }

  private final Applications applications;
  private final int group;
  private final RunningClock clock;

  /** Null while the active version is direct. */
  private @Nullable Digest version;

  private @Nullable Worker worker;
  private @Nullable RunListener runListener;
  private boolean isLoaded;
  private boolean hasRun;
  private boolean isNeeded = true;
  private long workerNumber;
  private long restartNanos;
  private long loadStartNanos;

  private long callStartNanos;
  private boolean hasNewResult;
  private boolean isPredicting;

  WorkerSupervisor(Applications applications, int group, RunningClock clock) {
    this.group = group;
    this.applications = applications;
    this.clock = clock;
  }

  /** Sets the verified version, or null for a direct one. */
  void setVersion(@Nullable Digest newVersion) {
    version = newVersion;
    isNeeded = true;
    replaceWorker();
    loadStartNanos = clock.getNanos();
    restartNanos = 0;
  }

  /** Acquires or releases a shared worker. A run that has started ends first. */
  void setNeeded(boolean isNeededNow) {
    boolean wasNeeded = isNeeded;
    isNeeded = isNeededNow;
    if (isNeeded && !wasNeeded) {
      loadStartNanos = clock.getNanos();
      maintainWorker();
    } else if (!isNeeded && worker != null && runListener == null) {
      worker.release();
      worker = null;
      replaceWorker();
    }
  }

  /** Ends the worker, with no fault of its current run. */
  void replaceWorker() {
    if (worker != null) {
      worker.close();
    }
    loadStartNanos = hasRun ? clock.getNanos() : loadStartNanos;
    worker = null;
    runListener = null;
    isLoaded = false;
    hasRun = false;
    workerNumber++;
  }

  /** Ends a worker whose call has timed out, and starts one if none runs. */
  void maintainWorker() {
    if (hasNewResult) {
      hasNewResult = false;
      callStartNanos = clock.getNanos();
    }
    long timeoutNanos = isPredicting ? PREDICTION_TIMEOUT_NANOS : CALL_TIMEOUT_NANOS;
    if (runListener != null && clock.isDue(callStartNanos + timeoutNanos)) {
      onExit(TIMEOUT_CAUSE);
    }
    if (worker == null && version != null && isNeeded && clock.isDue(restartNanos)) {
      worker = applications.startWorker(group, version, this);
      isLoaded = worker.isPreloaded();
    }
  }

  /** Sends the worker the rows for which it waits, if they have been loaded. */
  void answerPendingRead() {
    try {
      WorkerMessages.Rows answer = runListener == null ? null : runListener.pollAnswer();
      if (answer != null) {
        Objects.requireNonNull(worker).send(answer.encode());
      }
    } catch (MalformedDataException e) {
      onExit("protocol");
    }
  }

  /** Changes whenever a worker ends, and with it its overlay. */
  long getWorkerNumber() {
    return workerNumber;
  }

  boolean isLoaded() {
    return isLoaded;
  }

  boolean isIdle() {
    return isLoaded && runListener == null;
  }

  boolean isLoadOverdue() {
    return !isLoaded && clock.isDue(loadStartNanos + LOAD_TIMEOUT_NANOS);
  }

  /** The worker must be idle. */
  void startRun(WorkerMessages.Run run, RunListener listener) {
    runListener = listener;
    hasRun = true;
    isPredicting = false;
    callStartNanos = clock.getNanos();
    clock.pollBy(callStartNanos + CALL_TIMEOUT_NANOS);
    Objects.requireNonNull(worker).send(run.encode());
  }

  @Override
  public byte @Nullable [] onMessage(byte[] message) {
    clock.requestPoll();
    try {
      return handleReport(Decoder.decode(message, WorkerMessages.Report::readFrom));
    } catch (MalformedDataException e) {
      onExit("protocol"); // The application can write to its worker's pipe.
      return null;
    }
  }

  @Override
  public void onExit(String cause) {
    clock.requestPoll();
    RunListener interrupted = runListener;
    restartNanos = clock.getNanos() + (hasRun ? 0 : RESTART_DELAY_NANOS);
    replaceWorker();
    if (interrupted != null) {
      interrupted.onWorkerLost(cause);
    }
  }

  private byte @Nullable [] handleReport(WorkerMessages.Report report) {
    if (runListener == null) {
      if (isLoaded || report.status() != WorkerMessages.Status.READY) {
        throw new MalformedDataException("an idle worker reported status=" + report.status());
      }
      isLoaded = true;
      return null;
    }
    isPredicting = report.status() == WorkerMessages.Status.PREDICTING;
    hasNewResult |= !report.results().isEmpty();
    WorkerMessages.Rows answer = runListener.onReport(report);
    switch (report.status()) {
      case READY, BLOCKED -> runListener = null;
      case DAMAGED, DAMAGED_WITHOUT_RESULT -> replaceWorker();
      case READING, CALLING, PREDICTING -> {}
    }
    return answer == null ? null : answer.encode();
  }
}
