package io.gridcast.bench.result;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.gridcast.protocol.ReplicaCounter;
import java.util.List;
import java.util.Map;

/** One line of a host's journal. Times are on the run's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(HostRecord.Start.class),
  @JsonSubTypes.Type(HostRecord.DiskLatency.class),
  @JsonSubTypes.Type(HostRecord.Usage.class),
  @JsonSubTypes.Type(HostRecord.ShardControlBytes.class),
  @JsonSubTypes.Type(HostRecord.Allocation.class),
  @JsonSubTypes.Type(HostRecord.Resources.class),
  @JsonSubTypes.Type(HostRecord.Applied.class),
  @JsonSubTypes.Type(HostRecord.Counters.class),
  @JsonSubTypes.Type(HostRecord.Audit.class),
  @JsonSubTypes.Type(HostRecord.CellLog.class),
  @JsonSubTypes.Type(HostRecord.Strike.class),
  @JsonSubTypes.Type(HostRecord.WormholeExit.class),
  @JsonSubTypes.Type(HostRecord.SlowCommits.class),
  @JsonSubTypes.Type(HostRecord.Machine.class),
  @JsonSubTypes.Type(HostRecord.Floor.class),
  @JsonSubTypes.Type(HostRecord.End.class)
})
public sealed interface HostRecord {
  /** The first line of a journal. A host that is started again in mid-run resumes in a new one. */
  record Start(int version, int host, long originEpochMicros, boolean resumed)
      implements HostRecord {}

  /**
   * What the host's processes consumed in the second that ends at {@code second}.
   *
   * @param wormholeLatenessMicros the latest timer since the wormhole started
   * @param wormholeSyncMicros the longest log sync since the wormhole started
   * @param controlBudgetShare the second's control bytes divided by the channel's budget
   */
  record Usage(
      long second,
      long replicaCpuMillis,
      long wormholeCpuMillis,
      long writtenBytes,
      long controlBytes,
      long payloadBytes,
      long wormholeLatenessMicros,
      long wormholeSyncMicros,
      double controlBudgetShare)
      implements HostRecord {}

  /** The medians of an uncached read and of a write with a sync, after the load has ended. */
  record DiskLatency(int host, double readMs, double syncMs) implements HostRecord {}

  /** By shard, the control bytes that the host sent for it in the measured time. */
  record ShardControlBytes(Map<Integer, Long> bytes) implements HostRecord {}

  /** What correct members allocated on their ordering threads and applied, in the measured time. */
  record Allocation(long byteCount, long messageCount) implements HostRecord {}

  /** Totals over the host's processes, and the proportional set size of a few replicas. */
  record Resources(
      long second,
      long residentKib,
      long threadCount,
      long descriptorCount,
      long diskBytes,
      List<Long> replicaPssKib)
      implements HostRecord {}

  /** A correct member's applied index, and a prefix of the digest of all that it applied. */
  record Applied(IncarnationId replica, long index, long digest, boolean atEnd)
      implements HostRecord {}

  /**
   * The last counters that an incarnation reported, without those that are zero.
   *
   * @param wormholeDroppedCalls its calls that the wormhole dropped or held back
   */
  record Counters(
      IncarnationId replica, Map<ReplicaCounter, Long> values, long wormholeDroppedCalls)
      implements HostRecord {
    public long getValue(ReplicaCounter counter) {
      return values.getOrDefault(counter, 0L);
    }
  }

  /** A line of the wormhole's audit log. */
  record Audit(String line) implements HostRecord {}

  /** The wormhole's commit position, and a prefix of the hash of its log through it. */
  record CellLog(int host, long commitIndex, long hash, boolean halted) implements HostRecord {}

  /**
   * What a fault did to one target. A later line for the same target and start replaces it.
   *
   * @param target names the replica's slot, the host, or the shard of hostile clients
   * @param actionCount frames, signals or orders that had an effect; 0 if there was none
   * @param acceptedCount times that a correct party accepted a stolen key
   * @param maxIdleMicros the longest time without an action, if the fault must act continuously
   */
  record Strike(
      int fault,
      String target,
      List<IncarnationId> victims,
      long startMicros,
      long endMicros,
      long actionCount,
      long acceptedCount,
      long maxIdleMicros,
      String evidence)
      implements HostRecord {}

  /** The wormhole exited although no fault killed it. */
  record WormholeExit(long timeMicros, String evidence) implements HostRecord {}

  /** The lines of one replica's log that trace its slow commits. */
  record SlowCommits(int host, List<String> lines) implements HostRecord {}

  /** How the host's machine spent the measured time. */
  record Machine(int host, MachineTime time) implements HostRecord {}

  /** The floor probe's syncs and echoes in the measured time. */
  record Floor(LatencyHistogram sync, LatencyHistogram withinSite, LatencyHistogram betweenSites)
      implements HostRecord {}

  /** The last line of a host that completed the run. */
  record End(long timeMicros) implements HostRecord {}
}
