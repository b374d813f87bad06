package io.gridcast.upgrade.tree;

import io.gridcast.base.Digest;

/** Nodes by digest. */
public interface NodeStore {
  /** Returns the node, or throws {@link DamagedStateException} if no intact copy is stored. */
  Node readNode(Digest digest);

  /** Stores the encoded node, unless it is stored already, and returns its digest. */
  Digest writeNode(byte[] bytes);
}
