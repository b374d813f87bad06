package io.gridcast.storage.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockDigests;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The answer to a {@link PieceRequest}: the version, the request's identifier, and the piece, or
 * nothing if the source lacks it. A piece is read into its frame and verified there.
 */
public final class PieceResponse {
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  private PieceResponse() {}

  public static int getMaxFrameBytes(LsmOptions options) {
    return HEADER_BYTES + Math.max(options.pieceBytes(), BlockDigests.MAX_BYTES);
  }

  static void writeHeader(byte[] buffer, int requestId) {
    ByteBuffer.wrap(buffer).put((byte) PieceRequest.VERSION).putInt(requestId);
  }

  /** Reads the header of an untrusted frame, or throws {@link MalformedDataException}. */
  static int readRequestId(byte[] buffer, int frameBytes) {
    Decoder header = new Decoder(Arrays.copyOf(buffer, Math.min(frameBytes, HEADER_BYTES)));
    header.expectVersion("piece response", PieceRequest.VERSION);
    return header.getInt();
  }
}
