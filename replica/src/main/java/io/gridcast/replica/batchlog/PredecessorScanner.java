package io.gridcast.replica.batchlog;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.SequentialReader;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Searches the segments of a replaced directory in steps of bounded work. The directory may be
 * hostile, so it keeps no index, and no file open between steps. It may also be a correct one of
 * any size, so a pass reads all of it.
 */
final class PredecessorScanner {
  private final Disk disk;
  private final int stepBytes;

  /** The files that the current pass has not finished. {@code position} is in the first. */
  private final ArrayDeque<String> remainingNames = new ArrayDeque<>();

  private long position;

  PredecessorScanner(Disk disk, int stepBytes) {
    this.disk = disk;
    this.stepBytes = stepBytes;
  }

  /** Runs the next step, and returns false if that ends a pass. */
  boolean runStep(Predicate<Digest> isMissing, BiConsumer<Digest, byte[]> consumer) {
    Map<Digest, byte[]> batches = new LinkedHashMap<>();
    boolean isFileFinished = true;
    try {
      if (remainingNames.isEmpty()) {
        disk.listFiles().stream()
            .filter(name -> name.startsWith(SegmentedBatchLog.PREFIX))
            .forEach(remainingNames::add);
      }
      if (!remainingNames.isEmpty()) {
        try (DiskFile file = disk.openFile(remainingNames.element())) {
          readRecords(file, isMissing, batches);
          isFileFinished = position >= file.getSize();
        }
      }
    } catch (UncheckedIOException e) {
      // The file is unreadable or has been erased. The peers remain as sources.
    }
    if (isFileFinished) {
      remainingNames.poll();
      position = 0;
    }
    batches.forEach(consumer); // Outside the try block: a failed write must end the replica.
    return !remainingNames.isEmpty();
  }

  private void readRecords(
      DiskFile file, Predicate<Digest> isMissing, Map<Digest, byte[]> batches) {
    SequentialReader reader = new SequentialReader(file);
    long fileBytes = file.getSize();
    long readBytes = 0;
    while (position < fileBytes && readBytes + reader.getRepeatedBytes() < stepBytes) {
      Segment.Header header = Segment.Header.readFrom(reader, position);
      // A stale header's length may span live records, so only an intact record is skipped.
      int skippedBytes = Segment.SECTOR_BYTES;
      if (header != null && isMissing.test(header.digest())) {
        byte[] batch = header.readBatch(reader, position);
        readBytes += header.length();
        if (batch != null) {
          batches.put(header.digest(), batch);
          skippedBytes = Segment.getRecordBytes(batch.length);
        }
      }
      readBytes += Segment.SECTOR_BYTES;
      position += skippedBytes;
    }
  }
}
