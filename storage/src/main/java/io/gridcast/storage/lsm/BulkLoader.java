package io.gridcast.storage.lsm;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a group's state from rows in ascending key order, on the calling thread. Each byte is
 * written once, and the root depends on the rows alone, so hosts that load equal rows agree.
 */
public final class BulkLoader implements AutoCloseable {
  private final FileCatalog catalog;
  private final RunWriter writer;
  private byte @Nullable [] previousKey;

  public BulkLoader(Disk disk, int group, LsmOptions options) {
    catalog = new FileCatalog(disk, group, options);
    writer = new RunWriter(catalog, true, () -> false);
  }

  /** Throws {@link IllegalArgumentException}, with nothing changed, for a row that is invalid. */
  public void addRow(byte[] key, byte[] value) {
    StateStore.checkLengths(key, value);
    if (previousKey != null && Arrays.compareUnsigned(previousKey, key) >= 0) {
      HexFormat hex = HexFormat.of();
      throw new IllegalArgumentException(
          "key=" + hex.formatHex(key) + " is not above previousKey=" + hex.formatHex(previousKey));
    }
    previousKey = key;
    writer.prepareRow().addValue(key, value);
    List<BlockFile> finishedFiles = writer.takeNewFiles();
    if (!finishedFiles.isEmpty()) {
      catalog.publishFiles(finishedFiles);
    }
  }

  /** Makes the state durable, and returns its root. No other file of the directory is changed. */
  public Digest finishLoad() {
    Manifest manifest = Manifest.EMPTY.addRun(writer.finishRun(), catalog.getOptions());
    List<BlockFile> newFiles = new ArrayList<>(writer.takeNewFiles());
    Digest root = manifest.writeFile(catalog, newFiles);
    catalog.publishFiles(newFiles);
    return root;
  }

  @Override
  public void close() {
    writer.discardFiles();
    catalog.close();
  }
}
