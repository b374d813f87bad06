package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ProposerOrder;
import io.gridcast.wormhole.api.WormholeCall;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A burst moves a busy client from direct votes to the lanes. Times are in milliseconds. */
class SlowLaneTest {
  private static final int ALL_MEMBERS = 0x7f;

  @ParameterizedTest
  @CsvSource({
    "22, 35, 45, 0, 0", // Correct proposers keep their rank.
    "22, 35, 60, 1, 1",
    "22, 35, 60, 2, 2",
    "22, 35, 60, 7, 2", // Load delays every lane.
    "3, 2, 10, 7, 0" // On a LAN that is ordinary queueing.
  })
  void demotesAtMostTwoProposersThatAreSlowerThanDirectVotes(
      long hedgeDelay, long directLatency, long slowLatency, int slowSlotCount, int expectedSlot) {
    ProposerRanking ranking = new ProposerRanking(0, hedgeDelay * MILLI, 0);
    ranking.recordCommit(
        ranking.getOrder(ALL_MEMBERS, 0),
        WormholeCall.Vote.DIRECT_LANE,
        ALL_MEMBERS,
        0,
        directLatency * MILLI);

    long nowNanos = 0;
    for (int count = 0; count < 200; count++) {
      nowNanos += 10 * MILLI;
      ranking.countMessage(nowNanos);
      ProposerOrder order = ranking.getOrder(ALL_MEMBERS, nowNanos);
      int proposer = order.getSlot(0);
      long latency = proposer < slowSlotCount ? slowLatency : directLatency + hedgeDelay / 2;
      ranking.recordCommit(order, proposer, ALL_MEMBERS, nowNanos - latency * MILLI, nowNanos);
    }

    assertThat(ranking.getOrder(ALL_MEMBERS, nowNanos).getSlot(0)).isEqualTo(expectedSlot);
  }
}
