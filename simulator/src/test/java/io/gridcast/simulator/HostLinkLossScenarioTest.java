package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.Placement;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Signer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every host loses its link during a key rotation or a cold start, beside 2 liars in each shard.
 */
class HostLinkLossScenarioTest extends GrowthFixture {
  private static final long OUTAGE_NANOS = 4 * Nanos.SECOND;

  @ParameterizedTest
  @ValueSource(strings = {"signing", "offered", "published"})
  void rotationOfEveryWormholeKeyCompletes(String phase) {
    startCell(1, 1, false, List.of(AttackKind.LIE));
    scenario.workload.setRate(20);
    // Hosts 0 to 3 have a hostile replica, which need not pass a placement on.
    int publishingHost = 6;
    for (int host : Faults.ALL_HOSTS) {
      boolean isInterrupted = host % 3 == 0;
      Signer signer = scenario.environment.getKeys().createSigner();
      Placement rotated = placements.signWormholeKey(host, signer.getKey());
      scenario.cell.getHost(host).setSigner(signer);
      cutLinksIf(isInterrupted && phase.equals("signing"));
      placements.offerToHost(host, rotated);
      placements.offerToHost(publishingHost, rotated);
      cutLinksIf(isInterrupted && phase.equals("offered"));
      scenario.waitUntil(
          "the placement on every host",
          () ->
              Faults.ALL_HOSTS.stream()
                  .map(placements::getHostPlacement)
                  .allMatch(rotated::equals));
      cutLinksIf(isInterrupted && phase.equals("published"));
    }
    finishRun();
  }

  @ParameterizedTest
  @ValueSource(strings = {"boot", "election", "launch", "admission"})
  void coldStartKeepsEveryConfirmedMessage(String phase) {
    startCell(1, 1, false, List.of(AttackKind.LIE));
    scenario.runTraffic(50, 2 * Nanos.SECOND);
    long viewNumber = scenario.shard.getLog().getView().number();
    cutAllPower();
    BooleanSupplier hasBegun =
        switch (phase) {
          case "boot" ->
              () ->
                  scenario.cell.getHosts().stream()
                      .allMatch(host -> host.getWormhole().isPresent());
          case "election" -> () -> scenario.cell.findCoordinator().isPresent();
          case "launch" -> () -> !scenario.shard.getReplicas().isEmpty();
          default ->
              () ->
                  scenario.shard.getLog().getView().number() > viewNumber
                      && scenario.shard.getReplicas().stream().anyMatch(scenario.shard::isMember);
        };
    for (int stepCount = 0; !hasBegun.getAsBoolean(); stepCount++) {
      assertThat(stepCount).as("steps of 0.1 ms").isLessThan(300_000);
      scenario.cell.runFor(100 * Nanos.MICROSECOND);
    }

    cutLinksIf(true);

    finishRun();
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
  }

  private void cutLinksIf(boolean condition) {
    if (condition) {
      scenario.faults.cutAllHostLinks(OUTAGE_NANOS);
      scenario.cell.runFor(10 * Nanos.SECOND); // Within the budget of an agent's connections.
    }
  }
}
