package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.api.Checkpoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedLogTest {
  @TempDir Path directory;
  private final List<ReleasedHost> hosts = new ArrayList<>();
  private HostBundle bundle;
  private ReleasedImage image;

  @Test
  void readsTheSameLogAfterTheReleaseHasWrittenASnapshot() throws Exception {
    openCell(ReleaseFixture.V0_1_0);
    try (ReleasedLogReader reader = new ReleasedLogReader(image, bundle.getCellId())) {
      List<ReleasedHost> copies = Collections.nCopies(7, hosts.get(0));
      ReleasedLog expected = reader.readLatestLog(copies);
      ReleasedObject state = reader.createState();
      List<ReleasedObject> records =
          reader.recoverStore(hosts.get(0), state).getField("records").listElements();
      List<ReleasedObject> coveredRecords = records.subList(0, records.size() - 3);
      reader.applyRecords(coveredRecords, state);
      ReleasedObject snapshot =
          reader
              .loadClass("log.Snapshot")
              .callMethod(
                  "capture",
                  coveredRecords.get(coveredRecords.size() - 1).callMethod("getPosition"),
                  reader.createApplication(state));
      Files.write(
          bundle.getWormholeDataDirectory().resolve("snapshot"),
          (byte[]) snapshot.getField("bytes").value());

      assertThat(reader.readLatestLog(copies)).usingRecursiveComparison().isEqualTo(expected);
    }
  }

  @Test
  void fixtureHasBatchesAfterEachGroupsCheckpoint() throws Exception {
    openCell(ReleaseFixture.V0_2_0);
    try (ReleasedLogReader reader = new ReleasedLogReader(image, bundle.getCellId())) {
      assertThat(reader.readLatestLog(hosts).groups())
          .hasSize(2)
          .allSatisfy(
              group -> assertThat(group.entries()).anyMatch(entry -> entry.batch() != null));
    }
  }

  /** The root covers every result, and the points at which the release took its checkpoints. */
  @Test
  void replayReachesTheRootThatTheReleaseCommitted() throws Exception {
    openCell(ReleaseFixture.V0_2_0);
    ReleasedLog.Group group;
    Checkpoint expected;
    try (ReleasedLogReader reader = new ReleasedLogReader(image, bundle.getCellId())) {
      expected = reader.readLatestLog(hosts).groups().get(1).checkpoint();
      ReleasedObject state = reader.createState();
      Iterator<ReleasedObject> records =
          reader.recoverStore(hosts.get(0), state).getField("records").listElements().iterator();
      ReleasedObject groupState = state.getField("groups").listElements().get(1);
      ReleasedObject record;
      do {
        record = records.next();
        reader.applyRecords(List.of(record.getField("record")), state);
      } while ((long) groupState.callMethod("getNextIndex").value() <= expected.index());
      group =
          ReleasedLog.extractLog(Release.V0_2_0, state, record.getField("position"))
              .groups()
              .get(1);
    }
    assertThat(group.checkpoint().index()).isLessThan(expected.index());
    Digest version = group.applications().get(0);
    List<Digest> roots = new ArrayList<>();

    try (OfflineState state =
        new OfflineState(
            Files.createDirectory(directory.resolve("replay")),
            hosts.get(0).listReplicaFiles(1, "state.dat"))) {
      Replay.applyEntries(
          bundle.inventory().isolation(),
          List.of(),
          new ReleasedApplications.GroupCode(image, version, version),
          group,
          ReleasedBatches.readBatches(group, hosts),
          state.restoreRoot(group.checkpoint().root()),
          () -> roots.add(state.flushWrites()));
    }

    assertThat(roots).containsExactly(expected.root());
  }

  /** The release keeps the entry, and its wormhole replaces the version on delivery. */
  @Test
  void activationThatAReplayReplacedHasTheCorrectedVersion() throws Exception {
    openCell(ReleaseFixture.V0_2_0);
    try (ReleasedLogReader reader = new ReleasedLogReader(image, bundle.getCellId())) {
      ReleasedObject state = reader.createState();
      ReleasedObject store = reader.recoverStore(hosts.get(0), state);
      reader.applyRecords(
          store.getField("records").listElements().stream()
              .map(element -> element.getField("record"))
              .toList(),
          state);
      ReleasedObject group = state.getField("groups").listElements().get(0);
      Digest correctedVersion = new Digest(3, 0, 0, 0);
      state.callMethod("activateApplication", group);
      state.callMethod(
          "replayGroup",
          group,
          reader.loadClass("api.Digest").decodeValue(correctedVersion.encode()));

      List<ReleasedLog.Entry> entries =
          ReleasedLog.extractLog(Release.V0_2_0, state, store.callMethod("getLast"))
              .groups()
              .get(0)
              .entries();

      assertThat(entries)
          .map(entry -> reader.loadClass("api.WormholeNotice").decodeValue(entry.encoding()))
          .filteredOn(entry -> entry.getType().getSimpleName().equals("ApplicationActivated"))
          .map(entry -> entry.getField("version").value().toString())
          .containsExactly(correctedVersion.toString());
    }
  }

  private void openCell(ReleaseFixture fixture) throws Exception {
    for (HostBundle host :
        Deployment.open(fixture.unpackInto(directory).resolve("grid")).getHostBundles()) {
      hosts.add(new ReleasedHost(fixture.getRelease(), host.getStateDirectory(), host.getSlot()));
    }
    bundle = HostBundle.open(directory.resolve("grid/hosts/host-0"));
    image = new ReleasedImage(fixture.getRelease(), bundle.getImageStore(), bundle.image());
  }
}
