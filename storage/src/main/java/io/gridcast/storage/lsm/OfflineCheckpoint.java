package io.gridcast.storage.lsm;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.FileImport;
import io.gridcast.storage.memtable.Memtable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's checkpoint in a directory that no replica uses, on the calling thread. A backup imports
 * into its own directory, and a restore imports from there.
 */
public final class OfflineCheckpoint implements AutoCloseable {
  private static final int CACHE_BYTES = 8 << 20;

  private final FileCatalog catalog;
  private final Manifest manifest;

  private OfflineCheckpoint(FileCatalog catalog, Manifest manifest) {
    this.catalog = catalog;
    this.manifest = manifest;
  }

  /**
   * Makes the checkpoint of {@code root} complete, verified and durable in {@code target}, with
   * what it lacks from the untrusted {@code sources}. An interrupted call resumes when repeated.
   *
   * @throws DamagedStateException if no directory holds an intact copy of some piece
   */
  public static OfflineCheckpoint importCheckpoint(
      Disk target, int group, Digest root, List<Disk> sources, LsmOptions options) {
    FileCatalog catalog = new FileCatalog(target, group, options);
    try {
      importFile(catalog, root, sources);
      Manifest manifest = Objects.requireNonNull(Manifest.findManifest(catalog, root));
      manifest.listFiles().forEach(digest -> importFile(catalog, digest, sources));
      return new OfflineCheckpoint(catalog, manifest);
    } catch (RuntimeException e) {
      catalog.close();
      throw e;
    }
  }

  /**
   * Verifies and opens the checkpoint of {@code root} without writing, so {@code disk} may be
   * read-only.
   *
   * @throws DamagedStateException if a file is missing or does not match its digest
   */
  public static OfflineCheckpoint openCheckpoint(
      Disk disk, int group, Digest root, LsmOptions options, Executor verifiers) {
    FileCatalog catalog = new FileCatalog(disk, group, options);
    try {
      if (!root.equals(Digest.ZERO)) {
        new FileImport(catalog, root).openStoredFile();
      }
      Manifest manifest = Objects.requireNonNull(Manifest.findManifest(catalog, root));
      CompletableFuture.allOf(
              manifest.listFiles().stream()
                  .map(digest -> new FileImport(catalog, digest))
                  .map(file -> CompletableFuture.runAsync(file::openStoredFile, verifiers))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
      return new OfflineCheckpoint(catalog, manifest);
    } catch (RuntimeException e) {
      catalog.close();
      throw e.getCause() instanceof DamagedStateException damage ? damage : e;
    }
  }

  /** Reads every table, and throws unless a store could have written this checkpoint. */
  public void checkStructure() {
    ManifestValidator.checkManifest(manifest, catalog);
  }

  public @Nullable BlockFile findFile(Digest digest) {
    return catalog.findFile(digest);
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Returns the rows, which can be read until this checkpoint is closed. */
  public Snapshot openState() {
    return new Snapshot(manifest.runs(), catalog, new BlockCache(CACHE_BYTES));
  }

  /** Passes each row with {@code fromKey <= key < toKey} to {@code action}, in key order. */
  public void forEachRow(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> action) {
    openState()
        .iterateRange(fromKey, toKey)
        .forEachRemaining(
            row -> {
              if (!Memtable.isTombstone(row.getValue())) {
                action.accept(row.getKey(), row.getValue());
              }
            });
  }

  @Override
  public void close() {
    catalog.close();
  }

  static void importFile(FileCatalog catalog, Digest digest, List<Disk> sources) {
    if (digest.equals(Digest.ZERO)) {
      return; // An empty manifest has no file.
    }
    FileImport fileImport = new FileImport(catalog, digest);
    try {
      fileImport.recoverStoredPieces();
      sources.forEach(source -> fileImport.copyFromDirectory(source, () -> {}));
      if (!fileImport.isComplete()) {
        throw new DamagedStateException("no state directory holds all of file=" + digest);
      }
      catalog.publishFiles(List.of(fileImport.finishImport()));
    } finally {
      fileImport.closePartialFile();
    }
  }
}
