package io.gridcast.simulator.check;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The properties that the simulator checks. */
public enum Invariant {
  /** Correct members see the same entries and compute the same results and checkpoints. */
  AGREEMENT,
  /** Whatever commits had a quorum of votes from members of the current view. */
  QUORUM,
  /** A vote follows the sync of its batch, and an acknowledged message is never lost. */
  DURABILITY,
  /**
   * A message is applied at most once, in its client's order, and only if its client sent it. A
   * timer fires at most once, and only if it is pending and due.
   */
  INTEGRITY,
  /** A client accepts only results and events that a correct member computed. */
  RIGHT_ANSWERS,
  /** Whatever an application computes, a result that a client has accepted is never withdrawn. */
  FINALITY,
  /** With only hostile members and rebuilds, a message completes within 200 ms. */
  TIMELINESS,
  /** Nothing is accepted from, or served to, an old incarnation. */
  OLD_KEY_REJECTED,
  /** No incarnation runs on a directory that is older than the exposure bound. */
  BOUNDED_EXPOSURE,
  /** Queues, heaps, disks and the control channel's load stay within limits. */
  BOUNDED_RESOURCES,
  /** A correct member is excluded only if a fault gave its accusers a cause. */
  JUSTIFIED_EXCLUSION,
  /**
   * A live member leaves before its successor is ready only as a suspect, on an order or at its
   * exposure bound, and never from a view of 4.
   */
  NO_SELF_INFLICTED_OUTAGE,
  /** Once faults end, every message is answered and all slots are members with equal state. */
  CONVERGENCE,
  /** No core throws, unless it has met a damaged disk or was cut off. */
  NO_CRASH;

  /** Returns the error that reports an exception from {@code source}. */
  public InvariantViolation createViolation(RuntimeException cause, Object source) {
    InvariantViolation violation = createViolation("%s threw %s", source, cause);
    violation.initCause(cause);
    return violation;
  }

  /** Returns the error that reports a violation of this invariant. */
  @SuppressWarnings("AnnotateFormatMethod")
  public InvariantViolation createViolation(String format, @Nullable Object... arguments) {
    return new InvariantViolation(this, String.format(Locale.ROOT, format, arguments));
  }
}
