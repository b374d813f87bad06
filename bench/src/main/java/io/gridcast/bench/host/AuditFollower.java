package io.gridcast.bench.host;

import io.gridcast.bench.result.AuditViews;
import io.gridcast.bench.result.HostJournal;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.monitoring.status.AuditReader;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Copies the wormhole's audit log to the journal as it grows, and tracks this host's slot in each
 * shard. That costs the wormhole nothing, unlike frequent status calls. Thread-safe.
 */
final class AuditFollower implements AutoCloseable {
  private final AuditReader reader;
  private final int slot;
  private final HostJournal journal;
  private final Map<Integer, ReplicaInstance> instances = new HashMap<>();

  private final Map<Integer, ReplicaInstance> successors = new HashMap<>();

  /** The last incarnation that joined this host's slot, and the slot's present state. */
  record ReplicaInstance(IncarnationId replica, Member.State state) {}

  AuditFollower(Path logDirectory, int slot, HostJournal journal) {
    reader = new AuditReader(logDirectory);
    this.slot = slot;
    this.journal = journal;
  }

  synchronized Optional<ReplicaInstance> findInstance(int shard) {
    return Optional.ofNullable(instances.get(shard));
  }

  /** Returns the slot's instance and then its successor, without those that are down. */
  synchronized List<ReplicaInstance> listIncarnations(int shard) {
    return Stream.of(instances, successors)
        .flatMap(byShard -> Stream.ofNullable(byShard.get(shard)))
        .filter(found -> found.state != Member.State.DOWN)
        .toList();
  }

  /** Reads the complete lines that were appended since the last call. */
  synchronized void readNewLines() throws IOException {
    reader.readNewEvents().forEach(this::applyEvent);
  }

  @Override
  public synchronized void close() throws IOException {
    reader.close();
  }

  private void applyEvent(AuditEvent event) {
    journal.append(new HostRecord.Audit(event.formatLine()));
    if (AuditViews.isView(event) && event.slot() == slot) {
      Map<Integer, ReplicaInstance> byShard =
          event.type() == AuditEvent.Type.VIEW ? instances : successors;
      Member.State state = AuditViews.parseState(event);
      ReplicaInstance previous = byShard.get(event.shard());
      IncarnationId replica =
          state == Member.State.DOWN && previous != null
              ? previous.replica
              : new IncarnationId(event.shard(), slot, event.incarnation());
      successors.remove(event.shard(), new ReplicaInstance(replica, Member.State.JOINING));
      byShard.put(event.shard(), new ReplicaInstance(replica, state));
    }
  }
}
