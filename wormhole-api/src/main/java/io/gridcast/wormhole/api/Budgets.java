package io.gridcast.wormhole.api;

import java.util.concurrent.TimeUnit;

/** Limits that a wormhole enforces and that a correct replica stays within. */
public final class Budgets {

  /** A voter's uncommitted votes that are kept, repeated and counted. The oldest is displaced. */
  public static final int MAX_OPEN_VOTES = 1024;

  /** Votes forwarded per voter, if the control channel has room for all. One over budget waits. */
  public static final int VOTES_PER_SECOND = 12_000;

  public static final int VOTE_BURST = 2 * MAX_OPEN_VOTES;

  /**
   * The part of {@link #VOTES_PER_SECOND} that may neither commit nor be voided, with a burst of
   * {@link #MAX_OPEN_VOTES}. A voter's budget thus follows its shard's traffic.
   */
  public static final int UNCOMMITTED_VOTES_PER_SECOND = 1500;

  /** Votes for uncommitted checkpoints that are kept per voter. */
  public static final int CHECKPOINT_WINDOW = 4;

  /** A replica checkpoints at least once in this many entries: about 8 s of a busy shard. */
  public static final int CHECKPOINT_INTERVAL_ENTRIES = 16_384;

  /** Certificates signed per replica. A request over budget waits, and a newer one replaces it. */
  public static final int CERTIFICATES_PER_SECOND = 10;

  public static final int CERTIFICATE_BURST = 8;

  /** How long a client trusts a view, from the creation of its nonce. */
  public static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Clients dial a new successor within this time. Its swap waits twice as long. */
  public static final long SUCCESSOR_DIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long an accusation counts. */
  public static final long ACCUSATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** How much faster or slower the agreed time runs while it approaches the wall clocks. */
  public static final long MAX_CLOCK_SLEW_PPM = 500;

  private Budgets() {}
}
