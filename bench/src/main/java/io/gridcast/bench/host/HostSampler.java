package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.Tasks;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.HostRecord.Counters;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.Member;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Journals one host's resource use, counters and digests, once a second. */
final class HostSampler {
  private static final int RESOURCE_INTERVAL_SECONDS = 5;

  /**
   * Replicas report their digest at whole seconds of agreed time. Sampling two seconds in a row
   * lets all hosts see one common report, whatever their phase.
   */
  private static final int DIGEST_INTERVAL_SECONDS = 10;

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

  private final HostContext context;
  private final Predicate<IncarnationId> isAttacked;
  private final ProcessMeter meter;
  private final Map<Integer, Counters> counters = new TreeMap<>();
  private final Map<Integer, Long> measuredShardBytes = new TreeMap<>();
  private @Nullable WormholeStatus previousStatus;
  private long previousStatusSecond;
  private long allocatedBytes;
  private long appliedMessageCount;

  HostSampler(HostContext context, Predicate<IncarnationId> isAttacked) {
    this.context = context;
    this.isAttacked = isAttacked;
    meter = new ProcessMeter(context.control().getHost());
  }

  /** Samples the second that ends at {@code second}; it returns at or after that time. */
  void sampleSecond(long second) throws InterruptedException {
    long wormholeCpuMillis = meter.getWormholeCpuMillis();
    long replicaCpuMillis = meter.getReplicaCpuMillis();
    for (double offset : new double[] {-0.5, 0}) {
      context.clock().sleepUntil(RunClock.toMicros(second + offset));
      meter.sampleProcesses();
    }
    WormholeStatus status = context.control().findStatus().orElse(null);
    long controlBytes = status == null ? 0 : countControlBytes(status, second);
    long elapsedSeconds = previousStatus == null ? Long.MAX_VALUE : second - previousStatusSecond;
    context
        .journal()
        .append(
            new HostRecord.Usage(
                second,
                meter.getReplicaCpuMillis() - replicaCpuMillis,
                meter.getWormholeCpuMillis() - wormholeCpuMillis,
                meter.sampleWrittenBytes(),
                controlBytes,
                status == null ? 0 : updateCounters(status, isMeasured(second)),
                status == null ? 0 : status.lateness().maxMicros(),
                status == null ? 0 : status.lateness().maxSyncMicros(),
                status == null
                    ? 0
                    : (double) controlBytes
                        / elapsedSeconds
                        / status.channel().budgetBytesPerSecond()));

    if (second % RESOURCE_INTERVAL_SECONDS == 0) {
      context
          .journal()
          .append(
              meter.measureResources(second, status == null ? List.of() : listMemberPids(status)));
    }
    if (status != null) {
      if (Math.floorMod(second, DIGEST_INTERVAL_SECONDS) < 2) {
        recordDigests(status, shard -> false);
      }
      previousStatus = status;
      previousStatusSecond = second;
    }
  }

  /** Waits until the members have applied all that is committed now, and journals their digests. */
  void recordFinalState() throws InterruptedException {
    Map<Integer, Long> committedIndexes = new HashMap<>();
    // A later status could show a member that was admitted after the wait, and was not waited for.
    AtomicReference<Optional<WormholeStatus>> lastStatus = new AtomicReference<>(Optional.empty());
    Tasks.waitUntil(
        CATCH_UP_TIMEOUT,
        () -> {
          Optional<WormholeStatus> status = context.control().findStatus();
          lastStatus.set(status);
          return status.isPresent() && isCaughtUp(status.get(), committedIndexes);
        });
    Objects.requireNonNull(lastStatus.get())
        .ifPresent(
            status -> {
              updateCounters(status, false);
              // A member that joined a moment ago has not reported yet.
              recordDigests(status, shard -> shard.local().appliedIndex() > 0);
            });
    counters.values().forEach(context.journal()::append);
    context.journal().append(new HostRecord.ShardControlBytes(measuredShardBytes));
    context.journal().append(new HostRecord.Allocation(allocatedBytes, appliedMessageCount));
  }

  private boolean isCaughtUp(WormholeStatus status, Map<Integer, Long> committedIndexes) {
    status
        .cell()
        .shards()
        .forEach(shard -> committedIndexes.putIfAbsent(shard.shard(), shard.lastIndex()));
    return status.cell().shards().stream()
        .filter(this::isCorrectMember)
        .allMatch(
            shard ->
                shard.local().appliedIndex() >= committedIndexes.getOrDefault(shard.shard(), 0L));
  }

  /** A wormhole counts from its start, so the difference is taken only within one process. */
  private long countControlBytes(WormholeStatus status, long second) {
    WormholeStatus baseline =
        previousStatus != null && previousStatus.pid() == status.pid() ? previousStatus : null;
    if (isMeasured(second)) {
      addShardBytes(status, 1);
      if (baseline != null) {
        addShardBytes(baseline, -1);
      }
    }
    return status.channel().sentBytes() - (baseline == null ? 0 : baseline.channel().sentBytes());
  }

  private boolean isMeasured(long second) {
    return second > 0 && second <= Math.ceil(context.workload().durationSeconds());
  }

  private void addShardBytes(WormholeStatus status, int sign) {
    for (ShardStatus shard : status.cell().shards()) {
      measuredShardBytes.merge(shard.shard(), sign * shard.local().controlBytes(), Long::sum);
    }
  }

  /** Keeps each replica's latest counters, and returns the bytes sent since the previous ones. */
  private long updateCounters(WormholeStatus status, boolean isMeasured) {
    Map<Integer, Long> backpressureCounts = new HashMap<>();
    status
        .replicas()
        .forEach(replica -> backpressureCounts.put(replica.shard(), replica.backpressureCount()));
    long sentBytes = 0;
    for (ShardStatus shard : status.cell().shards()) {
      Map<ReplicaCounter, Long> values = new EnumMap<>(ReplicaCounter.class);
      List<Long> reported = shard.local().counters();
      for (ReplicaCounter counter : ReplicaCounter.values()) {
        if (counter.ordinal() < reported.size() && reported.get(counter.ordinal()) != 0) {
          values.put(counter, reported.get(counter.ordinal()));
        }
      }
      if (shard.local().incarnation() == 0 || values.isEmpty()) {
        continue;
      }
      long droppedCount =
          shard.local().droppedCallCount() + backpressureCounts.getOrDefault(shard.shard(), 0L);
      Counters current = new Counters(identifyReplica(shard), values, droppedCount);
      Counters previous = counters.put(shard.shard(), current);
      sentBytes += getNetworkBytes(current);
      if (previous != null && previous.replica().equals(current.replica())) {
        sentBytes -= getNetworkBytes(previous);
        if (isMeasured && isCorrectMember(shard)) {
          countAllocation(current, 1);
          countAllocation(previous, -1);
        }
      } else if (previous != null) {
        context.journal().append(previous);
      }
    }
    return sentBytes;
  }

  private void countAllocation(Counters sample, int sign) {
    allocatedBytes += sign * sample.getValue(ReplicaCounter.ALLOCATED_BYTES);
    appliedMessageCount += sign * sample.getValue(ReplicaCounter.APPLIED_MESSAGES);
  }

  private static long getNetworkBytes(Counters counters) {
    return counters.getValue(ReplicaCounter.SENT_BYTES)
        + counters.getValue(ReplicaCounter.TRANSFER_FETCHED_BYTES);
  }

  private void recordDigests(WormholeStatus status, Predicate<ShardStatus> isFinal) {
    LogStatus log = status.cell().log();
    context
        .journal()
        .append(
            new HostRecord.CellLog(
                context.index(), log.commitIndex(), log.commitHash().word0(), log.halted()));
    for (ShardStatus shard : status.cell().shards()) {
      LocalStatus local = shard.local();
      if (isCorrectMember(shard) && local.appliedIndex() > 0) {
        context
            .journal()
            .append(
                new HostRecord.Applied(
                    identifyReplica(shard),
                    local.appliedIndex(),
                    local.historyDigest().word0(),
                    isFinal.test(shard)));
      }
    }
  }

  private List<Long> listMemberPids(WormholeStatus status) {
    Set<Integer> shards = new HashSet<>();
    status.cell().shards().stream()
        .filter(this::isCorrectMember)
        .forEach(shard -> shards.add(shard.shard()));
    return status.replicas().stream()
        .filter(replica -> replica.pid() != 0 && shards.contains(replica.shard()))
        .map(WormholeExport.ReplicaProcess::pid)
        .toList();
  }

  private boolean isCorrectMember(ShardStatus shard) {
    Member member = shard.view().slots().get(context.getSlot());
    return member.state() == Member.State.MEMBER
        && member.incarnation() == shard.local().incarnation()
        && !isAttacked.test(identifyReplica(shard));
  }

  private IncarnationId identifyReplica(ShardStatus shard) {
    return new IncarnationId(shard.shard(), context.getSlot(), shard.local().incarnation());
  }
}
