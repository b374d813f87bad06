package io.gridcast.deployment.host;

import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.bundle.RosterStore;
import io.gridcast.replica.process.RosterExporter;
import io.gridcast.replica.process.RosterFile;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

  private final HostBundle bundle;
  private final Consumer<String> log;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "gridcast-roster");
            thread.setDaemon(true);
            return thread;
          });

  // Guarded by this.
  private final Map<ReplicaEndpoint, FileVersion> collectedVersions = new HashMap<>();
  private final Set<Integer> failingGroups = new HashSet<>();

  private record FileVersion(FileTime modifiedTime, long size) {}

  RosterCollector(HostBundle bundle, Consumer<String> log) {
    this.bundle = bundle;
    this.log = log;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // collectUpdates reports its own failures.
  void startPolling() {
    scheduler.scheduleWithFixedDelay(
        this::collectUpdates, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  synchronized void collectUpdates() {
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      int group = endpoint.group();
      try {
        collectEndpoint(endpoint);
      } catch (NoSuchFileException erasedMeanwhile) {
        collectedVersions.remove(endpoint);
      } catch (IOException | MalformedDataException e) {
        if (failingGroups.add(group)) { // Once, so that a replica cannot fill the log.
          log.accept("warning: cannot keep the roster updates of group=" + group + ": " + e);
        }
      }
    }
  }

  @Override
  public void close() {
    scheduler.shutdown();
    collectUpdates();
  }

  private void collectEndpoint(ReplicaEndpoint endpoint) throws IOException {
    Path file = bundle.getReplicaDirectory(endpoint).resolve(RosterExporter.FILE_NAME);
    if (!Files.isRegularFile(file)) {
      return;
    }
    FileVersion version = new FileVersion(Files.getLastModifiedTime(file), Files.size(file));
    if (!version.equals(collectedVersions.get(endpoint))) {
      RosterStore.open(bundle, endpoint.group())
          .addUpdates(RosterFile.decodeUpdates(readUntrustedFile(file)));
      collectedVersions.put(endpoint, version);
    }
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
