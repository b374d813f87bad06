package io.gridcast.replica.process;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.replica.process.CallMarker.Call;
import io.gridcast.worker.budget.Metered;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports an application call that does not return or that ends the process. It never aborts one,
 * since replicas would not agree on a timeout.
 */
final class CallMonitor {
  /** Samples are counted, not time, so that a paused process reports nothing when it resumes. */
  static final int TIMEOUT_SAMPLE_COUNT = 5;

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int group;
  private final CallMarker marker;
  private final Consumer<WormholeCall> wormhole;
  private final Consumer<String> log;

  /** The running call's first argument, which identifies it without an allocation. */
  private final AtomicReference<@Nullable Object> runningArgument = new AtomicReference<>();

  private boolean isMarking = true;
  private @Nullable Object sampledArgument;
  private long sampleCount;

  CallMonitor(int group, CallMarker marker, Consumer<WormholeCall> wormhole, Consumer<String> log) {
    this.group = group;
    this.marker = marker;
    this.wormhole = wormhole;
    this.log = log;
  }

  /** Reports a fatal call of {@code version} only, since a replay may have replaced the version. */
  StateMachine wrapApplication(Digest version, StateMachine application) {
    int versionHash = Arrays.hashCode(version.encode());
    if (isMarking) {
      marker.findFatalCall(versionHash).ifPresent(this::reportFatalCall);
    }
    return new MonitoredApplication(application, versionHash);
  }

  void startMonitoring() {
    Thread thread =
        new Thread(
            () -> {
              while (true) {
                LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
                sampleCall();
              }
            },
            "call-monitor");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * A store to the marker can wait for the disk, so a member makes none. A call that ends it also
   * ends its successors, which replay that call as joiners.
   */
  void stopMarking() {
    isMarking = false;
  }

  void sampleCall() {
    Object argument = runningArgument.get();
    sampleCount = argument == sampledArgument ? sampleCount + 1 : 0;
    sampledArgument = argument;
    if (argument != null && sampleCount >= TIMEOUT_SAMPLE_COUNT) {
      if (sampleCount == TIMEOUT_SAMPLE_COUNT) {
        logFailure("has not returned for " + TIMEOUT_SAMPLE_COUNT + " s", identifyCall(argument));
      }
      sendReport(identifyCall(argument));
    }
  }

  private void reportFatalCall(Call call) {
    logFailure("ended the previous incarnation", call);
    sendReport(call);
  }

  private void logFailure(String failure, Call call) {
    log.accept("an application call " + failure + ": group=" + group + " " + call.formatLocation());
  }

  private void sendReport(Call call) {
    wormhole.accept(new WormholeCall.FailureReport(false, call.formatLocation()));
  }

  private static Call identifyCall(Object argument) {
    if (argument instanceof Message message) {
      return new Call(message.logIndex(), message.sender());
    }
    return argument instanceof Membership view ? new Call(view.logIndex(), null) : (Call) argument;
  }

  private void beginCall(Object argument, int versionHash) {
    runningArgument.lazySet(argument);
    if (isMarking) {
      marker.setCall(identifyCall(argument), versionHash);
    }
  }

  /** Keeps the call in the marker, because {@code fatal} is about to end the process. */
  private Error retainMarker(Error fatal) {
    stopMarking();
    return fatal;
  }

  private void endCall() {
    runningArgument.lazySet(null);
    if (isMarking) {
      marker.clearCall();
    }
  }

  private final class MonitoredApplication implements StateMachine, Metered {
    private final StateMachine application;
    private final Metered meter;
    private final int versionHash;

    MonitoredApplication(StateMachine application, int versionHash) {
      this.versionHash = versionHash;
      this.application = application;
      this.meter = Metered.getMeter(application);
    }

    @Override
    public void setStepLimit(int stepLimit, int toleratedSteps) {
      meter.setStepLimit(stepLimit, toleratedSteps);
    }

    @Override
    public int getUsedSteps() {
      return meter.getUsedSteps();
    }

    @Override
    public long getReloadNanos() {
      return meter.getReloadNanos();
    }

    @Override
    public void setLocal(boolean isLocal) {
      meter.setLocal(isLocal);
    }

    @Override
    public void resetFields() {
      meter.resetFields();
    }

    @Override
    public long getResetNanos() {
      return meter.getResetNanos();
    }

    @Override
    public void prepareInstance() {
      meter.prepareInstance();
    }

    /** A load can take longer than the timeout on a busy host, and is no fault of the call. */
    private void beginLoadedCall(Object argument) {
      meter.prepareInstance();
      beginCall(argument, versionHash);
    }

    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      beginLoadedCall(message);
      try {
        return application.applyUpdate(message, transaction);
      } catch (VirtualMachineError fatal) {
        throw retainMarker(fatal);
      } finally {
        endCall();
      }
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      beginLoadedCall(message);
      try {
        return application.answerQuery(message, state);
      } catch (VirtualMachineError fatal) {
        throw retainMarker(fatal);
      } finally {
        endCall();
      }
    }

    @Override
    public void applyView(Membership membership, Transaction transaction) {
      beginLoadedCall(membership);
      try {
        application.applyView(membership, transaction);
      } catch (VirtualMachineError fatal) {
        throw retainMarker(fatal);
      } finally {
        endCall();
      }
    }

    @Override
    public boolean mayFollowGroup(ClientId client) {
      beginLoadedCall(new Call(0, client));
      try {
        return application.mayFollowGroup(client);
      } catch (VirtualMachineError fatal) {
        throw retainMarker(fatal);
      } finally {
        endCall();
      }
    }
  }
}
