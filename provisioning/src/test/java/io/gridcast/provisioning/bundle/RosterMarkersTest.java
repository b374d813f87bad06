package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterMarkersTest {
  @Test
  void selectsAGroupThatIsNotMoving(@TempDir Path scratch) throws IOException {
    Deployment deployment =
        Deployment.create(scratch.resolve("fleet"), Inventory.createLocal(2, 9000), null);
    Placement running = new CellPlacements(deployment, 0).getPlacement();
    Placement moving =
        running.withAssignment(
            new GroupAssignment(0, running.version() + 1, 0, 1, GroupAssignment.Phase.COPYING));

    assertThat(RosterMarkers.selectServingGroup(List.of(0, 1), List.of(running))).isZero();
    assertThat(RosterMarkers.selectServingGroup(List.of(0, 1), List.of(moving))).isEqualTo(1);
    Placement moved =
        running.withAssignment(
            new GroupAssignment(0, running.version() + 1, 0, 1, GroupAssignment.Phase.COMPLETE));
    assertThat(RosterMarkers.selectServingGroup(List.of(0, 1), List.of(moved))).isEqualTo(1);
  }
}
