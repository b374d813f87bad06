package io.gridcast.storage.lsm;

import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.storage.table.TableInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A manifest and its files, whose checkpoints and merges run on the calling thread. */
final class TestTree {
  final FileCatalog catalog;
  Manifest manifest = Manifest.EMPTY;

  TestTree(LsmOptions options) {
    catalog = new FileCatalog(new MemoryDisk(), 0, options);
  }

  static byte[] createKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  void addRun(Consumer<Memtable> writer) {
    addRun(writer, StateStore.UNKNOWN_LIVE_BYTES);
  }

  void addRun(Consumer<Memtable> writer, long liveBytes) {
    Memtable memtable = new Memtable(1);
    writer.accept(memtable);
    List<BlockFile> newFiles = new ArrayList<>();
    List<TableInfo> tables = RunWriter.writeMemtable(catalog, memtable, newFiles);
    catalog.publishFiles(newFiles);
    manifest = manifest.addCheckpoint(tables, liveBytes, catalog.getOptions());
  }

  /** Returns false if no merge is in progress. */
  boolean runMergeStep() {
    CompactionStep step = manifest.getOpenStep();
    if (step == null) {
      return false;
    }
    StepComputation computation = new StepComputation(step, catalog, () -> false);
    CompactionRecord record = null;
    while (record == null) {
      record = computation.computeSlice();
    }
    catalog.publishFiles(computation.takeNewFiles());
    manifest = manifest.applyRecord(record, catalog.getOptions());
    return true;
  }

  void finishMerges() {
    while (manifest.getOpenStep() != null) {
      runMergeStep();
    }
  }
}
