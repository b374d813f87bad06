package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.HostLinkFaults;
import io.gridcast.simulator.cluster.SimulatedImages;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedWormhole;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.link.AgentRequest;
import io.gridcast.wormhole.link.ImageError;
import io.gridcast.wormhole.tools.AgentCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Root on 2 hosts sends each false input that the host link can carry. */
class HostileHostScenarioTest {
  private static final List<Integer> HOSTILE_HOSTS = List.of(1, 4);
  private static final List<Integer> CORRECT_HOSTS =
      Faults.exclude(Faults.ALL_HOSTS, HOSTILE_HOSTS);

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT);
  private final List<SimulatedReplica> correctReplicas =
      CORRECT_HOSTS.stream().map(scenario::getReplica).toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadHostLeavesItsViewsAndIsNoSuspect(boolean isSilent) {
    scenario.workload.setRate(30);
    List<Fault> outages =
        HOSTILE_HOSTS.stream().map(host -> scenario.faults.cutHostLink(host, isSilent)).toList();
    scenario.cell.runFor(5 * Nanos.SECOND);

    assertThat(scenario.getStatus().diagnostics().unreachableHosts())
        .containsOnlyKeys(HOSTILE_HOSTS);
    assertThat(HOSTILE_HOSTS).noneMatch(getShard().view()::isMember);
    assertThat(scenario.getStatus().log().reachableHosts()).isEqualTo(Faults.ALL_HOSTS);
    outages.forEach(Fault::end);
    scenario.waitForConvergence();
    assertThat(getShard().slots()).allMatch(slot -> slot.rebuildCount() == 0);
    assertCorrectSlotsAreUnaffected();
  }

  @Test
  void pausedWormholeKeepsItsLink() {
    Fault pause = scenario.faults.pauseHost(2);
    scenario.cell.runFor(10 * Nanos.SECOND);
    pause.end();
    scenario.waitForConvergence();

    assertThat(scenario.getCoverage("HOST_LINK_ENDED")).isZero();
  }

  @Test
  void malformedFrameEndsOnlyItsLink() {
    byte[] garbage = new byte[AgentFrame.FRAME_BYTES];
    Arrays.fill(garbage, (byte) -1);
    List<byte[]> frames =
        List.of(
            garbage,
            AgentCodec.encodeFrame(new AgentFrame.Hello(AgentFrame.VERSION, new CellId(1))),
            AgentCodec.encodeFrame(new AgentFrame.Report(999, 0, 0, 0)),
            AgentCodec.encodeFrame(new AgentFrame.Report(0, 0, -1, 0)),
            AgentCodec.encodeFrame(new AgentFrame.ReplaceDirectory(new ReplicaEndpoint(999, 0))),
            AgentCodec.encodeFrame(new AgentFrame.ReplaceDirectory(new ReplicaEndpoint(0, 2))));

    for (byte[] frame : frames) {
      long endedCount = scenario.getCoverage("HOST_LINK_ENDED");
      runAttack(1, host -> getWormhole(host).injectFrame(frame));
      assertThat(scenario.getCoverage("HOST_LINK_ENDED")).isEqualTo(endedCount + 2);
      scenario.waitForConvergence();
    }
    assertCorrectSlotsAreUnaffected();
  }

  @Test
  void floodEndsOnlyItsLink() {
    byte[] frame = AgentCodec.encodeFrame(new AgentFrame.Report(0, 1, 1L << 40, 0));
    runAttack(
        1,
        host -> {
          for (int count = 0; count < 20_000; count++) {
            getWormhole(host).injectFrame(frame);
          }
        });

    assertThat(scenario.getCoverage("HOST_LINK_ENDED")).isEqualTo(2);
    scenario.waitForConvergence();
    assertCorrectSlotsAreUnaffected();
  }

  @Test
  void reconnectionsAreLimited() {
    runAttack(300, host -> scenario.faults.cutHostLink(host, false).end());

    assertThat(scenario.getCoverage("HOST_LINK_ENDED")).isBetween(2L * 3, 2L * (3 + 3));
    scenario.waitForConvergence();
    assertCorrectSlotsAreUnaffected();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void helloOfAnotherCellOrVersionStartsNoReplica(boolean isOtherCell) {
    rewriteFrames(
        frame ->
            frame instanceof AgentFrame.Hello hello
                ? new AgentFrame.Hello(
                    hello.version() + (isOtherCell ? 0 : 1),
                    isOtherCell ? new CellId(hello.cellId().value() + 1) : hello.cellId())
                : frame);
    HOSTILE_HOSTS.forEach(host -> scenario.faults.cutHostLink(host, false).end());
    scenario.runTraffic(30, 8 * Nanos.SECOND);

    assertThat(HOSTILE_HOSTS).allMatch(host -> scenario.shard.getReplicas(host).isEmpty());
    assertThat(scenario.getStatus().diagnostics().unreachableHosts())
        .containsOnlyKeys(HOSTILE_HOSTS);
    assertCorrectSlotsAreUnaffected();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NONE", "ALTERED"})
  void falseExitsAreSpacedByTheBackoff(ImageError error) {
    forHostileLinks(
        link ->
            link.setRequestHandler(
                request ->
                    request instanceof AgentRequest.Start start
                        ? new AgentFrame.Exited(0, start.launch().incarnation(), error)
                        : null));
    HOSTILE_HOSTS.forEach(host -> scenario.faults.killReplica(0, host));
    scenario.runTraffic(30, 30 * Nanos.SECOND);

    for (int host : HOSTILE_HOSTS) {
      assertThat(getShard().slots().get(host).incarnation()).isBetween(3L, 30L);
    }
    assertCorrectSlotsAreUnaffected();
  }

  @Test
  void exitsOfOtherShardsAndIncarnationsAreIgnored() {
    runAttack(
        3,
        host -> {
          long incarnation = scenario.getReplica(host).getIncarnation();
          for (AgentFrame frame :
              List.of(
                  new AgentFrame.Exited(999, incarnation, ImageError.NONE),
                  new AgentFrame.Exited(0, incarnation + 1, ImageError.ALTERED),
                  new AgentFrame.Running(999, incarnation, 1),
                  new AgentFrame.ImageChecked(7, ImageError.ALTERED))) {
            getWormhole(host).injectFrame(AgentCodec.encodeFrame(frame));
          }
        });

    assertThat(getShard().slots()).allMatch(slot -> slot.incarnation() == 1);
    assertCorrectSlotsAreUnaffected();
  }

  @Test
  void exitIsCommittedWithoutTheAgentsReport() {
    rewriteFrames(frame -> frame instanceof AgentFrame.Exited ? null : frame);
    scenario.faults.killReplica(0, 1);
    scenario.cell.runFor(50 * Nanos.MILLISECOND);

    assertThat(getShard().slots().get(1).incarnation()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void falseSpaceAndDirectoriesDelayNoOtherRebuild(boolean claimsNothing) {
    rewriteFrames(
        frame ->
            frame instanceof AgentFrame.Report report
                ? new AgentFrame.Report(
                    report.shard(), claimsNothing ? 0 : 3, claimsNothing ? 0 : 1L << 62, 0)
                : frame);
    scenario.workload.setRate(30);
    scenario.cell.runFor(Nanos.SECOND);
    HOSTILE_HOSTS.forEach(host -> scenario.faults.killReplica(0, host));
    scenario.rebuildSlot(2);
    scenario.rebuildSlot(1);
    scenario.waitForConvergence();
    scenario.assertTimely();
  }

  @Test
  void transferRateIsClampedAndChangesOnceIn10Seconds() {
    long[] bytesPerSecond = {0};
    rewriteFrames(
        frame ->
            frame instanceof AgentFrame.Report report
                ? new AgentFrame.Report(report.shard(), 1, 1L << 40, bytesPerSecond[0])
                : frame);
    bytesPerSecond[0] = 1L << 62;
    scenario.cell.runFor(Nanos.SECOND);
    List<Long> previous = getTransferRates();
    assertThat(previous.get(1)).isEqualTo(SimulatedWormhole.MAX_TRANSFER_BYTES_PER_SECOND);

    int changeCount = 0;
    for (int step = 1; step <= 60; step++) {
      bytesPerSecond[0] = step;
      scenario.runTraffic(30, Nanos.SECOND / 2);
      changeCount += getTransferRates().get(1).equals(previous.get(1)) ? 0 : 1;
      previous = getTransferRates();
    }

    assertThat(changeCount).isBetween(2, 3);
    assertThat(CORRECT_HOSTS).allMatch(host -> getTransferRates().get(host) == 0);
    assertCorrectSlotsAreUnaffected();
  }

  @Test
  void directoryIsReplacedOnceIn10SecondsAndOtherRebuildsProceed() {
    runAttack(
        300,
        host -> {
          for (int endpoint = 0; endpoint < 2; endpoint++) {
            getWormhole(host)
                .injectFrame(
                    AgentCodec.encodeFrame(
                        new AgentFrame.ReplaceDirectory(new ReplicaEndpoint(0, endpoint))));
          }
        });

    for (int host : HOSTILE_HOSTS) {
      assertThat(getShard().slots().get(host).rebuildCount()).isBetween(2L, 4L);
    }
    assertCorrectSlotsAreUnaffected();
    scenario.rebuildSlot(2);
  }

  /** A replica that restarts in an oversized directory is killed again before its rebuild. */
  @Test
  void heldRequestEndsWithItsDirectory() {
    byte[] frame =
        AgentCodec.encodeFrame(new AgentFrame.ReplaceDirectory(new ReplicaEndpoint(0, 0)));
    runAttack(2, host -> getWormhole(host).injectFrame(frame));
    runAttack(200, host -> {});

    assertThat(HOSTILE_HOSTS).allMatch(host -> getShard().slots().get(host).rebuildCount() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void vetoNamesItsHostAndIsOverriddenByIgnoringFailures(boolean isSilent) {
    refuseImageChecks(isSilent);
    Image image = scenario.cell.getImages().buildImage(1, false);

    assertThat(pinImage(image, false)).matches("host=[14]: .*");
    assertThat(pinImage(image, true)).isEmpty();
    assertThat(scenario.getStatus().rollout().pinnedImage()).isEqualTo(image.digest());
  }

  @Test
  void threeFailedChecksRefuseAPinThatIgnoresFailures() {
    refuseImageChecks(false);
    refuseImageChecks(scenario.cell.getHost(2).getLinkFaults(), false);

    assertThat(pinImage(scenario.cell.getImages().buildImage(1, false), true)).startsWith("host=");
  }

  @Test
  void fencedHostsCannotVetoAPin() {
    refuseImageChecks(true);
    HOSTILE_HOSTS.forEach(host -> getWormhole(host).setFenced(true));

    assertThat(pinImage(scenario.cell.getImages().buildImage(1, false), false)).isEmpty();
  }

  @Test
  void fenceEndsTheBlockOfAnActivation() {
    Image image = scenario.cell.getImages().buildImage(1, false);
    assertThat(pinImage(image, false)).isEmpty();
    forHostileLinks(
        link ->
            link.setRequestHandler(
                request ->
                    request instanceof AgentRequest.Start start
                            && start.launch().image().equals(image.digest())
                        ? new AgentFrame.Exited(0, start.launch().incarnation(), ImageError.ALTERED)
                        : null));
    scenario.workload.setRate(30);
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    scenario.cell.runFor(5 * Nanos.SECOND);
    assertThat(isActivated()).isFalse();
    assertThat(scenario.getStatus().diagnostics().rolloutFailure()).contains("slot=1");

    HOSTILE_HOSTS.forEach(host -> getWormhole(host).setFenced(true));

    scenario.waitUntil("the activation", this::isActivated);
    scenario.workload.setRate(0);
    scenario.assertTimely();
  }

  @Test
  void fencedHostHasNoMemberAlsoAfterItsWormholesRestart() {
    scenario.workload.setRate(30);
    getWormhole(1).setFenced(true);
    scenario.cell.runFor(Nanos.SECOND);
    assertThat(getShard().view().isMember(1)).isFalse();
    scenario.faults.killWormhole(1).end();
    scenario.cell.runFor(10 * Nanos.SECOND);
    assertThat(scenario.shard.getReplicas(1)).isEmpty();
    assertThat(scenario.getStatus().diagnostics().unreachableHosts()).containsEntry(1, "is fenced");

    getWormhole(1).setFenced(false);
    scenario.waitForConvergence();
    assertThat(getShard().slots().get(1).rebuildCount()).isZero();
  }

  /** The directories may have been restored between two connections, as between two boots. */
  @Test
  void shardKeepsItsDataWhenEveryLinkEndsDuringARebuild() {
    scenario.sendMessages(50);
    scenario.faults.orderRebuild(0, 0, 3);
    scenario.waitUntil("the rebuild", () -> getShard().slots().get(3).rebuildCount() > 0);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutHostLink(host, true)).toList();
    scenario.cell.runFor(10 * Nanos.SECOND);
    outages.forEach(Fault::end);

    scenario.waitForConvergence();
    scenario.sendMessages(20);
    scenario.waitForConvergence();
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
  }

  /** Runs {@code attack} on each hostile host every 100 ms, under load. */
  private void runAttack(int roundCount, IntConsumer attack) {
    for (int round = 0; round < roundCount; round++) {
      for (int host : HOSTILE_HOSTS) {
        scenario.shard.getMembership().recordDisturbance(host, 0);
        attack.accept(host);
      }
      scenario.runTraffic(30, 100 * Nanos.MILLISECOND);
    }
  }

  private void assertCorrectSlotsAreUnaffected() {
    scenario.workload.setRate(0);
    assertThat(correctReplicas).allMatch(scenario.shard::isMember);
    scenario.sendMessages(5);
    scenario.assertTimely();
  }

  private void forHostileLinks(Consumer<HostLinkFaults> action) {
    HOSTILE_HOSTS.forEach(host -> action.accept(scenario.cell.getHost(host).getLinkFaults()));
  }

  private void rewriteFrames(UnaryOperator<AgentFrame> filter) {
    forHostileLinks(link -> link.setFrameFilter(filter));
  }

  private void refuseImageChecks(boolean isSilent) {
    forHostileLinks(link -> refuseImageChecks(link, isSilent));
  }

  private static void refuseImageChecks(HostLinkFaults link, boolean isSilent) {
    link.setFrameFilter(
        frame ->
            frame instanceof AgentFrame.ImageChecked checked
                ? (isSilent
                    ? null
                    : new AgentFrame.ImageChecked(checked.checkNumber(), ImageError.ALTERED))
                : frame);
  }

  /** Returns the refusal, or an empty string. */
  private String pinImage(Image image, boolean ignoresFailures) {
    long pinCount = scenario.getStatus().rollout().pinCount();
    getWormhole(0).submitCommand(core -> core.getOrders().pinImage(image, ignoresFailures));
    scenario.waitUntil(
        "the pin's outcome",
        () ->
            scenario.getStatus().rollout().pinCount() > pinCount
                && !scenario.getStatus().rollout().pinPending());
    return scenario.getStatus().rollout().refusal();
  }

  private boolean isActivated() {
    return getShard().applications().contains(SimulatedImages.getVersion(1));
  }

  private List<Long> getTransferRates() {
    return scenario.getStatus().diagnostics().transferRates();
  }

  private ShardStatus getShard() {
    return scenario.getStatus().shards().get(0);
  }

  private SimulatedWormhole getWormhole(int host) {
    return scenario.cell.getHost(host).getWormhole().orElseThrow();
  }
}
