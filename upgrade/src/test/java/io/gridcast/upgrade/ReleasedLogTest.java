package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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

  @ParameterizedTest
  @EnumSource(names = {"V0_2_0", "V0_3_0"})
  void fixtureHasBatchesAfterEachGroupsCheckpoint(ReleaseFixture fixture) throws Exception {
    assertThat(openCell(fixture).readLog().groups())
        .hasSize(2)
        .allMatch(group -> group.tail().hasBatch());
  }

  /** The root covers every result, and the points at which the release took its checkpoints. */
  @ParameterizedTest
  @CsvSource({"V0_1_0, 0", "V0_2_0, 1", "V0_3_0, 1"})
  void replayReachesTheRootThatTheReleaseCommitted(ReleaseFixture fixture, int groupId)
      throws Exception {
    ReleasedCell cell = openCell(fixture);
    ReleasedLog.Group group =
        cell.readLog().groups().stream()
            .filter(other -> other.id() == groupId)
            .findAny()
            .orElseThrow();
    ReleasedLog.Range range = Objects.requireNonNull(group.extendedTail());

    try (ReleasedNodes nodes = cell.openNodes(groupId)) {
      Replay.Result result =
          cell.createReplay(groupId, ReleasedCell.createJvm())
              .applyEntries(range, ReleasedBatches.findBatches(groupId, range, hosts), nodes);

      assertThat(result.checkpoints()).containsExactly(group.tail().start());
    }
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
              .tail()
              .entries();

      assertThat(entries)
          .map(entry -> reader.loadClass("api.WormholeNotice").decodeValue(entry.encoding()))
          .filteredOn(entry -> entry.getType().getSimpleName().equals("ApplicationActivated"))
          .map(entry -> entry.getField("version").value().toString())
          .containsExactly(correctedVersion.toString());
    }
  }

  private ReleasedCell openCell(ReleaseFixture fixture) throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(fixture, directory, "grid");
    hosts.addAll(cell.hosts());
    bundle = cell.bundle();
    image = cell.image();
    return cell;
  }
}
