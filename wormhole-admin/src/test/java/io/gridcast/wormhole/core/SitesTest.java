package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Hosts 2s and 2s + 1 are site s, and every crossing between two sites takes 5 ms. */
class SitesTest {
  private static final int CROSSING_MILLIS = 5;

  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void everyHostCommitsAfterThreeCrossings() {
    separateSites();

    // Votes, the record and acknowledgements cross, and no commit notice is awaited.
    assertThat(measureCommitMillis()).isLessThan(4 * CROSSING_MILLIS);
  }

  @Test
  void commitNoticesStillServeAHostThatHearsOnlyTheCoordinator() {
    separateSites();
    int coordinator = cell.getCoordinator().index;
    int host = cell.getFollower(3).index;
    cell.linkFilter = (sender, receiver) -> receiver != host || sender == coordinator;

    assertThat(measureCommitMillis()).isBetween(4L * CROSSING_MILLIS, 5L * CROSSING_MILLIS);
  }

  @Test
  void followersInOneSiteExchangeNoAcks() {
    cell.runTraffic(0, 2000);
    long[] frameCount = {0};
    cell.getFollower(1).onFrameSent = frame -> frameCount[0]++;
    cell.runTraffic(0, 1000);

    // Each of 200 rounds has a vote and an acknowledgement. The rest are pings and probes.
    assertThat(frameCount[0]).isBetween(400L, 500L);
  }

  private void separateSites() {
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    cell.getDelayNanos =
        (sender, receiver) -> sender / 2 == receiver / 2 ? 100_000 : CROSSING_MILLIS * 1_000_000;
    cell.runTraffic(0, 10_000);
    cell.runFor(100);
  }

  private long measureCommitMillis() {
    long commitIndex = cell.getCoordinator().getLogStatus().commitIndex();
    cell.voteForNextBatch(0);
    return cell.waitUntil(
        100,
        () ->
            cell.hosts.stream().allMatch(host -> host.getLogStatus().commitIndex() > commitIndex));
  }
}
