package io.gridcast.storage.lsm;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.ReadAheadBuffer;
import io.gridcast.storage.table.MergingCursor;
import io.gridcast.storage.table.Row;
import io.gridcast.storage.table.Table;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.storage.table.ValueReference;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes one {@link CompactionStep}, in slices, so that a few workers serve many groups. The
 * slices and their pace do not affect the result. One thread at a time may use it.
 */
public final class StepComputation {
  /** Ends a step that drops most of what it reads. */
  private static final int MAX_INPUT_TABLES = 4;

  /** Keeps the record of a step that moves tables small. */
  private static final int MAX_OUTPUT_TABLES = 64;

  private final CompactionStep step;
  private final FileCatalog catalog;
  private final LsmOptions options;
  private final RunWriter output;
  private final Snapshot olderRuns;
  private final MergingCursor input;

  /** The manifest's value files in its order, and then the new ones. */
  private final Map<Digest, ValueFile> valueFiles = new LinkedHashMap<>();

  /** The value files from which this step copies the values that it meets. */
  private final Set<Digest> sparseFiles = new HashSet<>();

  private long readBytes;

  /** The large values and whole tables that were consumed without being merged row by row. */
  private long skippedBytes;

  /** {@code catalog} must hold all files of the step's input until the computation has ended. */
  public StepComputation(CompactionStep step, FileCatalog catalog, BooleanSupplier isPaced) {
    this.step = step;
    this.catalog = catalog;
    options = catalog.getOptions();
    List<Run> runs = step.input().runs();
    output = new RunWriter(catalog, isFullMerge(), isPaced);
    olderRuns =
        new Snapshot(runs.subList(1, runs.size()), catalog, new BlockCache(options.pieceBytes()));
    input =
        new MergingCursor(
            runs.get(0).openInputs(catalog),
            run -> new ReadAheadBuffer(isPaced),
            Run.MIN_KEY,
            null);
    for (ValueFile file : step.input().valueFiles()) {
      valueFiles.put(file.digest(), file);
      if (!file.isDense(options)) {
        sparseFiles.add(file.digest());
      }
    }
  }

  /** Merges about one piece. Returns the record once the step is complete, and otherwise null. */
  public @Nullable CompactionRecord computeSlice() {
    long sliceEndBytes = readBytes + output.getWrittenBytes() + 2L * options.pieceBytes();
    while (input.getVersionCount() > 0
        && output.getWrittenBytes() < options.tableBytes()
        && output.getTableCount() < MAX_OUTPUT_TABLES
        && readBytes < (long) MAX_INPUT_TABLES * options.tableBytes()) {
      if (readBytes + output.getWrittenBytes() >= sliceEndBytes) {
        return null;
      }
      if (!tryMoveTable()) {
        mergeKey();
      }
    }
    List<ValueFile> files = List.copyOf(valueFiles.values());
    int previousCount = step.input().valueFiles().size();
    return new CompactionRecord(
        step.id(),
        output.finishRun(),
        input.getVersionCount() == 0 ? null : input.getVersion(0).copyKey(),
        readBytes + skippedBytes,
        files.stream().limit(previousCount).map(ValueFile::liveBytes).toList(),
        files.subList(previousCount, files.size()));
  }

  /** Returns the unpublished files of a complete step. */
  public List<BlockFile> takeNewFiles() {
    return output.takeNewFiles();
  }

  /** Deletes what an abandoned step has written. */
  public void discardFiles() {
    output.discardFiles();
  }

  /** A range without new writes is not rewritten, so appends and cold data cost little. */
  private boolean tryMoveTable() {
    Table table = input.getVersion(0).table();
    if (!input.isAtDisjointTable()
        || table.getInfo().fileBytes() < options.tableBytes() / 2
        || (table.hasFilters() && isFullMerge()) // They would stay in memory.
        || table.refersToAny(sparseFiles)) {
      return false;
    }
    output.addTable(table.getInfo());
    skippedBytes += table.getInfo().getLogicalBytes();
    input.skipTable();
    return true;
  }

  private boolean isFullMerge() {
    return step.input().runs().size() == 1;
  }

  private void mergeKey() {
    for (int index = 0; index < input.getVersionCount(); index++) {
      consumeRow(input.getVersion(index));
    }
    Row newest = input.getVersion(0);
    if (newest.kind() == Row.Kind.REFERENCE) {
      writeLargeValue(newest);
    } else if (newest.kind() == Row.Kind.INLINE || isTombstoneNeeded(newest)) {
      output.prepareRow().copyRow(newest);
    }
    input.skipKey();
  }

  private void consumeRow(Row row) {
    readBytes += row.getStoredBytes();
    if (row.kind() == Row.Kind.REFERENCE) {
      ValueReference reference = row.getReference();
      skippedBytes += reference.length();
      if (!reference.file().equals(row.table().getInfo().digest())) {
        addLiveBytes(reference.file(), -reference.length());
      }
    }
  }

  /**
   * A tombstone is written only over a live value. So if the oldest version in this merge is one,
   * that value is in an older run, and no lookup is needed.
   */
  private boolean isTombstoneNeeded(Row tombstone) {
    return input.getVersion(input.getVersionCount() - 1).kind() == Row.Kind.TOMBSTONE
        || olderRuns.containsKey(tombstone.copyKey());
  }

  private void writeLargeValue(Row row) {
    ValueReference reference = row.getReference();
    TableInfo table = row.table().getInfo();
    boolean isOwnValue = reference.file().equals(table.digest());
    ValueFile ownFile = new ValueFile(table.digest(), table.fileBytes(), table.ownValueBytes());
    if (isOwnValue ? !ownFile.isDense(options) : sparseFiles.contains(reference.file())) {
      output.prepareRow().addValue(row.copyKey(), row.readValue(catalog, BlockFile::readRange));
      return;
    }
    if (isOwnValue) {
      valueFiles.putIfAbsent(table.digest(), ownFile.withLiveBytes(0));
    }
    addLiveBytes(reference.file(), reference.length());
    output.prepareRow().addReference(row.copyKey(), reference);
  }

  private void addLiveBytes(Digest digest, int byteCount) {
    ValueFile file = valueFiles.get(digest);
    if (file == null || file.liveBytes() + byteCount < 0) {
      throw new MalformedDataException("the manifest does not count a value in file=" + digest);
    }
    valueFiles.put(digest, file.withLiveBytes(file.liveBytes() + byteCount));
  }
}
