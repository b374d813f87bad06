package io.gridcast.wormhole.api;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Checks the {@link DataFile}s of one process, and restores those that it can. Thread-safe. */
public final class DataFileWatcher implements Runnable {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A restore is reported for a minute, so that monitoring samples it. */
  private static final int REPORTED_CHECK_COUNT = 30;

  /** Of more files than this, those that are only read take turns while all are intact. */
  private static final int MAX_UNSAMPLED_FILE_COUNT = 512;

  /** The host waits 10 s for a replica to restore a sealed file that it has replaced. */
  private static final int TURN_COUNT = 3;

  /** A list may still hold files that were closed or moved since the last check. */
  private final Map<Path, List<DataFile>> filesByPath = new ConcurrentHashMap<>();

  private final Consumer<String> log;
  private int turn;
  private volatile State state = State.INTACT;
  private final AtomicInteger remainingReportCount = new AtomicInteger();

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
    addFile(path, file);
    return file;
  }

  private void addFile(Path path, DataFile file) {
    filesByPath.merge(
        path,
        List.of(file),
        (others, added) -> Stream.concat(others.stream(), added.stream()).distinct().toList());
  }

  private List<DataFile> listOpenFiles() {
    List<DataFile> openFiles = new ArrayList<>();
    filesByPath.forEach(
        (path, files) -> {
          List<DataFile> open = files.stream().filter(file -> file.isOpenAt(path)).toList();
          openFiles.addAll(open);
          // Both calls fail if a file was added meanwhile.
          if (open.isEmpty()) {
            filesByPath.remove(path, files);
          } else if (open.size() < files.size()) {
            filesByPath.replace(path, files, open);
          }
        });
    return openFiles;
  }

  /** Renames a file. One that is open is first restored, and then watched under its new name. */
  public Path moveFile(Path path, Path newPath) throws IOException {
    Optional<DataFile> file = restoreFile(path);
    if (file.isEmpty()) {
      return Files.move(path, newPath, StandardCopyOption.ATOMIC_MOVE);
    }
    addFile(file.get().moveTo(newPath), file.get());
    return newPath;
  }

  /** Returns the open file of {@code path}, if any, once the path names it again. */
  public Optional<DataFile> restoreFile(Path path) throws IOException {
    Optional<DataFile> file =
        filesByPath.getOrDefault(path, List.of()).stream()
            .filter(open -> open.isOpenAt(path))
            .findAny();
    if (file.isPresent() && !file.get().isAtPath()) {
      file.get().checkAndRestore(detached -> log.accept(recordRestore(detached)));
    }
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
    List<DataFile> files = listOpenFiles();
    State previousState = state;
    remainingReportCount.updateAndGet(count -> Math.max(0, count - 1));
    List<String> findings = new ArrayList<>();
    boolean isLost = false;
    boolean isSampled = state == State.INTACT && files.size() > MAX_UNSAMPLED_FILE_COUNT;
    turn = (turn + 1) % TURN_COUNT;
    for (DataFile file : files) {
      boolean hasTurn = Math.floorMod(file.hashCode(), TURN_COUNT) == turn;
      if (isSampled && findings.isEmpty() && !hasTurn && !file.isWritten()) {
        continue;
      }
      try {
        file.checkAndRestore(
            path -> {
              state = State.LOST;
              findings.add(recordRestore(path));
            });
      } catch (IOException e) {
        isLost = true;
        findings.add("cannot restore a data file: " + e);
      }
    }
    if (previousState != State.LOST) {
      findings.forEach(log);
    }
    state = isLost ? State.LOST : remainingReportCount.get() > 0 ? State.RESTORED : State.INTACT;
  }

  private String recordRestore(Path path) {
    remainingReportCount.set(REPORTED_CHECK_COUNT);
    return "file=" + path + " was deleted or replaced; restoring it";
  }
}
