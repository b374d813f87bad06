package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.file.NodeSlice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One request for nodes of the Merkle tree. */
record NodeFetch(RestoreQueue queue, NodeFile nodeFile, List<MissingNode> nodes)
    implements FetchQueue.Fetch {
  @Override
  public List<MissingNode> getItems() {
    return nodes;
  }

  @Override
  public byte[] encodeRequest(int requestId) {
    return new NodeRequest(requestId, listDigests()).encode();
  }

  @Override
  public FetchQueue.Response decodeResponse(byte[] buffer, int frameBytes) {
    List<NodeSlice> slices = NodeResponse.decodeFrame(buffer, frameBytes, listDigests()).nodes();
    return new FetchQueue.Response() {
      @Override
      public boolean hasAllItems() {
        return slices.size() == nodes.size();
      }

      @Override
      public boolean verifyAndStore() {
        boolean isValid = slices.stream().allMatch(NodeSlice::matchesDigest);
        if (isValid) {
          nodeFile.writeVerifiedNodes(slices);
        }
        return isValid;
      }

      @Override
      public long completeItems(int slot, long nowNanos) {
        return completeNodes(new ArrayDeque<>(slices), slot, nowNanos);
      }
    };
  }

  private long completeNodes(Deque<NodeSlice> supplied, int slot, long nowNanos) {
    long newBytes = 0;
    for (MissingNode node : nodes) {
      if (supplied.isEmpty() || !supplied.element().digest().equals(node.ref.digest())) {
        node.markLacking(slot, nowNanos);
      } else {
        int nodeBytes = supplied.remove().length();
        newBytes += queue.completeNode(node, nodeBytes) ? nodeBytes : 0;
      }
    }
    return newBytes;
  }

  private List<Digest> listDigests() {
    return nodes.stream().map(node -> node.ref.digest()).toList();
  }
}
