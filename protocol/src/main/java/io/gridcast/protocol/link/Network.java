package io.gridcast.protocol.link;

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

  /** Writes queued frames now. The runtime also does so after each poll of a core. */
  void flush();
}
