package io.gridcast.storage;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.View;

/**
 * A wormhole's confirmation that no view was newer than {@code viewNumber} one lease before {@code
 * expiryNanos}. A replica serves state and batches only under it: one that is cut off from the log,
 * or starved, would otherwise serve a removed key without time limit.
 */
public record ViewLease(long viewNumber, long expiryNanos) {
  public static final ViewLease NONE = new ViewLease(0, Long.MIN_VALUE);

  /** Returns whether a wormhole has confirmed the view at {@code timeNanos} or later. */
  public boolean isConfirmedSince(long timeNanos) {
    return expiryNanos >= timeNanos + Budgets.LEASE_NANOS;
  }

  /** Returns whether the keys of {@code view} may be served. A newer view inherits the lease. */
  public boolean coversView(View view, long nowNanos) {
    return view.number() >= viewNumber && nowNanos < expiryNanos;
  }
}
