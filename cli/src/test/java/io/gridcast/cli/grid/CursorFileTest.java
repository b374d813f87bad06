package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.upgrade.ReleaseFixture;
import io.gridcast.wormhole.api.HistoryId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorFileTest {
  @TempDir Path directory;

  @Test
  void readsReleasedFileAsCursorOfUpgradedHistory() throws Exception {
    GroupAccess access = unpackAccess();
    CursorFile file = new CursorFile(directory.resolve("alarms.cursor"), access, StreamId.ROLE);
    assertThat(file.readCursor())
        .contains(createCursor(access, HistoryId.UPGRADED, 13, StreamCursor.BEFORE_UPGRADE));

    StreamCursor cursor = createCursor(access, new HistoryId(-7), 2, StreamCursor.NO_TIMESTAMP);
    file.writeCursor(cursor, List.of());
    assertThat(file.readCursor()).contains(cursor);

    Path path = directory.resolve("alarms.cursor");
    Files.writeString(path, Files.readString(path).replace("\"log_index\":0", "\"log_index\":-1"));
    assertThatThrownBy(file::readCursor).hasMessageContaining(path + " has a negative");
  }

  @Test
  void keepsTheBranchesOfBothKindsOfCursor() throws Exception {
    GroupAccess access = unpackAccess();
    Path path = directory.resolve("alarms.cursor");
    CursorFile file = new CursorFile(path, access, StreamId.ROLE);
    String text = createCursor(access, new HistoryId(1), 2, 950).toString();
    StreamCursor exact =
        StreamCursor.parse(
            text.replace("v2/", "v3/").replace("/0/0/0", "/" + ((1L << 56) - 1) + "/7/950/900"));
    StreamCursor released = StreamCursor.parse(text.replace("/0/0/0", "/900/7/950"));

    file.writeCursor(exact, List.of());
    assertThat(file.readCursor()).contains(exact);

    file.writeCursor(released, List.of());
    Files.writeString(path, Files.readString(path).replace("\"version\":4", "\"version\":3"));
    assertThat(path).content().contains("\"version\":3", "\"branch_us\":900");
    assertThat(file.readCursor()).contains(released);
  }

  @Test
  void savesThroughSymbolicLinkAndKeepsModeAndOwner() throws Exception {
    GroupAccess access = unpackAccess();
    Path target = Files.createDirectory(directory.resolve("volume")).resolve("cursor");
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("volume/cursor"));
    CursorFile file = new CursorFile(link, access, StreamId.ROLE);
    file.checkReplaceable();
    assertThat(file.readCursor()).isEmpty();
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-rw----"));
    if (FileTrees.isRoot()) {
      Files.setAttribute(Files.setAttribute(target, "unix:uid", 4321), "unix:gid", 4322);
    }
    Map<String, Object> attributes = Files.readAttributes(target, "unix:mode,uid,gid");
    StreamCursor cursor = createCursor(access, new HistoryId(1), 2, 5);

    file.writeCursor(cursor, List.of());

    assertThat(link).isSymbolicLink();
    assertThat(new CursorFile(target, access, StreamId.ROLE).readCursor()).contains(cursor);
    assertThat(Files.readAttributes(target, "unix:mode,uid,gid")).isEqualTo(attributes);
  }

  @Test
  void failedSaveNamesTheCursorAndLeavesNoTemporaryFile() throws Exception {
    GroupAccess access = unpackAccess();
    Path path = Files.createDirectories(directory.resolve("volume/cursor"));
    CursorFile file = new CursorFile(path, access, StreamId.ROLE);

    assertThatThrownBy(
            () -> file.writeCursor(createCursor(access, new HistoryId(1), 2, 5), List.of()))
        .hasMessageStartingWith("cannot replace cursor file " + path);

    assertThat(FileTrees.listDirectory(directory.resolve("volume"))).containsExactly(path);
  }

  private GroupAccess unpackAccess() throws Exception {
    ReleaseFixture.V0_1_0.unpackInto(directory);
    return ClientBundle.read(directory.resolve("grid/clients/console-0.bundle")).getGroup(0);
  }

  private static StreamCursor createCursor(
      GroupAccess access, HistoryId historyId, long nextSequence, long previousMicros) {
    return StreamCursor.parse(
        "v2/%s/%s/%s/%s/ROLE/%s/%s/%s/0/0/0"
            .formatted(
                access.getDeploymentId(),
                historyId,
                access.getGroup(),
                access.credential().client(),
                nextSequence,
                previousMicros,
                nextSequence));
  }
}
