package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.file.NodeSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The only frame that a source sends: the version, the identifier of a {@link NodeRequest}, and a
 * length and a node for each of its digests. The source lacks the nodes of length 0, and those
 * after the end of the frame. Nodes are read into a frame and verified there, without a copy.
 *
 * @param nodes the unverified nodes, which are slices of {@code buffer}
 */
@SuppressWarnings("ArrayRecordComponent") // Responses are never compared.
public record NodeResponse(byte[] buffer, int frameBytes, List<NodeSlice> nodes) {
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  static final int MAX_OVERHEAD_BYTES = HEADER_BYTES + NodeRequest.MAX_DIGESTS * Integer.BYTES;

  public static final int MAX_FRAME_BYTES = MAX_OVERHEAD_BYTES + NodeRequest.MAX_RESPONSE_BYTES;

  /** Returns a frame whose nodes, of {@code nodeLengths}, the caller must fill. */
  static NodeResponse allocateFrame(NodeRequest request, int[] nodeLengths, FrameBuffers buffers) {
    int frameBytes = HEADER_BYTES;
    int endOffset = HEADER_BYTES;
    for (int length : nodeLengths) {
      endOffset += Integer.BYTES + length;
      frameBytes = length > 0 ? endOffset : frameBytes;
    }
    ByteBuffer frame = ByteBuffer.wrap(buffers.takeBuffer(frameBytes), 0, frameBytes);
    frame.put((byte) NodeRequest.VERSION).putInt(request.requestId());
    for (int index = 0; frame.hasRemaining(); index++) {
      frame.putInt(nodeLengths[index]).position(frame.position() + nodeLengths[index]);
    }
    return decodeFrame(frame.array(), frameBytes, request.digests());
  }

  /** Reads the header of an untrusted frame, or throws {@link MalformedDataException}. */
  static int readRequestId(byte[] buffer, int frameBytes) {
    if (frameBytes < HEADER_BYTES || buffer[0] != NodeRequest.VERSION) {
      throw new MalformedDataException(
          "the frame is no node response of version=" + NodeRequest.VERSION);
    }
    return ByteBuffer.wrap(buffer).getInt(1);
  }

  /** Finds the nodes after a valid header, or throws {@link MalformedDataException}. */
  static NodeResponse decodeFrame(byte[] buffer, int frameBytes, List<Digest> digests) {
    ByteBuffer frame = ByteBuffer.wrap(buffer, 0, frameBytes).position(HEADER_BYTES);
    List<NodeSlice> nodes = new ArrayList<>(digests.size());
    for (int index = 0; frame.hasRemaining(); index++) {
      int length = frame.remaining() < Integer.BYTES ? -1 : frame.getInt();
      if (index == digests.size() || length < 0 || length > frame.remaining()) {
        throw new MalformedDataException(
            "unexpected node of length=" + length + " at index=" + index);
      }
      if (length > 0) {
        nodes.add(new NodeSlice(digests.get(index), buffer, frame.position(), length));
        frame.position(frame.position() + length);
      }
    }
    return new NodeResponse(buffer, frameBytes, nodes);
  }
}
