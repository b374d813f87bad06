package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two copies of the administrator's directory give the same group or substation to different cells.
 */
@Timeout(100)
class AdditionsInTwoCellsTest {
  private static final int BASE_PORT = 20_480;
  private static final int GROUP = 2;

  private final EventLoop loop = EventLoop.start("replicas");
  private final List<FakeReplicas> cells = List.of(new FakeReplicas(), new FakeReplicas());

  @TempDir Path parent;
  private Path directory;
  private Path copy;

  @BeforeEach
  void startCells() throws IOException {
    directory = parent.resolve("fleet");
    copy = parent.resolve("copy");
    Deployment deployment = FakeReplicas.createDeployment(directory, cells.size(), BASE_PORT);
    FileTrees.copyTree(directory, copy);
    // The copy gets another key, by which the replicas tell the commands apart.
    Files.deleteIfExists(ClientRegistry.getBundleFile(copy, Provisioner.ADMINISTRATOR));
    CoreHandle handle = loop.createHandle();
    for (int cell = 0; cell < cells.size(); cell++) {
      cells.get(cell).startListening(handle, new CellPlacements(deployment, cell).getPlacement());
    }
    handle.start(nowNanos -> Long.MAX_VALUE);
  }

  @AfterEach
  void stopCells() {
    loop.close();
    loop.getTermination().join();
  }

  /** With an offset, the delayed offer has a version that is ahead of the other command's clock. */
  @ParameterizedTest
  @CsvSource({"group=2, 0", "group=2, 3600000", "substation=7, 0"})
  void delayedOfferAddsNothingThatAnotherCellHasTaken(String member, long clockOffsetMillis)
      throws Exception {
    cells.get(0).placement =
        signPlacement(cells.get(0).placement, System.currentTimeMillis() + clockOffsetMillis);
    cells.get(0).dropCondition = offer -> hasMember(offer, member);
    FutureTask<Placement> delayed = new FutureTask<>(() -> addMember(directory, 0, member));
    new Thread(delayed).start();
    cells.get(0).dropLatch.await();

    addMember(copy, 1, member);
    cells.get(0).blockedKey = null;

    assertThat(delayed)
        .failsWithin(Duration.ofSeconds(80))
        .withThrowableThat()
        .withMessageContaining("another command has changed " + member);
    assertThat(hasMember(cells.get(0).placement, member)).isFalse();
  }

  @Test
  void administratorsBundleNamesTheCellThatHasTakenAnUnsentGroup() throws IOException {
    Placement unsent = cells.get(0).placement.withAssignment(createAddition(0));
    PlacementFile.writePlacement(
        Deployment.getCellDirectory(directory, 0), signPlacement(unsent, unsent.version() + 1));
    addMember(copy, 1, "group=" + GROUP);

    Deployment fetched = FetchedPlacements.fetchPlacements(Deployment.open(directory)).deployment();

    assertThat(
            fetched
                .getClientBundle(Provisioner.ADMINISTRATOR)
                .getGroup(GROUP)
                .descriptor()
                .wormholeKeys())
        .isEqualTo(fetched.getGroupDescriptor(1).wormholeKeys());
  }

  /** An interrupted command has left the addition in the directory. */
  @Test
  void addressChangeWithAnUnsentAdditionNeedsNoOtherCell() throws IOException {
    Placement running = cells.get(0).placement;
    List<InetSocketAddress> hosts = new ArrayList<>(running.hosts());
    hosts.set(6, InetSocketAddress.createUnresolved(hosts.get(6).getHostString() + "0", BASE_PORT));
    Placement unsent = running.withAssignment(createAddition(0)).withHosts(hosts);
    PlacementFile.writePlacement(
        Deployment.getCellDirectory(directory, 0), signPlacement(unsent, running.version() + 1));
    cells.get(1).startNanos = System.nanoTime() + Duration.ofHours(1).toNanos();

    new CellPlacements(Deployment.open(directory), 0).publishAddresses(running);

    assertThat(cells.get(0).placement.hosts()).isEqualTo(hosts);
  }

  private Placement signPlacement(Placement content, long version) throws IOException {
    return content.signVersion(
        Deployment.readAuthority(directory, Deployment.open(directory).getGroupDescriptor(0)),
        version);
  }

  private static boolean hasMember(Placement placement, String member) {
    return PlacementDifference.listMembers(placement).contains(member);
  }

  private static Placement addMember(Path fleet, int cell, String member) throws IOException {
    CellPlacements placements = new CellPlacements(Deployment.open(fleet), cell);
    Placement base = placements.fetchPlacement();
    placements.publishPlacement(
        member.startsWith("group")
            ? base.withAssignment(createAddition(cell))
            : base.withSubstation(new SubstationAssignment(7, cell)));
    return placements.getPlacement();
  }

  /** Both commands have chosen the same id. */
  private static GroupAssignment createAddition(int shard) {
    return new GroupAssignment(GROUP, 2, shard, shard, GroupAssignment.Phase.COMPLETE);
  }
}
