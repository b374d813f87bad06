package io.gridcast.cli.grid;

import io.gridcast.api.Role;
import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.SubstationGroups;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.json.FleetLines;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes the events of several groups as JSON Lines, and saves the position after flushed lines.
 */
final class FleetPrinter implements WatchShutdown.Printer {
  /** A cell's groups share one thread. */
  static final int IO_THREAD_COUNT = 4;

  private static final long POLL_TIMEOUT_MILLIS = 100;
  private static final long GROUP_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A refresh costs each cell 7 handshakes. */
  private static final int GROUP_CHECKS_PER_REFRESH = 60;

  private final GridSubcommand command;
  private final JsonOutput output;
  private final @Nullable Path cursorPath;
  private long remainingCount;
  private long groupCheckCount;
  private long nextGroupCheckNanos = Long.MIN_VALUE;
  private @Nullable FleetCursor unsavedCursor;
  private volatile boolean isStopped;
  private volatile CountDownLatch longLineEnd = new CountDownLatch(0);

  FleetPrinter(GridSubcommand command, @Nullable Path cursorPath, long maxLineCount) {
    this.command = command;
    this.output = new JsonOutput(command.getOutput());
    this.cursorPath = cursorPath;
    this.remainingCount = maxLineCount;
  }

  void followGroups(ClientBundle bundle, FleetSelection selection)
      throws IOException, InterruptedException {
    if (bundle.getClient().role() != Role.CONSOLE) {
      throw new IllegalArgumentException(
          "the bundle is for " + bundle.getClient() + ", but only a console may follow the fleet");
    }
    FleetCursor start =
        cursorPath == null
            ? FleetCursor.START
            : FleetCursorFile.openCursor(cursorPath, bundle, selection.stream());
    // Fetching waits for a silent cell, which would delay the other groups.
    SubstationGroups substationGroups =
        selection.filter().substations().isEmpty()
            ? new SubstationGroups(bundle)
            : command.client.fetchSubstationGroups(bundle);
    WatchShutdown shutdown = new WatchShutdown(command, this);
    try (shutdown;
        ClientRuntime runtime = ClientRuntime.start(IO_THREAD_COUNT);
        FleetClient fleet =
            new FleetClient(runtime, bundle, command.client.getSendOptions(), substationGroups);
        FleetLines lines = new FleetLines(fleet, selection, start)) {
      // A restart without a saved cursor would skip the events until then, and report no gap.
      unsavedCursor = start;
      saveCursor();
      command.printNotice("following as " + bundle.getClient());
      boolean followsAll =
          selection.groups().isEmpty() && selection.filter().substations().isEmpty();
      List<Integer> printedGroups = List.of();
      while (!isStopped && remainingCount > 0 && !lines.isExhausted()) {
        if (followsAll) {
          printedGroups = printMissingGroups(bundle, substationGroups, printedGroups);
        }
        FleetLines.Batch batch = lines.pollBatch(POLL_TIMEOUT_MILLIS);
        try {
          if (batch != null) {
            writeBatch(batch);
          }
        } finally {
          saveCursor();
        }
      }
      if (lines.isExhausted()) {
        lines.getTermination().join();
      }
    }
  }

  @Override
  public void stopPrinting() {
    isStopped = true;
  }

  @Override
  public boolean isWritingLongLine() {
    return longLineEnd.getCount() > 0;
  }

  @Override
  public void awaitLongLine() throws InterruptedException {
    longLineEnd.await();
  }

  /** Returns the groups that it has named. A group may be added while the stream runs. */
  private List<Integer> printMissingGroups(
      ClientBundle bundle, SubstationGroups assignments, List<Integer> printedGroups) {
    if (BootClock.getNanos() < nextGroupCheckNanos) {
      return printedGroups;
    }
    nextGroupCheckNanos = BootClock.getNanos() + GROUP_CHECK_INTERVAL_NANOS;
    if (groupCheckCount++ % GROUP_CHECKS_PER_REFRESH == 0) {
      assignments.refreshAssignments();
    }
    List<Integer> missingGroups = assignments.listMissingGroups();
    if (!missingGroups.equals(printedGroups)) {
      ListPrinter.printMissingGroups(command, "the stream", bundle, missingGroups);
    }
    return missingGroups;
  }

  /** Each write has one line, or as many as a pipe takes whole or not at all. */
  private void writeBatch(FleetLines.Batch batch) throws IOException {
    List<FleetLines.Line> lines = batch.lines();
    int index = 0;
    while (index < lines.size() && remainingCount > 0 && !isStopped) {
      StringBuilder text = new StringBuilder(WatchShutdown.MAX_ATOMIC_WRITE_BYTES);
      do {
        text.append(lines.get(index++).getText()).append('\n');
      } while (--remainingCount > 0
          && index < lines.size()
          && text.length() + lines.get(index).getText().length()
              < WatchShutdown.MAX_ATOMIC_WRITE_BYTES);
      longLineEnd =
          new CountDownLatch(text.length() > WatchShutdown.MAX_ATOMIC_WRITE_BYTES ? 1 : 0);
      try {
        output.writeText(text.toString());
        output.flushLines();
      } finally {
        longLineEnd.countDown();
      }
      unsavedCursor = lines.get(index - 1).getCursor();
    }
    if (index == lines.size()) {
      unsavedCursor = batch.cursor();
    }
  }

  private void saveCursor() throws IOException {
    if (cursorPath != null && unsavedCursor != null) {
      if (command.getOutput() instanceof StandardOutput standardOutput) {
        standardOutput.syncFile();
      }
      FleetCursorFile.writeCursor(cursorPath, unsavedCursor);
      unsavedCursor = null;
    }
  }
}
