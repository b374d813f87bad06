package io.gridcast.provisioning.bundle;

import static io.gridcast.provisioning.bundle.PlacementDifference.listMembers;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * An administrator's directory, which may be an old copy, after it has asked each of its cells for
 * the placement.
 *
 * @param runningPlacements by cell, as it has sent it. The directory's may be newer.
 * @param failureCauses by cell, for those that did not answer, or did not take a placement
 */
record FetchedPlacements(
    Deployment deployment,
    Map<Integer, Placement> runningPlacements,
    Map<Integer, String> failureCauses) {
  /**
   * Stores the newer placements, and reopens the deployment.
   *
   * @throws ConfigurationException if the directory precedes a new authority key, or lacks a cell
   */
  static FetchedPlacements fetchPlacements(Deployment stored) throws IOException {
    Map<Integer, Placement> runningPlacements = new TreeMap<>();
    Map<Integer, String> failureCauses = new TreeMap<>();
    for (int cell = 0; cell < stored.getInventory().getCellCount(); cell++) {
      try {
        if (stored.getInventory().placements().containsKey(cell)) {
          runningPlacements.put(cell, new CellPlacements(stored, cell).fetchPlacement());
        } else {
          new CellPlacements(stored, cell).fetchFirstPlacement();
        }
      } catch (IOException e) {
        failureCauses.put(cell, String.valueOf(e.getMessage()));
      }
    }
    FetchedPlacements fetched =
        new FetchedPlacements(
                Deployment.open(stored.getDirectory()), runningPlacements, failureCauses)
            .discardConflictingPlacements();
    fetched.checkAuthority();
    fetched.checkGroupNumbers();
    return fetched;
  }

  /** Returns the cells that lack a change of the directory. A move sends its own steps. */
  List<Integer> listUnsentCells() {
    return runningPlacements.keySet().stream()
        .filter(
            cell -> {
              Placement stored = getStoredPlacement(cell);
              Placement running = Objects.requireNonNull(runningPlacements.get(cell));
              return hasUnsentAdditions(cell)
                  || !stored.hosts().equals(running.hosts())
                  || stored.keys().getAuthorityNumber() != running.keys().getAuthorityNumber()
                  || stored.keys().minAuthorityNumber() != running.keys().minAuthorityNumber();
            })
        .toList();
  }

  /** Returns whether the directory gives {@code cell} a group or a substation that it lacks. */
  boolean hasUnsentAdditions(int cell) {
    return !listMembers(Objects.requireNonNull(runningPlacements.get(cell)))
        .containsAll(listMembers(getStoredPlacement(cell)));
  }

  /** See {@link CellPlacements#checkKeysArePublished}. */
  void checkKeysArePublished(int cell) throws IOException {
    Placement running = runningPlacements.get(cell);
    if (running != null) {
      new CellPlacements(deployment, cell).checkKeysArePublished(running);
    }
  }

  /** Returns once all shards of one of {@link #listUnsentCells} have the directory's change. */
  void sendPlacement(int cell) throws IOException {
    CellPlacements placements = new CellPlacements(deployment, cell);
    Placement running = Objects.requireNonNull(runningPlacements.get(cell));
    if (running.hosts().equals(getStoredPlacement(cell).hosts())) {
      placements.sendPlacement();
    } else {
      placements.publishAddresses(running);
    }
  }

  void recordFailure(int cell, IOException failure) {
    failureCauses.put(
        cell,
        "cell=%s lacks the change of an interrupted command: %s"
            .formatted(cell, failure.getMessage()));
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

  /** Drops an unsent placement if another copy has given its additions to another cell. */
  private FetchedPlacements discardConflictingPlacements() throws IOException {
    Set<String> runningMembers = new HashSet<>();
    runningPlacements.values().forEach(placement -> runningMembers.addAll(listMembers(placement)));
    Deployment current = deployment;
    for (Map.Entry<Integer, Placement> running : runningPlacements.entrySet()) {
      Set<String> additions = listMembers(getStoredPlacement(running.getKey()));
      additions.removeAll(listMembers(running.getValue()));
      if (!Collections.disjoint(additions, runningMembers)) {
        deployment.writePlacement(running.getKey(), running.getValue());
        current = Deployment.open(deployment.getDirectory());
      }
    }
    return new FetchedPlacements(current, runningPlacements, failureCauses);
  }

  private Placement getStoredPlacement(int cell) {
    return Objects.requireNonNull(deployment.getInventory().placements().get(cell));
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
