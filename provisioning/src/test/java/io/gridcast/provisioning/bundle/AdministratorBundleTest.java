package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The administrator's bundle follows the stored placements, whichever command has changed them. */
class AdministratorBundleTest {
  private static final int GROUP = 2;

  @TempDir Path directory;
  private Deployment initial;

  @BeforeEach
  void addUnsentGroup() throws IOException {
    initial = FakeReplicas.createDeployment(directory, 2, 9000);
    addGroup(0);
    assertThat(openBundle().groups()).hasSize(3);
  }

  @Test
  void losesADroppedGroup() throws IOException {
    dropGroup();

    assertThat(openBundle().groups()).hasSize(2);
  }

  @Test
  void followsAGroupNumberThatAnotherCellHasTaken() throws IOException {
    dropGroup();
    addGroup(1);

    assertThat(openBundle().getGroup(GROUP).descriptor().wormholeKeys())
        .isEqualTo(initial.getCellBundle(1).wormholeKeys());
  }

  @Test
  void keepsAGroupThatAnEarlierInstanceLacks() throws IOException {
    assertThat(initial.getClientBundle(Provisioner.ADMINISTRATOR).groups()).hasSize(3);
  }

  private void addGroup(int cell) throws IOException {
    CellPlacements placements = new CellPlacements(initial, cell);
    Placement placement = placements.getPlacement();
    placements.writePlacement(
        placement.withAssignment(
            new GroupAssignment(GROUP, 2, cell, cell, GroupAssignment.Phase.COMPLETE)));
  }

  private void dropGroup() throws IOException {
    initial.writePlacement(0, new CellPlacements(initial, 0).getPlacement());
  }

  private ClientBundle openBundle() throws IOException {
    return Deployment.open(directory).getClientBundle(Provisioner.ADMINISTRATOR);
  }
}
