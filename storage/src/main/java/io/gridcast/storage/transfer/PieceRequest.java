package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.storage.blockfile.BlockFile;

/**
 * Asks for one piece of a file, or with {@link BlockFile#DIGEST_LIST_INDEX} for its digest list.
 * See {@link PieceResponse} for the answer.
 */
public record PieceRequest(int requestId, Digest file, int pieceIndex) implements Encodable {
  /** The unanswered requests that one link may have. */
  public static final int WINDOW = RequestWindow.MAX_SIZE;

  static final int VERSION = 3;
  static final int FRAME_BYTES = 1 + 2 * Integer.BYTES + Digest.BYTES;

  public static PieceRequest readFrom(Decoder decoder) {
    decoder.expectVersion("piece request", VERSION);
    return new PieceRequest(decoder.getInt(), Digest.readFrom(decoder), decoder.getInt());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putInt(requestId).put(file).putInt(pieceIndex);
  }
}
