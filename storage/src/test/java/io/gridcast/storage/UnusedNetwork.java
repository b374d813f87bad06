package io.gridcast.storage;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;

/** The network of a replica whose view has no peers. */
public final class UnusedNetwork implements Network {
  @Override
  public Link connect(int slot, LinkListener listener) {
    throw new AssertionError("the view has no peer in slot=" + slot);
  }

  @Override
  public void flush() {}
}
