package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RestoreVersionsTest implements RestoreVersions.RowReader, ApplyListener {
  private static final Digest RELEASED_GRID = StateSummary.GRID_APPLICATION;
  private static final Digest GRID = StateSummary.PLAIN_GRID_APPLICATION;
  private static final Digest OLD_VERSION = Digest.compute(new byte[] {1});
  private static final Digest NEW_VERSION = Digest.compute(new byte[] {2});
  private static final Digest OLD_EXTENSION = StateSummary.identifyExtension(OLD_VERSION);
  private static final Digest NEW_EXTENSION = StateSummary.identifyExtension(NEW_VERSION);
  private static final List<Digest> APPLICATIONS =
      List.of(RELEASED_GRID, GRID, OLD_EXTENSION, NEW_EXTENSION, OLD_VERSION, NEW_VERSION);

  private final List<GroupSnapshot> snapshots = new ArrayList<>();
  private final List<MemoryStateStore> stores = new ArrayList<>();

  @Test
  void backupWithAnExtensionNeedsThatExtension() throws IOException {
    addGroup(NEW_EXTENSION, 0);
    assertThat(listAcceptedApplications()).containsExactly(NEW_EXTENSION);
  }

  @Test
  void backupDuringARolloutNeedsTheNewerVersion() throws IOException {
    addGroup(OLD_VERSION, 1000);
    addGroup(NEW_VERSION, 2000);
    assertThat(listAcceptedApplications()).containsExactly(NEW_VERSION);
  }

  @Test
  void backupDuringARolloutNeedsTheNewerExtension() throws IOException {
    addGroup(NEW_EXTENSION, 2000);
    addGroup(OLD_EXTENSION, 0);
    assertThat(listAcceptedApplications()).containsExactly(NEW_EXTENSION);
  }

  @Test
  void backupDuringTheRemovalOfAnExtensionNeedsTheVersionWithoutIt() throws IOException {
    addGroup(OLD_EXTENSION, 1000);
    addGroup(GRID, 2000);
    assertThat(listAcceptedApplications()).containsExactly(GRID);
  }

  @Test
  void backupDuringTheAdditionOfAnExtensionNeedsIt() throws IOException {
    addGroup(GRID, 0);
    addGroup(NEW_EXTENSION, 2000);
    assertThat(listAcceptedApplications()).containsExactly(NEW_EXTENSION);
  }

  @Test
  void backupWithoutAnExtensionTakesNone() throws IOException {
    addGroup(GRID, 2000);
    assertThat(listAcceptedApplications()).containsExactly(GRID);
  }

  @Test
  void releasedBackupDuringARolloutTakesEitherVersion() throws IOException {
    addGroup(OLD_VERSION, 0);
    addGroup(NEW_VERSION, 0);
    assertThat(listAcceptedApplications()).containsExactly(OLD_VERSION, NEW_VERSION);
  }

  @Test
  void releasedBackupNeedsAnExtensionIfItHasTheRowsOfOne() throws IOException {
    addGroup(RELEASED_GRID, 0);
    assertThat(listAcceptedApplications())
        .containsExactly(RELEASED_GRID, GRID, OLD_EXTENSION, NEW_EXTENSION);

    byte applicationSection = 5;
    byte table = ExtendedGridStateMachine.getExtensionStartKey()[0];
    stores.get(0).put(new byte[] {applicationSection, table, 'a'}, new byte[1]);
    assertThat(listAcceptedApplications())
        .containsExactly(RELEASED_GRID, OLD_EXTENSION, NEW_EXTENSION);
  }

  @Override
  public <T> T readRows(GroupSnapshot snapshot, Function<SnapshotValidator.Rows, T> reader) {
    return reader.apply(
        (fromKey, toKey, action) ->
            stores
                .get(snapshot.group())
                .scan(fromKey, toKey, Integer.MAX_VALUE)
                .forEach(row -> action.accept(row.getKey(), row.getValue())));
  }

  @Override
  public void onReply(SignedRequest request, byte[] reply) {}

  @Override
  public void onStreamChanged(StreamKey stream) {}

  @Override
  public void onWorkCharged(ClientId sender, long workNanos) {}

  /** {@code activationMicros} is 0 for a group that has had no activation. */
  private void addGroup(Digest application, long activationMicros) {
    int group = snapshots.size();
    stores.add(new MemoryStateStore());
    if (activationMicros > 0) {
      new Executor(stores.get(group), new GridStateMachine(), group)
          .applyEntry(
              new LogEntry.ApplicationActivated(1, activationMicros, application), List.of(), this);
    }
    snapshots.add(
        new GroupSnapshot(
            group,
            Digest.ZERO,
            1,
            3000,
            new HistoryId(1),
            List.of(),
            VerificationKey.NONE,
            createSummary(application)));
  }

  private List<Digest> listAcceptedApplications() throws IOException {
    RestoreVersions versions = new RestoreVersions(snapshots, this);
    List<Digest> accepted = new ArrayList<>(APPLICATIONS);
    for (Digest application : APPLICATIONS) {
      for (GroupSnapshot snapshot : snapshots) {
        if (!versions.canRestore(snapshot, createSummary(application))) {
          accepted.remove(application);
        }
      }
    }
    return accepted;
  }

  private static StateSummary createSummary(Digest application) {
    return new StateSummary(Limits.STATE_VERSION, application, 0);
  }
}
