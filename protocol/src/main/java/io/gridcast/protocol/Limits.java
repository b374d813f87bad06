package io.gridcast.protocol;

/** The size and count limits of the protocol between clients and replicas. */
public final class Limits {
  /** A message without a result after 200 ms is late. */
  public static final long DEADLINE_NANOS = 200_000_000;

  /** The version in the first frame of every ordinary link. */
  public static final int PROTOCOL_VERSION = 5;

  /**
   * The version of the replicated state. Raise it whenever a replica computes another state or
   * reply from the same log and application: images that differ in it cannot share a group.
   */
  public static final int STATE_VERSION = 6;

  /** The last state version that changed the layout of a row. Its rows need no conversion. */
  public static final int ROW_VERSION = 5;

  /** The largest frame on a link that has not yet said who it is. */
  public static final int MAX_HELLO_BYTES = 512;

  public static final int MAX_REQUEST_BYTES = 272 * 1024;
  public static final int MAX_OPERATIONS_PER_REQUEST = 256;
  public static final int MAX_QUERIES_PER_REQUEST = 4;
  public static final int MAX_BATCH_BYTES = 512 * 1024;
  public static final int MAX_REQUESTS_PER_BATCH = 256;

  /** The largest frame on any link: a batch, or a reply with the largest results. */
  public static final int MAX_FRAME_BYTES = 544 * 1024;

  /** Requests that a session may have in flight, and replies that are kept for its retries. */
  public static final int SESSION_WINDOW = 16;

  /** The part of the window that requests without an urgent message may use. */
  public static final int ORDINARY_WINDOW = SESSION_WINDOW - 4;

  /**
   * The requests in the window that have a query, or exceed {@code MAX_SMALL_REQUEST_BYTES} or
   * {@code MAX_SMALL_REQUEST_OPERATIONS}. So it bounds the bytes of requests and replies in flight.
   */
  public static final int LARGE_REQUEST_WINDOW = 4;

  public static final int MAX_SMALL_REQUEST_BYTES = 16 * 1024;
  public static final int MAX_SMALL_REQUEST_OPERATIONS = 16;

  public static final int MAX_SESSIONS_PER_CLIENT = 64;

  /** Events that a replica sends past the position that a subscriber last stated. */
  public static final int SUBSCRIPTION_WINDOW = 1024;

  private Limits() {}
}
