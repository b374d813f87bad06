package io.gridcast.provisioning.backup;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.provisioning.bundle.RosterMarkers;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.HistoryId;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Withdraws the markers of cells whose groups a restore has brought into other cells. */
final class LostCells {
  private LostCells() {}

  /**
   * Returns how many cells {@code snapshots} of this deployment were in. Initial groups keep their
   * cells, whose histories may have changed between partial backups, or be equal since release
   * 0.1.0. Each other cell is known only by its history.
   */
  static int countSourceCells(Collection<GroupSnapshot> snapshots, ClientBundle administrator) {
    Set<Object> initialCells = new HashSet<>();
    Set<HistoryId> initialHistories = new HashSet<>();
    Set<HistoryId> histories = new HashSet<>();
    for (GroupSnapshot snapshot : snapshots) {
      histories.add(snapshot.historyId());
      if (snapshot.group() < administrator.groupCount()) {
        initialCells.add(administrator.getGroup(snapshot.group()).descriptor().wormholeKeys());
        initialHistories.add(snapshot.historyId());
      }
    }
    histories.removeAll(initialHistories);
    return initialCells.size() + histories.size();
  }

  /**
   * Sends all groups the entries that follow the lost cells' markers in {@code backupRoster}, so a
   * late repeat withdraws no marker that {@code group add} has raised again.
   *
   * @param inventory null for a copied bundle, which numbers only the cells with initial groups
   */
  static void retireCells(
      List<RosterEntry> backupRoster, ClientBundle administrator, @Nullable Inventory inventory)
      throws IOException {
    long cellCount = countCells(administrator.groups());
    IntPredicate hasGroups = cell -> cell < cellCount;
    if (inventory != null) {
      hasGroups =
          cell -> cell < inventory.getCellCount() && !inventory.getCellGroups(cell).isEmpty();
    } else if (RosterMarkers.listOccupiedCells(backupRoster).size() <= cellCount) {
      return;
    } else if (cellCount
        > countCells(
            administrator.groups().stream()
                .filter(access -> access.getGroup() < administrator.groupCount())
                .toList())) {
      throw new IOException(
          "the groups are restored, but a copied bundle does not tell which added cells are lost;"
              + " repeat the command in the administrator's directory");
    }
    List<RosterEntry> markers = RosterMarkers.listCellRetirements(backupRoster, hasGroups);
    if (!markers.isEmpty()) {
      sendMarkers(markers, administrator);
    }
  }

  /** The initial wormhole keys identify a cell. */
  static long countCells(List<GroupAccess> groups) {
    return groups.stream().map(access -> access.descriptor().wormholeKeys()).distinct().count();
  }

  private static void sendMarkers(List<RosterEntry> markers, ClientBundle administrator)
      throws IOException {
    SendOptions options = SendOptions.DEFAULT.withExpiry(SendOptions.DEFAULT.timeout());
    try (ClientRuntime runtime = ClientRuntime.start()) {
      administrator.groups().stream()
          .map(access -> runtime.connect(administrator, access.getGroup()))
          .map(client -> client.updateRoster(markers, options))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw new IOException(
          "the groups are restored, but one still lists a lost cell; repeat the command: "
              + e.getMessage(),
          e);
    }
  }
}
