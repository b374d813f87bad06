package io.gridcast.provisioning.backup;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.provisioning.bundle.RosterMarkers;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.execution.snapshot.SnapshotRows;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.storage.backup.ShardRestore;
import io.gridcast.storage.lsm.OfflineCheckpoint;
import io.gridcast.wormhole.api.HistoryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Loads a backup into the empty groups of a running deployment. */
public final class Restore {
  private final Path path;
  private final BackupDirectory directory;
  private final BackupIndex index;
  private final Map<Integer, GroupSnapshot> snapshots = new TreeMap<>();
  private boolean isExtensionConfirmed;

  /** Reads the index of the backup at {@code path}, which may be read-only. */
  public Restore(Path path) throws IOException {
    this.path = path;
    directory = new BackupDirectory(path);
    index = directory.readIndex();
    index.snapshots().forEach(snapshot -> snapshots.put(snapshot.group(), snapshot));
    if (snapshots.isEmpty()) {
      throw new IOException("backup=" + path + " was never completed");
    }
  }

  /** Limits the restore to {@code groups}, unless that is empty, and returns how many it covers. */
  public int selectGroups(List<Integer> groups) throws IOException {
    if (!snapshots.keySet().containsAll(groups)) {
      throw new IOException("backup=" + path + " lacks some of groups=" + groups);
    } else if (!groups.isEmpty()) {
      snapshots.keySet().retainAll(groups);
    }
    return snapshots.size();
  }

  /**
   * Ends the commands' demand for cells that the deployment lacks, if the restored groups come from
   * all cells of the backup. After a restore from fewer, another cell may still run.
   *
   * @param inventory null if {@code administrator} is a copied bundle
   */
  public void retireLostCells(ClientBundle administrator, @Nullable Inventory inventory)
      throws IOException {
    GroupSnapshot newest =
        Collections.max(
            snapshots.values(), Comparator.comparingLong(GroupSnapshot::timestampMicros));
    if (LostCells.countSourceCells(snapshots.values(), administrator) == 1
        || !hasSameAuthority(newest, administrator)) { // New keys void markers.
      return;
    }
    List<RosterEntry> roster;
    List<HistoryId> endedHistories;
    try (OfflineCheckpoint files = directory.openFiles(newest)) {
      roster = SnapshotRows.listRoster(files::forEachRow);
      endedHistories = SnapshotRows.listEarlierHistories(files::forEachRow);
    }
    // A partial backup keeps the snapshots from before a restore, which prove no further cell.
    List<GroupSnapshot> current =
        snapshots.values().stream()
            .filter(
                snapshot ->
                    snapshot.group() < administrator.groupCount()
                        || snapshot.historyId().equals(newest.historyId())
                        || !endedHistories.contains(snapshot.historyId()))
            .toList();
    if (RosterMarkers.listOccupiedCells(roster).size()
        <= LostCells.countSourceCells(current, administrator)) {
      LostCells.retireCells(roster, administrator, inventory);
    }
  }

  private static boolean hasSameAuthority(GroupSnapshot snapshot, ClientBundle administrator) {
    return snapshot
        .authorityKey()
        .equals(administrator.getGroup(snapshot.group()).descriptor().authorityKey());
  }

  public BackupIndex getIndex() {
    return index;
  }

  /** Throws unless an administrator of the deployment of {@code administrator} wrote the backup. */
  public void checkSignature(ClientBundle administrator) throws IOException {
    if (!directory.hasValidSignature(index, administrator)) {
      throw new IOException(
          ("backup=%s may be forged: it has no signature of this deployment's present keys; pass"
                  + " the --digest that `backup` printed, or --accept-unverified if that is lost")
              .formatted(path));
    }
  }

  /** Takes the operator's word that the groups run the extension of a backup that names none. */
  public void confirmExtension() {
    isExtensionConfirmed = true;
  }

  /**
   * Restores the groups that have not adopted this backup yet, and returns their number. It sends
   * no file before every group has accepted its snapshot, and every file has been verified.
   *
   * @param changesApplication whether the groups may run another version or extension than the
   *     backup needs
   * @param log gets lines of progress, on any thread
   */
  public int restoreGroups(
      ClientBundle administrator, boolean changesApplication, Consumer<String> log)
      throws IOException {
    if (index.groupCount() != administrator.groupCount()) {
      throw new IOException(
          "the backup has groupCount=%s and the deployment %s, so substations would be in other groups than their data"
              .formatted(index.groupCount(), administrator.groupCount()));
    }
    int missingCount = Collections.max(snapshots.keySet()) + 1 - administrator.groups().size();
    if (missingCount > 0) {
      throw new IOException(
          "the backup has groups that the deployment lacks; run `gridcast group add --count "
              + missingCount
              + "`");
    }
    try (AdministratorSession session =
        new AdministratorSession(administrator, snapshots.keySet(), log)) {
      // A group accepts only its own version, and knows nothing of the backup's other groups.
      session
          .callGroups(group -> new TransferOrder(TransferOrder.Step.END, 0, null))
          .forEach((group, reply) -> relabelSnapshot(group, reply.result().summary()));
      Map<Integer, TransferPort.Reply> replies =
          session.callGroups(
              group -> new TransferOrder(TransferOrder.Step.CHECK, 0, getSnapshot(group)));
      replies.values().removeIf(reply -> reply.result().isAdopted());
      checkVersions(replies, changesApplication, log);
      List<AdministratorSession.ShardGroups> shards = AdministratorSession.listShards(replies);
      RestoredSubstations substations =
          new RestoredSubstations(
              index.groupCount(),
              replies.values().stream().map(TransferPort.Reply::placement).toList());
      // Only one shard's files are open at a time. Opening the first one's verifies them.
      for (AdministratorSession.ShardGroups shard : shards.stream().skip(1).toList()) {
        log.accept("shard=" + shard.shard() + ": verifying the backup");
        for (int group : shard.groups()) {
          try (OfflineCheckpoint files = openCheckedFiles(group, administrator)) {
            substations.addSnapshot(group, files::forEachRow);
          }
        }
      }
      for (AdministratorSession.ShardGroups shard : shards) {
        log.accept("shard=" + shard.shard() + ": reading the backup");
        restoreShard(session, shard, administrator, substations);
      }
      return replies.size();
    }
  }

  /** Keeps the label where one of the two is the grid application, so that the group refuses. */
  private void relabelSnapshot(int group, StateSummary target) {
    GroupSnapshot snapshot = getSnapshot(group);
    if (snapshot.summary().isGridApplication() == target.isGridApplication()) {
      snapshots.put(group, snapshot.withApplication(target.application()));
    }
  }

  private void checkVersions(
      Map<Integer, TransferPort.Reply> replies, boolean changesApplication, Consumer<String> log)
      throws IOException {
    RestoreVersions versions = new RestoreVersions(index.snapshots(), this::readRows);
    List<String> changes = new ArrayList<>();
    for (GroupSnapshot snapshot : index.snapshots()) {
      TransferPort.Reply reply = replies.get(snapshot.group());
      if (reply == null) {
        continue;
      }
      StateSummary target = reply.result().summary();
      String change =
          "group=%s: the backup is of application=%s, but the group runs %s"
              .formatted(
                  snapshot.group(),
                  snapshot.summary().formatApplication(),
                  target.formatApplication());
      if (!changesApplication && !versions.canRestore(snapshot, target)) {
        throw new IOException(
            "nothing was changed, because of "
                + change
                + (snapshot.summary().application().equals(StateSummary.GRID_APPLICATION)
                    ? ", without the extension whose rows the backup has"
                    : "")
                + "; roll out the application or extension that was pinned at the time of the"
                + " backup, or pass --change-application to replace it");
      } else if (!changesApplication
          && !isExtensionConfirmed
          && snapshot.summary().application().equals(StateSummary.GRID_APPLICATION)) {
        throw new IOException(
            "nothing was changed, because of "
                + change
                + "; release 0.4.0 did not record extensions, so check that the groups run the one"
                + " of the backup's time, or none if it had none, and pass --same-extension");
      } else if (!snapshot.summary().application().equals(target.application())) {
        changes.add(change);
      }
    }
    changes.forEach(log);
  }

  private <T> T readRows(GroupSnapshot snapshot, Function<SnapshotValidator.Rows, T> reader)
      throws IOException {
    try (OfflineCheckpoint files = directory.openFiles(snapshot)) {
      return reader.apply(files::forEachRow);
    }
  }

  /** Refuses a snapshot whose roster would revoke {@code administrator} at the adoption. */
  OfflineCheckpoint openCheckedFiles(int group, ClientBundle administrator) throws IOException {
    GroupSnapshot snapshot = getSnapshot(group);
    GroupAccess access = administrator.getGroup(group);
    OfflineCheckpoint files = directory.openFiles(snapshot);
    if (hasSameAuthority(snapshot, administrator)
        && SnapshotRows.readGeneration(files::forEachRow, administrator.getClient())
            > access.credential().generation()) {
      files.close();
      throw new IOException(
          ("group=%s of the backup has revoked this administrator's bundle, which precedes `gridcast key"
                  + " rotate --authority`; install the hosts from a newer directory, or from a new `gridcast init`")
              .formatted(group));
    }
    return files;
  }

  private void restoreShard(
      AdministratorSession session,
      AdministratorSession.ShardGroups shard,
      ClientBundle administrator,
      RestoredSubstations substations)
      throws IOException {
    List<ShardRestore.Source> sources = new ArrayList<>();
    try {
      for (int group : shard.groups()) {
        OfflineCheckpoint files = openCheckedFiles(group, administrator);
        sources.add(new ShardRestore.Source(getSnapshot(group), files));
        substations.addSnapshot(group, files::forEachRow);
      }
      substations.checkGroups();
      session.runTransfer(
          shard,
          FileSystemDisk.openReadOnly(path),
          connection ->
              new ShardRestore(
                  connection, session, sources, session.createTransferId(), BootClock.getNanos()));
    } finally {
      sources.forEach(source -> source.files().close());
    }
  }

  private GroupSnapshot getSnapshot(int group) {
    return Objects.requireNonNull(snapshots.get(group));
  }
}
