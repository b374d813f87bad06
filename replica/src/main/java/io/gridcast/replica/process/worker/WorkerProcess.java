package io.gridcast.replica.process.worker;

import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's process. Its own threads start it, copy its log and kill it, so no caller blocks. */
@SuppressWarnings("FutureReturnValueIgnored") // No future completes exceptionally.
final class WorkerProcess {
  private static final int MAX_LOG_LINE_BYTES = 4096;

  record Pipes(FileInputStream fromWorker, FileOutputStream toWorker) {}

  private final CompletableFuture<ProcessHandle> handle = new CompletableFuture<>();
  private final CompletableFuture<Boolean> isLoaded = new CompletableFuture<>();
  private final CompletableFuture<String> exitCause = new CompletableFuture<>();
  private final AtomicReference<@Nullable Pipes> untakenPipes = new AtomicReference<>();
  private volatile String lastLogLine = "it printed nothing";

  private WorkerProcess() {}

  static WorkerProcess startProcess(ProcessBuilder builder) {
    WorkerProcess worker = new WorkerProcess();
    DaemonThreads.startThread("worker-parent", () -> worker.superviseProcess(builder));
    return worker;
  }

  void killProcess() {
    handle.thenAcceptAsync(
        ProcessHandle::destroyForcibly, task -> DaemonThreads.startThread("worker-kill", task));
  }

  void waitUntilLoaded() throws IOException {
    if (!isLoaded.join()) {
      throw new IOException("the worker cannot load the application: " + lastLogLine);
    }
  }

  /** Runs {@code listener} on any thread, once the load has succeeded or failed. */
  void addLoadListener(Runnable listener) {
    isLoaded.thenRun(listener);
  }

  /** Passes the cause of the exit to {@code listener}, on any thread. */
  void addExitListener(Consumer<String> listener) {
    exitCause.thenAccept(listener);
  }

  /** Returns null unless the process is loaded and alive. The caller closes the pipes. */
  @Nullable Pipes takePipes() {
    return untakenPipes.getAndSet(null);
  }

  /** This thread must outlive the process, which the kernel kills when its parent thread ends. */
  private void superviseProcess(ProcessBuilder builder) {
    String cause = "load";
    try {
      Process process = builder.start();
      handle.complete(process.toHandle());
      Thread logThread =
          DaemonThreads.startThread("worker-log", () -> copyLog(process.getErrorStream()));
      if (openPipes(process)) {
        isLoaded.complete(true);
        cause = process.waitFor() == WorkerMain.EXIT_OUT_OF_MEMORY ? "memory" : "exit";
        Pipes pipes = takePipes();
        if (pipes != null) {
          pipes.fromWorker.close();
          pipes.toWorker.close();
        }
      } else {
        killProcess();
        logThread.join();
      }
    } catch (IOException | InterruptedException e) {
      logLine(e.toString());
    }
    isLoaded.complete(false);
    exitCause.complete(cause);
  }

  /**
   * Waits for the load, and opens the pipes again: {@link Process} hides the descriptors that a
   * selector needs. Its own stream is closed, since it would consume the last frames at the exit.
   */
  private boolean openPipes(Process process) {
    String directory = "/proc/" + process.pid() + "/fd/";
    try (InputStream preamble = process.getInputStream()) {
      if (preamble.readNBytes(WorkerCommand.PREAMBLE_BYTES).length < WorkerCommand.PREAMBLE_BYTES) {
        return false;
      }
      Pipes pipes =
          new Pipes(
              new FileInputStream(directory + WorkerCommand.OUTPUT_DESCRIPTOR),
              new FileOutputStream(directory + WorkerCommand.INPUT_DESCRIPTOR));
      pipes.toWorker.write(0); // An earlier frame could have gone to the buffer of preamble.
      untakenPipes.set(pipes);
      return true;
    } catch (IOException e) {
      logLine(e.toString());
      return false;
    }
  }

  private void copyLog(InputStream log) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    try (log) {
      for (int next; (next = log.read()) >= 0 || line.size() > 0; ) {
        boolean endsLine = next < 0 || next == '\n';
        if (!endsLine) {
          line.write(next);
        }
        if (endsLine || line.size() == MAX_LOG_LINE_BYTES) {
          logLine(line.toString(StandardCharsets.UTF_8));
          line.reset();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void logLine(String line) {
    lastLogLine = line;
    System.err.println("worker: " + line);
  }
}
