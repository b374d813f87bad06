package io.gridcast.simulator.check;

/** Ends a run. It is an error, which tells it apart from an exception of a core. */
public final class InvariantViolation extends AssertionError {

  InvariantViolation(Invariant invariant, String evidence) {
    super(invariant + ": " + evidence);
  }
}
