package io.gridcast.protocol;

/** What a replica reports about itself, per incarnation. The ordinal is the counter's index. */
public enum ReplicaCounter {
  APPLIED_MESSAGES,
  PROPOSED_BATCHES,
  HEDGED_BATCHES,
  FETCHED_BATCHES,
  /** A lower bound on the messages that had no reply within 200 ms, with those in clients. */
  LATE_REQUESTS,
  /** The median time from a request's arrival to its reply, over the last few seconds. */
  LATENCY_P50_MICROS,
  LATENCY_P99_MICROS,
  /** The longest time that starting a checkpoint took from ordering. */
  CHECKPOINT_PAUSE_MAX_MICROS,
  /** Bytes written to ordinary links, state transfer excluded. */
  SENT_BYTES,
  STATE_BYTES,
  TRANSFER_FETCHED_BYTES,
  TRANSFER_REMAINING_BYTES,
  /** 1 while no peer supplies a committed batch, which halts the replica's delivery. */
  MISSING_BATCH,
  /** The ordinal of a {@link io.gridcast.wormhole.api.DataFileWatcher.State}. */
  DATA_FILE_STATE,
  REJECTED_MALFORMED,
  REJECTED_UNAUTHORIZED,
  REJECTED_SIGNATURE,

  REJECTED_OVER_BUDGET,
  REJECTED_DUPLICATE,
  REJECTED_STATE,
  ACCUSATIONS,
  /** Votes for a request as a batch of its own. */
  DIRECT_VOTES,
  /** Heap bytes that the ordering thread has allocated. */
  ALLOCATED_BYTES
}
