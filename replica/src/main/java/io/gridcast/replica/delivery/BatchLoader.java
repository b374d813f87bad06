package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.batchlog.BatchLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads committed batches and chunks for one queue, and has the missing ones fetched. */
final class BatchLoader {
  private final BatchLog batchLog;
  private final BatchFetcher fetcher;
  private @Nullable Digest missingDigest;

  BatchLoader(BatchLog batchLog, BatchFetcher fetcher) {
    this.batchLog = batchLog;
    this.fetcher = fetcher;
  }

  /** Returns null while the batch is missing. */
  @Nullable CommittedBatch loadBatch(Digest digest, long nowNanos) {
    missingDigest = null;
    byte[] bytes = readOrSearch(digest, nowNanos);
    return bytes == null ? null : CommittedBatch.decode(bytes, digest);
  }

  /** Returns null while a chunk is missing. This member's {@code ownCopy} spares the reads. */
  @Nullable MemberRecord loadRecord(
      RecordHeader header, @Nullable MemberRecord ownCopy, long nowNanos) {
    missingDigest = null;
    for (Digest digest : header.chunkDigests()) {
      if (!batchLog.contains(digest)) {
        startSearch(digest, nowNanos);
      }
    }
    if (missingDigest == null && ownCopy != null) {
      return ownCopy;
    }
    List<byte[]> chunks = new ArrayList<>();
    while (missingDigest == null && chunks.size() < header.chunkDigests().size()) {
      byte[] chunk = readOrSearch(header.chunkDigests().get(chunks.size()), nowNanos);
      if (chunk != null) {
        chunks.add(chunk);
      }
    }
    return missingDigest == null ? new MemberRecord(header, chunks) : null;
  }

  /** Returns the first batch or chunk that the last load has missed, if any. */
  @Nullable Digest findMissingDigest() {
    return missingDigest;
  }

  private byte @Nullable [] readOrSearch(Digest digest, long nowNanos) {
    byte[] bytes = batchLog.read(digest);
    if (bytes == null) {
      startSearch(digest, nowNanos);
    }
    return bytes;
  }

  private void startSearch(Digest digest, long nowNanos) {
    missingDigest = missingDigest == null ? digest : missingDigest;
    fetcher.startSearch(digest, nowNanos);
  }
}
