package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleaseFixture.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.tools.ImageDigest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReleasedApplicationsTest {
  @TempDir Path directory;
  private final List<String> notes = new ArrayList<>();
  private ReleasedImage bundleImage;

  @Test
  void eachGroupOfTheFirstReleaseKeepsTheApplicationOfItsOwnMembers() throws Exception {
    openCell(ReleaseFixture.V0_1_0, "permits");
    Digest newImage = addImage("version-2.txt", new byte[1]);

    ReleasedApplications applications = convertRollout(newImage, 7, 2);

    assertThat(applications.getCode(0).image().digest()).isEqualTo(newImage);
    assertThat(applications.getCode(1).image()).isEqualTo(bundleImage);
    assertThat(applications.getConvertedImage().manifest().applications())
        .containsExactly(applications.getConvertedVersion(0), applications.getConvertedVersion(1));
    assertThat(applications.describeUnfinishedRollout()).contains("pin image=");
  }

  @Test
  void refusesAGroupInWhichEitherApplicationCouldAnswer() throws Exception {
    openCell(ReleaseFixture.V0_1_0, "permits");
    Digest newImage = addImage("version-2.txt", new byte[1]);

    assertThatThrownBy(() -> convertRollout(newImage, 7, 3))
        .hasMessageContaining("group=1 is in a rollout");
  }

  @Test
  void activatesNoApplicationThatWasOnlyPinned() throws Exception {
    openCell(ReleaseFixture.V0_1_0, "permits");

    ReleasedApplications applications =
        convertRollout(addImage("version-2.txt", new byte[1]), 1, 0);

    assertThat(applications.getConvertedImage().manifest().applications())
        .containsExactly(applications.getConvertedVersion(0));
    assertThat(applications.getCode(0).image()).isEqualTo(bundleImage);
    assertThat(applications.describeUnfinishedRollout()).isEmpty();
    assertThat(notes).anyMatch(note -> note.contains("no group has activated"));
  }

  @Test
  void warnsOfAnApplicationThatContainsTheOldGridApplication() throws Exception {
    openCell(ReleaseFixture.V0_1_0, "permits");
    String entry = "io/gridcast/grid/application/GridStateMachine.class";
    HostBundle grid =
        ReleasedCell.unpackCell(ReleaseFixture.V0_1_0, directory.resolve("grid"), "grid").bundle();
    Path gridJar =
        grid.getImageStore().getImageDirectory(grid.image()).resolve("gridcast-grid.jar");

    convertRollout(addImage(entry, Jars.readEntries(gridJar).get(entry)), 7, 7);

    assertThat(notes).anyMatch(note -> note.contains("contains the grid application"));
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_2_0", "V0_3_0"})
  void eachGroupKeepsItsActiveVersion(ReleaseFixture fixture) throws Exception {
    ReleasedLog log = openCell(fixture, "rollout");

    ReleasedApplications applications =
        new ReleasedApplications(log, bundleImage, OPTIONS.withProgress(notes::add));

    ReleasedImage pinned =
        ReleasedImage.openImage(fixture.getRelease(), bundleImage.store(), log.pinnedImage());
    List<Digest> expectedVersions = new ArrayList<>();
    for (Digest version : pinned.listApplications()) {
      expectedVersions.add(pinned.convertApplication(version, OPTIONS.withProgress(notes::add)));
    }
    assertThat(List.of(applications.getConvertedVersion(0), applications.getConvertedVersion(1)))
        .doesNotHaveDuplicates()
        .isEqualTo(expectedVersions)
        .isEqualTo(applications.getConvertedImage().manifest().applications());
    assertThat(applications.describeUnfinishedRollout()).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void replacesTheBundledGridApplication(ReleaseFixture fixture) throws Exception {
    ReleasedLog log = openCell(fixture, "grid");

    ReleasedApplications applications =
        new ReleasedApplications(log, bundleImage, OPTIONS.withProgress(notes::add));

    assertThat(applications.getConvertedImage().digest())
        .isEqualTo(bundleImage.store().buildImage(null));
    assertThat(notes).isEmpty();
  }

  private ReleasedLog openCell(ReleaseFixture fixture, String name) throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(fixture, directory.resolve(name), name);
    bundleImage = cell.image();
    return cell.readLog();
  }

  /** Returns a copy of the bundle's image, whose application has a further entry. */
  private Digest addImage(String entryName, byte[] content) throws Exception {
    ImageStore store = bundleImage.store();
    Path staging = store.directory().resolve("staging");
    FileTrees.copyTree(bundleImage.getDirectory(), staging);
    Path jar = staging.resolve(ReleasedImage.APPLICATION_JAR);
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(jar));
    entries.put(entryName, content);
    Jars.writeEntries(entries, jar);
    Digest image = ImageDigest.compute(staging);
    Files.move(staging, store.getImageDirectory(image));
    return image;
  }

  /** Takes for each group the number of slots that run {@code pinnedImage}. */
  private ReleasedApplications convertRollout(Digest pinnedImage, int... slotCounts)
      throws Exception {
    List<ReleasedLog.Group> groups = new ArrayList<>();
    for (int slotCount : slotCounts) {
      List<Digest> images =
          IntStream.range(0, 7)
              .mapToObj(slot -> slot < slotCount ? pinnedImage : Digest.ZERO)
              .toList();
      groups.add(
          new ReleasedLog.Group(
              groups.size(),
              View.INITIAL,
              new ReleasedLog.Range(Checkpoint.INITIAL, List.of()),
              null,
              images,
              List.of(),
              "",
              List.of(),
              0));
    }
    return new ReleasedApplications(
        new ReleasedLog(HistoryId.UPGRADED, 1, pinnedImage, groups, 0),
        bundleImage,
        OPTIONS.withProgress(notes::add));
  }
}
