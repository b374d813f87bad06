package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.StreamId;
import io.gridcast.upgrade.ReleaseFixture;
import io.gridcast.wormhole.api.HistoryId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorFileTest {
  @TempDir Path directory;

  @Test
  void readsReleasedFileAsCursorOfUpgradedHistory() throws Exception {
    ReleaseFixture.V0_1_0.unpackInto(directory);
    GroupAccess access =
        ClientBundle.read(directory.resolve("grid/clients/console-0.bundle")).getGroup(0);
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
