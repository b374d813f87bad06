package io.gridcast.cli;

import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.PlacementFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Leaves a directory as a command does that is killed before it sends its placement. */
final class UnsentPlacement {
  private UnsentPlacement() {}

  /** Stores {@code change} of the running placement of cell 0. */
  static void writePlacement(Path directory, UnaryOperator<Placement> change) throws IOException {
    CellPlacements placements = new CellPlacements(Deployment.open(directory), 0);
    Placement changed = change.apply(placements.fetchPlacement());
    Identity authority =
        Identity.parsePrivateKey(Files.readString(directory.resolve("authority.key")));
    PlacementFile.writePlacement(
        directory.resolve("cells/0"), changed.signVersion(authority, placements.getNextVersion()));
  }
}
