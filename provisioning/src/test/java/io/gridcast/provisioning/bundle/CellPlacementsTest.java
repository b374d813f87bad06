package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.growth.GroupMover;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.WormholeKeys;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishes a change to one shard, whose replicas commit every offer that continues their own. */
@Timeout(50)
class CellPlacementsTest {
  private static final int BASE_PORT = 20_490;
  private static final GroupAssignment OWN_ADDITION = createAddition(1);
  private static final GroupAssignment OTHER_ADDITION = createAddition(2);

  private final EventLoop loop = EventLoop.start("replicas");
  private final CoreHandle handle = loop.createHandle();
  private final FakeReplicas replicas = new FakeReplicas();

  @TempDir Path directory;
  private CellPlacements placements;
  private Identity authority;

  @BeforeEach
  void startReplicas() throws IOException {
    Deployment deployment = FakeReplicas.createDeployment(directory, 1, BASE_PORT);
    authority = Deployment.readAuthority(directory, deployment.getGroupDescriptor(0));
    placements = new CellPlacements(deployment, 0);
    replicas.startListening(handle, placements.getPlacement());
    handle.start(nowNanos -> Long.MAX_VALUE);
  }

  @AfterEach
  void stopReplicas() {
    loop.close();
    loop.getTermination().join();
  }

  @Test
  void outlastsRefusedConnections() throws IOException {
    publishOwnAddition(() -> replicas.startNanos = System.nanoTime() + 2_000_000_000L);

    assertThat(replicas.placement.assignments()).containsExactly(OWN_ADDITION);
  }

  @Test
  void moveOutlastsRefusedConnectionsAtItsStart() throws IOException, InterruptedException {
    replicas.startNanos = System.nanoTime() + 1_000_000_000_000L;
    commitOtherChange(replicas.placement.withAssignment(OWN_ADDITION));

    GroupMover.moveGroup(
        Deployment.open(directory), 1, 0, false, line -> replicas.startNanos = System.nanoTime());

    assertThat(new CellPlacements(Deployment.open(directory), 0).getPlacement())
        .isEqualTo(replicas.placement);
  }

  @Test
  void keepsEarlierChangeOfAnotherDirectory() throws IOException {
    List<InetSocketAddress> hosts = changeAddress(replicas.placement.hosts(), 6);
    commitOtherChange(replicas.placement.withHosts(hosts));

    publishOwnAddition(() -> {});

    assertThat(replicas.placement.assignments()).containsExactly(OWN_ADDITION);
    assertThat(replicas.placement.hosts()).isEqualTo(hosts);
  }

  @Test
  void delayedAssignmentOfASubstationKeepsAnAddressChange() throws IOException {
    Placement base = placements.fetchPlacement();
    SubstationAssignment substation = new SubstationAssignment(7, 0);
    List<InetSocketAddress> hosts = changeAddress(base.hosts(), 6);
    commitCurrentChange(base.withHosts(hosts));

    placements.publishPlacement(base.withSubstation(substation));

    assertThat(replicas.placement.substations()).containsExactly(substation);
    assertThat(replicas.placement.hosts()).isEqualTo(hosts);
  }

  @Test
  void changeThatIsDelayedAfterItsReadKeepsAnAddressChange() throws IOException {
    List<InetSocketAddress> hosts = changeAddress(replicas.placement.hosts(), 6);

    publishOwnAddition(() -> commitCurrentChange(replicas.placement.withHosts(hosts)));

    assertThat(replicas.placement.assignments()).containsExactly(OWN_ADDITION);
    assertThat(replicas.placement.hosts()).isEqualTo(hosts);
  }

  @Test
  void delayedRotationSupersedesNoAddressChange() throws IOException {
    Placement base = replicas.placement;
    AtomicLong answerTimeMillis = new AtomicLong(Long.MAX_VALUE);
    replicas.beforeAnswer = () -> answerTimeMillis.accumulateAndGet(waitForNextMilli(), Math::min);

    Placement rotated = rotateKey(directory, "host-3").getPlacement();

    Placement changed =
        base.withHosts(changeAddress(base.hosts(), 6))
            .signVersion(authority, answerTimeMillis.get());
    assertThat(rotated.supersedes(changed)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedAddressChangeKeepsAnotherChange(boolean addsGroup) throws IOException {
    Placement base = replicas.placement;
    long readTimeMillis = System.currentTimeMillis();
    Placement other =
        addsGroup
            ? base.withAssignment(OTHER_ADDITION)
            : base.withHosts(changeAddress(base.hosts(), 5));
    commitCurrentChange(other);

    changeAddressInDirectory(readTimeMillis).publishAddresses(base);

    assertThat(replicas.placement.hosts()).isEqualTo(changeAddress(other.hosts(), 6));
    assertThat(replicas.placement.assignments()).isEqualTo(other.assignments());
  }

  @Test
  void addressChangeExceedsAnOfferThatWasSignedBeforeItsCommit() throws IOException {
    Placement base = replicas.placement;
    placements = changeAddressInDirectory(System.currentTimeMillis());
    Placement delayed =
        base.withAssignment(OTHER_ADDITION).signVersion(authority, waitForNextMilli());

    placements.publishAddresses(base);

    assertThat(replicas.placement.hosts()).isEqualTo(changeAddress(base.hosts(), 6));
    assertThat(delayed.supersedes(replicas.placement)).isFalse();
  }

  /** Does what {@code init} does before it sends the new address of slot 6. */
  private CellPlacements changeAddressInDirectory(long readTimeMillis) throws IOException {
    List<HostSpec> hosts = new ArrayList<>(Deployment.open(directory).getInventory().hosts());
    HostSpec host = hosts.get(6);
    hosts.set(6, new HostSpec(host.name(), 0, host.address() + "0", host.address(), BASE_PORT));
    return new CellPlacements(
        Deployment.create(
            directory,
            FakeReplicas.createInventory(hosts),
            null,
            readTimeMillis,
            null,
            SubstationBatch.EMPTY,
            line -> {}),
        0);
  }

  @Test
  void keepsAnUnpublishedWormholeKeyThroughAnotherDirectorysChange() throws IOException {
    HostKeyRotation.rotateWormholeKey(Deployment.open(directory), "host-3");
    placements = new CellPlacements(Deployment.open(directory), 0);
    Placement rotated = placements.getPlacement();
    commitOtherChange(replicas.placement.withAssignment(OTHER_ADDITION));

    assertThatThrownBy(placements::fetchPlacement).hasMessageContaining("to that host again");

    Placement copied = Deployment.open(directory).getHostBundle("host-3").getPlacement();
    assertThat(copied.keys()).isEqualTo(rotated.keys());
    assertThat(copied.supersedes(placements.fetchPlacement())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsTheWormholeKeysOfTwoDirectories(int rotationCount, @TempDir Path parent)
      throws IOException {
    Path copy = parent.resolve("copy");
    FileTrees.copyTree(directory, copy);
    for (int count = 0; count < rotationCount; count++) {
      rotateKey(directory, "host-3");
    }
    HostBundle other = rotateKey(copy, "host-4");
    replicas.placement = other.getPlacement();

    assertThatThrownBy(() -> new CellPlacements(Deployment.open(directory), 0).fetchPlacement())
        .hasMessageContaining("to that host again");

    HostBundle own = Deployment.open(directory).getHostBundle("host-3");
    assertThat(own.getPlacement().supersedes(replicas.placement)).isTrue();
    assertThat(own.getCurrentWormholeKeys()).contains(readKey(own), readKey(other));
  }

  @Test
  void repeatedRotationDoesNotSupersedeThatOfAnotherDirectory(@TempDir Path parent)
      throws IOException {
    Path copy = parent.resolve("copy");
    FileTrees.copyTree(directory, copy);
    HostBundle other = rotateKey(copy, "host-4");

    rotateKey(directory, "host-3");
    HostBundle own = rotateKey(directory, "host-3");

    assertThat(own.getPlacement().supersedes(other.getPlacement())).isFalse();
    assertThat(own.getCurrentWormholeKeys()).contains(readKey(own));
  }

  @Test
  void rotatesNoOtherHostUntilTheKeyIsPublished() throws IOException {
    HostBundle first = rotateKey(directory, "host-3");
    VerificationKey firstKey = readKey(first);

    assertThatThrownBy(() -> rotateKey(directory, "host-4")).hasMessageContaining("first copy");

    replicas.placement = first.getPlacement();
    assertThat(rotateKey(directory, "host-3").getCurrentWormholeKeys()).doesNotContain(firstKey);
  }

  @Test
  void addressChangePublishesOnlyTheKeyOfItsOwnHost() throws IOException {
    int slot = rotateKey(directory, "host-3").getSlot();
    placements = new CellPlacements(Deployment.open(directory), 0);
    Placement running = placements.fetchPlacement();

    placements.checkKeysBeforeAddressChange(running, changeAddress(running.hosts(), slot));

    assertThatThrownBy(
            () ->
                placements.checkKeysBeforeAddressChange(running, changeAddress(running.hosts(), 6)))
        .hasMessageContaining("first copy");
  }

  @Test
  void addressChangeLeavesAQuorumItsAddresses() throws IOException {
    Placement running = replicas.placement;
    List<InetSocketAddress> hosts =
        changeAddress(changeAddress(changeAddress(running.hosts(), 0), 1), 2);

    placements.checkQuorumKeepsAddresses(running, hosts);

    assertThatThrownBy(() -> placements.checkQuorumKeepsAddresses(running, changeAddress(hosts, 3)))
        .hasMessageContaining("change one host at a time");
  }

  @Test
  void addressChangeCountsOnlyHostsThatListenAtTheirAddress() throws IOException {
    Placement running = changePortsWithoutRestart(3);
    List<InetSocketAddress> hosts = running.hosts();

    placements.checkQuorumKeepsAddresses(running, changeAddress(hosts, 0));

    assertThatThrownBy(() -> placements.checkQuorumKeepsAddresses(running, changeAddress(hosts, 3)))
        .hasMessageContaining("hostCount=3");
  }

  @Test
  void addressOfASilentHostCanChangeWithoutAQuorumOfAnswers() throws IOException {
    Placement running = changePortsWithoutRestart(4);

    assertThatCode(
            () -> placements.checkQuorumKeepsAddresses(running, changeAddress(running.hosts(), 0)))
        .doesNotThrowAnyException();
  }

  /** Returns the running placement, at whose first {@code hostCount} addresses no host listens. */
  private Placement changePortsWithoutRestart(int hostCount) throws IOException {
    List<InetSocketAddress> hosts = new ArrayList<>(replicas.placement.hosts());
    for (int slot = 0; slot < hostCount; slot++) {
      hosts.set(
          slot, InetSocketAddress.createUnresolved(hosts.get(slot).getHostString(), BASE_PORT + 8));
    }
    replicas.placement = replicas.placement.withHosts(hosts).signVersion(authority, 2);
    placements.fetchPlacement();
    placements = new CellPlacements(Deployment.open(directory), 0);
    return placements.fetchPlacement();
  }

  @Test
  void takesALaterKeyOfTheSameHostFromAnotherDirectory(@TempDir Path parent) throws IOException {
    Path copy = parent.resolve("copy");
    FileTrees.copyTree(directory, copy);
    replicas.placement = rotateKey(directory, "host-3").getPlacement();
    replicas.placement = rotateKey(copy, "host-3").getPlacement();

    placements = new CellPlacements(Deployment.open(directory), 0);
    placements.fetchPlacement();

    assertThat(placements.getPlacement()).isEqualTo(replicas.placement);
  }

  @Test
  void delayedAdditionReplacesNoGroup() {
    Placement base = placements.getPlacement();
    commitOtherChange(base.withAssignment(OWN_ADDITION));
    Placement delayed = base.withAssignment(OWN_ADDITION.withId(placements.getNextVersion()));

    assertThatThrownBy(() -> placements.publishPlacement(delayed))
        .hasMessageContaining("another command has changed group=1");

    assertThat(replicas.placement.assignments()).containsExactly(OWN_ADDITION);
    assertThat(placements.getPlacement()).isEqualTo(base);
  }

  @Test
  void appliesChangeAgainAfterAConflict() throws IOException {
    publishOwnAddition(() -> commitOtherChange(replicas.placement.withAssignment(OTHER_ADDITION)));

    assertThat(replicas.placement.assignments()).containsExactly(OTHER_ADDITION, OWN_ADDITION);
    assertThat(placements.getPlacement()).isEqualTo(replicas.placement);
  }

  @Test
  void mergesPlacementWithAConcurrentOne() throws IOException {
    SubstationAssignment substation = new SubstationAssignment(7, 0);
    List<VerificationKey> keys =
        Collections.nCopies(Thresholds.SLOT_COUNT, Identity.generate().getKey());
    Placement base = placements.getPlacement();
    Placement content =
        base.withAssignment(OWN_ADDITION)
            .withSubstation(substation)
            .withKeys(base.keys().replaceWormholeKeys(keys));
    Placement concurrent =
        base.withAssignment(OTHER_ADDITION).signVersion(authority, base.version() + 1);
    replicas.beforeFirstOffer = () -> replicas.placement = concurrent;

    placements.publishPlacement(content);

    Placement firstOffer = replicas.offers.get(0);
    assertThat(firstOffer.assignments()).containsExactly(OWN_ADDITION);
    assertThat(replicas.placement.supersedes(concurrent)).isTrue();
    assertThat(placements.getPlacement()).isEqualTo(replicas.placement);
    assertThat(replicas.placement.assignments()).containsExactly(OTHER_ADDITION, OWN_ADDITION);
    assertThat(replicas.placement.substations()).containsExactly(substation);
    assertThat(replicas.placement.keys().wormholeKeys()).isEqualTo(keys);
    assertThat(replicas.placement.supersedes(firstOffer))
        .as("whether a client or a host that took the first offer follows the cell")
        .isTrue();
  }

  @Test
  void refusesToMergeTwoGroupsOfOneSubstation() {
    Placement base = placements.getPlacement();
    commitOtherChange(base.withSubstation(new SubstationAssignment(7, 1)));

    assertThatThrownBy(
            () -> placements.publishPlacement(base.withSubstation(new SubstationAssignment(7, 0))))
        .hasMessageContaining("another command has changed substation=7");
  }

  /** Runs {@code fault} once, between the reading of the shard's placement and the offer. */
  private void publishOwnAddition(Runnable fault) throws IOException {
    List<Runnable> faults = new ArrayList<>(List.of(fault));
    placements.publishChange(
        parent -> {
          faults.forEach(Runnable::run);
          faults.clear();
          return parent.withAssignment(OWN_ADDITION);
        },
        List.of(0),
        () -> false);
  }

  private void commitOtherChange(Placement content) {
    replicas.placement = content.signVersion(authority, content.version() + 1);
  }

  /** Like {@link #commitOtherChange}, with a version from the clock. */
  private void commitCurrentChange(Placement content) {
    replicas.placement = content.signVersion(authority, waitForNextMilli());
    waitForNextMilli();
  }

  private static long waitForNextMilli() {
    long startMillis = System.currentTimeMillis();
    while (System.currentTimeMillis() <= startMillis) {
      Thread.onSpinWait();
    }
    return startMillis + 1;
  }

  private static List<InetSocketAddress> changeAddress(List<InetSocketAddress> hosts, int slot) {
    List<InetSocketAddress> changed = new ArrayList<>(hosts);
    changed.set(
        slot, InetSocketAddress.createUnresolved(hosts.get(slot).getHostString() + "0", BASE_PORT));
    return changed;
  }

  private static HostBundle rotateKey(Path fleet, String hostName) throws IOException {
    HostKeyRotation.rotateWormholeKey(Deployment.open(fleet), hostName);
    return Deployment.open(fleet).getHostBundle(hostName);
  }

  private static VerificationKey readKey(HostBundle host) throws IOException {
    return WormholeKeys.read(host.getKeyFile()).publicKey();
  }

  private static GroupAssignment createAddition(int group) {
    return new GroupAssignment(group, 2, 0, 0, GroupAssignment.Phase.COMPLETE);
  }
}
