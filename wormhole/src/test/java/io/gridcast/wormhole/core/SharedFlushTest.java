package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.WormholeCall.FlushRequest;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import org.junit.jupiter.api.Test;

/** Host 3 casts the fourth vote, and each of its flushes takes 100 ms. */
class SharedFlushTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 2, 0);
  private final SimulatedHost host = cell.hosts.get(3);

  SharedFlushTest() {
    host.flushNanos = 100_000_000;
  }

  @Test
  void voteWaitsForAFlushThatStartsLaterAndServesAllShards() {
    sendQuorum(0, 1);
    cell.runFor(50);
    sendQuorum(0, 2);
    sendQuorum(1, 1);
    cell.runFor(40);
    assertThat(cell.countBatches(0)).isZero();

    cell.runFor(100);
    assertThat(cell.countBatches(0)).isOne();
    assertThat(cell.countBatches(1)).isZero();

    cell.runFor(100);
    assertThat(cell.countBatches(0)).isEqualTo(2);
    assertThat(cell.countBatches(1)).isOne();
    assertThat(host.flushCount).isEqualTo(2);
  }

  @Test
  void floodOfHeldVotesDisplacesOnlyThoseOfItsSender() {
    sendQuorum(0, 1);
    sendQuorum(1, 1);
    for (int count = 0; count < HeldVotes.MAX_COUNT; count++) {
      cell.getReplica(0, 3).sendCall(createVote(0, 2));
    }
    cell.runFor(500);

    assertThat(cell.countBatches(0)).isZero();
    assertThat(cell.countBatches(1)).isOne();
  }

  private void sendQuorum(int shard, long number) {
    cell.getReplica(shard, 3).sendCall(new FlushRequest(number));
    for (int slot = 0; slot <= 3; slot++) {
      cell.getReplica(shard, slot).sendCall(createVote(shard, number));
    }
  }

  private Vote createVote(int shard, long number) {
    return new Vote(cell.getShard(shard).view().number(), 0, new Digest(number, 0, 0, 0));
  }
}
