package io.gridcast.storage.lsm;

import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.table.TableInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which runs are merged, and when writes must wait. Newer runs are merged in tiers of
 * similar size, and all runs once the newer ones are a fraction of the oldest. Every decision is
 * integer arithmetic on a manifest. journal/lsm-store.md compares the alternatives.
 */
public final class MergePolicy {
  /**
   * While a merge is in progress, this much merged input pays for one written byte. It exceeds the
   * write amplification, so compaction cannot fall behind, and yet each step admits some writes.
   */
  static final int MERGED_BYTES_PER_WRITTEN_BYTE = 12;

  /** Only steps that do not commit lead to this many, through many small checkpoints. */
  private static final int MAX_OVERLAP_COUNT = 96;

  private MergePolicy() {}

  /** Returns how many more bytes may be written before the next step commits. */
  public static long getWriteBudgetBytes(Manifest manifest, LsmOptions options) {
    if (manifest.runs().stream().noneMatch(Run::isMerging)) {
      return Long.MAX_VALUE;
    }
    long budgetBytes = options.maxBacklogBytes() - manifest.backlogBytes();
    return manifest.getOverlapCount() > MAX_OVERLAP_COUNT ? Math.min(0, budgetBytes) : budgetBytes;
  }

  /**
   * Returns whether steps should run at full speed. One full memtable starts that, so that the next
   * ones are not throttled. It lasts until the backlog is paid for.
   */
  public static boolean isCompactionUrgent(
      Manifest manifest, LsmOptions options, boolean wasUrgent) {
    return manifest.backlogBytes() > (wasUrgent ? 0 : options.maxBacklogBytes() / 4)
        || getWriteBudgetBytes(manifest, options) <= 0;
  }

  /** Starts at most one merge, among the runs that are newer than every merge in progress. */
  static List<Run> startDueMerge(List<Run> runs, LsmOptions options) {
    int idleCount = (int) runs.stream().takeWhile(run -> !run.isMerging()).count();
    if (idleCount == runs.size() && isFullMergeDue(runs, options)) {
      return List.of(Run.createMerge(runs));
    }
    long[] sizes =
        runs.stream().mapToLong(run -> run.sumTables(TableInfo::getLogicalBytes)).toArray();
    // From old to new, a tier reaches to the newest run that is similar to its largest one.
    for (int endIndex = Math.min(idleCount, runs.size() - 1); endIndex > 0; ) {
      long maxBytes = Arrays.stream(sizes, 0, endIndex).max().orElseThrow();
      int startIndex = 0;
      while (2 * maxBytes > sizes[startIndex] * (options.mergeFanIn() + 1)) {
        startIndex++;
      }
      if (endIndex - startIndex >= options.mergeFanIn()) {
        List<Run> newRuns = new ArrayList<>(runs);
        newRuns.subList(startIndex, endIndex).clear();
        newRuns.add(startIndex, Run.createMerge(runs.subList(startIndex, endIndex)));
        return newRuns;
      }
      endIndex = startIndex;
    }
    return runs;
  }

  /**
   * Returns whether the files exceed 1.8 times {@code liveBytes}, and a merge of all runs may free
   * large values. The runs do not show the size of the values that their rows have replaced.
   */
  static boolean hasObsoleteValues(Manifest manifest, long liveBytes, LsmOptions options) {
    if (liveBytes == StateStore.UNKNOWN_LIVE_BYTES) {
      return false;
    }
    long largeBytes = manifest.valueFiles().stream().mapToLong(ValueFile::fileBytes).sum();
    long totalBytes = largeBytes;
    for (Run run : manifest.runs()) {
      largeBytes += run.sumTables(TableInfo::ownValueBytes);
      totalBytes += run.sumTables(TableInfo::fileBytes);
    }
    // One merge drops the references to a file, and the next copies out what is left in it.
    return totalBytes > liveBytes / 5 * 9 + options.tableBytes()
        && largeBytes >= totalBytes / 4
        && (manifest.runs().size() > 1
            || manifest.valueFiles().stream().anyMatch(file -> !file.isDense(options)));
  }

  /** A tombstone counts as the average row that it frees, so that deletions return their space. */
  private static boolean isFullMergeDue(List<Run> runs, LsmOptions options) {
    if (runs.size() < 2) {
      return false;
    }
    Run oldest = runs.get(runs.size() - 1);
    long oldestBytes = oldest.sumTables(TableInfo::getLogicalBytes);
    long rowBytes = oldestBytes / Math.max(1, oldest.sumTables(TableInfo::rowCount));
    long newerBytes = 0;
    for (Run run : runs.subList(0, runs.size() - 1)) {
      newerBytes +=
          run.sumTables(table -> table.getLogicalBytes() + table.tombstoneCount() * rowBytes);
    }
    // A small state would otherwise be rewritten after every checkpoint.
    return newerBytes >= oldestBytes / options.fullMergeDivisor()
        && (runs.size() >= options.mergeFanIn() || newerBytes >= options.tableBytes());
  }
}
