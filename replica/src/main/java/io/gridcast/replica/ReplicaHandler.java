package io.gridcast.replica;

import io.gridcast.protocol.link.LinkListener;
import io.gridcast.wormhole.api.WormholeNotice;

/**
 * The events of a replica, all on one thread. It is the listener of accepted links. An exception
 * from any method ends the incarnation. {@code new ReplicaCore(settings, ports, applications)}
 * implements it.
 */
public interface ReplicaHandler extends LinkListener {
  void onNotice(WormholeNotice notice, long nowNanos);

  /**
   * Does the work that is due. The runtime calls it at the start, after each round of events, when
   * background work has a result, and at the returned time.
   *
   * @return when to poll again if nothing happens before
   */
  long poll(long nowNanos);

  /** Returns the index through which all groups have applied the log. */
  long getAppliedIndex();
}
