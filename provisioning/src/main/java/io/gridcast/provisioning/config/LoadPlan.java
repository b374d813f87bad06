package io.gridcast.provisioning.config;

import io.gridcast.protocol.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What one host needs for its cell's messages. The constants are for the grid application, and
 * journal/shard-placement.md has the source of each.
 *
 * @param updatesPerSecond the rate of one group
 * @param updateBytes the keys, values and events that one update stores
 * @param stateMib the state of one group
 */
public record LoadPlan(
    List<Placement.Shard> shards, long updatesPerSecond, long updateBytes, long stateMib) {
  /** A host's CPU time for one more message, in its replica and its wormhole together. */
  private static final double CPU_SECONDS_PER_UPDATE = 0.14e-3;

  /** For the rounds and heartbeats of a shard with a low rate. */
  private static final double BASE_CORES_PER_SHARD = 0.13;

  /** The rest of the cores absorbs bursts, attacks and rebuilds. */
  private static final double MAX_CPU_UTILIZATION = 0.5;

  /** One thread orders a shard's messages, so more cores do not raise this. */
  private static final int MAX_UPDATES_PER_SECOND_PER_SHARD = 10_000;

  /** The wormhole, the launcher, the HTTP server and the operating system. */
  private static final long HOST_MEMORY_MIB = 2048;

  private static final long REPLICA_MEMORY_MIB = 150;
  private static final long GROUP_MEMORY_MIB = 4;

  // The young generation, the caches and the memtables fill with the load, up to their limits.
  private static final long WORKING_MEMORY_MIB_PER_GROUP = 25;
  private static final long UPDATES_PER_SECOND_PER_WORKING_MIB = 3;
  private static final long MAX_WORKING_MEMORY_MIB = 400;

  /** A state's indexes stay in the heap, and the collector needs room beside them. */
  private static final int INDEX_MEMORY_DIVISOR = 24;

  /** Checkpoints and compaction write each byte of state this often; see journal/lsm-store.md. */
  private static final int WRITE_AMPLIFICATION = 10;

  /** Each sync of a batch log or of the cell log writes at least one block. */
  private static final int LOG_BLOCK_BYTES = 4096;

  private static final int MAX_ROUNDS_PER_SECOND = 500;
  private static final int MAX_CELL_LOG_SYNCS_PER_SECOND = 500;
  private static final int CELL_LOG_BYTES_PER_UPDATE = 128;

  public LoadPlan {
    shards = List.copyOf(shards);
  }

  public long getCellUpdatesPerSecond() {
    return updatesPerSecond * shards.stream().mapToInt(shard -> shard.groups().size()).sum();
  }

  public double getUsedCores() {
    return BASE_CORES_PER_SHARD * shards.size()
        + CPU_SECONDS_PER_UPDATE * getCellUpdatesPerSecond();
  }

  public long getRequiredCores() {
    return (long) Math.ceil(getUsedCores() / MAX_CPU_UTILIZATION);
  }

  /** Includes {@code successorCount} successors, which run beside their predecessors. */
  public long getRequiredMemoryGib(int successorCount) {
    long memoryMib =
        HOST_MEMORY_MIB
            + successorCount * getReplicaMemoryMib(ShardLayout.getMaxGroupCount(shards));
    for (Placement.Shard shard : shards) {
      memoryMib += getReplicaMemoryMib(shard.groups().size());
    }
    return (memoryMib + 1023) / 1024;
  }

  /** Returns what the batch logs, the cell log, checkpoints and compaction write in a day. */
  public double getDailyWriteBytes() {
    long cellRate = getCellUpdatesPerSecond();
    long syncsPerSecond = Math.min(cellRate, MAX_CELL_LOG_SYNCS_PER_SECOND);
    for (Placement.Shard shard : shards) {
      syncsPerSecond += Math.min(updatesPerSecond * shard.groups().size(), MAX_ROUNDS_PER_SECOND);
    }
    double bytesPerUpdate = CELL_LOG_BYTES_PER_UPDATE + (1.0 + WRITE_AMPLIFICATION) * updateBytes;
    return (bytesPerUpdate * cellRate + LOG_BLOCK_BYTES * syncsPerSecond)
        * TimeUnit.DAYS.toSeconds(1);
  }

  /** Returns the requirements that a host of the given size does not meet. */
  public List<String> listViolations(long coreCount, long memoryGib, int successorCount) {
    List<String> violations = new ArrayList<>();
    if (getRequiredCores() > coreCount) {
      violations.add(
          "%s updates/s need cores=%s on each host, which has %s"
              .formatted(getCellUpdatesPerSecond(), getRequiredCores(), coreCount));
    }
    if (getRequiredMemoryGib(successorCount) > memoryGib) {
      violations.add(
          "the replicas need memoryGib=%s on each host, which has %s"
              .formatted(getRequiredMemoryGib(successorCount), memoryGib));
    }
    long shardRate = updatesPerSecond * ShardLayout.getMaxGroupCount(shards);
    if (shardRate > MAX_UPDATES_PER_SECOND_PER_SHARD) {
      violations.add(
          "the largest shard gets %s updates/s, and one shard carries %s"
              .formatted(shardRate, MAX_UPDATES_PER_SECOND_PER_SHARD));
    }
    return violations;
  }

  private long getReplicaMemoryMib(int groupCount) {
    long workingMib =
        groupCount
            * (WORKING_MEMORY_MIB_PER_GROUP
                + updatesPerSecond / UPDATES_PER_SECOND_PER_WORKING_MIB);
    return REPLICA_MEMORY_MIB
        + Math.min(MAX_WORKING_MEMORY_MIB, workingMib)
        + groupCount * (GROUP_MEMORY_MIB + stateMib / INDEX_MEMORY_DIVISOR);
  }
}
