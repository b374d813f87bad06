package io.gridcast.storage.lsm;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.table.Row;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.storage.table.TableValidator;
import io.gridcast.storage.table.ValueReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks what reads and merges assume of a manifest and its tables. A replica takes a violation for
 * local damage, and exits, so a forged state would stop every member.
 */
final class ManifestValidator {
  /** Leaves room for adding the bytes of later runs. */
  private static final long MAX_BACKLOG_BYTES = Long.MAX_VALUE / 2;

  private final FileCatalog catalog;

  /** By value file, the live bytes for which no row has been found yet. */
  private final Map<Digest, Long> remainingBytes = new HashMap<>();

  private ManifestValidator(FileCatalog catalog) {
    this.catalog = catalog;
  }

  /** {@code catalog} holds the files of {@code manifest}. Throws {@link MalformedDataException}. */
  static void checkManifest(Manifest manifest, FileCatalog catalog) {
    ManifestValidator validator = new ManifestValidator(catalog);
    require(manifest.backlogBytes() <= MAX_BACKLOG_BYTES, "backlog");
    for (ValueFile file : manifest.valueFiles()) {
      require(
          validator.remainingBytes.put(file.digest(), (long) file.liveBytes()) == null
              && file.fileBytes() == catalog.getFile(file.digest()).getFileBytes(),
          "value file");
    }
    for (Run run : manifest.runs()) {
      validator.checkTables(run.tables(), Run.MIN_KEY);
      run.inputs().forEach(input -> validator.checkTables(input, run.mergeKey()));
      require(
          !run.isMerging()
              || run.tables().stream().allMatch(table -> isBelow(table.lastKey(), run.mergeKey())),
          "merge key");
    }
    require(
        validator.remainingBytes.values().stream().allMatch(byteCount -> byteCount == 0),
        "count of live bytes");
  }

  /** A merge has consumed the rows below {@code startKey}, and may have freed their values. */
  private void checkTables(List<TableInfo> tables, byte[] startKey) {
    for (int index = 0; index < tables.size(); index++) {
      TableInfo table = tables.get(index);
      require(
          index == 0 || isBelow(tables.get(index - 1).lastKey(), table.firstKey()),
          "order of tables");
      TableValidator.checkTable(
          table,
          catalog.getFile(table.digest()),
          catalog.getOptions(),
          row -> {
            if (row.compareKey(startKey) >= 0) {
              checkReference(row);
            }
          });
    }
  }

  private void checkReference(Row row) {
    ValueReference value = row.getReference();
    require(
        value.file().equals(row.table().getInfo().digest())
            || remainingBytes.computeIfPresent(
                    value.file(), (file, bytes) -> bytes - value.length())
                != null,
        "reference to a file");
    require(
        value.position() >= 0
            && value.length() <= catalog.getFile(value.file()).getContentBytes() - value.position(),
        "position of a value");
  }

  private static boolean isBelow(byte[] key, byte[] otherKey) {
    return Arrays.compareUnsigned(key, otherKey) < 0;
  }

  private static void require(boolean isValid, String property) {
    if (!isValid) {
      throw new MalformedDataException("the manifest has an invalid " + property);
    }
  }
}
