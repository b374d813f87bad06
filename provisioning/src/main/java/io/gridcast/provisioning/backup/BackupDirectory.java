package io.gridcast.provisioning.backup;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.FileImport;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.OfflineCheckpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: the groups' immutable files, and an index that names their roots. A file is
 * deleted only after a new index has replaced the one that needs it.
 */
final class BackupDirectory {
  private static final String INDEX_FILE = "backup.index";
  private static final int MAX_INDEX_BYTES = 64 << 20;
  private static final String SIGNATURE_PREFIX = "signature-";
  private static final int MAX_SIGNATURE_BYTES = 1024;
  private static final Pattern STATE_FILE =
      Pattern.compile("state-(\\d{1,9})-([0-9a-f]{64})(\\.part)?");

  /** What an interrupted creation or a new file system leaves. */
  private static final Pattern IGNORED_FILE = Pattern.compile("lock|lost\\+found|\\.\\d+\\.tmp");

  private final Path path;

  BackupDirectory(Path path) {
    this.path = path;
  }

  /** Locks the directory, and creates it with an empty index unless it holds a backup. */
  DirectoryLock lockForWriting(int groupCount, Consumer<String> log) throws IOException {
    if (!hasIndex()
        && (Files.isRegularFile(path)
            || !FileTrees.listDirectory(path).stream()
                .allMatch(
                    file -> IGNORED_FILE.matcher(String.valueOf(file.getFileName())).matches()))) {
      throw new IOException("path=" + path + " is neither a backup nor an empty directory");
    }
    try {
      FileTrees.createPrivateDirectory(path);
    } catch (FileSystemException e) {
      if (!Files.isDirectory(path)) {
        throw e;
      }
      log.accept(
          "warning: cannot change the mode of directory=%s from %s to rwx------: %s"
              .formatted(
                  path,
                  PosixFilePermissions.toString(Files.getPosixFilePermissions(path)),
                  e.getReason()));
    }
    DirectoryLock lock = DirectoryLock.acquire(path);
    try {
      if (!hasIndex() || readIndex().snapshots().isEmpty()) {
        FileTrees.writePrivateFile(
            path.resolve(INDEX_FILE), new BackupIndex(groupCount, List.of()).encodeFile());
        FileTrees.syncPath(path.resolve(".."));
      }
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    return lock;
  }

  BackupIndex readIndex() throws IOException {
    Path file = path.resolve(INDEX_FILE);
    if (!hasIndex()) {
      throw new IOException("path=" + path + " is no backup: it has no " + INDEX_FILE);
    }
    try (InputStream input = Files.newInputStream(file)) {
      return BackupIndex.decodeFile(input.readNBytes(MAX_INDEX_BYTES));
    } catch (MalformedDataException e) {
      throw new IOException(
          "file=" + file + " is damaged or of another release: " + e.getMessage(), e);
    }
  }

  /** Returns whether {@code index} has a signature that {@code administrator} can verify. */
  boolean hasValidSignature(BackupIndex index, ClientBundle administrator) throws IOException {
    Path file = getSignatureFile(index);
    if (!Files.exists(file)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return Decoder.decode(input.readNBytes(MAX_SIGNATURE_BYTES), BackupSignature::readFrom)
          .verifyDigest(index.computeDigest(), administrator);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /**
   * Signs the index that {@code newSnapshots} make of {@code earlier}, before its commit. Returns
   * false if that keeps a group of an unverified index, which may be forged.
   */
  boolean signIndex(
      BackupIndex earlier, List<GroupSnapshot> newSnapshots, ClientBundle administrator)
      throws IOException {
    BackupIndex index = earlier.withSnapshots(newSnapshots);
    if (index.snapshots().size() > newSnapshots.size()
        && !hasValidSignature(earlier, administrator)) {
      return false;
    }
    FileTrees.writePrivateFile(
        getSignatureFile(index),
        BackupSignature.signDigest(index.computeDigest(), administrator).encode());
    return true;
  }

  /**
   * Makes {@code index} the backup, and deletes the files that its {@code newSnapshots} replace.
   */
  void commitIndex(BackupIndex index, List<GroupSnapshot> newSnapshots) throws IOException {
    Map<Integer, Set<Digest>> neededFiles = new HashMap<>();
    newSnapshots.forEach(snapshot -> neededFiles.put(snapshot.group(), listFiles(snapshot)));
    FileTrees.writePrivateFile(path.resolve(INDEX_FILE), index.encodeFile());
    retainFiles(neededFiles::get);
    Path signatureFile = getSignatureFile(index);
    for (Path file : FileTrees.listDirectory(path)) {
      if (String.valueOf(file.getFileName()).startsWith(SIGNATURE_PREFIX)
          && !file.equals(signatureFile)) {
        Files.delete(file);
      }
    }
  }

  /** Deletes what failed backups have fetched. It keeps all files of a group that is damaged. */
  void deleteUnindexedFiles() throws IOException {
    Map<Integer, @Nullable Set<Digest>> neededFiles = new HashMap<>();
    for (GroupSnapshot snapshot : readIndex().snapshots()) {
      try {
        neededFiles.put(snapshot.group(), listFiles(snapshot));
      } catch (DamagedStateException e) {
        neededFiles.put(snapshot.group(), null);
      }
    }
    retainFiles(group -> neededFiles.getOrDefault(group, Set.of()));
  }

  /** Leaves the files of a group alone if {@code findNeededFiles} gives null for it. */
  private void retainFiles(IntFunction<@Nullable Set<Digest>> findNeededFiles) throws IOException {
    for (Path file : FileTrees.listDirectory(path)) {
      Matcher name = STATE_FILE.matcher(String.valueOf(file.getFileName()));
      Set<Digest> digests =
          name.matches() ? findNeededFiles.apply(Integer.parseInt(name.group(1))) : null;
      if (digests == null) {
        continue;
      }
      if (name.group(3) == null && digests.contains(Digest.parseHex(name.group(2)))) {
        tryMakePrivate(file);
      } else {
        Files.delete(file);
      }
    }
  }

  /** The directory protects a file here, and its mode protects its copies. */
  private static void tryMakePrivate(Path file) throws IOException {
    try {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    } catch (FileSystemException ignored) {
      // The file is another user's, or the file system has no modes. The directory gave a warning.
    }
  }

  /**
   * Verifies every byte of the snapshot's files, their structure and the replica's rows, and opens
   * the files.
   */
  OfflineCheckpoint openFiles(GroupSnapshot snapshot) throws IOException {
    OfflineCheckpoint files = null;
    try {
      files =
          OfflineCheckpoint.openCheckpoint(
              FileSystemDisk.openReadOnly(path),
              snapshot.group(),
              snapshot.root(),
              LsmOptions.DEFAULT,
              ForkJoinPool.commonPool());
      files.checkStructure();
      SnapshotValidator.checkRows(snapshot.group(), files::forEachRow);
      return files;
    } catch (DamagedStateException | MalformedDataException e) {
      if (files != null) {
        files.close();
      }
      throw new IOException("backup=" + path + " is damaged: " + e.getMessage(), e);
    }
  }

  private Set<Digest> listFiles(GroupSnapshot snapshot) {
    try (FileCatalog catalog =
        new FileCatalog(FileSystemDisk.openReadOnly(path), snapshot.group(), LsmOptions.DEFAULT)) {
      new FileImport(catalog, snapshot.root()).openStoredFile();
      Set<Digest> digests =
          new HashSet<>(
              Objects.requireNonNull(Manifest.findManifest(catalog, snapshot.root())).listFiles());
      digests.add(snapshot.root());
      return digests;
    }
  }

  /** The name has the digest, so the earlier index keeps its signature until it is replaced. */
  private Path getSignatureFile(BackupIndex index) {
    return path.resolve(SIGNATURE_PREFIX + index.computeDigest());
  }

  private boolean hasIndex() {
    return Files.exists(path.resolve(INDEX_FILE));
  }
}
