package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Times each of 1,000 batches a second, from its votes until a quorum of replicas has its entry.
 */
class FailoverTest {
  private static final int MILLISECOND_NANOS = 1_000_000;

  enum Fault {
    PAUSE,
    PARTITION,
    OUTBOUND_LOSS,
    INBOUND_LOSS
  }

  private final Map<Digest, Long> votedAtNanos = new HashMap<>();
  private final Map<Digest, Integer> deliveryCounts = new HashMap<>();
  private SimulatedCell cell;
  private long maxLatencyNanos;

  /** A pause that ends during the election is a false suspicion at its worst time. */
  @ParameterizedTest
  @CsvSource({
    "PAUSE, 2, 100",
    "PARTITION, 2, 100",
    "OUTBOUND_LOSS, 2, 100",
    "INBOUND_LOSS, 2, 120",
    "PAUSE, 20, 170",
    "PARTITION, 20, 170"
  })
  void outageOfAnyLengthDelaysNoCommitBeyondLimit(
      Fault fault, int roundTripMillis, int maxLatencyMillis) {
    startCell(Long.getLong("gridcast.seed", 1), roundTripMillis);
    for (int outageMillis = 20; outageMillis <= 130; outageMillis += outageMillis < 80 ? 1 : 10) {
      injectFault(fault, cell.getCoordinator(), outageMillis);
      runTraffic(250);
    }
    assertMaxLatency(maxLatencyMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSE, 20, 2",
    "PAUSE, 44, 2",
    "PAUSE, 60, 5",
    "PARTITION, 10, 10",
    "PARTITION, 25, 5",
    "PARTITION, 40, 5",
    "PARTITION, 60, 20",
    "INBOUND_LOSS, 80, 5"
  })
  void flappingCoordinatorDelaysNoCommitBeyond130Millis(
      Fault fault, int outageMillis, int gapMillis) {
    startCell(Long.getLong("gridcast.seed", 1), 2);
    SimulatedHost host = cell.getCoordinator();
    for (int millis = 0; millis < 3000; millis += outageMillis + gapMillis) {
      injectFault(fault, host, outageMillis);
      runTraffic(gapMillis);
    }
    assertMaxLatency(130);
  }

  /** With the whole timeout of 50 ms, the longest commit takes at least 55 ms. */
  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "PARTITION"})
  void outageOfBusyCoordinatorDelaysNoCommitBeyond45Millis(Fault fault) {
    startCell(Long.getLong("gridcast.seed", 1), 2);
    for (int outageMillis : new int[] {15, 26, 28, 30, 32, 34, 100}) {
      runTraffic(2500);
      injectFault(fault, cell.getCoordinator(), outageMillis);
    }
    assertMaxLatency(45);
  }

  /** Each pause exceeds the timeout of a busy coordinator, and not the whole timeout. */
  @Test
  void shortPausesOfEveryCoordinatorCauseAtMostOneElectionInTwoSeconds() {
    startCell(Long.getLong("gridcast.seed", 1), 2);
    for (int count = 0; count < 50; count++) {
      injectFault(Fault.PAUSE, cell.getCoordinator(), 40);
      runTraffic(160);
    }
    assertThat(cell.countEvents(LogStatus.Event.ELECTION_WON)).isBetween(1L, 5L);
  }

  /** Whatever the other links do, one host that exchanges frames with 3 others can be elected. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void commitsDespiteBrokenOneWayLinks(long seed) {
    startCell(seed, 2);
    int crashedHost = cell.getCoordinator().index;
    int firstHost = (crashedHost + 1 + cell.random.nextInt(3)) % 7;
    long linkMask = cell.random.nextLong();
    cell.linkFilter =
        (sender, receiver) ->
            (Math.floorMod(sender - firstHost, 7) < 4 && Math.floorMod(receiver - firstHost, 7) < 4)
                || (linkMask >> (7 * sender + receiver) & 1) == 1;
    runTraffic(5);
    cell.hosts.get(crashedHost).crash();
    runTraffic(50);
    cell.waitUntil(3000, () -> cell.countBatches(0) == cell.votedDigests.size());
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("gridcast.seeds", 30));
  }

  /** Each delay is between half and all of its maximum, and each sync takes a millisecond. */
  private void startCell(long seed, int roundTripMillis) {
    int timeoutMillis = Math.max(50, 3 * roundTripMillis);
    int minDelayNanos = roundTripMillis * MILLISECOND_NANOS / 4;
    cell =
        new SimulatedCell(
            seed, host -> SimulatedCell.createSettings(host, 1, 0, 50_000_000, timeoutMillis));
    long[] arrivalNanos = new long[7 * 7];
    cell.getDelayNanos =
        (sender, receiver) -> {
          int link = 7 * sender + receiver;
          long nanos = cell.nowNanos + minDelayNanos + cell.random.nextInt(minDelayNanos);
          arrivalNanos[link] = Math.max(arrivalNanos[link], nanos);
          return (int) (arrivalNanos[link] - cell.nowNanos);
        };
    cell.hosts.forEach(host -> host.syncNanos = MILLISECOND_NANOS);
    cell.onEntryDelivered =
        entry -> {
          if (entry instanceof LogEntry.BatchCommitted batch
              && deliveryCounts.merge(batch.digest(), 1, Integer::sum) == Thresholds.QUORUM) {
            maxLatencyNanos =
                Math.max(maxLatencyNanos, cell.nowNanos - votedAtNanos.remove(batch.digest()));
          }
        };
    cell.startAllHosts();
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    cell.runFor(1000);
    runTraffic(50);
  }

  private void injectFault(Fault fault, SimulatedHost host, int millis) {
    switch (fault) {
      case PAUSE -> host.pausedUntilNanos = cell.nowNanos + (long) millis * MILLISECOND_NANOS;
      case PARTITION ->
          cell.linkFilter = (sender, receiver) -> sender != host.index && receiver != host.index;
      case OUTBOUND_LOSS -> cell.linkFilter = (sender, receiver) -> sender != host.index;
      case INBOUND_LOSS -> cell.linkFilter = (sender, receiver) -> receiver != host.index;
    }
    runTraffic(millis);
    cell.linkFilter = (sender, receiver) -> true;
  }

  private void runTraffic(int millis) {
    for (int count = 0; count < millis; count++) {
      votedAtNanos.put(cell.voteForNextBatch(0), cell.nowNanos);
      cell.runFor(1);
    }
  }

  private void assertMaxLatency(long maxMillis) {
    runTraffic(10);
    cell.runFor(maxMillis);
    assertThat(votedAtNanos).isEmpty();
    assertThat(maxLatencyNanos).isLessThanOrEqualTo(maxMillis * MILLISECOND_NANOS);
  }
}
