package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.AccessLink;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** Clients 80 ms away that lose packets, beside 2 silent members. Times are simulated. */
class PacketLossScenarioTest {
  private static final int MESSAGES_PER_SECOND = 240;

  /** One seed has about 5 late updates, with a standard deviation of half of that. */
  private static final int SEED_COUNT = 8;

  /** At 4% loss, 2 of the 4 replies to one request in 100 are lost. */
  @Test
  void tailProbesRecoverLostRepliesInTimeWhileOnlyFourMembersAnswer() {
    long lateCount = 0;
    long updateCount = 0;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Scenario scenario = new Scenario();
      AttackedGroup group = startGroup(scenario, timeNanos -> random.nextDouble() < 0.04);
      Faults.blockTraffic(
          scenario.environment.getLinks().getConditions(), List.of(2), Faults.ALL_MACHINES);

      long[] latencyNanos = measureLatencies(group);

      lateCount += countLate(latencyNanos);
      updateCount += latencyNanos.length;
    }

    assertThat(lateCount).isLessThan(updateCount / 275);
  }

  /** All copies of a frame are lost together, so TCP's timeout makes its message late. */
  @Test
  void burstOfLossesDelaysOnlyTheMessagesInFlight() {
    AttackedGroup group =
        startGroup(
            new Scenario(), timeNanos -> timeNanos % (2 * Nanos.SECOND) < 20 * Nanos.MILLISECOND);

    long[] latencyNanos = measureLatencies(group);

    assertThat(countLate(latencyNanos)).isBetween(1L, latencyNanos.length / 25L);
    assertThat(latencyNanos[latencyNanos.length - 1]).isLessThan(3 * Scenario.DEADLINE_NANOS);
  }

  private static AttackedGroup startGroup(Scenario scenario, LongPredicate lossModel) {
    Environment environment = scenario.environment;
    for (int index = 0; index < Environment.CLIENT_MACHINE_COUNT; index++) {
      AccessLink link = new AccessLink(1_000_000_000, 80 * Nanos.MILLISECOND);
      link.setLossModel(lossModel);
      environment
          .getLinks()
          .setAccessLink(environment.getMachine(Thresholds.SLOT_COUNT + index), link);
    }
    AttackedGroup group =
        new AttackedGroup(scenario, 40, 1, AttackedGroup.FirstProposers.ALL_SLOTS);
    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SILENT));
    return group;
  }

  private static long[] measureLatencies(AttackedGroup group) {
    group.measureBurst(MESSAGES_PER_SECOND, 4 * Nanos.SECOND); // The clients measure their links.
    return group.measureBurst(MESSAGES_PER_SECOND, 6 * Nanos.SECOND).updateNanos();
  }

  private static long countLate(long[] latencyNanos) {
    return Arrays.stream(latencyNanos).filter(nanos -> nanos > Scenario.DEADLINE_NANOS).count();
  }
}
