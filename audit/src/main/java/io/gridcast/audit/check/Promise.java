package io.gridcast.audit.check;

/** What the checker judges. journal/independent-audit.md maps each to a promise. */
public enum Promise {
  /** Every acknowledged write is in the order, and every subscriber gets its messages. */
  NO_LOSS,
  /** No message is applied or delivered twice. */
  NO_DUPLICATE,
  /** All subscribers see one stream, without holes, at the positions that senders were told. */
  ONE_ORDER,
  /**
   * Views are numbered consecutively, and a key that has left returns only with a move back to its
   * shard.
   */
  VIEW_SUCCESSION,
  /** One client's messages apply in the order of its calls. */
  SESSION_ORDER,
  /** A call is ordered after all that completed before it began. */
  REAL_TIME_ORDER,
  /** Results equal those of a sequential replay, and a refused message has no effect. */
  RIGHT_ANSWER,
  /** Every event comes from a call of its sender, and reaches only its recipients. */
  NO_FORGERY,
  /** Nothing is applied, or delivered as live, after its expiry. */
  EXPIRY,
  /** Results and events take at most 200 ms in the phases that promise it. */
  DEADLINE,
  /** Every call completes, and every key can be read after the faults. */
  AVAILABILITY
}
