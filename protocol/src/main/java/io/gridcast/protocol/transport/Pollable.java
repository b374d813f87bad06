package io.gridcast.protocol.transport;

import io.gridcast.base.BootClock;

/** A core, as its event loop sees it. */
public interface Pollable {
  /**
   * Does the work that is due.
   *
   * @return when to poll again, on {@link BootClock#getNanos}, or {@link Long#MAX_VALUE} for never
   */
  long poll(long nowNanos);
}
