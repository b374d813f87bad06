package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.storage.tree.Node;
import java.util.List;

/**
 * The only frame that a joiner sends on a transfer link. See {@link NodeResponse} for the answer.
 */
public record NodeRequest(int requestId, List<Digest> digests) implements Encodable {
  public static final int MAX_DIGESTS = 128;
  public static final int MAX_FRAME_BYTES = 16 + MAX_DIGESTS * Digest.BYTES;

  /** The unanswered requests that one link may have. */
  public static final int WINDOW = RequestWindow.MAX_SIZE;

  /** A source reports nodes beyond this total as absent. It covers the largest node. */
  static final int MAX_RESPONSE_BYTES = Node.MAX_BYTES;

  static final int VERSION = 2;

  public static NodeRequest readFrom(Decoder decoder) {
    decoder.expectVersion("node request", VERSION);
    return new NodeRequest(decoder.getInt(), decoder.getList(MAX_DIGESTS, Digest::readFrom));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putInt(requestId).putList(digests);
  }
}
