package io.gridcast.provisioning.bundle;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * An administrator's directory, which may be an old copy, after it has asked each of its cells for
 * the placement.
 *
 * @param failureCauses by cell, for those that did not answer
 */
record FetchedPlacements(Deployment deployment, Map<Integer, String> failureCauses) {
  /**
   * Stores the newer placements, and reopens the deployment.
   *
   * @throws ConfigurationException if the directory precedes a new authority key, or lacks a cell
   */
  static FetchedPlacements fetchPlacements(Deployment stored) throws IOException {
    Map<Integer, String> failureCauses = new TreeMap<>();
    for (int cell = 0; cell < stored.getInventory().getCellCount(); cell++) {
      try {
        if (stored.getInventory().placements().containsKey(cell)) {
          new CellPlacements(stored, cell).fetchPlacement();
        } else {
          new CellPlacements(stored, cell).fetchFirstPlacement();
        }
      } catch (IOException e) {
        failureCauses.put(cell, String.valueOf(e.getMessage()));
      }
    }
    FetchedPlacements fetched =
        new FetchedPlacements(Deployment.open(stored.getDirectory()), failureCauses);
    fetched.checkAuthority();
    fetched.checkGroupNumbers();
    return fetched;
  }

  /** Throws if {@code cell} did not answer. */
  void checkAnswer(int cell) throws IOException {
    String cause = failureCauses.get(cell);
    if (cause != null) {
      throw new IOException(cause);
    }
  }

  /** Throws unless all cells with groups have answered. Fetch some group's roster first. */
  void checkCoverage() throws IOException {
    Set<Integer> occupiedCells = checkCellCount();
    for (int cell : failureCauses.keySet()) {
      if (occupiedCells.contains(cell)
          || !deployment.getInventory().getCellGroups(cell).isEmpty()) {
        checkAnswer(cell);
      }
    }
  }

  /** Returns the cells with groups in the stored rosters, and throws if the directory lacks one. */
  Set<Integer> checkCellCount() throws IOException {
    Set<Integer> occupiedCells = new ClientList(deployment).listOccupiedCells();
    for (int cell : occupiedCells) {
      if (cell >= deployment.getInventory().getCellCount()) {
        throw new IOException(describeMissingCell("cell=" + cell));
      }
    }
    return occupiedCells;
  }

  private void checkAuthority() throws IOException {
    for (Map.Entry<Integer, Placement> entry : deployment.getInventory().placements().entrySet()) {
      Deployment.readAuthority(
          deployment.getDirectory(),
          deployment
              .getCellBundle(entry.getKey())
              .getShardDescriptor(entry.getValue().shards().get(0)));
    }
  }

  /** Groups are numbered without gaps, so a missing one is in a cell that has not answered. */
  private void checkGroupNumbers() throws IOException {
    Inventory inventory = deployment.getInventory();
    for (int group = inventory.initialGroupCount(); group < inventory.groupCount(); group++) {
      if (!inventory.getCellGroups(inventory.getCell(group)).contains(group)) {
        for (int cell : failureCauses.keySet()) {
          checkAnswer(cell);
        }
        throw new ConfigurationException(describeMissingCell("the cell of group=" + group));
      }
    }
  }

  private String describeMissingCell(String cell) {
    return "directory=%s lacks %s, which was added later; use a newer copy of the directory"
        .formatted(deployment.getDirectory(), cell);
  }
}
