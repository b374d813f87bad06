package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies of the administrator's directory give the same group to different cells. */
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
  @ValueSource(longs = {0, 3_600_000})
  @ExpectedFailure("delayed-group-add-replaces-group")
  void delayedOfferAddsNoGroupThatAnotherCellHasTaken(long clockOffsetMillis) throws Exception {
    cells.get(0).placement =
        signPlacement(cells.get(0).placement, System.currentTimeMillis() + clockOffsetMillis);
    cells.get(0).dropCondition = offer -> offer.findAssignment(GROUP) != null;
    FutureTask<Placement> delayed = new FutureTask<>(() -> addGroup(directory, 0));
    new Thread(delayed).start();
    cells.get(0).dropLatch.await();

    addGroup(copy, 1);
    cells.get(0).blockedKey = null;

    assertThat(delayed)
        .failsWithin(Duration.ofSeconds(80))
        .withThrowableThat()
        .withMessageContaining("another command has changed group=2");
    assertThat(cells.get(0).placement.findAssignment(GROUP)).isNull();
  }

  private Placement signPlacement(Placement content, long version) throws IOException {
    return content.signVersion(
        Deployment.readAuthority(directory, Deployment.open(directory).getGroupDescriptor(0)),
        version);
  }

  private static Placement addGroup(Path fleet, int cell) throws IOException {
    CellPlacements placements = new CellPlacements(Deployment.open(fleet), cell);
    placements.publishPlacement(placements.fetchPlacement().withAssignment(createAddition(cell)));
    return placements.getPlacement();
  }

  /** Both commands have chosen the same id. */
  private static GroupAssignment createAddition(int shard) {
    return new GroupAssignment(GROUP, 2, shard, shard, GroupAssignment.Phase.COMPLETE);
  }
}
