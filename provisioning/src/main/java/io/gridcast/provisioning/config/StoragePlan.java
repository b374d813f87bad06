package io.gridcast.provisioning.config;

import io.gridcast.protocol.Placement;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.engine.ReadScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What a host's disk must provide for states that exceed its memory. journal/true-size.md compares
 * the estimates with measurements.
 *
 * @param updatesPerSecond the rate of one group
 * @param readMillis the latency of one small read
 * @param diskBytesPerSecond the usable rate of large reads
 */
public record StoragePlan(
    List<Placement.Shard> shards,
    long stateMib,
    long updatesPerSecond,
    double readMillis,
    long diskBytesPerSecond) {
  /** The tables take this multiple of the state just before a merge of all runs ends. */
  private static final double SPACE_FACTOR = 1.28;

  /** What a host requires to be free for a rebuild, as a multiple of its shard's state. */
  private static final double REBUILD_SPACE_FACTOR = 1.25;

  private static final long BATCH_LOG_BYTES = 512 << 20;

  /** An update of a record reads its index row and its data row. */
  private static final int READS_PER_UPDATE = 2;

  /** The other half of a shard's concurrent reads absorbs bursts. */
  private static final int MAX_MEAN_CONCURRENT_READS = ReadScheduler.MAX_CONCURRENT_READS / 2;

  /** The start of the wormhole and the replica, and the views that admit it. */
  private static final double PROCESS_START_SECONDS = 3;

  // A start reads each file's digest list and index, and replays half a checkpoint interval.
  private static final double INDEX_FRACTION = 0.015;
  private static final int READS_PER_OPENED_FILE = 3;
  private static final int CONCURRENT_OPENED_FILES = 24;
  private static final int REPLAYED_SECONDS = 5;

  // A successor reads and then hashes pieces of several files at once.
  private static final int CONCURRENT_VERIFIED_PIECES = 12;
  private static final double PIECE_PROCESSING_MILLIS = 1;

  public StoragePlan {
    shards = List.copyOf(shards);
  }

  public long getRequiredDiskBytes() {
    return Math.round(SPACE_FACTOR * getHostBytes() + REBUILD_SPACE_FACTOR * getShardBytes())
        + shards.size() * BATCH_LOG_BYTES;
  }

  /** Assumes that every update misses the caches. */
  public long getReadsPerSecond() {
    return READS_PER_UPDATE * updatesPerSecond * countGroups();
  }

  /** Returns the time from a host's start until all its replicas vote. */
  public double getRestartSeconds() {
    return estimateStartSeconds(getHostBytes());
  }

  /** Returns the duration of a rebuild whose host has hashed the predecessor's files. */
  public double getRebuildSeconds() {
    return estimateStartSeconds(getShardBytes());
  }

  private double estimateStartSeconds(long startedBytes) {
    double fileCount = (double) getShardBytes() / LsmOptions.DEFAULT.tableBytes();
    double openSeconds =
        fileCount * READS_PER_OPENED_FILE / CONCURRENT_OPENED_FILES * readMillis / 1000
            + INDEX_FRACTION * startedBytes / diskBytesPerSecond;
    double replaySeconds =
        REPLAYED_SECONDS * getConcurrentReadCount() / ReadScheduler.MAX_CONCURRENT_READS;
    return PROCESS_START_SECONDS + openSeconds + replaySeconds;
  }

  /** Returns the duration of the first rebuild after a refill, which hashes all files. */
  public double getVerificationSeconds() {
    double pieceSeconds = (readMillis + PIECE_PROCESSING_MILLIS) / 1000;
    double bytesPerSecond =
        CONCURRENT_VERIFIED_PIECES * (double) LsmOptions.DEFAULT.pieceBytes() / pieceSeconds;
    return PROCESS_START_SECONDS
        + getShardBytes() / Math.min((double) diskBytesPerSecond, bytesPerSecond);
  }

  /** Returns the requirements that a disk of {@code diskBytes} does not meet. */
  public List<String> listViolations(long diskBytes, double deadlineSeconds) {
    List<String> violations = new ArrayList<>();
    if (getRequiredDiskBytes() > diskBytes) {
      violations.add(
          "the states need diskGb=%s on each host, which has %s"
              .formatted(Math.round(getRequiredDiskBytes() / 1e9), diskBytes / 1_000_000_000));
    }
    if (getConcurrentReadCount() > MAX_MEAN_CONCURRENT_READS) {
      violations.add(
          String.format(
              Locale.ROOT,
              "with readMs=%.1f the largest shard needs %.0f reads at once, and may use %d",
              readMillis,
              getConcurrentReadCount(),
              MAX_MEAN_CONCURRENT_READS));
    }
    if (getVerificationSeconds() > deadlineSeconds) {
      violations.add(
          String.format(
              Locale.ROOT,
              "with readMs=%.1f a successor verifies for %.1f s, which exceeds the deadline of %.1f s",
              readMillis,
              getVerificationSeconds(),
              deadlineSeconds));
    }
    return violations;
  }

  private double getConcurrentReadCount() {
    long shardRate = updatesPerSecond * ShardLayout.getMaxGroupCount(shards);
    return READS_PER_UPDATE * shardRate * readMillis / 1000;
  }

  private long getShardBytes() {
    return ShardLayout.getMaxGroupCount(shards) * (stateMib << 20);
  }

  private long getHostBytes() {
    return countGroups() * (stateMib << 20);
  }

  private int countGroups() {
    return shards.stream().mapToInt(shard -> shard.groups().size()).sum();
  }
}
