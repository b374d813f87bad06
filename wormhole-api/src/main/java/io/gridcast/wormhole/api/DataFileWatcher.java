package io.gridcast.wormhole.api;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Checks the {@link DataFile}s of one process, and restores those that it can. Thread-safe. */
public final class DataFileWatcher implements Runnable {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A restore is reported for a minute, so that monitoring samples it. */
  private static final int REPORTED_CHECK_COUNT = 30;

  private final Set<DataFile> files = ConcurrentHashMap.newKeySet();
  private final Consumer<String> log;
  private volatile State state = State.INTACT;
  private int remainingReportCount;

  /** The condition of the files. A replica reports the ordinal. */
  public enum State {
    INTACT,
    /** A file was recently deleted or replaced, and has been written again. */
    RESTORED,
    /** A restart would not find what this process has synced. */
    LOST
  }

  public DataFileWatcher(Consumer<String> log) {
    this.log = log;
  }

  /** Opens or creates a file, and watches it until it is closed. */
  public DataFile openFile(Path path) throws IOException {
    return watchFile(path, DataFile.openChannel(path));
  }

  public DataFile watchFile(Path path, FileChannel channel) throws IOException {
    DataFile file = new DataFile(path, channel);
    files.add(file);
    return file;
  }

  public State getState() {
    return state;
  }

  /** Checks the files periodically until the thread is interrupted. */
  @Override
  public void run() {
    while (!Thread.currentThread().isInterrupted()) {
      checkFiles();
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
    }
  }

  public synchronized void checkFiles() {
    files.removeIf(DataFile::isClosed);
    State previousState = state;
    remainingReportCount = Math.max(0, remainingReportCount - 1);
    List<String> findings = new ArrayList<>();
    boolean isLost = false;
    for (DataFile file : files) {
      try {
        file.checkAndRestore(
            path -> {
              state = State.LOST;
              remainingReportCount = REPORTED_CHECK_COUNT;
              findings.add("file=" + path + " was deleted or replaced; restoring it");
            });
      } catch (IOException e) {
        isLost = true;
        findings.add("cannot restore a data file: " + e);
      }
    }
    if (previousState != State.LOST) {
      findings.forEach(log);
    }
    state = isLost ? State.LOST : remainingReportCount > 0 ? State.RESTORED : State.INTACT;
  }
}
