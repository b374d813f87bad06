package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A manifest whose files are being collected. Any thread may read its progress. */
public final class StagedManifest {
  private final Digest root;
  private @Nullable Manifest manifest;
  private Map<Digest, Integer> fileSizes = Map.of();
  private volatile long totalBytes;
  private volatile long remainingBytes = Long.MAX_VALUE;

  StagedManifest(Digest root) {
    this.root = root;
  }

  public Digest getRoot() {
    return root;
  }

  /** Returns 0 once all files are synced, and {@code Long.MAX_VALUE} until the manifest is. */
  public long getRemainingBytes() {
    return remainingBytes;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  @Nullable Manifest findManifest() {
    return manifest;
  }

  boolean hasFile(Digest digest) {
    return digest.equals(root) || fileSizes.containsKey(digest);
  }

  /** Updates the progress, and returns the files that {@code catalog} lacks. */
  Set<Digest> updateMissingFiles(FileCatalog catalog) {
    if (manifest == null) {
      try {
        manifest = Manifest.findManifest(catalog, root);
      } catch (MalformedDataException e) {
        return Set.of(); // An administrator chose the root. It stays incomplete, and gets no vote.
      }
      if (manifest == null) {
        return Set.of(root);
      }
      fileSizes = manifest.getFileSizes();
      totalBytes = manifest.getTotalBytes();
    }
    Set<Digest> missingFiles = new LinkedHashSet<>(fileSizes.keySet());
    missingFiles.removeIf(catalog::hasFile);
    remainingBytes =
        missingFiles.stream().mapToLong(file -> Math.max(1, fileSizes.getOrDefault(file, 0))).sum();
    return missingFiles;
  }
}
