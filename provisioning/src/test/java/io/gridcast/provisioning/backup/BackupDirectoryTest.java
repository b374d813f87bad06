package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.table.TableWriter;
import io.gridcast.storage.table.ValueReference;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  private static final byte[] APPLICATION_KEY = {5, 1};

  @TempDir Path path;

  /** Locks the directory at {@code arguments[0]}, and commits an empty backup. */
  public static void main(String[] arguments) throws IOException {
    BackupDirectory directory = new BackupDirectory(Path.of(arguments[0]));
    directory.lockForWriting(1, System.out::println).close();
    directory.commitIndex(new BackupIndex(1, List.of()), List.of());
  }

  @Test
  void refusesAnApplicationRowWhoseValueIsInAnUnlistedFile() {
    GroupSnapshot snapshot =
        writeSnapshot(
            0,
            writer -> writer.addReference(APPLICATION_KEY, new ValueReference(Digest.ZERO, 0, 9)));

    assertThatThrownBy(() -> new BackupDirectory(path).openFiles(snapshot))
        .hasMessageContainingAll("is damaged", "invalid reference to a file");
  }

  @Test
  @ExpectedFailure("forged-backup-plants-data")
  void refusesAnIndexThatNoBackupWrote() throws IOException {
    GroupSnapshot forged =
        writeSnapshot(0, writer -> writer.addValue(APPLICATION_KEY, new byte[1]));
    Files.write(path.resolve("backup.index"), new BackupIndex(1, List.of(forged)).encodeFile());

    assertThatThrownBy(() -> new BackupDirectory(path).readIndex()).isInstanceOf(IOException.class);
  }

  @Test
  void deletesOnlyTheFilesOfFailedBackups() throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    directory.lockForWriting(2, line -> {}).close();
    List<GroupSnapshot> snapshots =
        List.of(writeSnapshot(0, writer -> writer.addValue(APPLICATION_KEY, new byte[1])));
    directory.commitIndex(new BackupIndex(2, snapshots), snapshots);
    List<Path> committedFiles = FileTrees.listDirectory(path);
    writeSnapshot(0, writer -> writer.addValue(APPLICATION_KEY, new byte[2]));
    writeSnapshot(1, writer -> writer.addValue(APPLICATION_KEY, new byte[3]));
    Files.createFile(path.resolve("state-0-" + Digest.ZERO + ".part"));

    directory.deleteUnindexedFiles();

    assertThat(FileTrees.listDirectory(path)).isEqualTo(committedFiles);
  }

  /**
   * Without CAP_FOWNER and CAP_CHOWN, root can write another user's directory but not change it.
   */
  @Test
  void writesToADirectoryWhoseModeAndOwnerItCannotChange() throws Exception {
    assumeTrue(FileTrees.isRoot(), "this test needs root");
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwx---"));
    Files.setAttribute(path, "unix:uid", 65534);

    Process process =
        new ProcessBuilder(
                "setpriv",
                "--bounding-set=-fowner,-chown",
                "--inh-caps=-all",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                path.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("warning: cannot change the mode", "from rwxrwx--- to rwx------");
    assertThat(process.waitFor()).isZero();
    assertThat(new BackupDirectory(path).readIndex().groupCount()).isOne();
  }

  private GroupSnapshot writeSnapshot(int group, Consumer<TableWriter> rowWriter) {
    try (FileCatalog catalog =
        new FileCatalog(FileSystemDisk.openWritable(path), group, LsmOptions.DEFAULT)) {
      TableWriter writer = new TableWriter(catalog, true, () -> false);
      rowWriter.accept(writer);
      TableWriter.Result table = writer.finishTable();
      List<BlockFile> newFiles = new ArrayList<>(List.of(table.file()));
      Digest root =
          Manifest.EMPTY
              .addRun(List.of(table.info()), LsmOptions.DEFAULT)
              .writeFile(catalog, newFiles);
      catalog.publishFiles(newFiles);
      return new GroupSnapshot(
          group,
          root,
          1,
          1,
          new HistoryId(1),
          List.of(),
          VerificationKey.NONE,
          new StateSummary(Limits.STATE_VERSION, Digest.ZERO, 0));
    }
  }
}
