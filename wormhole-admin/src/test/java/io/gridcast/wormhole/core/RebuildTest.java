package io.gridcast.wormhole.core;

import static io.gridcast.wormhole.admin.AuditEvent.Type.EXCLUDED;
import static io.gridcast.wormhole.admin.AuditEvent.Type.OVERDUE;
import static io.gridcast.wormhole.admin.AuditEvent.Type.REBUILD_FINISHED;
import static io.gridcast.wormhole.admin.AuditEvent.Type.REBUILD_STARTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildTest {
  @Test
  void restartKeepsDirectoryAndAge() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.runFor(5000);
    cell.hosts.get(3).core.onReplicaExited(0, 1);
    cell.runFor(1000);
    assertThat(cell.hosts.get(3).launches)
        .last()
        .isEqualTo(
            new ReplicaLaunch(0, 2, 0, false, true, SimulatedHost.CONFIGURED_IMAGE.digest()));
    assertThat(cell.getShard(0).view().isMember(3)).isTrue();
    assertThat(cell.getShard(0).slots().get(3).ageMillis()).isGreaterThan(6000);
  }

  @Test
  void rebuildsCrashLoopAsSuspect() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    for (int incarnation = 1; incarnation <= 3; incarnation++) {
      assertThat(cell.getEvents(EXCLUDED)).isEmpty();
      cell.hosts.get(3).core.onReplicaExited(0, incarnation);
      cell.runFor(1000);
    }
    assertThat(cell.getEvents(EXCLUDED))
        .extracting(AuditEvent::reason)
        .containsExactly("CRASH_LOOP");
  }

  @Test
  void memberThatSentAMalformedCallStaysDownUntilItsRebuild() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    SimulatedHost host = cell.hosts.get(3);
    sendMalformedCallsBeyondBudget(cell, host);
    cell.runFor(70_000);
    assertThat(host.replicas).isEmpty();
    assertThat(cell.getShard(0).slots().get(3).suspicion()).isEqualTo("MALFORMED_CALL");

    cell.runFor(20_000);

    assertThat(cell.isComplete()).isTrue();
    assertThat(host.launches)
        .extracting(ReplicaLaunch::wipesDirectory)
        .containsExactly(false, true, true, true, true);
    assertThat(cell.getEvents(OVERDUE)).isEmpty();
  }

  @Test
  void memberThatSentAMalformedCallIsRestartedForAQuorum() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    sendMalformedCallsBeyondBudget(cell, cell.hosts.get(3));
    assertThat(cell.getShard(0).view().isMember(3)).isFalse();

    cell.hosts.subList(4, 7).forEach(SimulatedHost::crash);
    cell.runFor(5000);

    assertThat(cell.getShard(0).view().isMember(3)).isTrue();
    assertThat(cell.getReplica(0, 3).launch.wipesDirectory()).isFalse();
  }

  @Test
  void excludesAtFourAccusationsWithinTenSeconds() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    sendAccusations(cell, 0, 6, 0, 1, 2);
    cell.runFor(10_500);
    sendAccusations(cell, 0, 6, 3, 4, 5);
    cell.runFor(1000);
    assertThat(cell.getEvents(EXCLUDED)).isEmpty();
    sendAccusations(cell, 0, 6, 0);
    cell.waitUntil(1000, () -> cell.getEvents(REBUILD_FINISHED).size() == 1);
    assertThat(cell.hosts.get(6).launches.get(1).wipesDirectory()).isTrue();
    cell.runFor(10);
    assertThat(cell.hosts.get(6).erasedCount).isEqualTo(2);
  }

  /** The host answers at once, but needs seconds to apply the log and restart its replica. */
  @Test
  void silenceOfAnIncarnationOfAnEarlierBootCausesNoWipe() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    SimulatedHost host = cell.getFollower(1);
    cell.runTraffic(0, 3000);
    host.crash();
    host.storage = new MemoryStorage();
    host.syncNanos = 1_000_000_000;
    host.start();
    cell.runFor(100);

    sendAccusations(
        cell, 0, host.index, IntStream.range(0, 7).filter(slot -> slot != host.index).toArray());
    cell.runFor(20_000);

    assertThat(cell.isComplete()).isTrue();
    assertThat(host.launches).extracting(ReplicaLaunch::wipesDirectory).containsOnly(false);
  }

  /** Two checkpoints commit while the starting successor reads nothing for 200 ms. */
  @Test
  void successorOutlastsABurstOfCheckpointsAtItsStart() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 3);
    SimulatedHost host = cell.hosts.get(6);
    List<ScriptedReplica> successors = new ArrayList<>();
    host.onReplicaStarted =
        replica -> {
          replica.reading = false;
          successors.add(replica);
        };
    cell.waitUntil(10_000, () -> cell.getShard(0).view().hasSuccessor(host.index));

    for (int millis = 0; millis < 200; millis++) {
      cell.voteForNextBatch(0);
      cell.runFor(1);
    }

    assertThat(cell.getEvents(AuditEvent.Type.SUCCESSOR))
        .extracting(AuditEvent::reason)
        .containsExactly("JOINING");

    successors.get(0).reading = true;
    host.core.onReplicaWritable(0);
    cell.waitUntil(3000, () -> !cell.getEvents(REBUILD_FINISHED).isEmpty());
    assertThat(successors).hasSize(1);
  }

  @Test
  void rebuildsEverySlotWithinSevenIntervals() {
    SimulatedCell cell = SimulatedCell.startCell(1, 3, 6);
    cell.runFor(6000);
    assertThat(cell.getEvents(REBUILD_STARTED))
        .extracting(AuditEvent::shard)
        .containsExactly(0, 1, 2);
    assertAgesStayBounded(cell, 90, 6, -1);
  }

  @Test
  void keepsCommittingWithThreeSilentReplicas() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 3);
    cell.hosts.subList(0, 3).forEach(host -> host.replicas.get(0).silent = true);
    for (int second = 0; second < 15; second++) {
      long batchCount = cell.countBatches(0);
      cell.runTraffic(0, 1000);
      assertThat(cell.countBatches(0)).isGreaterThan(batchCount + 190);
    }
    assertThat(cell.getEvents(REBUILD_FINISHED)).hasSize(5);
  }

  @Test
  void deadHostDelaysNoOtherSlotAndWipesOnReturn() {
    SimulatedCell cell = SimulatedCell.startCell(1, 2, 6);
    SimulatedHost dead = cell.getFollower(1);
    dead.crash();
    assertAgesStayBounded(cell, 90, 6, dead.index);
    assertThat(cell.getCoordinator().getStatus().diagnostics().unreachableHosts())
        .containsOnlyKeys(dead.index);
    assertThat(cell.getShard(0).slots().get(dead.index).overdue()).isTrue();
    dead.launches.clear();
    cell.startAllHosts();
    assertThat(dead.launches).hasSize(2).allMatch(ReplicaLaunch::wipesDirectory);
  }

  @Test
  void stalledJoinerIsRestartedAndDelaysNoOtherSlot() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 6);
    cell.hosts.get(6).onReplicaStarted = replica -> replica.reading = false;
    assertAgesStayBounded(cell, 90, 6, 6);
    assertThat(cell.getEvents(OVERDUE)).isNotEmpty().allMatch(event -> event.slot() == 6);
    assertThat(cell.hosts.get(6).launches.subList(1, 3))
        .extracting(ReplicaLaunch::wipesDirectory)
        .containsExactly(true, false);
  }

  @Test
  void admitsJoinersThatNeedLongerThanDeadline() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 3);
    cell.replicaStartNanos = 2_500_000_000L;
    cell.hosts.forEach(SimulatedHost::crash);
    cell.startAllHosts();
    assertThat(cell.getEvents(OVERDUE)).hasSize(7);
  }

  @Test
  void restartsReplicasOfHostThatWasPaused() {
    SimulatedCell cell = SimulatedCell.startCell(1, 2, 0);
    SimulatedHost paused = cell.getCoordinator();
    paused.pausedUntilNanos = cell.nowNanos + 5_000_000_000L;
    cell.runFor(1000);
    sendAccusations(cell, 0, paused.index, 0, 1, 2, 3, 4, 5, 6);
    cell.runFor(3000);
    assertThat(cell.getShard(1).view().isMember(paused.index)).isFalse();
    cell.runFor(2000);
    assertThat(cell.isComplete()).isTrue();
    assertThat(paused.launches)
        .extracting(ReplicaLaunch::wipesDirectory)
        .containsExactly(false, false, false, false);
    assertThat(cell.getFollower(1).launches.size() + cell.getFollower(2).launches.size())
        .isLessThanOrEqualTo(6);
  }

  @Test
  void continuousSuspectsAndOrdersPostponeNoPlannedTurn() {
    SimulatedCell cell = SimulatedCell.startCell(1, 30, 60);
    cell.replicaStartNanos = 2_000_000_000;
    cell.runFor(30_000);
    long startMicros = SimulatedCell.EPOCH_MICROS + cell.nowNanos / 1000;
    for (int second = 0; second < 120; second++) {
      for (int shard = 0; shard < 30; shard++) {
        if (second >= 10) {
          sendAccusations(cell, shard, 0, 2, 3, 4, 5, 6);
          sendAccusations(cell, shard, 1, 2, 3, 4, 5, 6);
        }
        if (second == 80) {
          cell.hosts.get(1).core.getOrders().orderRebuild(shard, 6, true);
        }
      }
      cell.runFor(1000);
      List<ShardStatus> shards = cell.getCoordinator().getStatus().shards();
      assertThat(shards)
          .allMatch(
              shard ->
                  shard.view().slots().stream()
                          .filter(member -> member.state() != Member.State.MEMBER)
                          .count()
                      <= 1);
      assertThat(shards.stream().filter(shard -> shard.rebuildingSlot() == 6))
          .hasSizeLessThanOrEqualTo(6);
    }
    List<RebuildKind> kinds =
        cell.getEvents(REBUILD_FINISHED).stream()
            .filter(event -> event.timestampMicros() >= startMicros)
            .map(AuditEvent::kind)
            .toList();
    assertThat(Collections.frequency(kinds, RebuildKind.PLANNED)).isGreaterThanOrEqualTo(58);
    assertThat(Collections.frequency(kinds, RebuildKind.ORDERED)).isEqualTo(30);
    assertThat(Collections.frequency(kinds, RebuildKind.REACTIVE)).isBetween(60, 30 * 7);
  }

  @Test
  void finishesOrderForOneSlotOfSixtyShardsWithinThirtySeconds() {
    SimulatedCell cell = SimulatedCell.startCell(1, 60, 180);
    cell.replicaStartNanos = 2_000_000_000;
    for (int shard = 0; shard < 60; shard++) {
      cell.hosts.get(1).core.getOrders().orderRebuild(shard, 3, false);
    }

    cell.runFor(30_000);

    assertThat(
            cell.getEvents(REBUILD_FINISHED).stream()
                .filter(event -> event.kind() == RebuildKind.ORDERED)
                .count())
        .isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({"200000000, 1", "650000000, 3"})
  void admitsLargeTransfersByMeasuredRateAndSmallOnesBesideThem(
      long bytesPerSecond, int expectedCount) {
    SimulatedCell cell = startCellWithLargeShards(bytesPerSecond);

    for (int shard = 0; shard < 5; shard++) {
      cell.hosts.get(1).core.getOrders().orderRebuild(shard, 3, false);
    }
    cell.runFor(5000);

    assertThat(cell.getEvents(REBUILD_STARTED))
        .extracting(AuditEvent::shard)
        .hasSize(expectedCount + 1)
        .contains(4);
  }

  @Test
  void overdueRestartHoldsItsShareUntilItStalls() {
    SimulatedCell cell = startCellWithLargeShards(200_000_000);
    cell.hosts.get(3).core.onReplicaExited(0, 1);
    cell.runFor(100);
    cell.hosts.get(1).core.getOrders().orderRebuild(1, 3, false);

    cell.runFor(70_000);
    assertThat(cell.getEvents(OVERDUE)).hasSize(1);
    assertThat(cell.getReplica(0, 3).launch.incarnation()).as("not restarted").isEqualTo(2);
    assertThat(cell.getEvents(REBUILD_STARTED)).isEmpty();

    cell.getReplica(0, 3).silent = true;
    cell.runFor(3500);
    assertThat(cell.getEvents(REBUILD_STARTED)).hasSize(1);
    assertThat(cell.getReplica(0, 3).launch.incarnation()).as("after a short stall").isEqualTo(2);
    cell.runFor(30_000);
    assertThat(cell.getReplica(0, 3).launch.incarnation()).as("after a long stall").isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinersThatClaimProgressDelayAnOrderForAtMostOneDeadline(boolean joinersExit) {
    SimulatedCell cell = SimulatedCell.startCell(1, 7, 0);
    SimulatedHost host = cell.hosts.get(3);
    host.onReplicaStarted = replica -> replica.reportsSyncs = replica.launch.shard() == 6;
    IntStream.range(0, 6).forEach(shard -> host.core.onReplicaExited(shard, 1));
    cell.runFor(1000);
    cell.hosts.get(1).core.getOrders().orderRebuild(6, 3, false);

    cell.runFor(50_000);
    assertThat(cell.getEvents(REBUILD_STARTED)).isEmpty();
    if (joinersExit) {
      IntStream.range(0, 6).forEach(shard -> host.core.onReplicaExited(shard, 2));
    }
    cell.runFor(10_000);

    assertThat(cell.getEvents(REBUILD_FINISHED)).extracting(AuditEvent::shard).containsExactly(6);
  }

  @Test
  void membersThatKeepExitingDelayAnOrderForAtMostOneDeadline() {
    SimulatedCell cell = SimulatedCell.startCell(1, 7, 0);
    SimulatedHost host = cell.hosts.get(3);
    host.onReplicaStarted = replica -> replica.reportsSyncs = replica.launch.shard() == 6;
    IntStream.range(0, 6).forEach(shard -> host.core.onReplicaExited(shard, 1));
    cell.runFor(1000);
    cell.hosts.get(1).core.getOrders().orderRebuild(6, 3, false);

    // In turn, so that each is a joiner nearly all the time, and none is in a crash loop.
    cell.runFor(40_000);
    for (int shard = 0; shard < 6; shard++) {
      ScriptedReplica joiner = cell.getReplica(shard, 3);
      joiner.sendCall(new WormholeCall.Synced(joiner.lastIndex));
      while (!joiner.view.isMember(3)) {
        cell.runFor(1);
      }
      host.core.onReplicaExited(shard, 2);
      cell.runFor(500);
    }
    cell.runFor(20_000);

    assertThat(cell.getEvents(REBUILD_FINISHED)).extracting(AuditEvent::shard).containsExactly(6);
  }

  @Test
  void waitingOrderUsesThePlannedTurnOfItsSlot() {
    SimulatedCell cell = SimulatedCell.startCell(1, 7, 180);
    SimulatedHost host = cell.hosts.get(6); // Shard 0's first turn is this slot's, at 13 s.
    cell.replicaStartNanos = 2_000_000_000;
    cell.runFor(12_000 - cell.nowNanos / 1_000_000);
    IntStream.range(1, 7).forEach(shard -> host.core.onReplicaExited(shard, 1));
    cell.runFor(100);
    cell.hosts.get(1).core.getOrders().orderRebuild(0, 6, false);

    cell.runFor(10_000);

    assertThat(cell.getEvents(REBUILD_STARTED))
        .extracting(AuditEvent::slot, AuditEvent::kind)
        .containsExactly(tuple(6, RebuildKind.ORDERED));
  }

  @Test
  void swapsOrderedSlotAndSuspectWhileAnOverdueRebuildLacksItsMember() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.hosts.get(3).onReplicaStarted = replica -> replica.reportsSyncs = false;
    cell.hosts.get(1).core.getOrders().orderRebuild(0, 3, false);
    cell.runFor(61_000);

    cell.hosts.get(1).core.getOrders().orderRebuild(0, 5, false);
    sendAccusations(cell, 0, 6, 0, 1, 2, 4);
    cell.runFor(10_000);

    assertThat(cell.getEvents(AuditEvent.Type.VIEW))
        .filteredOn(event -> event.reason().contains(":"))
        .extracting(AuditEvent::reason)
        .containsExactly("DOWN:REBUILD", "JOINING:SWAPPED", "JOINING:SWAPPED");
    assertThat(cell.getEvents(EXCLUDED)).extracting(AuditEvent::slot).containsExactly(6);
  }

  @Test
  void reportsTransferRatesAndStateSizesToEveryHost() {
    SimulatedCell cell = startCellWithLargeShards(60_000_000);

    Diagnostics facts = cell.hosts.get(0).getStatus().diagnostics();
    assertThat(facts.transferRates().get(3)).isEqualTo(60_000_000);
    assertThat(facts.shards().get(0).stateBytes()).isEqualTo(4_000_000_000L);
  }

  @Test
  void electionsAndRestartsDoNotRefillReactiveBudget() {
    SimulatedCell cell = SimulatedCell.startCell(1, 10, 0);
    for (int second = 0; second < 30; second++) {
      for (int shard = 0; shard < 10; shard++) {
        sendAccusations(cell, shard, shard % 7, 0, 1, 2, 3, 4, 5, 6);
      }
      cell.runFor(1000);
      cell.getCoordinator().crash();
      cell.startAllHosts();
    }

    // A burst of 7, and then 10 in 180 s.
    long expectedCount = 7 + cell.nowNanos / 18_000_000_000L;
    long rebuildCount =
        cell.getCoordinator().getStatus().shards().stream()
            .flatMap(shard -> shard.slots().stream())
            .mapToLong(ShardStatus.Slot::rebuildCount)
            .sum();
    assertThat(rebuildCount).isBetween(expectedCount - 1, expectedCount);
  }

  @Test
  void refusesOrQueuesOrderThatWouldCostQuorum() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.replicaStartNanos = 2_000_000_000;
    cell.hosts.subList(0, 3).forEach(host -> host.core.onReplicaExited(0, 1));
    cell.runFor(100);
    WormholeCore core = cell.hosts.get(5).core;
    assertThatThrownBy(() -> core.getOrders().orderRebuild(0, 6, false))
        .hasMessage("rebuilding slot=6 of shard=0 would leave memberCount=3, below quorum=4");
    core.getOrders().orderRebuild(0, 6, true);
    cell.runFor(1500);
    assertThat(cell.getEvents(REBUILD_STARTED)).isEmpty();
    cell.runFor(5000);
    assertThat(cell.getEvents(REBUILD_FINISHED))
        .extracting(AuditEvent::kind)
        .containsExactly(RebuildKind.ORDERED);
  }

  @Test
  void repeatedOrderFollowsTheRebuildThatIsUnderWay() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.replicaStartNanos = 6_000_000_000L;
    for (int second = 0; second < 6; second++) {
      assertThat(cell.hosts.get(1).core.getOrders().orderRebuild(0, 6, false)).isZero();
      cell.runFor(1000);
    }
    cell.runFor(1000);

    assertThat(cell.getEvents(REBUILD_STARTED)).hasSize(1);
    assertThat(cell.getEvents(REBUILD_FINISHED)).hasSize(1);
    assertThat(cell.hosts.get(1).core.getOrders().orderRebuild(0, 6, false)).isOne();
  }

  @Test
  void hostsOrderWipesTheJoinerOfAnOrderedRebuild() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    SimulatedHost host = cell.hosts.get(6);
    host.onReplicaStarted = replica -> replica.reportsSyncs = false;
    host.core.getOrders().orderRebuild(0, 6, false);
    cell.runFor(2000);
    host.core.getOrders().replaceDirectory(0, 0);
    cell.runFor(2000);
    assertThat(cell.getEvents(REBUILD_STARTED)).as("for the predecessor's directory").hasSize(1);

    host.core.getOrders().replaceDirectory(0, 1);
    cell.runFor(2000);

    assertThat(cell.getEvents(REBUILD_STARTED)).hasSize(2);
    assertThat(host.launches.subList(1, host.launches.size()))
        .hasSize(2)
        .allMatch(launch -> launch.endpoint() == 1 && launch.wipesDirectory());
  }

  /** Three blocked joiners raise {@code DATA_MISSING}. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinerThatTimedOutCountsAsBlockedOnlyIfItHadJoined(boolean isBlocked) {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 30);
    SimulatedHost host = cell.hosts.get(6);
    host.onReplicaStarted = replica -> replica.silent = true;
    host.core.onReplicaExited(0, 1);
    cell.runFor(1000);
    if (isBlocked) {
      host.core.onReplicaCall(0, 2, new WormholeCall.Hello(VerificationKey.NONE, 0));
      host.core.onReplicaCall(0, 2, new WormholeCall.Heartbeat(true, 0));
      cell.runFor(1000);
    }
    for (int second = 0; second < 10; second++) {
      host.core.onReplicaCall(0, 2, new WormholeCall.Heartbeat(isBlocked, 0));
      cell.runFor(1000);
    }

    assertThat(host.getStatus().diagnostics().shards().get(0).slots().get(6).lastStop())
        .isEqualTo("JOIN_TIMEOUT");
    assertThat(cell.getShard(0).slots().get(6).progress() == Progress.BLOCKED).isEqualTo(isBlocked);
  }

  /** A joiner that hangs in the application sends no heartbeat, and lacks no data. */
  @Test
  void silentJoinerThatTimedOutDoesNotCountAsBlocked() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 30);
    SimulatedHost host = cell.hosts.get(6);
    host.onReplicaStarted = replica -> replica.silent = true;
    host.core.onReplicaExited(0, 1);
    cell.runFor(1000);
    host.core.onReplicaCall(0, 2, new WormholeCall.Hello(VerificationKey.NONE, 0));

    cell.runFor(11_000);

    assertThat(host.getStatus().diagnostics().shards().get(0).slots().get(6).lastStop())
        .isEqualTo("JOIN_TIMEOUT");
    assertThat(cell.getShard(0).slots().get(6).progress()).isNotEqualTo(Progress.BLOCKED);
  }

  @Test
  void acceptsOrderDuringElectionButNotDuringOutage() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.linkFilter = (sender, receiver) -> false;
    cell.runFor(200);
    cell.hosts.get(1).core.getOrders().orderRebuild(0, 6, false);
    cell.runFor(4000);
    assertThatThrownBy(() -> cell.hosts.get(1).core.getOrders().orderRebuild(0, 5, false))
        .hasMessage("host=1 hears no coordinator");
    cell.linkFilter = (sender, receiver) -> true;
    cell.runFor(2000);
    assertThat(cell.getEvents(REBUILD_FINISHED)).extracting(AuditEvent::slot).containsExactly(6);
  }

  /** Shards 0 to 3 hold 4 GB, as 2 members of shard 4 claim to. Host 3's joiners never finish. */
  static SimulatedCell startCellWithLargeShards(long bytesPerSecond) {
    SimulatedCell cell = SimulatedCell.startCell(1, 5, 0);
    cell.getStateBytes = (shard, slot) -> shard < 4 || slot < 2 ? 4_000_000_000L : 0;
    cell.hosts.get(3).core.getOrders().setTransferRate(bytesPerSecond);
    cell.hosts.get(3).onReplicaStarted = replica -> replica.reportsSyncs = false;
    cell.runFor(2000);
    return cell;
  }

  private static void assertAgesStayBounded(
      SimulatedCell cell, int seconds, int intervalSeconds, int exemptSlot) {
    for (int second = 0; second < seconds; second++) {
      cell.runFor(1000);
      for (ShardStatus shard : cell.getCoordinator().getStatus().shards()) {
        assertThat(shard.slots())
            .filteredOn(slot -> slot.slot() != exemptSlot)
            .allMatch(
                slot ->
                    slot.ageMillis() - getSuccessorAgeMillis(slot) < 7_000L * intervalSeconds + 200)
            // A start takes 200 ms, and the swap is held for T_D / 4.
            .allMatch(slot -> getSuccessorAgeMillis(slot) < 210 + 1000L * intervalSeconds / 12);
      }
    }
  }

  private static long getSuccessorAgeMillis(ShardStatus.Slot slot) {
    return slot.successor().map(ShardStatus.Successor::ageMillis).orElse(0L);
  }

  private static void sendMalformedCallsBeyondBudget(SimulatedCell cell, SimulatedHost host) {
    for (int incarnation = 1; incarnation <= 4; incarnation++) {
      host.core.onMalformedCall(0, incarnation);
      cell.runFor(2000);
    }
  }

  private static void sendAccusations(
      SimulatedCell cell, int shard, int accusedSlot, int... accuserSlots) {
    for (int slot : accuserSlots) {
      ScriptedReplica accuser = cell.getReplica(shard, slot);
      if (accuser != null && slot != accusedSlot) {
        accuser.sendCall(
            new WormholeCall.Accusation(
                accusedSlot,
                accuser.view.slots().get(accusedSlot).incarnation(),
                AccusationReason.SILENT));
      }
    }
  }
}
