package io.gridcast.storage.blockfile;

import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32;

/**
 * A CRC-32 of each piece of a file that has been verified or computed here. It lets a source notice
 * damage without hashing, so that a correct one never appears to lie. Thread-safe.
 */
final class PieceChecksums {
  private final BitSet presentPieces = new BitSet();
  private int[] checksums = new int[1];

  static int computeChecksum(byte[] buffer, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(buffer, offset, length);
    return (int) checksum.getValue();
  }

  synchronized void addPiece(int pieceIndex, int checksum) {
    if (pieceIndex >= checksums.length) {
      checksums = Arrays.copyOf(checksums, 2 * pieceIndex);
    }
    checksums[pieceIndex] = checksum;
    presentPieces.set(pieceIndex);
  }

  synchronized boolean hasPiece(int pieceIndex) {
    return presentPieces.get(pieceIndex);
  }

  synchronized int getChecksum(int pieceIndex) {
    return checksums[pieceIndex];
  }

  synchronized int getPieceCount() {
    return presentPieces.cardinality();
  }
}
