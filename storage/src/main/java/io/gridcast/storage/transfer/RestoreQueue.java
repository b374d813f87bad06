package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.file.Extent;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.Node;
import io.gridcast.storage.tree.NodeRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Walks the tree of a restore from its root, and holds a bounded window of the nodes that are not
 * stored. A node enters only through a verified parent, so every digest here is trusted.
 */
final class RestoreQueue implements FetchQueue {
  private static final int MAX_MISSING_LEAVES = 2048;
  private static final int MAX_MISSING_BRANCHES = 32;

  /** Bounds one call's work when most nodes are stored, so that peers are served meanwhile. */
  private static final int MAX_VISITS_PER_CALL = 512;

  private final NodeFile nodeFile;
  private final StoreOptions options;
  private final TransferCounters counters;
  private final Digest rootDigest;
  private final Deque<NodeRef> unvisitedBranches = new ArrayDeque<>();
  private final Deque<NodeRef> unvisitedLeaves = new ArrayDeque<>();
  private final Map<Digest, MissingNode> missingBranches = new LinkedHashMap<>();
  private final Map<Digest, MissingNode> missingLeaves = new LinkedHashMap<>();

  RestoreQueue(TransferContext context, NodeFile nodeFile, Digest rootDigest) {
    this.nodeFile = nodeFile;
    options = context.options();
    counters = context.counters();
    this.rootDigest = rootDigest;
    if (!rootDigest.equals(Digest.ZERO)) {
      // The root's size is unknown until it is read, as a branch is.
      unvisitedBranches.push(new NodeRef(rootDigest, 0, Long.MAX_VALUE));
    }
  }

  /** Visits nodes until the window is full. Returns false if it stopped early with more to do. */
  boolean fillWindow() {
    for (int visitCount = 0; visitCount < MAX_VISITS_PER_CALL; visitCount++) {
      NodeRef ref = takeUnvisitedNode();
      if (ref == null) {
        return true;
      }
      Extent extent = nodeFile.findExtent(ref.digest());
      if (extent == null) {
        getWindow(ref).put(ref.digest(), new MissingNode(ref));
      } else {
        visitStoredNode(ref, extent.nodeBytes());
      }
    }
    return false;
  }

  @Override
  public int getMaxResponseBytes() {
    return NodeResponse.MAX_FRAME_BYTES;
  }

  @Override
  public int readRequestId(byte[] buffer, int frameBytes) {
    return NodeResponse.readRequestId(buffer, frameBytes);
  }

  @Override
  public @Nullable Fetch selectFetch(Predicate<MissingItem> isEligible) {
    List<MissingNode> nodes = selectNodes(isEligible::test);
    return nodes.isEmpty() ? null : new NodeFetch(this, nodeFile, nodes);
  }

  NodeFile getNodeFile() {
    return nodeFile;
  }

  @Override
  public boolean hasMissingItems() {
    return !missingBranches.isEmpty() || !missingLeaves.isEmpty();
  }

  boolean hasMissingNode(Predicate<MissingNode> filter) {
    return missingBranches.values().stream().anyMatch(filter)
        || missingLeaves.values().stream().anyMatch(filter);
  }

  boolean isComplete() {
    return !hasMissingItems() && unvisitedBranches.isEmpty() && unvisitedLeaves.isEmpty();
  }

  /** Returns one request's worth of missing nodes. Branches come first: they reveal more work. */
  List<MissingNode> selectNodes(Predicate<MissingNode> isEligible) {
    List<MissingNode> selected = new ArrayList<>();
    int selectedBytes = 0;
    for (Map<Digest, MissingNode> window : List.of(missingBranches, missingLeaves)) {
      for (MissingNode node : window.values()) {
        if (isEligible.test(node)) {
          selectedBytes += node.ref.nodeBytes();
          if (!selected.isEmpty()
              && (selectedBytes > options.requestBytes()
                  || selected.size() == NodeRequest.MAX_DIGESTS)) {
            return selected;
          }
          selected.add(node);
        }
      }
    }
    return selected;
  }

  @Override
  public void forEachMissingItem(Consumer<MissingItem> action) {
    missingBranches.values().forEach(action);
    missingLeaves.values().forEach(action);
  }

  /** Records that {@code node} is now stored. Returns false if another source was first. */
  boolean completeNode(MissingNode node, int nodeBytes) {
    if (getWindow(node.ref).remove(node.ref.digest()) == null) {
      return false;
    }
    visitStoredNode(node.ref, nodeBytes);
    return true;
  }

  /** Branches are visited depth first and only when leaves run short, which bounds memory. */
  private @Nullable NodeRef takeUnvisitedNode() {
    if (!unvisitedLeaves.isEmpty()) {
      return missingLeaves.size() < MAX_MISSING_LEAVES ? unvisitedLeaves.remove() : null;
    }
    return missingBranches.size() < MAX_MISSING_BRANCHES ? unvisitedBranches.poll() : null;
  }

  private void visitStoredNode(NodeRef ref, int nodeBytes) {
    counters.storedBytes.addAndGet(nodeBytes);
    if (!ref.isBranch()) {
      return;
    }
    Node node = nodeFile.readNode(ref.digest());
    if (ref.digest().equals(rootDigest)) {
      counters.totalBytes.set(node.createRef(rootDigest).treeBytes());
    }
    List<NodeRef> children = node.getChildren();
    if (!children.isEmpty() && children.get(0).isBranch()) {
      Collections.reverse(children); // Key order is mostly the order of the sources' files.
      children.forEach(unvisitedBranches::push);
    } else {
      unvisitedLeaves.addAll(children);
    }
  }

  private Map<Digest, MissingNode> getWindow(NodeRef ref) {
    return ref.isBranch() ? missingBranches : missingLeaves;
  }
}
