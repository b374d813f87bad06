package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.client.SendOptions;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.simulator.check.CheckingStateMachine;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.runtime.AccessLink;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One client behind a thin link with a round trip of 50 ms. Its primary and the next slot may
 * attack.
 */
class ThinLinkScenarioTest {
  private static final long ROUND_TRIP_NANOS = 50 * Nanos.MILLISECOND;

  /** Makes a message as long as a gateway's point update. */
  private static final int POINT_PADDING_BYTES = 8;

  /** What the two slots do. */
  enum Adversary {
    NONE,
    LIE,
    SILENT,
    FALSE_ACK
  }

  private final List<Long> latencies = new ArrayList<>();
  private long seed = 1;
  private Scenario scenario;
  private AccessLink link;
  private SimulatedClient client;

  @ParameterizedTest
  @EnumSource
  void publishesInterrogationOf1000PointsAt64Kbit(Adversary adversary) {
    connectClient(64, adversary);
    publishInterrogation(1000, 128);
  }

  @ParameterizedTest
  @EnumSource
  void publishesInterrogationOf5000PointsAt256Kbit(Adversary adversary) {
    connectClient(256, adversary);
    publishInterrogation(5000, 512);
  }

  @ParameterizedTest
  @EnumSource
  void completesSixUpdatesPerSecondWithinOneSecondAt64Kbit(Adversary adversary) {
    connectClient(64, adversary);
    publishUpdates(600, Nanos.SECOND / 6);

    assertNoFailure("6 updates/s");
    Collections.sort(latencies);
    assertThat(latencies.get(latencies.size() * 99 / 100 - 1)).as("p99").isLessThan(Nanos.SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void receivesOneCopyOfLargeRecordBetweenCommandsAt256Kbit(Adversary adversary) {
    connectClient(256, adversary);
    long initialBytes = link.getReceivedBytes();
    readLargeRecord();
    for (int count = 0; count < 5; count++) {
      submitUpdate(POINT_PADDING_BYTES, SendOptions.DEFAULT.withUrgent(true));
      scenario.cell.runFor(2 * Nanos.SECOND);
    }

    assertNoFailure("64 KiB read");
    int falseCopyCount = adversary == Adversary.LIE ? Thresholds.MAX_HOSTILE : 0;
    assertThat(link.getReceivedBytes() - initialBytes)
        .isLessThan(
            (long) (CheckingStateMachine.LARGE_RESULT_BYTES * (1.5 + 1.05 * falseCopyCount)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void receivesLargeRecordThatOutlastsLeaseAt64Kbit(int delaySeconds) {
    connectClient(64, Adversary.NONE);
    scenario.cell.runFor(delaySeconds * Nanos.SECOND);
    readLargeRecord();
    assertNoFailure("64 KiB read at 64 kbit/s");
  }

  @ParameterizedTest
  @EnumSource
  void storesLargeRecordBetweenUpdatesAt64Kbit(Adversary adversary) {
    connectClient(64, adversary);
    submitUpdate(16 * 1024, SendOptions.DEFAULT);
    publishUpdates(20, Nanos.SECOND / 2);
    assertNoFailure("16 KiB store");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SILENT"})
  void receivesOneCopyOfLargeEventsAt256Kbit(Adversary adversary) {
    connectClient(ClientId.ofConsole(20), 256, adversary);
    scenario.waitUntil("the earlier events", client::isIdle);
    long initialBytes = link.getReceivedBytes();
    SimulatedClient publisher = scenario.workload.getClients().get(0);
    for (int count = 0; count < 10; count++) {
      publisher.submitMessage(
          Operation.Kind.UPDATE, TestMessage.Action.PUT, 0, new byte[30_000], SendOptions.DEFAULT);
    }
    scenario.cell.runFor(15 * Nanos.SECOND);

    assertThat(publisher.hasPendingMessages()).isFalse();
    assertThat(client.isIdle()).isTrue();
    assertThat(link.getReceivedBytes() - initialBytes).isBetween(300_000L, 400_000L);
  }

  @Test
  void largeEventsCostTheirSizePlusFivePercentAt128Kbit() {
    assertLargeEventOverhead(128, 0.05);
  }

  @Test
  void largeEventsCostTheirSizePlusFivePercentAt64Kbit() {
    assertLargeEventOverhead(64, 0.05);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void receivesOneCopyOfLargeEventsAt64Kbit(long scenarioSeed) {
    seed = scenarioSeed;
    assertLargeEventOverhead(64, 0.25);
    assertNoFailure("updates during the first backlog");
  }

  private void assertLargeEventOverhead(int kilobitsPerSecond, double maxOverhead) {
    int eventCount = 4;
    int eventBytes = 64 * 1024;
    connectClient(ClientId.ofConsole(20), kilobitsPerSecond, Adversary.NONE);
    scenario.waitUntil("the earlier events", client::isIdle);
    long initialBytes = link.getReceivedBytes();
    long startNanos = scenario.environment.getNowNanos();
    SimulatedClient publisher = scenario.workload.getClients().get(0);
    for (int count = 0; count < eventCount; count++) {
      publisher.submitMessage(
          Operation.Kind.UPDATE,
          TestMessage.Action.PUT,
          0,
          new byte[eventBytes],
          SendOptions.DEFAULT);
    }
    scenario.cell.runFor(45 * Nanos.SECOND);

    // The manual's costs: 2 kbit/s for an idle client, and 1.3 KB for a small event.
    long baselineBytes =
        250 * (scenario.environment.getNowNanos() - startNanos) / Nanos.SECOND + 1300L * eventCount;
    assertThat(link.getReceivedBytes() - initialBytes - baselineBytes)
        .isLessThanOrEqualTo((long) ((1 + maxOverhead) * eventCount * eventBytes));
    assertThat(client.isIdle()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"128, NONE", "256, NONE", "256, SILENT", "512, SILENT", "100000, SILENT"})
  void meetsDeadline(int kilobitsPerSecond, Adversary adversary) {
    connectClient(kilobitsPerSecond, adversary);
    publishUpdates(90, Nanos.SECOND / 6);

    assertNoFailure("kilobitsPerSecond=" + kilobitsPerSecond);
    assertThat(Collections.max(latencies)).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void firstLargeMessageOfADistantClientMeetsTheDeadline() {
    assertFirstLargeMessageIsTimely(Adversary.NONE);
  }

  @Test
  void firstLargeMessageOfADistantClientMeetsTheDeadlineBesideASilentPrimary() {
    assertFirstLargeMessageIsTimely(Adversary.SILENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 256, 2000})
  void firstLargeMessageCrossesAThinLinkOnce(int kilobitsPerSecond) {
    connectClient(kilobitsPerSecond, Adversary.NONE);
    long initialBytes = link.getSentBytes();
    submitUpdate(16 * 1024, SendOptions.DEFAULT);
    assertNoFailure("16 KiB");
    assertThat(link.getSentBytes() - initialBytes).isLessThan(20_000);
  }

  private void assertFirstLargeMessageIsTimely(Adversary adversary) {
    connectClient(100_000, adversary);
    submitUpdate(16 * 1024, SendOptions.DEFAULT);

    assertNoFailure("16 KiB at 100 Mbit/s");
    assertThat(Collections.max(latencies)).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void rebuildDelaysNoUpdateBeyondOneSecondAt64Kbit() {
    connectClient(64, Adversary.NONE);
    scenario.faults.orderRebuild(4, 0, 4);
    publishUpdates(60, Nanos.SECOND / 6);

    assertNoFailure("rebuild");
    assertThat(scenario.shard.getMembership().getFinishedRebuildCount(4)).isPositive();
    assertThat(client.getStatus().connectedMemberCount()).isEqualTo(Thresholds.SLOT_COUNT);
    assertThat(Collections.max(latencies)).isLessThan(Nanos.SECOND);
  }

  @Test
  void smallUpdateCostsAtMost2500Bytes() {
    connectClient(64, Adversary.NONE);
    long initialBytes = countBytes();
    publishUpdates(20, Nanos.SECOND / 2);

    assertNoFailure("bytesPerUpdate=" + (countBytes() - initialBytes) / 20);
    assertThat((countBytes() - initialBytes) / 20).isLessThan(2500);
  }

  @Test
  void idleClientUsesAtMost4Kbit() {
    connectClient(64, Adversary.NONE);
    long initialBytes = countBytes();
    scenario.cell.runFor(60 * Nanos.SECOND);

    long bitsPerSecond = (countBytes() - initialBytes) * 8 / 60;
    assertNoFailure("idle bitsPerSecond=" + bitsPerSecond);
    assertThat(client.getStatus().isReady()).isTrue();
    assertThat(bitsPerSecond).isLessThan(4000);
  }

  private void connectClient(int kilobitsPerSecond, Adversary adversary) {
    connectClient(ClientId.ofSubstation(20), kilobitsPerSecond, adversary);
  }

  private void connectClient(ClientId id, int kilobitsPerSecond, Adversary adversary) {
    AttackedGroup shard = new AttackedGroup(CellSettings.DEFAULT, 1, seed);
    scenario = shard.scenario;
    for (int slot = Thresholds.MAX_HOSTILE + 1;
        slot < Thresholds.SLOT_COUNT && adversary != Adversary.NONE;
        slot++) {
      scenario.rebuildSlot(slot); // Only a new incarnation can be hostile.
    }
    Environment environment = scenario.environment;
    Machine machine =
        environment.getMachine(Environment.ATTACKER_MACHINE); // No other client uses it.
    link = new AccessLink(1000L * kilobitsPerSecond, ROUND_TRIP_NANOS);
    environment.getLinks().setAccessLink(machine, link);
    client = new SimulatedClient(environment, scenario.group, id, machine);
    scenario.waitUntil("a lease", () -> client.getStatus().isReady());
    AtomicInteger primarySlot = new AtomicInteger();
    environment
        .getLinks()
        .setObserver(
            (sender, frame) -> {
              if (sender.getProcess() == client.getProcess()
                  && Decoder.decode(frame, ClientFrame::readFrom)
                      instanceof ClientFrame.CompactSubmit) {
                primarySlot.set(sender.getAddress().machine().getIndex());
              }
            });
    publishUpdates(8, Nanos.SECOND);
    latencies.clear();
    client.setLatencyListener(latencies::add);
    if (adversary != Adversary.NONE) {
      shard.startAttack(
          List.of(primarySlot.get(), (primarySlot.get() + 1) % Thresholds.SLOT_COUNT),
          Attack.createDefault(AttackKind.valueOf(adversary.name())));
    }
  }

  /** Keeps {@code window} updates in flight, as the gateway does, so a claim waits for no more. */
  private void publishInterrogation(int pointCount, int window) {
    long startNanos = scenario.environment.getNowNanos();
    for (int count = 0; count < pointCount; count++) {
      int minResultCount = count - window;
      scenario.waitUntil("the window", () -> latencies.size() > minResultCount);
      submitUpdate(POINT_PADDING_BYTES, SendOptions.DEFAULT);
    }

    assertNoFailure(
        "interrogationMillis="
            + (scenario.environment.getNowNanos() - startNanos) / Nanos.MILLISECOND);
    assertThat(scenario.environment.getNowNanos() - startNanos).isLessThan(20 * Nanos.SECOND);
    assertThat(Collections.max(latencies))
        .as("a claim's wait, against half of a command's lifetime")
        .isLessThan(5 * Nanos.SECOND);
  }

  private void publishUpdates(int updateCount, long intervalNanos) {
    for (int count = 0; count < updateCount; count++) {
      submitUpdate(POINT_PADDING_BYTES, SendOptions.DEFAULT);
      scenario.cell.runFor(intervalNanos);
    }
  }

  private void submitUpdate(int paddingBytes, SendOptions options) {
    client.submitMessage(
        Operation.Kind.UPDATE, TestMessage.Action.PUT, 0, new byte[paddingBytes], options);
  }

  private void readLargeRecord() {
    client.submitMessage(
        Operation.Kind.QUERY,
        TestMessage.Action.PUT,
        CheckingStateMachine.LARGE_RESULT_KEY,
        new byte[0],
        SendOptions.DEFAULT);
  }

  private long countBytes() {
    return link.getSentBytes() + link.getReceivedBytes();
  }

  private void assertNoFailure(String label) {
    scenario.waitUntil("outcomes", () -> !client.hasPendingMessages());
    LongSummaryStatistics millis =
        latencies.stream().mapToLong(nanos -> nanos / Nanos.MILLISECOND).summaryStatistics();
    System.out.printf(
        "%s: sentBytes=%d receivedBytes=%d meanMillis=%.0f maxMillis=%d%n",
        label,
        link.getSentBytes(),
        link.getReceivedBytes(),
        millis.getAverage(),
        Math.max(0, millis.getMax()));
    assertThat(client.getFailureCount()).isZero();
  }
}
