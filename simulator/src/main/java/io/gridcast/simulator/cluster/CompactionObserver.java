package io.gridcast.simulator.cluster;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds one group's compaction records among its batches, and counts the paths that they take. */
public final class CompactionObserver {
  private final Environment environment;

  /** For each record, the slots whose correct members have voted for it. */
  private final Map<Digest, BitSet> voterSlots = new HashMap<>();

  private long lastCommitIndex;
  private long commitCount;

  CompactionObserver(Environment environment) {
    this.environment = environment;
  }

  public boolean isCompactionVote(WormholeCall call) {
    return call instanceof WormholeCall.Vote vote && voterSlots.containsKey(vote.digest());
  }

  /** Returns the log index of the last committed record, or 0. */
  public long getLastCommitIndex() {
    return lastCommitIndex;
  }

  public long getCommitCount() {
    return commitCount;
  }

  /** A member stores each record before it votes for it. */
  BatchLog observeBatchLog(BatchLog batchLog, SimulatedProcess process) {
    return new ObservedBatchLog(batchLog, process, this::recordBatch);
  }

  void recordCall(SimulatedReplica replica, WormholeCall call) {
    BitSet slots = call instanceof WormholeCall.Vote vote ? voterSlots.get(vote.digest()) : null;
    if (slots != null && !replica.isHostile()) {
      slots.set(replica.getSlot());
    }
  }

  void recordCommit(LogEntry entry) {
    BitSet slots =
        entry instanceof LogEntry.BatchCommitted commit ? voterSlots.get(commit.digest()) : null;
    if (slots != null) {
      lastCommitIndex = entry.index();
      commitCount++;
      environment.addCoverage("COMPACTION_COMMITTED", 1);
      environment.addCoverage(
          "COMPACTION_NEEDED_HOSTILE_VOTE", slots.cardinality() < Thresholds.QUORUM ? 1 : 0);
    }
  }

  /** Without members, no peer has the outputs that are newer than the checkpoint. */
  void recordWelcome(WormholeNotice.Welcome welcome) {
    if (lastCommitIndex > welcome.checkpoint().index()
        && IntStream.range(0, Thresholds.SLOT_COUNT).noneMatch(welcome.view()::isMember)) {
      environment.addCoverage("COMPACTION_REPLAYED_WITHOUT_MEMBERS", 1);
    }
  }

  private void recordBatch(Digest digest, byte[] batch) {
    // A record's chunk can start with any byte.
    if (batch.length != RecordHeader.CHUNK_BYTES
        && RecordHeader.isRecord(batch)
        && Decoder.decode(batch, RecordHeader::readFrom).kind() == RecordHeader.Kind.COMPACTION) {
      voterSlots.putIfAbsent(digest, new BitSet());
    }
  }
}
