package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.storage.file.Extent;
import io.gridcast.storage.file.NodeFile;

/** Serves the nodes of the Merkle tree by digest. */
record NodeExporter(NodeFile nodeFile) implements Exporter {
  @Override
  public int getMaxRequestBytes() {
    return NodeRequest.MAX_FRAME_BYTES;
  }

  @Override
  public int getMaxResponseBytes() {
    return NodeResponse.MAX_FRAME_BYTES;
  }

  @Override
  public Request decodeRequest(byte[] frame) {
    NodeRequest request = Decoder.decode(frame, NodeRequest::readFrom);
    return buffers -> {
      NodeResponse response = readResponse(request, buffers);
      return new Response(response.buffer(), response.frameBytes(), request.digests().size());
    };
  }

  private NodeResponse readResponse(NodeRequest request, FrameBuffers buffers) {
    int[] nodeLengths = new int[request.digests().size()];
    int freeBytes = NodeRequest.MAX_RESPONSE_BYTES;
    for (int index = 0; index < nodeLengths.length; index++) {
      Extent extent = nodeFile.findExtent(request.digests().get(index));
      nodeLengths[index] =
          extent == null || extent.nodeBytes() > freeBytes ? 0 : extent.nodeBytes();
      freeBytes -= nodeLengths[index];
    }
    NodeResponse response = NodeResponse.allocateFrame(request, nodeLengths, buffers);
    // After a concurrent release every node counts as absent, and the joiner asks again.
    return nodeFile.copyNodes(response.nodes())
        ? response
        : NodeResponse.allocateFrame(request, new int[0], buffers);
  }
}
