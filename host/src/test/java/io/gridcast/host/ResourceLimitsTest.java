package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.VerificationKey;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceLimitsTest {
  @Test
  void shardHasTheLimitsOfItsGroupsTogether() {
    ResourceLimits group = computeLimits(60);
    ResourceLimits shard = computeLimits(5);

    assertThat(shard.memoryBytes()).isEqualTo(12 * group.memoryBytes());
    assertThat(shard.getMaxDiskBytes()).isEqualTo(12 * group.getMaxDiskBytes());
    assertThat(shard.getMaxFileCount()).isEqualTo(12 * group.getMaxFileCount());
    assertThat(shard.getMaxLinkedBytes()).isEqualTo(12 * group.getMaxLinkedBytes());
    assertThat((long) shard.descriptorCount()).isGreaterThan(shard.getMaxFileCount());
    assertThat(shard.getWorkerHeapMib()).isEqualTo(group.getWorkerHeapMib());
    assertThat(shard.withScarceMemory().memoryBytes() >> 20)
        .isGreaterThan(shard.getReplicaHeapMib() + 12 * shard.getWorkerHeapMib());
  }

  /** The store's {@code MergePolicyTest} measures the indexes. */
  @Test
  void heapHoldsTheIndexesOfAFullShardWithTheLongestKeys() {
    ResourceLimits shard = computeLimits(5);
    double indexMib = (double) (shard.stateBytes() >> 20) * 0.105 * 1.25;

    assertThat(shard.getReplicaHeapMib() - indexMib).isGreaterThan(12 * 128);
  }

  private static ResourceLimits computeLimits(int shardCount) {
    Inventory inventory = Inventory.createLocal(60, 9000).withShardsPerCell(shardCount);
    return ResourceLimits.compute(
        new HostBundle(
            Path.of(""),
            inventory,
            inventory.hosts().get(0),
            Digest.ZERO,
            VerificationKey.NONE,
            List.of()));
  }
}
