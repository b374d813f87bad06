package io.gridcast.gateway.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.gateway.SpooledLog;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySpoolTest {
  private static final SpooledLog LOG = createLog(7, 2, 3);

  @TempDir private Path parentDirectory;
  private final List<String> logLines = new ArrayList<>();
  private Path directory;
  private DirectorySpool spool;

  @BeforeEach
  void createSpool() throws IOException {
    directory = parentDirectory.resolve("state/spool");
    spool = new DirectorySpool(directory, logLines::add);
    spool.reserveSpace();
  }

  @Test
  void secondProcessReadsLogUntilItIsDeleted() throws IOException {
    spool.writeLog(LOG);
    DirectorySpool second = new DirectorySpool(directory, logLines::add);
    assertThat(second.readLogs()).usingRecursiveComparison().isEqualTo(List.of(LOG));

    second.deleteLog(LOG.leaseId());
    spool.deleteLog(LOG.leaseId());
    assertThat(spool.readLogs()).isEmpty();
    assertThat(logLines).isEmpty();
  }

  @Test
  void logTakesReservedFileAndSecondLogNeedsNone() throws IOException {
    Object reservedInode = Files.getAttribute(directory.resolve("reserve"), "unix:ino");
    spool.writeLog(LOG);
    spool.writeLog(createLog(8, 1, 1));

    assertThat(Files.getAttribute(directory.resolve("7.log"), "unix:ino")).isEqualTo(reservedInode);
    assertThat(spool.readLogs()).extracting(SpooledLog::leaseId).containsExactly(7L, 8L);
    spool.reserveSpace();
    assertThat(directory.resolve("reserve")).hasSize(SpoolFormat.MAX_FILE_BYTES);
  }

  @Test
  void largestLogFitsReservedFile() throws IOException {
    spool.writeLog(createLog(7, 260, ConnectionRecord.Values.MAX_OBJECT_COUNT));
    assertThat(spool.readLogs().get(0).records()).hasSize(261);
  }

  @Test
  void refusesEveryChangedByteAndTruncationAndKeepsFile() throws IOException {
    Path file = directory.resolve("7.log");
    byte[] intact = SpoolFormat.encodeLog(LOG);
    for (int index = 0; index < intact.length; index++) {
      byte[] changed = intact.clone();
      changed[index] ^= 1;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(intact, index))) {
        Files.write(file, damaged);
        assertThatThrownBy(spool::readLogs).hasMessageContaining(file + " is damaged");
        assertThat(file).hasBinaryContent(damaged);
      }
    }
  }

  @Test
  void recoversWholeLogWhoseRenameWasInterrupted() throws IOException {
    Files.write(directory.resolve("7.log.partial"), SpoolFormat.encodeLog(LOG));
    assertThat(spool.readLogs()).usingRecursiveComparison().isEqualTo(List.of(LOG));
  }

  @Test
  void reportsIncompleteWriteAndDeletesItOnceItHasNoWriter() throws IOException {
    Path file = Files.write(directory.resolve("7.log.partial"), new byte[100]);
    assertThat(spool.readLogs()).isEmpty();
    assertThat(logLines).singleElement().asString().contains(file + " is incomplete");

    Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
    assertThat(spool.readLogs()).isEmpty();
    assertThat(file).doesNotExist();
  }

  @Test
  void failedWriteNamesDirectoryAndCanBeRepeated() throws IOException {
    Path obstacle = Files.createDirectory(directory.resolve("7.log.partial"));
    assertThatThrownBy(() -> spool.writeLog(LOG)).hasMessageContaining("directory=" + directory);

    Files.delete(obstacle);
    spool.writeLog(LOG);
    assertThat(spool.readLogs()).hasSize(1);
  }

  @Test
  void laterReservationFailsOnceJournalCannotBeOpenedForWriting() throws IOException {
    Files.delete(directory.resolve("commands"));
    Files.createDirectory(directory.resolve("commands")); // Unlike a mode, it also refuses root.

    assertThatThrownBy(spool::reserveSpace).hasMessageContaining("directory=" + directory);
  }

  private static SpooledLog createLog(long leaseId, int frameCount, int objectCount) {
    List<PointUpdate> objects = new ArrayList<>();
    for (int index = 0; index < objectCount; index++) {
      objects.add(
          new PointUpdate(PointId.ofNumber(1 + 100_000 * index), 0.1)
              .withType(PointType.FLOAT)
              .withSourceTime(1_800_000_000_000_000L)
              .withAlarm(true));
    }
    List<ConnectionRecord> records =
        new ArrayList<>(
            Collections.nCopies(
                frameCount, new ConnectionRecord.Values(Evidence.REPORT, true, objects)));
    records.add(new ConnectionRecord.End(true, DisconnectCause.GATEWAY_STOPPED));
    return new SpooledLog(leaseId, 3, 40, records);
  }
}
