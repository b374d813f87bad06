package io.gridcast.simulator.cluster;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.replica.execution.verified.WorkerSession;
import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.check.CheckingStateMachine;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.simulator.check.TestTimer;
import io.gridcast.simulator.runtime.Coroutine;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.Optional;

/** A worker process: the production session, on an application with each {@link CallFault}. */
final class SimulatedWorker implements Worker, WorkerSession.Channel, StateMachine {
  private static final long PIPE_DELAY_NANOS = 20 * Nanos.MICROSECOND;
  private static final long HANG_NANOS = 1_000_000 * Nanos.SECOND;
  private static final int LARGE_ROW_COUNT = 3;
  private static final int LARGE_ROW_BYTES = 90 * 1024;

  private final Environment environment;
  private final HistoryChecker history;
  private final SimulatedProcess orderingThread;
  private final SimulatedProcess process;
  private final Worker.Listener listener;
  private final SeededRandom random;
  private final CheckingStateMachine application;
  private final WorkerSession session;
  private final Coroutine coroutine;
  private final ArrayDeque<byte[]> receivedMessages = new ArrayDeque<>();
  private long wakeNanos;
  private long nextProgressNanos;
  private long cpuNanos;
  private boolean isSleeping = true;
  private boolean isDamaged;
  private boolean isClosed;

  SimulatedWorker(
      Environment environment,
      HistoryChecker history,
      SimulatedProcess orderingThread,
      SimulatedProcess process,
      Digest version,
      Worker.Listener listener) {
    this.environment = environment;
    this.history = history;
    this.orderingThread = orderingThread;
    this.process = process;
    this.listener = listener;
    random = environment.getRandom().split();
    application = new CheckingStateMachine(version);
    session = new WorkerSession(this, () -> isDamaged, this, () -> cpuNanos);
    coroutine = environment.createCoroutine(process.toString(), this::runSession);
    wakeNanos =
        process.getMonotonicNanos()
            + random.nextLogUniform(5 * Nanos.MILLISECOND, 300 * Nanos.MILLISECOND);
    nextProgressNanos = wakeNanos;
    process.addExitAction(coroutine::cancel);
    process.addExitAction(() -> notifyReplica(() -> listener.onExit("exit")));
    process.setPoller(this::poll);
  }

  @Override
  public void close() {
    isClosed = true;
    process.kill();
  }

  /** Sends {@code message} to the other end of the pipe. */
  @Override
  public void send(byte[] message) {
    if (process.getMachine().getRunningProcess() == process) {
      notifyReplica(() -> Optional.ofNullable(listener.onMessage(message)).ifPresent(this::send));
    } else {
      orderingThread.sendEvent(process, PIPE_DELAY_NANOS, () -> receivedMessages.add(message));
    }
  }

  @Override
  public byte[] receive() {
    while (receivedMessages.isEmpty()) {
      coroutine.suspend();
    }
    return receivedMessages.remove();
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    CallFault fault = CallFault.findIn(message.payload());
    long choice = fault == null ? 0 : injectFault(fault, message, transaction);
    byte[] result = application.applyUpdate(message, transaction, choice);
    history.recordComputedResult(result);
    return result;
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return application.answerQuery(message, state);
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    application.applyView(membership, transaction);
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    if (TestTimer.decodeKey(timer.key()).behavior() == TestTimer.Behavior.HANG) {
      computeFor(HANG_NANOS);
    }
    application.applyTimer(timer, transaction);
  }

  /** Returns the call's nondeterministic choice, or 0. A prediction has the same faults. */
  private long injectFault(CallFault fault, Message message, Transaction transaction) {
    environment.addCoverage("CALL_" + fault, 1);
    switch (fault) {
      case RANDOM_VALUE, RANDOM_BIT -> {
        return random.nextUniform(1, fault == CallFault.RANDOM_BIT ? 2 : 1L << 60);
      }
      case HANG -> computeFor(HANG_NANOS);
      case HANG_AT_SOME_MEMBERS -> computeFor(random.nextBoolean(0.4) ? HANG_NANOS : 0);
      case CRASH -> {
        process.sendEvent(
            process, random.nextLogUniform(1, 300 * Nanos.MILLISECOND), process::kill);
        computeFor(HANG_NANOS);
      }
      case ABORT -> {
        isDamaged = true;
        throw new RejectedMessageException("the call exceeds its steps");
      }
      case SLOW -> computeFor(random.nextUniform(20 * Nanos.MILLISECOND, 150 * Nanos.MILLISECOND));
      case LARGE -> {
        SeededRandom content = new SeededRandom(message.logIndex());
        for (int row = 0; row < LARGE_ROW_COUNT; row++) { // After every key that is ever read.
          transaction.put(new byte[] {(byte) 0xff, (byte) row}, content.nextBytes(LARGE_ROW_BYTES));
        }
      }
    }
    return 0;
  }

  private void runSession() {
    session.reportLoaded();
    while (true) {
      session.handleMessage(receive());
    }
  }

  private void computeFor(long durationNanos) {
    cpuNanos += durationNanos;
    wakeNanos = process.getMonotonicNanos() + durationNanos;
    isSleeping = true;
    coroutine.suspend();
  }

  private long poll(long nowNanos) {
    if (isSleeping ? nowNanos >= wakeNanos : !receivedMessages.isEmpty()) {
      isSleeping = false;
      coroutine.resume();
    }
    if (nowNanos >= nextProgressNanos) {
      nextProgressNanos = nowNanos + WorkerSession.PROGRESS_INTERVAL_NANOS;
      session.reportProgress();
    }
    return isSleeping ? Math.min(wakeNanos, nextProgressNanos) : Long.MAX_VALUE;
  }

  private void notifyReplica(Runnable event) {
    process.sendEvent(
        orderingThread,
        PIPE_DELAY_NANOS,
        () -> {
          if (!isClosed) {
            event.run();
          }
        });
  }
}
