package io.gridcast.host;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.process.StartupCache;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Fills a start-up cache. The training run executes the application, so it runs in the sandbox and
 * returns the class archive on its standard output: it chooses no file's name, type or mode.
 */
final class CacheTraining {
  /** The run has 5 replicas in one sandbox, each with workers for two application versions. */
  private static final int MAX_THREAD_COUNT = 5 * ResourceLimits.MIN_THREAD_COUNT;

  static final String LOG_NAME = "training.log";

  private static final int MAX_LOG_BYTES = 1 << 20;
  private static final int MAX_ARCHIVE_BYTES = 256 << 20;

  /** A busy shard's run needs about 20 s of CPU, and may get a small share of a core. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Arguments: the archive's path, then the command that writes it. */
  private static final String SCRIPT = "\"$@\" >&2 && exec cat \"$0\"";

  private CacheTraining() {}

  /** Throws if the training run fails; replicas then still work, without an archive. */
  static void fillCache(Path cache, Path image, IsolationSpec spec, List<String> jvmFlags)
      throws IOException {
    // A replica may start at any time, and must not find a library that it cannot read yet.
    Path partialCache = Path.of(cache + ".partial");
    FileTrees.deleteTree(partialCache);
    StartupCache.unpackProvider(Files.createDirectory(partialCache));
    FileTrees.makeReadable(partialCache);
    Files.move(partialCache, cache, StandardCopyOption.ATOMIC_MOVE);
    Path partialArchive = cache.resolve(StartupCache.ARCHIVE_NAME + ".partial");
    try (Sandbox sandbox = Sandbox.open(spec)) {
      Path scratch = sandbox.getScratchDirectory();
      List<String> command = new ArrayList<>(List.of("sh", "-c", SCRIPT));
      command.add(scratch.resolve(StartupCache.ARCHIVE_NAME).toString());
      command.add(JavaCommands.JAVA_PROGRAM);
      command.addAll(
          StartupCache.getTrainingArguments(
              cache,
              JavaCommands.getClassPath(image.toString()),
              image,
              scratch,
              jvmFlags,
              createUpdates()));
      collectOutput(
          sandbox.startProcess(List.of(image, cache), MAX_THREAD_COUNT, command),
          partialArchive,
          cache.resolve(LOG_NAME),
          TIMEOUT);
      FileTrees.makeReadable(partialArchive);
      Files.move(
          partialArchive, cache.resolve(StartupCache.ARCHIVE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new IOException(e.getMessage() + preserveLog(cache), e);
    } finally {
      Files.deleteIfExists(partialArchive);
    }
  }

  /** Returns a reference to a copy of the log, since a running host rebuilds the cache at once. */
  static String preserveLog(Path cache) throws IOException {
    Path logFile = cache.resolve(LOG_NAME);
    return Files.exists(logFile)
        ? "; see "
            + Files.copy(
                logFile,
                Path.of(cache + "-failed-" + LOG_NAME),
                StandardCopyOption.REPLACE_EXISTING)
        : "";
  }

  /** Stores the bounded output of the run, and kills it at the timeout or on any failure. */
  static void collectOutput(Process process, Path archive, Path logFile, Duration timeout)
      throws IOException {
    CompletableFuture<Void> finished =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS);
    CompletableFuture<Void> killing =
        finished.thenRunAsync(() -> Sandbox.killProcess(process), Host::startDaemonThread);
    CompletableFuture<Void> logging =
        CompletableFuture.runAsync(
            () -> writeLog(process.getErrorStream(), logFile), Host::startDaemonThread);
    try (InputStream output = process.getInputStream()) {
      if (!copyBounded(output, archive, MAX_ARCHIVE_BYTES)) {
        throw new IOException("the class archive exceeds maxBytes=" + MAX_ARCHIVE_BYTES);
      }
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        String outcome =
            finished.isDone()
                ? "was killed after timeoutSeconds=" + timeout.toSeconds()
                : "exited with code=" + exitCode;
        throw new IOException("the training run " + outcome);
      }
    } finally {
      finished.complete(null);
      killing.join();
      logging.join();
    }
  }

  private static void writeLog(InputStream errors, Path logFile) {
    try (errors) {
      copyBounded(errors, logFile, MAX_LOG_BYTES);
      errors.transferTo(OutputStream.nullOutputStream());
    } catch (IOException ignored) {
      // The exit code decides whether the training run succeeded.
    }
  }

  /** Writes up to {@code maxBytes}, and returns whether that was all of {@code input}. */
  private static boolean copyBounded(InputStream input, Path file, int maxBytes)
      throws IOException {
    byte[] buffer = new byte[1 << 16];
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int remaining = maxBytes; remaining > 0; ) {
        int count = input.read(buffer, 0, Math.min(buffer.length, remaining));
        if (count < 0) {
          return true;
        }
        output.write(buffer, 0, count);
        remaining -= count;
      }
    }
    return input.read() < 0;
  }

  private static List<byte[]> createUpdates() {
    PointId point = PointId.ofNumber(1);
    return List.of(
        new PointUpdate(point, 0).encode(), // A long run repeats the first.
        new PointUpdate(point, 1).withAlarm(true).encode(),
        new Command(0, point, Command.Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1).encode());
  }
}
