package io.gridcast.storage.file;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.tree.Node;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The format of the node file: self-describing records, each a header and a node, padded to whole
 * sectors. There is no other metadata, so nothing else can be stale or torn.
 */
final class NodeRecords {
  /** Magic and version, node length, nonce, digest. */
  private static final int HEADER_BYTES = 4 + 4 + 8 + Digest.BYTES;

  private static final int MAGIC_AND_VERSION = 'G' << 24 | 'C' << 16 | 'N' << 8 | 1;

  private final DiskFile file;
  private final int sectorBytes;
  private final long nonce;
  private final byte[] zeroBlock;

  /** Takes the padding and the header between two nodes. Nothing reads it. */
  private final byte[] discardedBytes;

  private final AtomicLong deviceReadCount = new AtomicLong();

  private record Header(int nodeBytes, Digest digest) {}

  /** A node in memory, and its extent in the file. */
  record PlacedNode(NodeSlice node, Extent extent) {}

  /**
   * {@code nonce} keeps a client from predicting a header. Otherwise it could store a value that
   * looks like a record spanning later ones, which a scan would then skip.
   */
  NodeRecords(DiskFile file, int blockBytes, long nonce) {
    this.file = file;
    this.sectorBytes = blockBytes / BlockAllocator.SECTORS_PER_BLOCK;
    this.nonce = nonce;
    zeroBlock = new byte[blockBytes];
    discardedBytes = new byte[blockBytes + HEADER_BYTES];
  }

  int countSectors(int nodeBytes) {
    return (HEADER_BYTES + nodeBytes + sectorBytes - 1) / sectorBytes;
  }

  long getPosition(int sector) {
    return (long) sector * sectorBytes;
  }

  /**
   * Writes adjacent records that start a block, and zeros up to the end of their last block.
   *
   * @param isBulk whether to bypass the page cache, since they are unlikely to be read soon
   */
  void writeRecords(List<PlacedNode> nodes, boolean isBulk) {
    List<ByteBuffer> pieces = new ArrayList<>();
    int byteCount = 0;
    for (PlacedNode placed : nodes) {
      pieces.add(encodeHeader(placed.node()));
      pieces.add(placed.node().wrapBytes());
      pieces.add(ByteBuffer.wrap(zeroBlock, 0, countPaddingBytes(placed)));
      byteCount += countSectors(placed.node().length()) * sectorBytes;
    }
    pieces.add(ByteBuffer.wrap(zeroBlock, 0, Math.floorMod(-byteCount, zeroBlock.length)));
    long position = getPosition(nodes.get(0).extent().firstSector());
    if (isBulk) {
      file.writeBulk(position, pieces);
    } else {
      file.writePieces(position, pieces);
    }
  }

  /** Fills the nodes, without verifying them. Nodes that only padding separates share one read. */
  void readRecords(List<PlacedNode> nodes) {
    List<ByteBuffer> pieces = new ArrayList<>();
    long runPosition = 0;
    long endPosition = 0;
    for (PlacedNode placed : nodes) {
      long position = getPosition(placed.extent().firstSector()) + HEADER_BYTES;
      long gapBytes = position - endPosition;
      if (gapBytes >= 0 && gapBytes <= discardedBytes.length) {
        pieces.add(ByteBuffer.wrap(discardedBytes, 0, (int) gapBytes));
      } else {
        readRun(runPosition, pieces);
        runPosition = position;
      }
      pieces.add(placed.node().wrapBytes());
      endPosition = position + placed.node().length();
    }
    readRun(runPosition, pieces);
  }

  private void readRun(long position, List<ByteBuffer> pieces) {
    if (!pieces.isEmpty()) {
      file.readBulk(position, pieces);
      pieces.clear();
    }
  }

  /** Returns the node in the record at {@code sector}, or null if it does not match the digest. */
  @Nullable NodeSlice readNode(int sector, int nodeBytes, Digest digest) {
    NodeSlice node = new NodeSlice(digest, new byte[nodeBytes], 0, nodeBytes);
    if (file.readBulk(getPosition(sector) + HEADER_BYTES, List.of(node.wrapBytes()))) {
      deviceReadCount.incrementAndGet();
    }
    if (node.matchesDigest()) {
      return node;
    }
    // The pages of a failed sync can hide a record that the scan found on the device.
    file.readDirect(getPosition(sector) + HEADER_BYTES, node.wrapBytes());
    return node.matchesDigest() ? node : null;
  }

  long getDeviceReadCount() {
    return deviceReadCount.get();
  }

  /** Returns whether a scan would find the record of {@code digest} at {@code extent}. */
  boolean isRecordIntact(Extent extent, Digest digest) {
    long position = getPosition(extent.firstSector());
    byte[] record = new byte[HEADER_BYTES + extent.nodeBytes()];
    file.readBulk(position, List.of(ByteBuffer.wrap(record)));
    if (matchesRecord(record, digest)) {
      return true;
    }
    file.readDirect(position, ByteBuffer.wrap(record));
    return matchesRecord(record, digest);
  }

  private static boolean matchesRecord(byte[] record, Digest digest) {
    NodeSlice node = new NodeSlice(digest, record, HEADER_BYTES, record.length - HEADER_BYTES);
    return new Header(node.length(), digest).equals(decodeHeader(record)) && node.matchesDigest();
  }

  /** Reports each intact record that starts in a range of sectors within one region. */
  void scanRecords(int firstSector, int endSector, BiConsumer<Digest, Extent> consumer) {
    SequentialReader reader = new SequentialReader(file);
    byte[] headerBytes = new byte[HEADER_BYTES];
    byte[] buffer = new byte[0];
    for (int sector = firstSector; sector < endSector; sector++) {
      boolean isComplete = reader.readBytes(getPosition(sector), headerBytes) == HEADER_BYTES;
      Header header = isComplete ? decodeHeader(headerBytes) : null;
      if (header == null || countSectors(header.nodeBytes) > endSector - sector) {
        continue;
      }
      buffer = buffer.length < header.nodeBytes ? new byte[header.nodeBytes] : buffer;
      NodeSlice node = new NodeSlice(header.digest, buffer, 0, header.nodeBytes);
      int readBytes = reader.readBytes(getPosition(sector) + HEADER_BYTES, buffer, node.length());
      // A stale header's length may span live records, so only an intact record is skipped.
      if (readBytes == node.length() && node.matchesDigest()) {
        consumer.accept(node.digest(), new Extent(sector, node.length(), node.computeChecksum()));
        sector += countSectors(node.length()) - 1;
      }
    }
  }

  private static @Nullable Header decodeHeader(byte[] bytes) {
    if (bytes[0] == 0) {
      return null; // Padding, which is common enough to avoid the allocation below.
    }
    Decoder decoder = new Decoder(bytes);
    boolean hasMagic = decoder.getInt() == MAGIC_AND_VERSION;
    int nodeBytes = decoder.getInt();
    decoder.getLong(); // The nonce only has to be present.
    return hasMagic && nodeBytes > 0 && nodeBytes <= Node.MAX_BYTES
        ? new Header(nodeBytes, Digest.readFrom(decoder))
        : null;
  }

  private ByteBuffer encodeHeader(NodeSlice node) {
    Encoder encoder = new Encoder(HEADER_BYTES).putInt(MAGIC_AND_VERSION).putInt(node.length());
    return ByteBuffer.wrap(encoder.putLong(nonce).put(node.digest()).toBytes());
  }

  private int countPaddingBytes(PlacedNode placed) {
    return countSectors(placed.node().length()) * sectorBytes
        - HEADER_BYTES
        - placed.node().length();
  }
}
