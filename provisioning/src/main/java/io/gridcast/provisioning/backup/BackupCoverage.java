package io.gridcast.provisioning.backup;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterPage;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.provisioning.bundle.RosterMarkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;

/** Compares an administrator's bundle, which may be an old copy, with the running deployment. */
public final class BackupCoverage {
  private BackupCoverage() {}

  /** Describes the groups for which {@code administrator} has no credential, if there are any. */
  public static Optional<String> findMissingGroups(ClientBundle administrator) throws IOException {
    List<Integer> groups = administrator.groups().stream().map(GroupAccess::getGroup).toList();
    Set<Integer> missingGroups = new TreeSet<>();
    List<Placement> placements = new ArrayList<>();
    Map<Integer, TransferPort.Reply> replies;
    try (AdministratorSession session =
        new AdministratorSession(administrator, groups, line -> {})) {
      replies = session.callGroups(group -> RosterMarkers.createCellQuery());
    }
    for (TransferPort.Reply reply : replies.values()) {
      placements.add(reply.placement());
      reply.placement().shards().forEach(shard -> missingGroups.addAll(shard.groups()));
    }
    groups.forEach(missingGroups::remove);
    if (!missingGroups.isEmpty()) {
      return Optional.of("groups=" + missingGroups);
    }
    // The initial wormhole keys identify a cell.
    long knownCellCount =
        administrator.groups().stream()
            .map(access -> access.descriptor().wormholeKeys())
            .distinct()
            .count();
    int servingGroup = RosterMarkers.selectServingGroup(groups, placements);
    RosterPage page = Objects.requireNonNull(replies.get(servingGroup)).result().roster();
    List<RosterEntry> markers =
        page != null && RosterMarkers.hasAllCellMarkers(page)
            ? page.entries()
            : fetchRoster(administrator, servingGroup);
    long missingCellCount = RosterMarkers.listOccupiedCells(markers).size() - knownCellCount;
    return missingCellCount > 0
        ? Optional.of("the groups of cellCount=" + missingCellCount + " added cells")
        : Optional.empty();
  }

  private static List<RosterEntry> fetchRoster(ClientBundle administrator, int group)
      throws IOException {
    try (ClientRuntime runtime = ClientRuntime.start()) {
      return runtime.connect(administrator, group).listRosterEntries(SendOptions.DEFAULT).join();
    } catch (CompletionException e) {
      throw new IOException("group=" + group + " did not send its roster: " + e.getMessage(), e);
    }
  }
}
