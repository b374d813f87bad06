package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.LogStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two busy shards each vote once after their own commit, as replicas do. */
class RoundPacingTest {
  /** A replica sends its votes together, and a scripted one singly. So the last shard has one. */
  private static final int[] BATCHES_PER_ROUND = {15, 1};

  private final SimulatedCell cell = SimulatedCell.startCell(1, 2, 0);

  /** A commit takes 1 to 2 ms. Without early rounds, a second has 167. */
  @ParameterizedTest
  @CsvSource({"0, 245, 255", "3, 195, 255"})
  void roundsFollowTheSlowerShardAndHoldBoth(int delayMillis, int minCount, int maxCount) {
    cell.hosts.forEach(
        host -> host.replicas.values().forEach(replica -> replica.checkpointing = false));
    long initialSyncCount = countCoordinatorSyncs();
    int[] roundCounts = new int[2];
    int[] idleMillis = new int[2];
    for (int millis = 0; millis < 1000; millis++) {
      for (int shard = 0; shard < roundCounts.length; shard++) {
        boolean isCommitted =
            cell.countBatches(shard) == (long) roundCounts[shard] * BATCHES_PER_ROUND[shard];
        if (isCommitted && idleMillis[shard]++ == shard * delayMillis) {
          idleMillis[shard] = 0;
          roundCounts[shard]++;
          voteForRound(shard);
        }
      }
      cell.runFor(1);
    }

    assertThat(roundCounts[1]).isBetween(minCount, maxCount);
    assertThat(countCoordinatorSyncs() - initialSyncCount).isLessThan(roundCounts[1] * 11L / 10);
  }

  private void voteForRound(int shard) {
    for (int count = 0; count < BATCHES_PER_ROUND[shard]; count++) {
      cell.voteForNextBatch(shard);
    }
  }

  private long countCoordinatorSyncs() {
    return cell.getCoordinator().getLogStatus().counts().get(LogStatus.Event.LOG_SYNCED);
  }
}
