package io.gridcast.replica.process.worker;

import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.replica.execution.verified.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link WorkerProcess} to the replica's core, on the ordering thread. */
final class ConnectedWorker implements Worker {
  private final WorkerProcess process;
  private final CoreHandle core;
  private final Listener listener;
  private final Consumer<String> abortListener;
  private final List<byte[]> earlyMessages = new ArrayList<>();
  private @Nullable WorkerPipes pipes;
  private boolean hasReportedAbort;
  private boolean isExecuting;
  private boolean isClosed;

  ConnectedWorker(
      WorkerProcess process, CoreHandle core, Listener listener, Consumer<String> abortListener) {
    this.process = process;
    this.core = core;
    this.listener = listener;
    this.abortListener = abortListener;
    process.addLoadListener(() -> core.getLoop().execute(this::connectPipes));
  }

  /** Returns whether the worker has a message that it has not finished. */
  boolean isExecuting() {
    return isExecuting && !isClosed;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void send(byte[] message) {
    if (pipes == null) {
      earlyMessages.add(message);
    } else {
      isExecuting = true;
      pipes.sendFrame(new WorkerFrame(WorkerFrame.Type.MESSAGE, message));
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      process.killProcess();
      if (pipes != null) {
        pipes.close();
      }
    }
  }

  private void connectPipes() {
    WorkerProcess.Pipes opened = isClosed ? null : process.takePipes();
    if (opened == null) {
      reportExit();
      return;
    }
    try {
      pipes = new WorkerPipes(core.getLoop(), opened, this::handleFrame, this::handleFailure);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot register a worker's pipes", e);
    }
    earlyMessages.forEach(this::send);
    earlyMessages.clear();
  }

  private void handleFrame(WorkerFrame frame) {
    if (frame.type() == WorkerFrame.Type.ABORT) {
      if (!hasReportedAbort) { // This bounds a faulty worker's calls to the wormhole.
        hasReportedAbort = true;
        abortListener.accept(new String(frame.body(), StandardCharsets.US_ASCII));
        core.wake();
      }
      return;
    }
    isExecuting = false;
    byte[] answer = listener.onMessage(frame.body());
    if (answer != null) {
      send(answer);
    } else {
      core.wake();
    }
  }

  private void handleFailure(Exception failure) {
    if (failure instanceof MalformedDataException) {
      System.err.println(
          "replica: killing a worker that broke the framing: " + failure.getMessage());
    }
    reportExit();
  }

  private void reportExit() {
    process.killProcess();
    process.addExitListener(cause -> core.getLoop().execute(() -> handleExit(cause)));
  }

  private void handleExit(String cause) {
    if (!isClosed) {
      close();
      System.err.println("replica: the worker exited: cause=" + cause);
      listener.onExit(cause);
      core.wake();
    }
  }
}
