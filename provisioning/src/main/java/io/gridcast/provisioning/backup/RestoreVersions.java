package io.gridcast.provisioning.backup;

import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.replica.execution.snapshot.SnapshotRows;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Decides with which application a backup's groups may be restored: their own, or one to which a
 * rollout was taking them. No group loses or gains an extension otherwise, or goes back to an older
 * version.
 */
final class RestoreVersions {
  /** Reads the rows of the backup's snapshots. */
  interface RowReader {
    <T> T readRows(GroupSnapshot snapshot, Function<SnapshotValidator.Rows, T> reader)
        throws IOException;
  }

  private final List<GroupSnapshot> snapshots;
  private final RowReader rowReader;
  private final Map<Integer, Long> activationMicrosByGroup = new HashMap<>();

  RestoreVersions(List<GroupSnapshot> snapshots, RowReader rowReader) {
    this.snapshots = snapshots;
    this.rowReader = rowReader;
  }

  /** Returns whether a group that has {@code target} may run the state of {@code snapshot}. */
  boolean canRestore(GroupSnapshot snapshot, StateSummary target) throws IOException {
    StateSummary offered = snapshot.summary();
    if (offered.application().equals(target.application())) {
      return true;
    } else if (offered.isGridApplication() != target.isGridApplication()) {
      return false;
    } else if (!offered.isGridApplication()) {
      return isNewestVersion(target);
    } else if (!offered.application().equals(StateSummary.GRID_APPLICATION)) {
      return !target.application().equals(StateSummary.GRID_APPLICATION) && isNewestVersion(target);
    }
    // Release 0.4.0 recorded no extension, so only its rows can show one.
    return target.hasKnownExtension()
        || !rowReader.readRows(snapshot, RestoreVersions::hasExtensionRow);
  }

  /**
   * Returns whether a group of the backup ran {@code target}, and none activated a version later.
   */
  private boolean isNewestVersion(StateSummary target) throws IOException {
    List<GroupSnapshot> matching =
        snapshots.stream()
            .filter(snapshot -> snapshot.summary().application().equals(target.application()))
            .toList();
    return !matching.isEmpty()
        && readLastActivationMicros(matching) == readLastActivationMicros(snapshots);
  }

  private long readLastActivationMicros(List<GroupSnapshot> candidates) throws IOException {
    long lastMicros = 0;
    for (GroupSnapshot snapshot : candidates) {
      Long micros = activationMicrosByGroup.get(snapshot.group());
      if (micros == null) {
        micros = rowReader.readRows(snapshot, SnapshotRows::readActivationMicros);
        activationMicrosByGroup.put(snapshot.group(), micros);
      }
      lastMicros = Math.max(lastMicros, micros);
    }
    return lastMicros;
  }

  private static boolean hasExtensionRow(SnapshotValidator.Rows rows) {
    return SnapshotRows.hasApplicationRow(
        rows,
        ExtendedGridStateMachine.getExtensionStartKey(),
        ExtendedGridStateMachine.getExtensionEndKey());
  }
}
