package io.gridcast.hostile;

import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;

/**
 * One kind of attack on the ordering thread. It sees the product's input and output, may suppress
 * either, and adds its own through the {@link Attacker}.
 */
interface Behaviour {
  /** Returns whether the product gets this request. */
  default boolean allowRequest(Connection client, SignedRequest request) {
    return true;
  }

  /** Returns whether the product gets this frame. */
  default boolean allowPeerInput(Connection peer, PeerFrame frame) {
    return true;
  }

  /** Returns whether the product's frame is sent. */
  default boolean allowPeerOutput(Connection peer, PeerFrame frame) {
    return true;
  }

  /** Returns whether the product's frame is sent. */
  default boolean allowClientOutput(Connection client, ReplicaFrame frame) {
    return true;
  }

  /** Returns whether the product's call is sent. */
  default boolean allowCall(WormholeCall call) {
    return true;
  }

  /** Returns how long to hold a frame that is sent, whether it is the product's or an attack's. */
  default long chooseFrameDelayNanos(Connection connection, byte[] frame) {
    return 0;
  }

  default long chooseCallDelayNanos(WormholeCall call) {
    return 0;
  }

  default void onEntry(LogEntry entry) {}

  /** Does the work that is due, and returns when to poll again. */
  default long poll(long nowNanos) {
    return Long.MAX_VALUE;
  }
}
