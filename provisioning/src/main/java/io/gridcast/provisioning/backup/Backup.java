package io.gridcast.provisioning.backup;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferPort;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.storage.backup.ShardBackup;
import io.gridcast.wormhole.api.Fork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * A finished backup.
 *
 * @param stateBytes the size of the groups that were backed up
 * @param fetchedBytes what the directory did not hold already
 */
public record Backup(BackupIndex index, long stateBytes, long fetchedBytes) {
  /**
   * Backs {@code groups} up into {@code path}, one shard after the other. An earlier backup there
   * stays whole until all are complete, and keeps its other groups.
   *
   * @param log gets lines of progress, on any thread
   */
  public static Backup writeBackup(
      ClientBundle administrator, Set<Integer> groups, Path path, Consumer<String> log)
      throws IOException {
    groups.forEach(administrator::getGroup); // Refuses an unknown group before any file changes.
    BackupDirectory directory = new BackupDirectory(path);
    DirectoryLock lock = directory.lockForWriting(administrator.groupCount(), log);
    try (lock) {
      BackupIndex earlier = directory.readIndex();
      Set<Integer> remainingGroups = new TreeSet<>(groups);
      List<GroupSnapshot> snapshots = new ArrayList<>();
      long stateBytes = 0;
      long fetchedBytes = 0;
      while (!remainingGroups.isEmpty()) {
        try (AdministratorSession session =
            new AdministratorSession(administrator, remainingGroups, log)) {
          Map<Integer, TransferPort.Reply> replies =
              session.callGroups(group -> new TransferOrder(TransferOrder.Step.END, 0, null));
          checkContinuity(earlier, administrator.groupCount(), replies, path);
          checkKeptSnapshots(earlier, administrator, groups, replies, path);
          for (AdministratorSession.ShardGroups shard : AdministratorSession.listShards(replies)) {
            ShardBackup backup = fetchShard(administrator, session, shard, path);
            checkHistories(backup.listSnapshots(), replies);
            snapshots.addAll(backup.listSnapshots());
            stateBytes += backup.getProgress().totalBytes();
            fetchedBytes += backup.getFetchedBytes();
            shard.groups().forEach(remainingGroups::remove);
          }
        } catch (CompletionException e) {
          // The fetched files would keep the disk full. After any other failure, a repeat resumes
          // from them.
          if (e.getCause() instanceof UncheckedIOException) {
            directory.deleteUnindexedFiles();
          }
          if (!(e.getCause() instanceof GroupMovedException)) {
            throw e;
          }
          log.accept("a group has moved; continuing with the new placement");
        }
      }
      if (!administrator.groups().get(0).credential().canAdminister()) {
        log.accept("a read-only key signs no backup, so keep the digest for `restore --digest`");
      } else if (!directory.signIndex(earlier, snapshots, administrator)) {
        log.accept(
            "warning: the other groups of backup=%s have no valid signature, so its restore needs --digest"
                .formatted(path));
      }
      BackupIndex index = earlier.withSnapshots(snapshots);
      directory.commitIndex(index, snapshots);
      return new Backup(index, stateBytes, fetchedBytes);
    }
  }

  private static ShardBackup fetchShard(
      ClientBundle administrator,
      AdministratorSession session,
      AdministratorSession.ShardGroups shard,
      Path path)
      throws IOException {
    List<GroupDescriptor> descriptors =
        shard.groups().stream().map(group -> administrator.getGroup(group).descriptor()).toList();
    return session.runTransfer(
        shard,
        FileSystemDisk.openWritable(path),
        connection ->
            new ShardBackup(
                connection, session, descriptors, session::createTransferId, BootClock.getNanos()));
  }

  private static void checkHistories(
      List<GroupSnapshot> snapshots, Map<Integer, TransferPort.Reply> replies) throws IOException {
    for (GroupSnapshot snapshot : snapshots) {
      if (!snapshot
          .historyId()
          .equals(Objects.requireNonNull(replies.get(snapshot.group())).historyId())) {
        throw new IOException(
            "group=" + snapshot.group() + " began another history during the backup");
      }
    }
  }

  /**
   * A restore knows an added group's cell only by its history. So the snapshots that a partial
   * backup keeps must not give one cell two unrelated histories, as a forced start would.
   */
  static void checkKeptSnapshots(
      BackupIndex earlier,
      ClientBundle administrator,
      Set<Integer> groups,
      Map<Integer, TransferPort.Reply> replies,
      Path path)
      throws IOException {
    for (GroupSnapshot kept : earlier.snapshots()) {
      if (groups.contains(kept.group()) || kept.group() >= administrator.groups().size()) {
        continue;
      }
      for (Map.Entry<Integer, TransferPort.Reply> entry : replies.entrySet()) {
        List<GroupAccess> pair =
            List.of(administrator.getGroup(kept.group()), administrator.getGroup(entry.getKey()));
        TransferPort.Reply reply = entry.getValue();
        if (Math.max(kept.group(), entry.getKey()) >= administrator.groupCount()
            && !reply.historyId().equals(kept.historyId())
            && LostCells.countCells(pair) == 1
            && reply.origin().earlierHistories().stream()
                .noneMatch(history -> history.historyId().equals(kept.historyId()))) {
          throw new IOException(
              "backup=%s holds group=%s from history=%s, which its cell has left; use another path"
                  .formatted(path, kept.group(), kept.historyId()));
        }
      }
    }
  }

  /** After a disaster, a scheduled backup of the new, empty groups must not replace the data. */
  static void checkContinuity(
      BackupIndex earlier, int groupCount, Map<Integer, TransferPort.Reply> replies, Path path)
      throws IOException {
    if (earlier.groupCount() != groupCount) {
      throw new IOException(
          "backup=%s is of a deployment with groupCount=%s; use another path"
              .formatted(path, earlier.groupCount()));
    }
    for (GroupSnapshot snapshot : earlier.snapshots()) {
      TransferPort.Reply reply = replies.get(snapshot.group());
      if (reply == null) {
        continue;
      }
      if (!reply.historyId().equals(snapshot.historyId())
          && reply.origin().earlierHistories().stream()
              .noneMatch(
                  history ->
                      history.historyId().equals(snapshot.historyId())
                          && history.end().lastIndex() >= snapshot.lastIndex())) {
        throw new IOException(
            "backup=%s holds data of history=%s that group=%s lacks; restore it, or use another path"
                .formatted(path, snapshot.historyId(), snapshot.group()));
      }
      for (Fork fork : reply.forks()) {
        if (fork.lastIndex() < snapshot.lastIndex() && !snapshot.forks().contains(fork)) {
          throw new IOException(
              "backup=%s holds entries up to index=%s, but group=%s has withdrawn those after index=%s; restore it, or use another path"
                  .formatted(path, snapshot.lastIndex(), snapshot.group(), fork.lastIndex()));
        }
      }
      // Indexes of different branches are not comparable.
      Optional<Fork> branch =
          snapshot.forks().stream()
              .filter(fork -> fork.lastIndex() < snapshot.lastIndex())
              .reduce((first, second) -> second);
      if (branch.isPresent() && !reply.forks().contains(branch.get())) {
        throw new IOException(
            "backup=%s holds entries after index=%s of a branch that group=%s lacks; restore it, or use another path"
                .formatted(path, branch.get().lastIndex(), snapshot.group()));
      }
    }
  }
}
