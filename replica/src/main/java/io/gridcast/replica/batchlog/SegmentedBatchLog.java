package io.gridcast.replica.batchlog;

import io.gridcast.replica.storage.BatchLog;
import io.gridcast.replica.storage.Disk;
import io.gridcast.replica.storage.DiskFile;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.WormholeCall;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link BatchLog} in segment files, which are reused once none of their batches is needed. */
public final class SegmentedBatchLog implements BatchLog {
  public static final int DEFAULT_SEGMENT_BYTES = 4 << 20;

  private static final String PREFIX = "batches-";
  private static final int MAX_SPARE_SEGMENTS = 8;

  /** A predecessor may have been hostile. A correct one retains a small part of this many. */
  private static final int MAX_PREDECESSOR_SEGMENTS = 512;

  private final Disk disk;
  private final @Nullable Disk predecessorDisk;
  private final int segmentBytes;
  private final int preallocationBytes;
  private final Map<Digest, Segment.Location> index = new HashMap<>();
  private final List<Segment> fullSegments;
  private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
  private final List<Segment> unsyncedSegments = new ArrayList<>();

  /** Writes bypass the page cache, so the batches that a peer is likely to fetch stay in memory. */
  private final ArrayDeque<Segment.Location> cachedLocations = new ArrayDeque<>();

  private final int maxCachedBytes;
  private int cachedBytes;
  private final SegmentWriter writer;

  /** The last write that a sync or a flush request covers. */
  private long coveredWriteNumber;

  private boolean isDirectorySynced;
  private @Nullable Map<Digest, Segment.Location> predecessorIndex;

  /** Opens the log, and keeps every batch on {@code disk} that matches its digest. */
  public SegmentedBatchLog(Disk disk, @Nullable Disk predecessorDisk, int segmentBytes) {
    this.disk = disk;
    this.predecessorDisk = predecessorDisk;
    this.segmentBytes = segmentBytes;
    this.preallocationBytes = Math.max(segmentBytes / 16, 4 * DiskFile.BLOCK_BYTES);
    this.maxCachedBytes = segmentBytes / 32;
    fullSegments = loadSegments(disk, index, Long.MAX_VALUE);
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
    byte[] batch = readBatch(index, digest);
    if (batch == null) {
      index.remove(digest);
    }
    return batch;
  }

  @Override
  public byte @Nullable [] readFromPredecessor(Digest digest) {
    if (predecessorDisk == null) {
      return null;
    }
    try {
      if (predecessorIndex == null) {
        predecessorIndex = new HashMap<>();
        loadSegments(
            predecessorDisk, predecessorIndex, (long) MAX_PREDECESSOR_SEGMENTS * segmentBytes);
      }
      return readBatch(predecessorIndex, digest);
    } catch (UncheckedIOException e) {
      return null; // The directory is erased once this replica has joined.
    }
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
  public WormholeCall.@Nullable FlushRequest writeBeforeVotes() {
    writeBatches();
    if (needsOwnSync()) {
      sync();
    } else if (coveredWriteNumber < writer.getWriteNumber()) {
      coveredWriteNumber = writer.getWriteNumber();
      return new WormholeCall.FlushRequest(coveredWriteNumber);
    }
    return null;
  }

  @Override
  public void onFlushed(long writeNumber) {
    writer.markDurableThrough(writeNumber);
  }

  @Override
  public void sync() {
    writeBatches();
    for (Segment segment : unsyncedSegments) {
      segment.syncFile();
    }
    unsyncedSegments.clear();
    if (!isDirectorySynced) {
      disk.syncDirectory();
      isDirectorySynced = true;
    }
    coveredWriteNumber = writer.getWriteNumber();
    writer.markDurableThrough(coveredWriteNumber);
  }

  @Override
  public void truncate(Predicate<Digest> isNeeded) {
    for (Segment segment : List.copyOf(fullSegments)) {
      if (segment.digests.stream().noneMatch(isNeeded)) {
        fullSegments.remove(segment);
        unsyncedSegments.remove(segment);
        segment.digests.forEach(index::remove);
        segment.rewind();
        spareSegments.add(segment);
      }
    }
    // One for each call: after a burst, deleting all at once would pause ordering for over 50 ms.
    if (spareSegments.size() > MAX_SPARE_SEGMENTS) {
      Segment surplus = spareSegments.removeLast();
      surplus.file.close();
      disk.deleteFile(surplus.name);
    }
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

  private boolean needsOwnSync() {
    for (Segment segment : unsyncedSegments) {
      if (segment.needsFileSync()) {
        return true;
      }
    }
    return !isDirectorySynced || !disk.hasSharedFlush();
  }

  private static byte @Nullable [] readBatch(
      Map<Digest, Segment.Location> locations, Digest digest) {
    Segment.Location location = locations.get(digest);
    return location == null ? null : location.segment.readBatch(location, digest);
  }

  /** Reads at most about {@code maxBytes}, toward which each file counts as a whole segment. */
  private List<Segment> loadSegments(
      Disk source, Map<Digest, Segment.Location> locations, long maxBytes) {
    long remainingBytes = maxBytes;
    List<Segment> segments = new ArrayList<>();
    for (String name : source.listFiles()) {
      if (name.startsWith(PREFIX) && remainingBytes > 0) {
        Segment segment = new Segment(source, name);
        remainingBytes -= Math.max(segmentBytes, segment.indexRecords(locations, remainingBytes));
        segments.add(segment);
      }
    }
    return segments;
  }

  /** There must be no active or spare segment. */
  private Segment createSegment() {
    // Not the directory's listing, which lacks a deleted file until it has been restored.
    Set<String> names = new HashSet<>();
    fullSegments.forEach(segment -> names.add(segment.name));
    int number = 0;
    while (names.contains(PREFIX + number)) {
      number++;
    }
    return new Segment(disk, PREFIX + number);
  }
}
