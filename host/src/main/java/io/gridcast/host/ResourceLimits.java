package io.gridcast.host;

import io.gridcast.provisioning.config.Inventory;
import java.util.Optional;

/**
 * What all processes of one replica may hold together.
 *
 * @param memoryBytes memory other than cached pages
 * @param stateBytes the largest state, from which the limit on disk space follows
 */
record ResourceLimits(long memoryBytes, long stateBytes, int descriptorCount) {
  /** Two retained checkpoints and the one being written may have no node in common. */
  private static final int STATE_COPY_COUNT = 3;

  /** For the batch log, and the state's growth since its size was last reported. */
  private static final long EXTRA_DISK_BYTES = 2L << 30;

  /** Above the largest heaps of a replica and its worker together. */
  private static final long SCARCE_MEMORY_BYTES = 1536L << 20;

  /** Less than a third of Linux's default range of ephemeral ports. */
  static final int MIN_DESCRIPTOR_COUNT = 8192;

  /** A correct replica has a few hundred mappings of files. */
  static final int MAX_MAPPING_COUNT = 8192;

  private static final int DESCRIPTORS_PER_CLIENT = 4;
  private static final int MIN_WORKER_HEAP_MIB = 256;
  private static final int WORKER_HEAP_DIVISOR = 8;

  static ResourceLimits compute(Inventory inventory) {
    int clientCount =
        inventory.substationCount() / inventory.groupCount() + inventory.consoleCount();
    return new ResourceLimits(
        (long) inventory.isolation().replicaMemoryMib() << 20,
        (long) inventory.recovery().getGroupLimits().stateMib() << 20,
        Math.max(MIN_DESCRIPTOR_COUNT, DESCRIPTORS_PER_CLIENT * clientCount));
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
        Math.min(memoryBytes, SCARCE_MEMORY_BYTES), stateBytes, descriptorCount);
  }

  Optional<String> findDiskViolation(DiskUsage usage) {
    long maxDiskBytes = STATE_COPY_COUNT * stateBytes + EXTRA_DISK_BYTES;
    return findViolation("fileCount", usage.getFileCount(), DiskUsage.MAX_FILE_COUNT)
        .or(() -> findViolation("diskBytes", usage.getByteCount(), maxDiskBytes));
  }

  static Optional<String> findViolation(String name, long value, long limit) {
    return value > limit
        ? Optional.of(name + "=" + value + " exceeds limit=" + limit)
        : Optional.empty();
  }
}
