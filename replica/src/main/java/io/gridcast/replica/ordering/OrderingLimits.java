package io.gridcast.replica.ordering;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;

/** The tuning values of the ordering. {@link RequestCosts} has the prices of requests. */
public final class OrderingLimits {
  private static final long MILLISECOND = 1_000_000;

  /** Votes for one client's or proposer's uncommitted batches. */
  public static final int MAX_OPEN_BATCHES = Limits.LARGE_REQUEST_WINDOW;

  /**
   * A member votes for at most one record of each kind in each group. Two kinds are the shard's.
   */
  static final int MAX_OPEN_RECORDS = RecordHeader.Kind.values().length - 2;

  /** What the proposers' shares leave of the room that the wormhole's tally has for a voter. */
  static final int MAX_OPEN_DIRECT_VOTES =
      Budgets.MAX_OPEN_VOTES - Thresholds.SLOT_COUNT * MAX_OPEN_BATCHES;

  /** The part of {@code MAX_OPEN_DIRECT_VOTES} that only commands use: 8 consoles' windows. */
  static final int RESERVED_COMMAND_VOTES = 8 * MAX_OPEN_BATCHES;

  /** For one session, or one client's commands, while half of the votes are free. */
  static final int MAX_OPEN_CLIENT_VOTES = Limits.SESSION_WINDOW;

  /**
   * Bounds the batch log's direct batches that never commit, if no void releases them. One group
   * gets half.
   */
  static final int MAX_CLOSED_VOTE_BYTES = 64 << 20;

  /** Direct votes use half of the wormhole's budget for votes that never commit. */
  static final long CLOSED_VOTE_COST_NANOS =
      2000 * MILLISECOND / Budgets.UNCOMMITTED_VOTES_PER_SECOND;

  /** A load exceeds its direct rate once it is this far ahead of it, so jitter switches nothing. */
  static final long DIRECT_BURST_NANOS = 50 * MILLISECOND;

  /** Covers a lost vote's retransmission or a slow sync, which a proposal would not shorten. */
  static final long MIN_COMMIT_TIMEOUT_NANOS = 25 * MILLISECOND;

  /** Bounds each measured delay and backoff, so that a group recovers soon after an outage. */
  static final long MAX_DELAY_NANOS = 1000 * MILLISECOND;

  /** At this pace 7 proposers use about a sixth of a voter's budget at its wormhole. */
  static final long BATCH_INTERVAL_NANOS = 5 * MILLISECOND;

  /** One proposer's batches at a voter, which may read them before the commits of a full window. */
  static final int MAX_BUFFERED_BATCHES = 2 * MAX_OPEN_BATCHES;

  static final int MAX_BUFFERED_BYTES = MAX_OPEN_BATCHES * Limits.MAX_BATCH_BYTES;

  /** More bytes that cannot apply are padding. An obsolete proposal has a sample of it checked. */
  static final int MAX_UNCHECKED_BYTES = 16 * 1024;

  /** The rate of such bytes that one proposer gets votes for. Two stay below the fetch rate. */
  static final long PADDING_BYTES_PER_SECOND = 4 << 20;

  /** The rate at which one proposer gets the signatures of requests that cannot apply checked. */
  static final long PADDING_CHECKS_PER_SECOND = 400;

  /** A second of a saturated shard's requests. */
  static final int MAX_REMOVED_DIGESTS = 8192;

  static final long MAX_REMOVED_AGE_NANOS = 3_000_000_000L;

  /** The rate at which each of 3 members may fetch one proposer's large batches from a voter. */
  static final long WITHHELD_BYTES_PER_SECOND = 4 << 20;

  /** How far a client or a proposer may run ahead of its {@link CostRateLimiter}. */
  static final long BURST_NANOS = 400 * MILLISECOND;

  /** What one client's requests may cost in one batch. It bounds how long they hold up others. */
  static final long MAX_BATCH_SHARE_NANOS = 20 * MILLISECOND;

  /** Multiplies a proposer's price for a client that is deep in debt, as accomplices become. */
  static final int DEBTOR_PRICE_FACTOR = 8;

  /** Multiplies the price for a client that has several primaries at once. */
  static final int SPREAD_PRICE_FACTOR = 4;

  /** How long one light request raises the prices for other clients. */
  static final long CONTENTION_NANOS = 2000 * MILLISECOND;

  /** How long an exceeded limiter pays the penalized price under contention. */
  static final long PENALTY_NANOS = 5000 * MILLISECOND;

  /** The penalty doubles up to this for a client that exceeds its limiter again. */
  static final long MAX_PENALTY_NANOS = 8 * PENALTY_NANOS;

  /** How long a client pays the ordinary price after a penalty, to clear its backlog. */
  static final long PROBATION_NANOS = 4000 * MILLISECOND;

  /** The debt for a wrong signature, which limits a client to 2 wasted checks a second. */
  static final long SUSPENSION_NANOS = 500 * MILLISECOND;

  /** A client with more debt is not read, which spares the cost of decrypting and hashing. */
  static final long MAX_READ_DEBT_NANOS = 100 * MILLISECOND;

  /** A client with more than a window of the largest requests pending is not read. */
  static final int MAX_CLIENT_BYTES = Limits.LARGE_REQUEST_WINDOW * Limits.MAX_REQUEST_BYTES;

  /**
   * Beyond one window, a client has at most this many unanswered operations: one for each session.
   */
  static final int MAX_UNPRICED_OPERATIONS = Limits.MAX_SESSIONS_PER_CLIENT;

  /** The pace of its further requests. */
  static final long UNPRICED_INTERVAL_NANOS = 50 * MILLISECOND;

  /** A correct client exceeds its window only at a replica that lags behind the others. */
  static final int MAX_REQUESTS_PER_LINK = 2 * Limits.SESSION_WINDOW;

  /**
   * The pending bytes of a shard. Once a group holds more of them than are free, its clients are
   * read only while they are within {@code RESERVED_CLIENT_BYTES}.
   */
  static final int MAX_POOL_BYTES = 16 << 20;

  static final int RESERVED_CLIENT_BYTES = 16 * 1024;

  /** Counted for each request, so that the byte limits also bound the count. */
  static final int REQUEST_OVERHEAD_BYTES = 2048;

  /** A request that waits this long is dropped. Its client is told to resend it. */
  static final long MAX_REQUEST_AGE_NANOS = 10_000 * MILLISECOND;

  /** How often a request asks again while {@link Backpressure} delays it. */
  static final long BACKPRESSURE_RETRY_NANOS = 10 * MILLISECOND;

  private OrderingLimits() {}
}
