package io.gridcast.replica.execution.verified;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Effects;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.WorkMeter;
import io.gridcast.replica.execution.WorkQuota;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs the calls that a replica sends, inside its worker, and reports their effects. */
public final class WorkerSession {
  public static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this much CPU time, a run reports its results and asks whether to go on. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** What one run may spend on predictions, which are charged to nobody. */
  private static final long MAX_PREDICTION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The limits on operations cover a call of up to this much work. */
  private static final long INCLUDED_WORK_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** The worker's end of its connection. Both methods block. */
  public interface Channel {
    void send(byte[] message);

    byte[] receive();
  }

  /** Unwinds a run that the replica no longer needs. */
  private static final class CancelledRunException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CancelledRunException() {
      super(null, null, false, false);
    }
  }

  private final StateMachine application;
  private final BooleanSupplier isDamaged;
  private final Channel channel;
  private final LongSupplier threadCpuNanos;
  private final WorkMeter meter = new WorkMeter();
  private final WarmUpQuota warmUp = new WarmUpQuota();
  private OverlayState state;

  // Shared with the thread that calls reportProgress, under this object's lock.
  private final List<WorkerMessages.Result> unsentResults = new ArrayList<>();
  private WorkerMessages.Status activity = WorkerMessages.Status.READY;
  private int activitySampleCount;

  /**
   * Creates the session of one worker.
   *
   * @param isDamaged whether a call was aborted without its {@code finally} blocks
   * @param threadCpuNanos the CPU time of the thread that calls {@link #handleMessage}
   */
  public WorkerSession(
      StateMachine application,
      BooleanSupplier isDamaged,
      Channel channel,
      LongSupplier threadCpuNanos) {
    this.application = application;
    this.isDamaged = isDamaged;
    this.channel = channel;
    this.threadCpuNanos = threadCpuNanos;
    state = new OverlayState(this::readRows, meter);
  }

  public void reportLoaded() {
    sendReport(WorkerMessages.Status.READY, WorkerMessages.Read.NOTHING);
  }

  /** Makes the calls of one run. The worker must exit if this throws. */
  public void handleMessage(byte[] message) {
    WorkerMessages.Run run = Decoder.decode(message, WorkerMessages.Run::readFrom);
    if (run.overlay() == WorkerMessages.Overlay.DISCARDED) {
      state = new OverlayState(this::readRows, meter);
    }
    if (run.overlay() != WorkerMessages.Overlay.CONTINUED) {
      state.confirmCalls(run.limits());
    }
    WorkerMessages.Status status;
    try {
      status = runCalls(run);
    } catch (CancelledRunException e) {
      status = getInterruptedStatus(WorkerMessages.Status.READY);
    } catch (OverlayState.BlockedCallException e) {
      status = getInterruptedStatus(WorkerMessages.Status.BLOCKED);
    }
    startActivity(WorkerMessages.Status.READY);
    sendReport(status, WorkerMessages.Read.NOTHING);
  }

  /**
   * Sends the earlier results of a run whose current call takes long, so that they outlive the
   * worker. Another thread calls this every {@link #PROGRESS_INTERVAL_NANOS}.
   */
  public synchronized void reportProgress() {
    if (activity != WorkerMessages.Status.READY && ++activitySampleCount == 2) {
      sendReport(activity, WorkerMessages.Read.NOTHING);
    }
  }

  private WorkerMessages.Status getInterruptedStatus(WorkerMessages.Status intactStatus) {
    return isDamaged.getAsBoolean() ? WorkerMessages.Status.DAMAGED_WITHOUT_RESULT : intactStatus;
  }

  private WorkerMessages.Status runCalls(WorkerMessages.Run run) {
    List<Call> calls = run.calls();
    boolean mayPredict = run.mayPredict();
    long resultBytes = 0;
    long cpuNanos = threadCpuNanos.getAsLong();
    long reportCpuNanos = cpuNanos;
    for (int index = 0; index < calls.size() && resultBytes <= run.maxResultBytes(); index++) {
      if (mayPredict && index > 0 && index + 1 < calls.size() && state.hasMissed()) {
        mayPredict = false;
        if (!prefetchRows(calls.subList(index, calls.size()))) {
          return WorkerMessages.Status.DAMAGED_WITHOUT_RESULT;
        }
        cpuNanos = threadCpuNanos.getAsLong();
      }
      if (cpuNanos - reportCpuNanos > REPORT_INTERVAL_NANOS) {
        readRows(WorkerMessages.Read.NOTHING);
        reportCpuNanos = cpuNanos;
      }
      startActivity(WorkerMessages.Status.CALLING);
      long startNanos = cpuNanos;
      long startSendNanos = meter.getSendNanos();
      byte[] effects = runCall(calls.get(index));
      cpuNanos = threadCpuNanos.getAsLong();
      long workNanos = priceCall(cpuNanos - startNanos) + meter.getSendNanos() - startSendNanos;
      finishCall(new WorkerMessages.Result(effects, workNanos));
      resultBytes += effects.length;
      if (isDamaged.getAsBoolean()) {
        return WorkerMessages.Status.DAMAGED;
      }
    }
    return WorkerMessages.Status.READY;
  }

  private byte[] runCall(Call call) {
    try {
      Effects effects = state.runCall(application, call);
      effects.isFaulty = isDamaged.getAsBoolean() && !effects.outcome.succeeded();
      return effects.encode();
    } catch (VirtualMachineError e) {
      // Names the call, which spares the group a search for it that costs a worker for each step.
      sendReport(WorkerMessages.Status.CALLING, WorkerMessages.Read.NOTHING);
      throw e;
    }
  }

  /** The price of the state access counts too, since the ordering thread does much of that work. */
  private long priceCall(long cpuNanos) {
    long excessNanos = Math.max(0, cpuNanos - INCLUDED_WORK_NANOS);
    // A call that damages its worker would otherwise earn the next one's warm-up too.
    long warmUpNanos = isDamaged.getAsBoolean() ? 0 : warmUp.takeNanos(excessNanos);
    return Math.max(excessNanos - warmUpNanos, meter.getUsedNanos() - WorkQuota.INCLUDED_NANOS);
  }

  /** Fetches what {@code calls} are predicted to read. Returns false if that damages the worker. */
  private boolean prefetchRows(List<Call> calls) {
    startActivity(WorkerMessages.Status.PREDICTING);
    List<byte[]> keys = new ArrayList<>();
    long deadlineNanos = threadCpuNanos.getAsLong() + MAX_PREDICTION_NANOS;
    for (Call call : calls) {
      keys.addAll(ReadPredictor.predictKeys(application, call));
      if (call.kind().canWrite()) {
        keys.add(StateKeys.getUsageKey(call.origin().sender()));
      }
      if (isDamaged.getAsBoolean()) {
        return false;
      }
      if (threadCpuNanos.getAsLong() > deadlineNanos) {
        break;
      }
    }
    state.prefetchRows(keys);
    return true;
  }

  private WorkerMessages.Rows readRows(WorkerMessages.Read read) {
    sendReport(WorkerMessages.Status.READING, read);
    WorkerMessages.Rows answer = Decoder.decode(channel.receive(), WorkerMessages.Rows::readFrom);
    if (answer.isCancelled()) {
      throw new CancelledRunException();
    }
    return answer;
  }

  private synchronized void startActivity(WorkerMessages.Status newActivity) {
    activity = newActivity;
    activitySampleCount = 0;
  }

  private synchronized void finishCall(WorkerMessages.Result result) {
    unsentResults.add(result);
    activity = WorkerMessages.Status.READY;
  }

  private synchronized void sendReport(WorkerMessages.Status status, WorkerMessages.Read read) {
    channel.send(new WorkerMessages.Report(status, unsentResults, read).encode());
    unsentResults.clear();
  }
}
