package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.replica.process.JvmProfile;
import java.util.Optional;

/**
 * What all processes of one replica may hold together. A host's replicas share one command line, so
 * all have the limits of its largest shard.
 *
 * @param memoryBytes memory other than cached pages
 * @param stateBytes the largest state of all groups together, from which the limits on disk space
 *     and files follow
 */
public record ResourceLimits(
    int groupCount, long memoryBytes, long stateBytes, int descriptorCount) {
  /**
   * A manifest's files take up to 1.8 times the state. A merge of all runs adds one copy while an
   * older checkpoint retains its inputs. A checkpoint itself adds only its memtable.
   */
  private static final int STATE_COPY_COUNT = 3;

  /** For each group's part of the batch log, and its growth since its size was last reported. */
  private static final long EXTRA_DISK_BYTES = 2L << 30;

  /** A merge keeps no smaller file of values. Most files are four times as large. */
  private static final long MIN_FILE_BYTES = 4L << 20;

  /**
   * For each group. It also covers the batch log and the small runs, which do not grow with the
   * state.
   */
  private static final int MIN_FILE_COUNT = 4096;

  /** Digests, indexes and filters take 2% of a state with rows of 200 bytes, and 4% at 50 bytes. */
  private static final int INDEX_HEAP_DIVISOR = 16;

  /** With the longest keys they take 10%, and replaced rows add a quarter until their merge. */
  private static final int MAX_INDEX_HEAP_DIVISOR = 7;

  /** For each group: above its part of the replica's heap and its worker's, without indexes. */
  private static final long SCARCE_MEMORY_BYTES = 1536L << 20;

  /** Less than a third of Linux's default range of ephemeral ports. */
  static final int MIN_DESCRIPTOR_COUNT = 8192;

  /** A correct replica has a few hundred mappings of files. */
  static final int MAX_MAPPING_COUNT = 8192;

  static final int MIN_THREAD_COUNT = 256;

  /** A group has up to 3 workers of about 20 threads, and the threads of its store. */
  private static final int THREADS_PER_ADDITIONAL_GROUP = 96;

  /** For a group's memtables, sessions and queued entries. */
  private static final int HEAP_MIB_PER_ADDITIONAL_GROUP = 128;

  /** The pipes of a group's workers, and the small runs of its store. */
  private static final int DESCRIPTORS_PER_GROUP = 256;

  private static final int DESCRIPTORS_PER_CLIENT = 4;
  private static final int DESCRIPTORS_PER_FILE = 2;
  private static final int MIN_WORKER_HEAP_MIB = 256;
  private static final int WORKER_HEAP_DIVISOR = 8;

  public static ResourceLimits compute(HostBundle bundle) {
    Inventory inventory = bundle.inventory();
    int groupCount =
        bundle.findPlacement().stream()
            .flatMapToInt(
                placement ->
                    placement.shards().stream()
                        .mapToInt(shard -> placement.listStoredGroups(shard.id()).size()))
            .reduce(ShardLayout.getMaxGroupCount(bundle.getShards()), Math::max);
    int clientsPerGroup =
        inventory.substationCount() / inventory.initialGroupCount() + inventory.consoleCount();
    long stateBytes = groupCount * ((long) inventory.recovery().getGroupLimits().stateMib() << 20);
    // The inputs and the outputs of a merge of all runs are open at once.
    long openFileCount = 2 * stateBytes / MIN_FILE_BYTES;
    long descriptorCount =
        groupCount * (DESCRIPTORS_PER_GROUP + (long) DESCRIPTORS_PER_CLIENT * clientsPerGroup)
            + DESCRIPTORS_PER_FILE * openFileCount;
    return new ResourceLimits(
        groupCount,
        groupCount * ((long) inventory.isolation().replicaMemoryMib() << 20),
        stateBytes,
        Math.toIntExact(Math.max(MIN_DESCRIPTOR_COUNT, descriptorCount)));
  }

  /** Returns the line that the argument LIMITS of sandbox.sh is, or names as a file. */
  String formatSandboxLimits() {
    return "%s %s %s %s %s"
        .formatted(
            memoryBytes,
            getMaxThreadCount(),
            descriptorCount,
            getMaxLinkedFileCount(),
            getMaxLinkedBytes());
  }

  /** A running replica keeps what it holds, so its limits never fall. */
  ResourceLimits raiseTo(ResourceLimits other) {
    return new ResourceLimits(
        Math.max(groupCount, other.groupCount),
        Math.max(memoryBytes, other.memoryBytes),
        Math.max(stateBytes, other.stateBytes),
        Math.max(descriptorCount, other.descriptorCount));
  }

  long getReplicaHeapMib() {
    return JvmProfile.BASE_HEAP_MIB
        + (groupCount - 1L) * HEAP_MIB_PER_ADDITIONAL_GROUP
        + (stateBytes >> 20) / MAX_INDEX_HEAP_DIVISOR;
  }

  int getMaxThreadCount() {
    return MIN_THREAD_COUNT + (groupCount - 1) * THREADS_PER_ADDITIONAL_GROUP;
  }

  long getMaxFileCount() {
    return Math.max(
        (long) groupCount * MIN_FILE_COUNT, STATE_COPY_COUNT * stateBytes / MIN_FILE_BYTES);
  }

  /** With this many useless files of its predecessor, a successor can still fetch its state. */
  long getMaxLinkedFileCount() {
    return getMaxFileCount() / 4;
  }

  /** The same for their space: what the 1.8 copies of a manifest leave of the disk limit. */
  long getMaxLinkedBytes() {
    return stateBytes * 6 / 5 + groupCount * EXTRA_DISK_BYTES / 4;
  }

  /** A call must exhaust its worker's heap before the hosts kill all of its shard's replicas. */
  long getWorkerHeapMib() {
    return Math.max(MIN_WORKER_HEAP_MIB, (memoryBytes >> 20) / groupCount / WORKER_HEAP_DIVISOR);
  }

  /** Admits a state of {@code storedBytes}, which may exceed {@code state_mib}. */
  ResourceLimits withStoredBytes(long storedBytes) {
    return new ResourceLimits(
        groupCount, memoryBytes, Math.max(stateBytes, storedBytes), descriptorCount);
  }

  /** Returns the limits for a host that is short of memory, as when several replicas hoard it. */
  ResourceLimits withScarceMemory() {
    return new ResourceLimits(
        groupCount,
        Math.min(memoryBytes, groupCount * SCARCE_MEMORY_BYTES + stateBytes / INDEX_HEAP_DIVISOR),
        stateBytes,
        descriptorCount);
  }

  public long getMaxDiskBytes() {
    return STATE_COPY_COUNT * stateBytes + groupCount * EXTRA_DISK_BYTES;
  }

  Optional<String> findDiskViolation(DiskUsage usage) {
    return findViolation("fileCount", usage.getFileCount(), getMaxFileCount())
        .or(() -> findViolation("diskBytes", usage.getByteCount(), getMaxDiskBytes()));
  }

  static Optional<String> findViolation(String name, long value, long limit) {
    return value > limit
        ? Optional.of(name + "=" + value + " exceeds limit=" + limit)
        : Optional.empty();
  }
}
