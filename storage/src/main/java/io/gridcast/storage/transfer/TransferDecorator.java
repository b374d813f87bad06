package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.Network;

/**
 * Wraps the edges of state transfer. The product uses {@link #NONE}; a test replica wraps the links
 * to alter, delay or drop their frames. Both wrappers run on the transfer thread.
 */
public interface TransferDecorator {
  TransferDecorator NONE = new TransferDecorator() {};

  /** Wraps the network on which a restore connects to its sources. */
  default Network decorateNetwork(Network network) {
    return network;
  }

  /** Wraps the handler of accepted links, to which it sends {@link PieceResponse} frames. */
  default TransferHandler decorateHandler(TransferHandler handler) {
    return handler;
  }
}
