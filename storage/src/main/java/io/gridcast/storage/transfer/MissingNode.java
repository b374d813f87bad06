package io.gridcast.storage.transfer;

import io.gridcast.storage.tree.NodeRef;

/** A node that a restore lacks. */
final class MissingNode extends MissingItem {
  final NodeRef ref;
  private boolean requestedFromPredecessor;

  MissingNode(NodeRef ref) {
    this.ref = ref;
  }

  /** Returns whether the predecessor should be asked. That happens once. */
  boolean needsPredecessor(boolean peersSilent) {
    return !requestedFromPredecessor && (wasUnsupplied() || peersSilent);
  }

  void markRequestedFromPredecessor() {
    requestedFromPredecessor = true;
  }
}
