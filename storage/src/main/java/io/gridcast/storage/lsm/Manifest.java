package io.gridcast.storage.lsm;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.table.TableInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a group's state. It is a function of the checkpoints and compaction records so far.
 * The digest of the file that stores it is the group's root.
 *
 * @param runs newest first; the newest run that has a key decides its value
 * @param backlogBytes the writes that compaction has not yet paid for; see {@link MergePolicy}
 */
public record Manifest(List<Run> runs, List<ValueFile> valueFiles, long backlogBytes)
    implements Encodable {
  /** It has no file, and its root is {@link Digest#ZERO}. */
  public static final Manifest EMPTY = new Manifest(List.of(), List.of(), 0);

  /** Bounds each decoded list. A state of 256 GiB has at most half as many files. */
  static final int MAX_FILE_COUNT = 1 << 17;

  private static final int VERSION = 1;

  public static Manifest readFrom(Decoder decoder) {
    decoder.expectVersion("manifest", VERSION);
    return new Manifest(
        decoder.getList(MAX_FILE_COUNT, Run::readFrom),
        decoder.getList(MAX_FILE_COUNT, ValueFile::readFrom),
        decoder.getCounter());
  }

  /** Returns the manifest of {@code root}, or null if {@code catalog} lacks its file. */
  public static @Nullable Manifest findManifest(FileCatalog catalog, Digest root) {
    return root.equals(Digest.ZERO) ? EMPTY : catalog.findDocument(root, Manifest::readFrom);
  }

  /** Writes this manifest, adds its unpublished file to {@code newFiles}, and returns the root. */
  public Digest writeFile(FileCatalog catalog, List<BlockFile> newFiles) {
    return runs.isEmpty() ? Digest.ZERO : catalog.writeDocument(this, newFiles);
  }

  /** Returns the size of each listed file, newest first. */
  public Map<Digest, Integer> getFileSizes() {
    Map<Digest, Integer> sizes = new LinkedHashMap<>();
    for (Run run : runs) {
      run.streamAllTables().forEach(table -> sizes.put(table.digest(), table.fileBytes()));
    }
    valueFiles.forEach(file -> sizes.put(file.digest(), file.fileBytes()));
    return sizes;
  }

  public Set<Digest> listFiles() {
    return getFileSizes().keySet();
  }

  public long getTotalBytes() {
    return getFileSizes().values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns the most runs that one key can be in. */
  public int getOverlapCount() {
    return runs.stream().mapToInt(run -> Math.max(1, run.inputs().size())).sum();
  }

  /**
   * Returns the manifest after a checkpoint that wrote {@code tables}. See {@link
   * io.gridcast.storage.StateStore#startCheckpoint(long, long)} for {@code liveBytes}.
   */
  public Manifest addCheckpoint(List<TableInfo> tables, long liveBytes, LsmOptions options) {
    Manifest next = addRun(tables, options);
    return next.findMergeIndex() < 0 && MergePolicy.hasObsoleteValues(next, liveBytes, options)
        ? new Manifest(List.of(Run.createMerge(next.runs)), next.valueFiles, 0)
        : next;
  }

  /** Returns the manifest with {@code tables} as its newest run. */
  public Manifest addRun(List<TableInfo> tables, LsmOptions options) {
    if (tables.isEmpty()) {
      return this;
    }
    Run run = Run.createComplete(tables);
    List<Run> newRuns = new ArrayList<>(runs);
    newRuns.add(0, run);
    // A new merge would replace the open step, and members would vote for different ones.
    return createManifest(
        findMergeIndex() < 0 ? MergePolicy.startDueMerge(newRuns, options) : newRuns,
        valueFiles,
        backlogBytes + run.sumTables(TableInfo::getLogicalBytes));
  }

  /** Returns the step that the next record must name, or null if no merge is in progress. */
  public @Nullable CompactionStep getOpenStep() {
    int mergeIndex = findMergeIndex();
    if (mergeIndex < 0) {
      return null;
    }
    Manifest input = new Manifest(runs.subList(mergeIndex, runs.size()), valueFiles, 0);
    return new CompactionStep(Digest.compute(input.encode()), input);
  }

  /** Returns the manifest after {@code record}, which must name the open step. */
  public Manifest applyRecord(CompactionRecord record, LsmOptions options) {
    int mergeIndex = findMergeIndex();
    List<Run> newRuns = new ArrayList<>(runs);
    newRuns.set(mergeIndex, runs.get(mergeIndex).advanceMerge(record.outputs(), record.nextKey()));
    newRuns.removeIf(Run::isEmpty);
    List<ValueFile> newValueFiles = new ArrayList<>();
    for (int index = 0; index < valueFiles.size(); index++) {
      newValueFiles.add(valueFiles.get(index).withLiveBytes(record.liveValueBytes().get(index)));
    }
    newValueFiles.addAll(record.newValueFiles());
    newValueFiles.removeIf(file -> file.liveBytes() == 0);
    return createManifest(
        MergePolicy.startDueMerge(newRuns, options),
        newValueFiles,
        Math.max(
            0, backlogBytes - record.mergedBytes() / MergePolicy.MERGED_BYTES_PER_WRITTEN_BYTE));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putList(runs).putList(valueFiles).putLong(backlogBytes);
  }

  /** The newest merge is the shortest, so it goes first. */
  private int findMergeIndex() {
    return IntStream.range(0, runs.size())
        .filter(index -> runs.get(index).isMerging())
        .findFirst()
        .orElse(-1);
  }

  private static Manifest createManifest(
      List<Run> runs, List<ValueFile> valueFiles, long backlogBytes) {
    return new Manifest(
        runs, valueFiles, runs.stream().anyMatch(Run::isMerging) ? backlogBytes : 0);
  }
}
