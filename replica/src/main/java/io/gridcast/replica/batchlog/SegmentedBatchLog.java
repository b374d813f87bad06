package io.gridcast.replica.batchlog;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.wormhole.api.DataFile;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link BatchLog} in segment files, which are reused once none of their batches is needed. */
public final class SegmentedBatchLog implements BatchLog {
  public static final int DEFAULT_SEGMENT_BYTES = 4 << 20;

  static final String PREFIX = "batches-";

  /** 15 s of a busy shard, so that a joiner's replay does not make members wait for the disk. */
  private static final int DEFAULT_CACHED_BYTES = 16 << 20;

  private static final int MAX_SPARE_SEGMENTS = 8;

  /** Full segments may take twice the size of their needed batches, and this many more. */
  private static final int MAX_EXTRA_SEGMENTS = 32;

  private final Disk disk;
  private final @Nullable WriteQueue queue;
  private final @Nullable PredecessorScanner predecessorScanner;
  private final int segmentBytes;
  private final int preallocationBytes;
  private final Map<Digest, Segment.Location> index = new HashMap<>();
  private final List<Segment> fullSegments;
  private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
  private final List<Segment> unsyncedSegments = new ArrayList<>();

  /** Writes bypass the page cache, so the batches that a peer is likely to fetch stay in memory. */
  private final ArrayDeque<Segment.Location> cachedLocations = new ArrayDeque<>();

  /** The error may be transient, and the block may be the last copy of a batch. */
  private final ArrayDeque<FailedRead> failedReads = new ArrayDeque<>();

  private final int maxCachedBytes;
  private int cachedBytes;
  private final SegmentWriter writer;

  private boolean isDirectorySynced;

  private sealed interface FailedRead {
    Segment segment();
  }

  private record FailedScan(Segment segment) implements FailedRead {}

  private record FailedBatchRead(Segment segment, Segment.Location location, Digest digest)
      implements FailedRead {}

  /** Opens the log, and keeps every batch on {@code disk} that matches its digest. */
  public SegmentedBatchLog(Disk disk, @Nullable Disk predecessorDisk, int segmentBytes) {
    this(disk, predecessorDisk, segmentBytes, segmentBytes / 32, null);
  }

  /**
   * Opens a log whose writes and syncs run on {@code queue}. While that has tasks, every call to
   * the wormhole must follow them.
   */
  public SegmentedBatchLog(Disk disk, @Nullable Disk predecessorDisk, WriteQueue queue) {
    this(
        new QueuedDisk(disk, queue),
        predecessorDisk,
        DEFAULT_SEGMENT_BYTES,
        DEFAULT_CACHED_BYTES,
        queue);
  }

  private SegmentedBatchLog(
      Disk disk,
      @Nullable Disk predecessorDisk,
      int segmentBytes,
      int maxCachedBytes,
      @Nullable WriteQueue queue) {
    this.queue = queue;
    this.disk = disk;
    predecessorScanner =
        predecessorDisk == null ? null : new PredecessorScanner(predecessorDisk, segmentBytes);
    this.segmentBytes = segmentBytes;
    this.preallocationBytes = Math.max(segmentBytes / 16, 4 * DiskFile.BLOCK_BYTES);
    this.maxCachedBytes = maxCachedBytes;
    fullSegments = loadSegments();
    // What a killed process wrote may still be in a volatile cache.
    unsyncedSegments.addAll(fullSegments);
    Segment activeSegment =
        fullSegments.stream()
            .filter(segment -> segment.getUsedBytes() < segmentBytes)
            .findFirst()
            .orElseGet(this::createSegment);
    fullSegments.remove(activeSegment);
    activeSegment.preallocate(preallocationBytes);
    markUnsynced(activeSegment);
    writer = new SegmentWriter(activeSegment);
  }

  @Override
  public boolean contains(Digest digest) {
    return index.containsKey(digest);
  }

  @Override
  public byte @Nullable [] read(Digest digest) {
    Segment.Location location = index.get(digest);
    byte[] batch = location == null ? null : tryReadBatch(location, digest);
    if (batch == null) {
      index.remove(digest);
    }
    return batch;
  }

  @Override
  public boolean retryFailedRead(Consumer<Digest> consumer) {
    FailedRead failure = failedReads.poll();
    if (failure == null) {
      return false;
    }
    int remainingCount = failedReads.size();
    Segment segment = failure.segment();
    if (failure instanceof FailedBatchRead batchRead) {
      Digest digest = batchRead.digest();
      if (!contains(digest) && tryReadBatch(batchRead.location(), digest) != null) {
        index.put(digest, batchRead.location());
        segment.digests.add(digest); // A truncation may have removed it.
        consumer.accept(digest);
      }
    } else {
      int knownCount = segment.digests.size();
      indexSegment(segment);
      segment.digests.stream().skip(knownCount).forEach(consumer);
    }
    return failedReads.size() == remainingCount;
  }

  @Override
  public boolean scanPredecessor(Predicate<Digest> isMissing, BiConsumer<Digest, byte[]> consumer) {
    return predecessorScanner != null && predecessorScanner.runStep(isMissing, consumer);
  }

  @Override
  public void append(Digest digest, byte[] batch) {
    if (contains(digest)) {
      return;
    }
    if (writer.getSegment().getUsedBytes() >= segmentBytes) {
      writeBatches();
      fullSegments.add(writer.getSegment());
      isDirectorySynced &= !spareSegments.isEmpty();
      writer.switchSegment(spareSegments.isEmpty() ? createSegment() : spareSegments.remove());
    }
    Segment.Location location = writer.appendBatch(digest, batch);
    index.put(digest, location);
    cachedLocations.add(location);
    cachedBytes += batch.length;
    while (cachedBytes - batch.length > maxCachedBytes) {
      Segment.Location oldest = cachedLocations.remove();
      if (!oldest.isWritten()) {
        writeBatches();
      }
      oldest.cachedBatch = null;
      cachedBytes -= oldest.length;
    }
  }

  @Override
  public boolean isWriting() {
    return queue != null && queue.isBusy();
  }

  @Override
  public void sync() {
    writeBatches();
    for (Segment segment : unsyncedSegments) {
      segment.file.sync();
    }
    unsyncedSegments.clear();
    if (!isDirectorySynced) {
      disk.syncDirectory();
      isDirectorySynced = true;
    }
    writer.markSynced();
  }

  @Override
  public boolean truncate(Predicate<Digest> isNeeded, int maxCount) {
    int droppedCount = 0;
    for (Segment segment : List.copyOf(fullSegments)) {
      // A batch leaves the index with its check, so one that is needed again is appended again.
      while (!segment.digests.isEmpty() && !isNeeded.test(segment.digests.getLast())) {
        if (droppedCount++ == maxCount) {
          return false;
        }
        Digest digest = segment.digests.removeLast();
        index.remove(digest, findLocation(segment, digest));
      }
      if (segment.digests.isEmpty()) {
        releaseSegment(segment);
      }
    }
    if (fullSegments.size() > MAX_EXTRA_SEGMENTS) {
      compactSegments(isNeeded);
    }
    // One for each call: after a burst, deleting all at once would pause ordering for over 50 ms.
    if (spareSegments.size() > MAX_SPARE_SEGMENTS) {
      Segment surplus = spareSegments.removeLast();
      surplus.file.close();
      disk.deleteFile(surplus.name);
    }
    return true;
  }

  /**
   * Copies the needed batches out of the sparsest segments. Otherwise one small batch could keep a
   * whole segment of proposals that never committed.
   */
  private void compactSegments(Predicate<Digest> isNeeded) {
    Map<Segment, Long> neededBytes = new HashMap<>();
    long excessBytes = (long) (fullSegments.size() - MAX_EXTRA_SEGMENTS) * segmentBytes;
    // The newest segments are dense, so a few of them usually end the search.
    for (int segmentIndex = fullSegments.size() - 1;
        segmentIndex >= 0 && excessBytes > 0;
        segmentIndex--) {
      Segment segment = fullSegments.get(segmentIndex);
      long byteCount = 0;
      for (Digest digest : segment.digests) {
        Segment.Location location = findLocation(segment, digest);
        if (location != null && isNeeded.test(digest)) {
          byteCount += Segment.getRecordBytes(location.length);
        }
      }
      neededBytes.put(segment, byteCount);
      excessBytes -= 2 * byteCount;
    }
    if (excessBytes <= 0) {
      return;
    }
    List<Segment> sparseSegments =
        fullSegments.stream()
            .filter(segment -> !hasFailedRead(segment))
            .sorted(Comparator.comparing(segment -> neededBytes.getOrDefault(segment, 0L)))
            .limit(excessBytes / segmentBytes + 1)
            .toList();
    for (Segment segment : sparseSegments) {
      for (Digest digest : segment.digests) {
        byte[] batch =
            findLocation(segment, digest) != null && isNeeded.test(digest) ? read(digest) : null;
        if (batch != null) {
          index.remove(digest);
          append(digest, batch);
        }
      }
    }
    sync(); // The copies must be durable before the originals can be overwritten.
    sparseSegments.stream()
        .filter(segment -> !hasFailedRead(segment))
        .forEach(this::releaseSegment);
  }

  private byte @Nullable [] tryReadBatch(Segment.Location location, Digest digest) {
    try {
      return location.segment.readBatch(location, digest);
    } catch (UncheckedIOException e) {
      failedReads.add(new FailedBatchRead(location.segment, location, digest));
      return null;
    }
  }

  private boolean hasFailedRead(Segment segment) {
    return failedReads.stream().anyMatch(failure -> failure.segment().equals(segment));
  }

  /** Returns null if the batch was damaged, or its current copy is in another segment. */
  private Segment.@Nullable Location findLocation(Segment segment, Digest digest) {
    Segment.Location location = index.get(digest);
    return location != null && location.segment.equals(segment) ? location : null;
  }

  private void releaseSegment(Segment segment) {
    fullSegments.remove(segment);
    unsyncedSegments.remove(segment);
    failedReads.removeIf(failure -> failure.segment().equals(segment));
    for (Digest digest : segment.digests) {
      index.remove(digest, findLocation(segment, digest));
    }
    segment.rewind();
    spareSegments.add(segment);
  }

  private void writeBatches() {
    int writtenBytes = writer.writeRecords();
    if (writtenBytes == 0) {
      return;
    }
    Segment segment = writer.getSegment();
    markUnsynced(segment);
    // The blocks of larger writes would be written twice for little gain.
    if (writtenBytes < preallocationBytes / 4 && segment.getUsedBytes() < segmentBytes) {
      segment.preallocate(preallocationBytes);
    }
  }

  private void markUnsynced(Segment segment) {
    if (!unsyncedSegments.contains(segment)) {
      unsyncedSegments.add(segment);
    }
  }

  private List<Segment> loadSegments() {
    List<Segment> segments = new ArrayList<>();
    Set<String> names = new LinkedHashSet<>(disk.listFiles());
    for (String name : List.copyOf(names)) {
      if (name.startsWith(PREFIX)) {
        String segmentName = name;
        if (name.endsWith(DataFile.COPY_SUFFIX)) {
          // The next restore of a deleted segment would overwrite this interrupted one.
          segmentName = selectUnusedName(names);
          names.add(segmentName);
          disk.renameFile(name, segmentName);
        }
        Segment segment = new Segment(disk, segmentName);
        indexSegment(segment);
        segments.add(segment);
      }
    }
    return segments;
  }

  private void indexSegment(Segment segment) {
    if (!segment.indexRecords(index)) {
      segment.markFull(segmentBytes);
      failedReads.add(new FailedScan(segment));
    }
  }

  /** There must be no active or spare segment. */
  private Segment createSegment() {
    // Not the directory's listing, which lacks a deleted file until it has been restored.
    Set<String> names = new HashSet<>();
    fullSegments.forEach(segment -> names.add(segment.name));
    Segment segment = new Segment(disk, selectUnusedName(names));
    if (segment.file.getSize() == 0) {
      return segment;
    }
    // The first listing lacked the file, because its inode was unreadable.
    indexSegment(segment);
    fullSegments.add(segment);
    markUnsynced(segment);
    return createSegment();
  }

  private static String selectUnusedName(Set<String> names) {
    int number = 0;
    while (names.contains(PREFIX + number)) {
      number++;
    }
    return PREFIX + number;
  }
}
