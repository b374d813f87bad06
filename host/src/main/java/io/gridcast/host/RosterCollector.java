package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.RosterStore;
import io.gridcast.replica.process.RosterExporter;
import io.gridcast.replica.process.RosterFile;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Copies the roster updates that the host's replicas have applied into its bundle, where they
 * outlive a format. A replica is untrusted, but can only withhold an update: each is signed.
 */
final class RosterCollector implements AutoCloseable {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final long COLLECT_TIMEOUT_SECONDS = 10;

  private final ReplicaFileReader reader;
  private final Set<Path> files = new HashSet<>();

  /** It has the authority's present keys. */
  private volatile HostBundle newestBundle;

  RosterCollector(HostBundle bundle, Consumer<String> log) {
    reader = new ReplicaFileReader(RosterExporter.MAX_FILE_BYTES, log);
    newestBundle = bundle;
    addGroups(bundle);
  }

  /** Adds the files of the groups that are new in a shard. */
  synchronized void addGroups(HostBundle bundle) {
    newestBundle = bundle;
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      for (int group : bundle.getShard(endpoint.shard()).groups()) {
        Path file = bundle.getReplicaDirectory(endpoint).resolve(RosterExporter.getFileName(group));
        if (files.add(file)) {
          reader.addFile(
              file,
              content ->
                  RosterStore.open(newestBundle, group)
                      .addUpdates(RosterFile.decodeUpdates(content)));
        }
      }
    }
  }

  void pollFiles() {
    reader.pollFiles();
  }

  /** Waits until the present files are copied, but not for one that its replica blocks. */
  void collectUpdates() {
    reader
        .startReads(true)
        .completeOnTimeout(null, COLLECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public void close() {
    collectUpdates();
  }
}
