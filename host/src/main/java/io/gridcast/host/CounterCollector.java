package io.gridcast.host;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.process.GroupCountersFile;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Passes the counters of each group from the host's replicas to the readers of its status. */
final class CounterCollector {
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final HostBundle bundle;
  private final ReplicaFileReader reader;
  private final Map<ReplicaEndpoint, List<GroupCounters>> counters = new ConcurrentHashMap<>();

  CounterCollector(HostBundle bundle, Consumer<String> log) {
    this.bundle = bundle;
    reader = new ReplicaFileReader(GroupCountersFile.MAX_FILE_BYTES, log);
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      reader.addFile(
          bundle.getReplicaDirectory(endpoint).resolve(GroupCountersFile.FILE_NAME),
          content -> counters.put(endpoint, GroupCountersFile.decodeCounters(content)));
    }
  }

  /** Encodes one replica's counters for the launcher of a separate wormhole. */
  static byte[] encodeReport(ReplicaEndpoint endpoint, List<GroupCounters> counters) {
    return new Encoder(1024)
        .put(endpoint)
        .putBytes(GroupCountersFile.encodeCounters(counters))
        .toBytes();
  }

  /** Takes such a report, which is as untrusted as a replica's file. */
  void acceptReport(byte[] report) {
    Decoder decoder = new Decoder(report);
    ReplicaEndpoint endpoint = ReplicaEndpoint.readFrom(decoder);
    List<GroupCounters> reported =
        GroupCountersFile.decodeCounters(decoder.getBytes(GroupCountersFile.MAX_FILE_BYTES));
    if (bundle.getShardIds().contains(endpoint.shard())) {
      counters.put(endpoint, reported);
    }
  }

  /** Publishes what earlier calls have read, and starts the next reads. */
  void publishCounters() throws IOException {
    reader.pollFiles();
    new HostCounters(Map.copyOf(counters)).publishCounters(bundle);
  }
}
