package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.ordering.RecordVoter;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles a committed record from its chunks, which it fetches and retains like batches. */
final class RecordLoader {
  private final BatchLog batchLog;
  private final BatchFetcher fetcher;
  private final BatchRetention retention;
  private final RecordVoter recordVoter;
  private @Nullable Digest missingChunk;

  RecordLoader(
      BatchLog batchLog, BatchFetcher fetcher, BatchRetention retention, RecordVoter recordVoter) {
    this.batchLog = batchLog;
    this.fetcher = fetcher;
    this.retention = retention;
    this.recordVoter = recordVoter;
  }

  /** Returns null while a chunk is missing. Otherwise the caller must apply the record. */
  @Nullable MemberRecord loadRecord(
      LogEntry.BatchCommitted entry, RecordHeader header, long nowNanos) {
    missingChunk = null;
    List<LogEntry.BatchCommitted> chunkEntries = new ArrayList<>();
    for (Digest digest : header.chunkDigests()) {
      LogEntry.BatchCommitted chunkEntry =
          new LogEntry.BatchCommitted(entry.index(), entry.timestampMicros(), digest);
      chunkEntries.add(chunkEntry);
      retention.onCommitted(chunkEntry);
      if (!batchLog.contains(digest)) {
        startSearch(chunkEntry, nowNanos);
      }
    }
    MemberRecord own = recordVoter.findRecord(entry.digest());
    List<byte[]> chunks = new ArrayList<>();
    while (missingChunk == null && chunks.size() < chunkEntries.size()) {
      LogEntry.BatchCommitted chunkEntry = chunkEntries.get(chunks.size());
      byte[] chunk =
          own != null ? own.chunks().get(chunks.size()) : batchLog.read(chunkEntry.digest());
      if (chunk == null) {
        startSearch(chunkEntry, nowNanos);
      } else {
        chunks.add(chunk);
      }
    }
    if (missingChunk != null) {
      return null;
    }
    for (LogEntry.BatchCommitted chunkEntry : chunkEntries) {
      retention.onApplied(chunkEntry, RecordHeader.CHUNK_BYTES);
    }
    return new MemberRecord(header, chunks);
  }

  /** Returns the first chunk for which the oldest unapplied entry waits, if any. */
  @Nullable Digest findMissingChunk() {
    return missingChunk;
  }

  private void startSearch(LogEntry.BatchCommitted chunkEntry, long nowNanos) {
    missingChunk = missingChunk == null ? chunkEntry.digest() : missingChunk;
    fetcher.startSearch(chunkEntry, nowNanos);
  }
}
