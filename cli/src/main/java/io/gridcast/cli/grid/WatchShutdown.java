package io.gridcast.cli.grid;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Lets {@code watch} save its last position after a signal, so that a restart repeats no line. */
final class WatchShutdown implements AutoCloseable {
  /** Linux's PIPE_BUF: a pipe takes a write of this size whole or not at all. */
  static final int MAX_ATOMIC_WRITE_BYTES = 4096;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  /** What writes the lines. */
  interface Printer {
    /** Writes no further line. */
    void stopPrinting();

    /** Returns whether a part of the line that is being written may already be in a pipe. */
    boolean isWritingLongLine();

    void awaitLongLine() throws InterruptedException;
  }

  private final GridSubcommand command;
  private final Printer printer;
  private final CountDownLatch finished = new CountDownLatch(1);

  WatchShutdown(GridSubcommand command, Printer printer) {
    this.command = command;
    this.printer = printer;
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopOnShutdown, "watch-shutdown"));
  }

  /** Reports that the last position is saved. */
  @Override
  public void close() {
    finished.countDown();
  }

  private void stopOnShutdown() {
    printer.stopPrinting();
    try {
      if (finished.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        return;
      }
      if (printer.isWritingLongLine()) {
        // Exiting would truncate it. This ends when the reader takes the rest, or exits.
        printer.awaitLongLine();
      } else if (command.getOutput() instanceof StandardOutput output) {
        // The line must not enter a full pipe after the last position was saved.
        output.abortWrites();
      }
      finished.await(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      command.printNotice("cannot close standard output: " + e.getMessage());
    }
  }
}
