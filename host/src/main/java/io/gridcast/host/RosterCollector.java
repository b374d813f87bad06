package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.RosterStore;
import io.gridcast.replica.process.RosterExporter;
import io.gridcast.replica.process.RosterFile;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Copies the roster updates that the host's replicas have applied into its bundle, where they
 * outlive a format. A replica is untrusted, but can only withhold an update: each is signed.
 */
final class RosterCollector implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final long COLLECT_TIMEOUT_SECONDS = 10;

  private final HostBundle bundle;
  private final Consumer<String> log;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(RosterCollector::createThread);

  /** A replica can block the opening of its file with a lease, so each read has its own thread. */
  private final Executor readers = Executors.newCachedThreadPool(RosterCollector::createThread);

  // Guarded by this.
  private final Map<ReplicaEndpoint, CompletableFuture<Void>> reads = new HashMap<>();

  private final Map<ReplicaEndpoint, FileVersion> collectedVersions = new ConcurrentHashMap<>();
  private final Set<Integer> failingGroups = ConcurrentHashMap.newKeySet();

  private record FileVersion(FileTime modifiedTime, long size) {}

  RosterCollector(HostBundle bundle, Consumer<String> log) {
    this.bundle = bundle;
    this.log = log;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each read reports its own failure.
  void startPolling() {
    scheduler.scheduleWithFixedDelay(
        () -> startReads(false), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Waits until the present files are copied, but not for one that its replica blocks. */
  void collectUpdates() {
    startReads(true).completeOnTimeout(null, COLLECT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    scheduler.shutdown();
    collectUpdates();
  }

  /** An endpoint has one read at a time. The next is queued only if {@code queuesRead}. */
  private synchronized CompletableFuture<Void> startReads(boolean queuesRead) {
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      CompletableFuture<Void> read =
          reads.getOrDefault(endpoint, CompletableFuture.completedFuture(null));
      if (read.isDone() ? findNewVersion(endpoint).isPresent() : queuesRead) {
        reads.put(endpoint, read.thenRunAsync(() -> collectEndpoint(endpoint), readers));
      }
    }
    return CompletableFuture.allOf(reads.values().toArray(CompletableFuture<?>[]::new));
  }

  private Optional<FileVersion> findNewVersion(ReplicaEndpoint endpoint) {
    try {
      BasicFileAttributes attributes =
          Files.readAttributes(
              getFile(endpoint), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      FileVersion version = new FileVersion(attributes.lastModifiedTime(), attributes.size());
      return attributes.isRegularFile() && !version.equals(collectedVersions.get(endpoint))
          ? Optional.of(version)
          : Optional.empty();
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  private void collectEndpoint(ReplicaEndpoint endpoint) {
    int group = endpoint.shard();
    try {
      Optional<FileVersion> version = findNewVersion(endpoint);
      if (version.isPresent()) {
        RosterStore.open(bundle, group)
            .addUpdates(RosterFile.decodeUpdates(readUntrustedFile(getFile(endpoint))));
        collectedVersions.put(endpoint, version.get());
      }
    } catch (NoSuchFileException erasedMeanwhile) {
      collectedVersions.remove(endpoint);
    } catch (IOException | RuntimeException e) {
      if (failingGroups.add(group)) { // Once, so that a replica cannot fill the log.
        log.accept("warning: cannot keep the roster updates of group=" + group + ": " + e);
      }
    }
  }

  private Path getFile(ReplicaEndpoint endpoint) {
    return bundle
        .getReplicaDirectory(endpoint)
        .resolve(RosterExporter.getFileName(endpoint.shard()));
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "gridcast-roster");
    thread.setDaemon(true);
    return thread;
  }

  /** The replica may swap in a link, or a FIFO, which Linux opens at once only with both modes. */
  private static byte[] readUntrustedFile(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
      ByteBuffer content =
          ByteBuffer.allocate((int) Math.min(channel.size(), RosterExporter.MAX_FILE_BYTES));
      channel.read(content, 0); // A positional read fails on a FIFO instead of blocking.
      return content.array();
    }
  }
}
