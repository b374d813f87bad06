package io.gridcast.provisioning.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.bundle.RosterMarkers;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.table.TableWriter;
import io.gridcast.storage.table.ValueReference;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  private static final byte[] APPLICATION_KEY = {5, 1};
  private static final byte ROSTER_SECTION = 6;
  private static final byte[] ORIGIN_KEY = {13};

  private final Identity authority = Identity.generate();
  private final ClientBundle administrator = issueBundle(authority, Provisioner.ADMINISTRATOR, 0);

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
  void refusesAnIndexThatNoBackupWrote() throws IOException {
    GroupSnapshot forged =
        writeSnapshot(0, writer -> writer.addValue(APPLICATION_KEY, new byte[1]));
    Files.write(path.resolve("backup.index"), new BackupIndex(1, List.of(forged)).encodeFile());

    assertRefused(administrator);
  }

  @Test
  void acceptsTheSignatureOfAnyCopyOfTheAdministratorsDirectory() throws IOException {
    writeBackup(administrator, 0);
    writeBackup(issueBundle(authority, Provisioner.ADMINISTRATOR, 0), 1);

    new Restore(path).checkSignature(administrator);
    assertThat(listSignatureFiles()).hasSize(1);
  }

  @Test
  void refusesTheSignatureOfAnotherIndex() throws IOException {
    writeBackup(administrator, 0);
    byte[] signature = Files.readAllBytes(listSignatureFiles().get(0));
    writeBackup(administrator, 1);

    Files.write(listSignatureFiles().get(0), signature);
    assertRefused(administrator);
    Files.write(listSignatureFiles().get(0), new byte[3]);
    assertRefused(administrator);
  }

  @Test
  void refusesTheSignatureOfAnotherAuthorityOrRole() throws IOException {
    writeBackup(issueBundle(Identity.generate(), Provisioner.ADMINISTRATOR, 0), 0);
    assertRefused(administrator);
    writeBackup(issueBundle(authority, ClientId.ofConsole(0), 0), 0);
    assertRefused(administrator);
  }

  @Test
  void refusesTheSignatureOfAReplacedKey() throws IOException {
    writeBackup(administrator, 0);
    assertRefused(issueBundle(authority, Provisioner.ADMINISTRATOR, 1));

    CellKeys keys = CellKeys.INITIAL.addAuthorityKey(authority, Identity.generate().getKey(), 1);
    new Restore(path).checkSignature(issueBundle(authority, Provisioner.ADMINISTRATOR, 0, keys));
    assertRefused(
        issueBundle(authority, Provisioner.ADMINISTRATOR, 0, keys.retireEarlierAuthorities()));
  }

  @Test
  void refusesALaterGenerationFromAReplacedAuthorityKey() throws IOException {
    // `--finish` writes the administrator's bundle before it retires the earlier key.
    CellKeys keys = CellKeys.INITIAL.addAuthorityKey(authority, Identity.generate().getKey(), 5);
    writeBackup(issueBundle(authority, Provisioner.ADMINISTRATOR, 5), 0);

    assertRefused(issueBundle(authority, Provisioner.ADMINISTRATOR, 5, keys));
  }

  @Test
  void backupOfOneGroupDoesNotSignAnotherGroupsForgery() throws IOException {
    writeBackup(issueBundle(Identity.generate(), Provisioner.ADMINISTRATOR, 0), 0);

    writeBackup(administrator, 1);
    assertRefused(administrator);

    writeBackup(administrator, 0, 1);
    new Restore(path).checkSignature(administrator);
  }

  @Test
  void earlierBackupKeepsItsSignatureUntilTheCommit() throws IOException {
    writeBackup(administrator, 0);
    BackupDirectory directory = new BackupDirectory(path);

    directory.signIndex(
        directory.readIndex(),
        List.of(writeSnapshot(0, writer -> writer.addValue(APPLICATION_KEY, new byte[2]))),
        administrator);

    new Restore(path).checkSignature(administrator);
  }

  @Test
  void refusesASnapshotThatWouldRevokeTheAdministrator() throws IOException {
    int rosterSection = 6;
    byte[] key =
        ClientIds.write(new Encoder(6).putByte(rosterSection), Provisioner.ADMINISTRATOR).toBytes();
    byte[] entry = new Encoder(9).putLong(5).putBoolean(true).toBytes();
    GroupSnapshot snapshot = writeSnapshot(0, writer -> writer.addValue(key, entry));
    Files.write(path.resolve("backup.index"), new BackupIndex(2, List.of(snapshot)).encodeFile());
    Restore restore = new Restore(path);

    assertThatThrownBy(() -> restore.openCheckedFiles(0, administrator))
        .hasMessageContaining("has revoked this administrator's bundle");
    restore.openCheckedFiles(0, issueBundle(authority, Provisioner.ADMINISTRATOR, 5)).close();
    restore
        .openCheckedFiles(0, issueBundle(Identity.generate(), Provisioner.ADMINISTRATOR, 0))
        .close();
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

  private void assertRefused(ClientBundle restorer) {
    assertThatThrownBy(() -> new Restore(path).checkSignature(restorer))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("may be forged");
  }

  private List<Path> listSignatureFiles() throws IOException {
    return FileTrees.listDirectory(path).stream()
        .filter(file -> file.toString().contains("/signature-"))
        .toList();
  }

  @Test
  void restoreRetiresCellsOnlyIfItsGroupsComeFromAllOfThem() throws IOException {
    Restore restore = writeBackupOfThreeCells(GroupOrigin.INITIAL, 1, 1, 2, 3);
    assertThatThrownBy(() -> restore.retireLostCells(issueBundleWithAddedCell(), null))
        .hasMessageContaining("does not tell which added cells are lost");

    restore.selectGroups(List.of(0, 1, 2));
    assertRetiresNoCell(restore);
  }

  @Test
  void initialGroupsOfOneCellCountOnceAcrossHistories() throws IOException {
    assertRetiresNoCell(writeBackupOfThreeCells(GroupOrigin.INITIAL, 1, 2, 3));
  }

  @Test
  void historyBeforeARestoreCountsAsNoCell() throws IOException {
    GroupOrigin restored = GroupOrigin.INITIAL.withEarlierHistory(new HistoryId(2));
    assertRetiresNoCell(writeBackupOfThreeCells(restored, 1, 1, 3, 2));
  }

  /** Groups 2 and 3 are in one cell, whose forced start lies between their partial backups. */
  @Test
  void partialBackupKeepsNoSnapshotFromBeforeItsCellsForcedStart() throws IOException {
    writeBackupOfThreeCells(GroupOrigin.INITIAL, 1, 1, 3);

    assertThatThrownBy(() -> checkPartialBackup(3, 2, GroupOrigin.INITIAL))
        .hasMessageContaining("holds group=2 from history=");
  }

  @Test
  void partialBackupKeepsSnapshotsThatCountAsTheirOwnCell() throws IOException {
    writeBackupOfThreeCells(GroupOrigin.INITIAL, 1, 1, 3);

    assertThatCode(
            () -> {
              checkPartialBackup(3, 3, GroupOrigin.INITIAL);
              checkPartialBackup(3, 2, GroupOrigin.INITIAL.withEarlierHistory(new HistoryId(3)));
              checkPartialBackup(1, 2, GroupOrigin.INITIAL);
            })
        .doesNotThrowAnyException();
  }

  private void checkPartialBackup(int group, int historyId, GroupOrigin origin) throws IOException {
    Backup.checkKeptSnapshots(
        new BackupDirectory(path).readIndex(),
        issueBundleWithAddedCell(),
        Set.of(group),
        Map.of(
            group, BackupContinuityTest.createReply(new HistoryId(historyId), origin, List.of())),
        path);
  }

  /** With this bundle, an attempt to retire a cell throws before it uses the network. */
  private void assertRetiresNoCell(Restore restore) {
    assertThatCode(() -> restore.retireLostCells(issueBundleWithAddedCell(), null))
        .doesNotThrowAnyException();
  }

  /** Has the initial groups 0 and 1 in one cell, and groups 2 and 3 in an added one. */
  private ClientBundle issueBundleWithAddedCell() {
    GroupAccess first = administrator.getGroup(0);
    List<GroupAccess> groups = new ArrayList<>();
    VerificationKey addedCellKey = Identity.generate().getKey();
    for (int group = 0; group < 4; group++) {
      groups.add(
          new GroupAccess(
              Credential.issue(
                  authority,
                  group,
                  Provisioner.ADMINISTRATOR,
                  0,
                  Identity.parsePrivateKey(administrator.privateKey()).getKey()),
              new GroupDescriptor(
                  group,
                  Collections.nCopies(7, InetSocketAddress.createUnresolved("127.0.0.1", 1)),
                  Collections.nCopies(7, group < 2 ? authority.getKey() : addedCellKey),
                  first.descriptor().authorityKey(),
                  CellKeys.INITIAL)));
    }
    return new ClientBundle(administrator.privateKey(), 2, 1, groups);
  }

  /** Writes one group for each of {@code historyIds}, whose rosters mark cells 1 and 2. */
  private Restore writeBackupOfThreeCells(GroupOrigin origin, int... historyIds)
      throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    directory.lockForWriting(2, line -> {}).close();
    List<GroupSnapshot> snapshots = new ArrayList<>();
    for (int historyId : historyIds) {
      snapshots.add(
          writeSnapshot(
              snapshots.size(),
              new HistoryId(historyId),
              writer -> {
                for (int cell = 1; cell <= 2; cell++) {
                  ClientId marker = RosterMarkers.createCellMarker(cell).client();
                  writer.addValue(
                      ClientIds.write(new Encoder(6).putByte(ROSTER_SECTION), marker).toBytes(),
                      new Encoder(9).putLong(1).putBoolean(true).toBytes());
                }
                writer.addValue(ORIGIN_KEY, origin.encode());
              }));
    }
    directory.commitIndex(new BackupIndex(2, snapshots), snapshots);
    return new Restore(path);
  }

  private void writeBackup(ClientBundle signer, int... groups) throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    directory.lockForWriting(2, line -> {}).close();
    List<GroupSnapshot> snapshots = new ArrayList<>();
    for (int group : groups) {
      snapshots.add(writeSnapshot(group, writer -> writer.addValue(APPLICATION_KEY, new byte[1])));
    }
    BackupIndex earlier = directory.readIndex();
    directory.signIndex(earlier, snapshots, signer);
    directory.commitIndex(earlier.withSnapshots(snapshots), snapshots);
  }

  private static ClientBundle issueBundle(Identity issuer, ClientId client, long generation) {
    return issueBundle(issuer, client, generation, CellKeys.INITIAL);
  }

  private static ClientBundle issueBundle(
      Identity issuer, ClientId client, long generation, CellKeys keys) {
    Identity identity = Identity.generate();
    GroupDescriptor descriptor =
        new GroupDescriptor(
            0,
            Collections.nCopies(7, InetSocketAddress.createUnresolved("127.0.0.1", 1)),
            Collections.nCopies(7, issuer.getKey()),
            issuer.getKey(),
            keys);
    Credential credential = Credential.issue(issuer, 0, client, generation, identity.getKey());
    return new ClientBundle(
        identity.formatPrivateKey(), 2, 1, List.of(new GroupAccess(credential, descriptor)));
  }

  private GroupSnapshot writeSnapshot(int group, Consumer<TableWriter> rowWriter) {
    return writeSnapshot(group, new HistoryId(1), rowWriter);
  }

  private GroupSnapshot writeSnapshot(
      int group, HistoryId historyId, Consumer<TableWriter> rowWriter) {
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
          historyId,
          List.of(),
          authority.getKey(),
          new StateSummary(Limits.STATE_VERSION, Digest.ZERO, 0));
    }
  }
}
