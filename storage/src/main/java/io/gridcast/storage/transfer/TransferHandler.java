package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.LinkListener;

/**
 * The events of the transfer thread. It is the listener of links accepted on the transfer port. An
 * exception from any method ends the incarnation.
 */
public interface TransferHandler extends LinkListener {
  /**
   * Does the work that is due. The runtime calls it at the start, after each round of events, after
   * {@link StatePorts#wakeTransfer}, and at the returned time.
   *
   * @return when to poll again if nothing happens before
   */
  long poll(long nowNanos);
}
