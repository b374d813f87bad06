package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.FirstPlacement;
import org.junit.jupiter.api.Test;

class FirstPlacementTest {
  private static final FirstPlacement OLD = new FirstPlacement(1, Digest.ZERO);
  private static final FirstPlacement NEW = new FirstPlacement(2, new Digest(2, 0, 0, 0));

  private final SimulatedCell cell = SimulatedCell.startCell(1, 2, 0);

  @Test
  void needsFourEqualVotesOfOneShard() {
    sendVotes(0, OLD, 0, 0, 1, 1, 2);
    sendVotes(0, NEW, 3, 4, 5);
    sendVotes(1, OLD, 4, 5, 6);
    sendVotes(0, new FirstPlacement(1, NEW.movesDigest()), 6);
    cell.runFor(1000);
    assertNotices();

    sendVotes(0, NEW, 2);
    cell.runFor(1000);
    assertNotices(NEW);
  }

  @Test
  void concurrentQuorumsOfTwoShardsDecideOnce() {
    sendVotes(0, OLD, 0, 1, 2, 3);
    sendVotes(1, NEW, 3, 4, 5, 6);
    cell.runFor(1000);

    assertNotices(cell.getReplica(0, 0).firstPlacements.get(0));
  }

  @Test
  void survivesSnapshotAndRestartOfAllHosts() {
    sendVotes(0, OLD, 0, 1, 2, 3);
    cell.runFor(1000);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.forEach(SimulatedHost::start);
    cell.runFor(20_000);

    sendVotes(1, NEW, 0, 1, 2, 3, 4, 5, 6);
    cell.runFor(1000);

    assertNotices(OLD);
    CellState restored = new CellState(event -> {});
    restored.restoreSnapshot(new Decoder(cell.hosts.get(0).core.state.captureSnapshot().encode()));
    assertThat(restored.firstPlacement).containsExactly(OLD);
  }

  private void sendVotes(int shard, FirstPlacement vote, int... slots) {
    for (int slot : slots) {
      cell.getReplica(shard, slot).sendCall(vote);
    }
  }

  private void assertNotices(FirstPlacement... expected) {
    for (int shard = 0; shard < 2; shard++) {
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        assertThat(cell.getReplica(shard, slot).firstPlacements).containsExactly(expected);
      }
    }
  }
}
