package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncMarkerTest {
  @TempDir Path directory;

  @Test
  void keepsItsIdAndTheHighestTimestampThroughARestart() {
    SyncMarker marker = new SyncMarker(directory.resolve("marker"));
    marker.recordSync(20);
    marker.recordSync(10);

    SyncMarker reopened = new SyncMarker(directory.resolve("marker"));

    assertThat(reopened.getId()).isEqualTo(marker.getId());
    assertThat(reopened.getSyncedMicros()).isEqualTo(20);
  }

  @Test
  void keepsItsIdThroughRotationsOfTheControlKey() {
    Path oldFile = directory.resolve("old");
    Path newFile = directory.resolve("new");
    Path newestFile = directory.resolve("newest");
    SyncMarker marker = new SyncMarker(oldFile);
    marker.moveFile(newFile);
    marker.recordSync(20);

    SyncMarker reopened = SyncMarker.openFirstExisting(List.of(newestFile, newFile));

    assertThat(reopened.getId()).isEqualTo(marker.getId());
    assertThat(reopened.getSyncedMicros()).isEqualTo(20);
    assertThat(directory.toFile().list()).containsExactly("newest");
  }

  @Test
  void changesItsIdIfTheFileIsDeletedWhileTheHostIsStopped() throws IOException {
    long id = new SyncMarker(directory.resolve("marker")).getId();
    Files.delete(directory.resolve("marker"));

    assertThat(new SyncMarker(directory.resolve("marker")).getId()).isNotEqualTo(id);
  }

  @Test
  void recreatesAFileThatIsDeletedWhileTheHostRuns() throws IOException {
    SyncMarker marker = new SyncMarker(directory.resolve("marker"));
    Files.delete(directory.resolve("marker"));
    marker.recordSync(10);

    assertThat(new SyncMarker(directory.resolve("marker")).getId()).isEqualTo(marker.getId());
  }

  @Test
  void changesItsIdAtEachStartIfTheFileCannotBeCreated() {
    Path file = directory.resolve("missing").resolve("marker");
    SyncMarker marker = new SyncMarker(file);
    marker.recordSync(10);

    assertThat(new SyncMarker(file).getId()).isNotEqualTo(marker.getId());
  }

  @Test
  void followsNoSymbolicLink() throws IOException {
    Path target = Files.writeString(directory.resolve("target"), "kept");

    new SyncMarker(Files.createSymbolicLink(directory.resolve("marker"), target)).recordSync(10);

    assertThat(target).hasContent("kept");
  }
}
