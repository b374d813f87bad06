package io.gridcast.upgrade.tree;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * A branch's reference to a child.
 *
 * @param nodeBytes the length of the child's encoding
 * @param treeBytes the total length of the child and its descendants
 */
public record NodeRef(Digest digest, int nodeBytes, long treeBytes) implements Encodable {
  /** The root of the empty tree, which has no node. */
  public static final NodeRef EMPTY = new NodeRef(Digest.ZERO, 0, 0);

  static NodeRef readFrom(Decoder decoder) {
    return new NodeRef(Digest.readFrom(decoder), decoder.getInt(), decoder.getLong());
  }

  public boolean isEmpty() {
    return digest.equals(Digest.ZERO);
  }

  public boolean isBranch() {
    return treeBytes > nodeBytes;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(digest).putInt(nodeBytes).putLong(treeBytes);
  }
}
