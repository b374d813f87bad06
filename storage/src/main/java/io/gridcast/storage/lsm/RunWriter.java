package io.gridcast.storage.lsm;

import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.storage.table.TableWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes rows in ascending key order as tables of bounded size, which the caller publishes. */
public final class RunWriter {
  private final FileCatalog catalog;
  private final boolean hasFilters;
  private final BooleanSupplier isPaced;
  private final List<TableInfo> tables = new ArrayList<>();
  private final List<BlockFile> newFiles = new ArrayList<>();
  private @Nullable TableWriter writer;
  private long finishedBytes;

  /**
   * The oldest run gets no filters: it has most keys, so they would take most of the memory, and
   * would save only the one read for an absent key.
   */
  RunWriter(FileCatalog catalog, boolean isOldestRun, BooleanSupplier isPaced) {
    this.catalog = catalog;
    this.hasFilters = !isOldestRun;
    this.isPaced = isPaced;
  }

  /** Writes {@code memtable}, adds the unpublished files to {@code newFiles}, and reads nothing. */
  public static List<TableInfo> writeMemtable(
      FileCatalog catalog, Memtable memtable, List<BlockFile> newFiles) {
    RunWriter run = new RunWriter(catalog, false, () -> false);
    for (Iterator<Map.Entry<byte[], byte[]>> rows = memtable.iterateAll(); rows.hasNext(); ) {
      Map.Entry<byte[], byte[]> row = rows.next();
      if (Memtable.isTombstone(row.getValue())) {
        run.prepareRow().addTombstone(row.getKey());
      } else {
        run.prepareRow().addValue(row.getKey(), row.getValue());
      }
    }
    List<TableInfo> tables = run.finishRun();
    newFiles.addAll(run.takeNewFiles());
    return tables;
  }

  /** Returns the table to which the caller must add the next row. */
  TableWriter prepareRow() {
    if (writer != null && writer.getByteCount() >= catalog.getOptions().tableBytes()) {
      finishTable();
    }
    if (writer == null) {
      writer = new TableWriter(catalog, hasFilters, isPaced);
    }
    return writer;
  }

  /** Appends a stored table as it is. */
  void addTable(TableInfo table) {
    finishTable();
    tables.add(table);
  }

  int getTableCount() {
    return tables.size();
  }

  long getWrittenBytes() {
    return finishedBytes + (writer == null ? 0 : writer.getByteCount());
  }

  List<TableInfo> finishRun() {
    finishTable();
    return List.copyOf(tables);
  }

  /** Returns, once each, the files of the finished tables. */
  List<BlockFile> takeNewFiles() {
    List<BlockFile> files = List.copyOf(newFiles);
    newFiles.clear();
    return files;
  }

  void discardFiles() {
    takeNewFiles().forEach(catalog::deleteFile);
    if (writer != null) {
      writer.discardTable();
    }
  }

  private void finishTable() {
    if (writer != null) {
      TableWriter.Result result = writer.finishTable();
      tables.add(result.info());
      newFiles.add(result.file());
      finishedBytes += result.info().fileBytes();
      writer = null;
    }
  }
}
