package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.TransferStatus;
import io.gridcast.storage.TransferGrant;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One group's open exports and its staged manifest. The transfer thread owns it. */
public final class GroupTransfers {
  private final ManagedCatalog files;
  private final Map<Long, ManifestHistory.RetainedCheckpoint> exports = new HashMap<>();
  private final Set<Digest> exportedFiles = new HashSet<>();
  private List<TransferGrant> grants = List.of();
  private @Nullable StagedManifest staged;

  /** Its files stay until the list of {@code staged} shows which of them are still needed. */
  private @Nullable StagedManifest replaced;

  GroupTransfers(ManagedCatalog files) {
    this.files = files;
  }

  public boolean hasGrant(VerificationKey key) {
    return grants.stream().anyMatch(grant -> grant.key().equals(key));
  }

  /** Returns the state of those transfers of {@code key} that have something to report. */
  public List<TransferStatus> listStatuses(int group, VerificationKey key) {
    List<TransferStatus> statuses = new ArrayList<>();
    for (TransferGrant grant : grants) {
      ManifestHistory.RetainedCheckpoint export = exports.get(grant.checkpointIndex());
      if (!grant.key().equals(key)) {
        continue;
      }
      if (export != null) {
        long lastIndex = grant.checkpointIndex() + grant.indexOffset();
        statuses.add(
            new TransferStatus(
                group, grant.transferId(), export.checkpoint().root(), lastIndex, 0));
      } else if (staged != null) {
        statuses.add(
            new TransferStatus(
                group, grant.transferId(), staged.getRoot(), 0, staged.getRemainingBytes()));
      }
    }
    return statuses;
  }

  void setGrants(List<TransferGrant> newGrants, ManifestHistory history) {
    grants = newGrants;
    List<Long> indexes = grants.stream().map(TransferGrant::checkpointIndex).toList();
    exports.keySet().retainAll(indexes);
    indexes.forEach(index -> exports.computeIfAbsent(index, history::findSyncedCheckpoint));
    exportedFiles.clear();
    for (ManifestHistory.RetainedCheckpoint export : exports.values()) {
      exportedFiles.add(export.checkpoint().root());
      exportedFiles.addAll(export.manifest().listFiles());
    }
  }

  void setStagedManifest(@Nullable StagedManifest manifest) {
    replaced = staged != null && staged.findManifest() != null ? staged : replaced;
    staged = manifest;
  }

  boolean isStaged(Digest file) {
    return staged != null && staged.hasFile(file);
  }

  boolean retainsFile(Digest file) {
    return isStaged(file)
        || exportedFiles.contains(file)
        || (staged != null
            && staged.findManifest() == null
            && replaced != null
            && replaced.hasFile(file));
  }

  Set<Digest> updateMissingFiles() {
    return staged == null ? Set.of() : staged.updateMissingFiles(files.getCatalog());
  }

  /** Returns the staged manifest if all of its files are synced. */
  @Nullable Manifest findCompleteManifest() {
    return staged != null && staged.getRemainingBytes() == 0 ? staged.findManifest() : null;
  }
}
