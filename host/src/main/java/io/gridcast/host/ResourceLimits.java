package io.gridcast.host;

import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.process.JvmProfile;
import java.util.Optional;

/**
 * What all processes of one replica may hold together.
 *
 * @param memoryBytes memory other than cached pages
 * @param stateBytes the largest state, from which the limits on disk space and files follow
 */
record ResourceLimits(long memoryBytes, long stateBytes, int descriptorCount) {
  /**
   * A manifest's files take up to 1.8 times the state. A merge of all runs adds one copy while an
   * older checkpoint retains its inputs. A checkpoint itself adds only its memtable.
   */
  private static final int STATE_COPY_COUNT = 3;

  /** For the batch log, and the state's growth since its size was last reported. */
  private static final long EXTRA_DISK_BYTES = 2L << 30;

  /** A merge keeps no smaller file of values. Most files are four times as large. */
  private static final long MIN_FILE_BYTES = 4L << 20;

  /** It also covers the batch log and the small runs, which do not grow with the state. */
  private static final int MIN_FILE_COUNT = 4096;

  /** Digests, indexes and filters take 2% of a state with rows of 200 bytes, and 4% at 50 bytes. */
  private static final int INDEX_HEAP_DIVISOR = 16;

  /** Above the largest heaps of a replica and its worker together, without the state's indexes. */
  private static final long SCARCE_MEMORY_BYTES = 1536L << 20;

  /** Less than a third of Linux's default range of ephemeral ports. */
  static final int MIN_DESCRIPTOR_COUNT = 8192;

  /** A correct replica has a few hundred mappings of files. */
  static final int MAX_MAPPING_COUNT = 8192;

  private static final int DESCRIPTORS_PER_CLIENT = 4;
  private static final int DESCRIPTORS_PER_FILE = 2;
  private static final int MIN_WORKER_HEAP_MIB = 256;
  private static final int WORKER_HEAP_DIVISOR = 8;

  static ResourceLimits compute(Inventory inventory) {
    int clientCount =
        inventory.substationCount() / inventory.groupCount() + inventory.consoleCount();
    long stateBytes = (long) inventory.recovery().getGroupLimits().stateMib() << 20;
    // The inputs and the outputs of a merge of all runs are open at once.
    long openFileCount = 2 * stateBytes / MIN_FILE_BYTES;
    long descriptorCount =
        (long) DESCRIPTORS_PER_CLIENT * clientCount + DESCRIPTORS_PER_FILE * openFileCount;
    return new ResourceLimits(
        (long) inventory.isolation().replicaMemoryMib() << 20,
        stateBytes,
        Math.toIntExact(Math.max(MIN_DESCRIPTOR_COUNT, descriptorCount)));
  }

  long getReplicaHeapMib() {
    return JvmProfile.BASE_HEAP_MIB + (stateBytes >> 20) / INDEX_HEAP_DIVISOR;
  }

  long getMaxFileCount() {
    return Math.max(MIN_FILE_COUNT, STATE_COPY_COUNT * stateBytes / MIN_FILE_BYTES);
  }

  /** With this many useless files of its predecessor, a successor can still fetch its state. */
  long getMaxLinkedFileCount() {
    return getMaxFileCount() / 4;
  }

  /** The same for their space: what the 1.8 copies of a manifest leave of the disk limit. */
  long getMaxLinkedBytes() {
    return stateBytes * 6 / 5 + EXTRA_DISK_BYTES / 4;
  }

  /** A call must exhaust its worker's heap before the hosts kill all of its group's replicas. */
  long getWorkerHeapMib() {
    return Math.max(MIN_WORKER_HEAP_MIB, (memoryBytes >> 20) / WORKER_HEAP_DIVISOR);
  }

  /** Admits a state of {@code storedBytes}, which may exceed {@code state_mib}. */
  ResourceLimits withStoredBytes(long storedBytes) {
    return new ResourceLimits(memoryBytes, Math.max(stateBytes, storedBytes), descriptorCount);
  }

  /** Returns the limits for a host that is short of memory, as when several replicas hoard it. */
  ResourceLimits withScarceMemory() {
    return new ResourceLimits(
        Math.min(memoryBytes, SCARCE_MEMORY_BYTES + stateBytes / INDEX_HEAP_DIVISOR),
        stateBytes,
        descriptorCount);
  }

  Optional<String> findDiskViolation(DiskUsage usage) {
    long maxDiskBytes = STATE_COPY_COUNT * stateBytes + EXTRA_DISK_BYTES;
    return findViolation("fileCount", usage.getFileCount(), getMaxFileCount())
        .or(() -> findViolation("diskBytes", usage.getByteCount(), maxDiskBytes));
  }

  static Optional<String> findViolation(String name, long value, long limit) {
    return value > limit
        ? Optional.of(name + "=" + value + " exceeds limit=" + limit)
        : Optional.empty();
  }
}
