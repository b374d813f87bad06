package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleaseFixture.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Converts cells with shards. Their hosts were killed with entries after the last checkpoint. */
class ShardUpgradeTest {
  @TempDir Path directory;
  private List<HostBundle> bundles;

  @ParameterizedTest
  @CsvSource({
    "0.4.0, grid",
    "0.4.0, feeder",
    "0.4.0, permits",
    "165f9e50, grid",
    "165f9e50, feeder",
    "165f9e50, permits"
  })
  void allHostsComputeOneStateWithoutRunningTheOperatorsCode(String release, String name)
      throws Exception {
    unpackCell(release, name);
    assertThatThrownBy(() -> Upgrade.checkUpgraded(bundles.get(0)))
        .hasMessageContainingAll("release 0.4.0", "gridcast upgrade");
    String expectedState = upgradeHost(0);

    for (int slot = 1; slot < bundles.size(); slot++) {
      assertThat(upgradeHost(slot)).isEqualTo(expectedState);
    }
    Upgrade.checkUpgraded(bundles.get(0));
    assertThat(Upgrade.upgradeHost(HostBundle.open(bundles.get(0).directory()), List.of(), OPTIONS))
        .isFalse();
  }

  @Test
  void takesWhatThisHostLacksOrHasDamagedFromTheCopies() throws Exception {
    unpackCell("165f9e50", "grid");
    String expectedState = upgradeHost(0);
    for (Path file : listReplicaFiles(1, "(state|batches)-.*")) {
      Files.delete(file);
    }
    for (Path file : listReplicaFiles(2, "(state|batches)-.*")) {
      byte[] content = Files.readAllBytes(file);
      for (int index = 100; index < content.length; index += 512) {
        content[index] ^= 1;
      }
      Files.write(file, content);
    }

    assertThat(upgradeHost(1)).isEqualTo(expectedState);
    assertThat(upgradeHost(2)).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"batches-.*, name a copy of every host", "state-.*, add another host's files"})
  void refusesIfNoHostHasABatchOrTheCheckpoint(String namePattern, String advice) throws Exception {
    unpackCell("165f9e50", "grid");
    for (int slot = 0; slot < bundles.size(); slot++) {
      for (Path file : listReplicaFiles(slot, namePattern)) {
        Files.delete(file);
      }
    }
    Map<Path, Digest> expectedFiles = hashLiveFiles();

    assertThatThrownBy(() -> upgradeHost(0)).hasMessageContaining(advice);

    assertThat(hashLiveFiles()).isEqualTo(expectedFiles);
  }

  @Test
  void undoRestoresEveryFileOfTheRelease() throws Exception {
    unpackCell("165f9e50", "grid");
    Map<Path, Digest> expectedFiles = hashLiveFiles();
    String expectedState = upgradeHost(0);
    assertThat(hashLiveFiles()).isNotEqualTo(expectedFiles);

    Upgrade.undoUpgrade(List.of(HostBundle.open(bundles.get(0).directory())), line -> {});

    assertThat(hashLiveFiles()).isEqualTo(expectedFiles);
    assertThat(upgradeHost(0)).isEqualTo(expectedState);
  }

  @Test
  void repeatsAnUpgradeThatEndedBeforeItsCellLog() throws Exception {
    unpackCell("165f9e50", "grid");
    String expectedState = upgradeHost(0);
    for (String name : List.of("segment-0", "segment-1")) {
      Files.deleteIfExists(bundles.get(0).getWormholeDataDirectory().resolve(name));
    }

    assertThat(upgradeHost(0)).isEqualTo(expectedState);
  }

  private void unpackCell(String release, String name) throws Exception {
    bundles =
        Deployment.open(ReleaseFixture.unpackRelease(release, directory, name).resolve(name))
            .getHostBundles();
  }

  /** Returns the line's image and state digest. */
  private String upgradeHost(int slot) throws Exception {
    List<String> notes = new ArrayList<>();
    Upgrade.upgradeHost(
        HostBundle.open(bundles.get(slot).directory()),
        bundles.stream().map(HostBundle::getStateDirectory).toList(),
        new UpgradeOptions(Map.of(), null, notes::add));
    String lastNote = notes.get(notes.size() - 1);
    return lastNote.substring(lastNote.indexOf("upgraded to image="));
  }

  private List<Path> listReplicaFiles(int slot, String namePattern) throws IOException {
    return FileTrees.listTree(bundles.get(slot).getReplicasDirectory()).stream()
        .filter(file -> file.getFileName().toString().matches(namePattern))
        .toList();
  }

  /** Returns the files that the release would start from on the first host. */
  private Map<Path, Digest> hashLiveFiles() throws IOException {
    Map<Path, Digest> digests = new TreeMap<>();
    Path state = bundles.get(0).getStateDirectory();
    for (Path file : FileTrees.listTree(state)) {
      if (Files.isRegularFile(file)
          && !file.endsWith("lock")
          && !state.relativize(file).toString().contains("0.4.0")) {
        digests.put(state.relativize(file), Digest.compute(Files.readAllBytes(file)));
      }
    }
    return digests;
  }
}
