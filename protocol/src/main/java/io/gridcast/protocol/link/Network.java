package io.gridcast.protocol.link;

import java.net.InetSocketAddress;
import java.util.List;

/** The ordinary network, as one identity in one group sees it. */
public interface Network {
  /**
   * Starts a connection to the replica in {@code slot}. It opens or closes within a few seconds.
   */
  Link connect(int slot, LinkListener listener);

  /**
   * Limits new connections from the hosts of the slots in {@code slotMask} to a few a second, in
   * place of the previous call's. It only saves CPU time, so a network may ignore it.
   */
  default void restrictHosts(int slotMask) {}

  /**
   * Has later calls of {@link #connect} reach {@code addresses}, which are indexed by {@code
   * endpoint * SLOT_COUNT + slot}. A network without socket addresses ignores it.
   */
  default void setAddresses(List<InetSocketAddress> addresses) {}

  /** Writes queued frames now. The runtime also does so after each poll of a core. */
  void flush();
}
