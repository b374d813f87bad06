package io.gridcast.storage.transfer;

import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileImport;
import java.util.List;

/** A piece or the digest list of a file that is being imported, and the request for it. */
final class MissingPiece extends MissingItem implements FetchQueue.Fetch {
  private final int group;
  private final FileImport file;
  private final int pieceIndex;
  private final Runnable onStored;
  private boolean isStored;

  MissingPiece(int group, FileImport file, int pieceIndex, Runnable onStored) {
    this.group = group;
    this.file = file;
    this.pieceIndex = pieceIndex;
    this.onStored = onStored;
  }

  boolean isDigestList() {
    return pieceIndex == BlockFile.DIGEST_LIST_INDEX;
  }

  @Override
  public List<MissingPiece> getItems() {
    return List.of(this);
  }

  @Override
  public byte[] encodeRequest(int requestId) {
    return new PieceRequest(requestId, group, file.getDigest(), pieceIndex).encode();
  }

  @Override
  public FetchQueue.Response decodeResponse(byte[] buffer, int frameBytes) {
    int pieceBytes = frameBytes - PieceResponse.HEADER_BYTES;
    return new FetchQueue.Response() {
      @Override
      public boolean hasAllItems() {
        return pieceBytes > 0;
      }

      @Override
      public boolean verifyAndStore() {
        return pieceBytes == 0
            || file.addPiece(pieceIndex, buffer, PieceResponse.HEADER_BYTES, pieceBytes);
      }

      @Override
      public long completeItems(int slot, long nowNanos) {
        if (pieceBytes == 0) {
          markLacking(slot, nowNanos);
          return 0;
        }
        long newBytes = isStored ? 0 : pieceBytes; // Another source may have been first.
        isStored = true;
        onStored.run();
        return newBytes;
      }
    };
  }
}
