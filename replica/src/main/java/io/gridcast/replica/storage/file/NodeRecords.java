package io.gridcast.replica.storage.file;

import io.gridcast.replica.storage.DiskFile;
import io.gridcast.replica.storage.tree.Node;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The format of the node file: self-describing records, each a header and a node, padded to whole
 * sectors. There is no other metadata, so nothing else can be stale or torn.
 */
final class NodeRecords {
  /** Magic and version, node length, nonce, digest. */
  private static final int HEADER_BYTES = 4 + 4 + 8 + Digest.BYTES;

  private static final int MAGIC_AND_VERSION = 'G' << 24 | 'C' << 16 | 'N' << 8 | 1;

  private static final int SEARCH_SECTORS = 64;

  private final DiskFile file;
  private final int sectorBytes;
  private final long nonce;
  private final byte[] zeroBlock;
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

  /** Fills the nodes, without verifying them, with one bulk read for each run of adjacent ones. */
  void readRecords(List<PlacedNode> nodes) {
    byte[] discarded = new byte[Math.max(zeroBlock.length, HEADER_BYTES)];
    for (List<PlacedNode> run : splitIntoRuns(nodes)) {
      List<ByteBuffer> pieces = new ArrayList<>();
      for (PlacedNode placed : run) {
        pieces.add(ByteBuffer.wrap(discarded, 0, HEADER_BYTES));
        pieces.add(placed.node().wrapBytes());
        pieces.add(ByteBuffer.wrap(discarded, 0, countPaddingBytes(placed)));
      }
      file.readBulk(getPosition(run.get(0).extent().firstSector()), pieces);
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

  /** Returns the node of the intact record that starts at {@code sector}, if there is one. */
  @Nullable NodeSlice scanRecord(SequentialReader reader, int sector) {
    byte[] headerBytes = new byte[HEADER_BYTES];
    reader.readBytes(getPosition(sector), headerBytes);
    Header header = decodeHeader(headerBytes);
    int sectorsLeft = BlockAllocator.REGION_SECTORS - sector % BlockAllocator.REGION_SECTORS;
    if (header == null || countSectors(header.nodeBytes) > sectorsLeft) {
      return null;
    }
    NodeSlice node = new NodeSlice(header.digest, new byte[header.nodeBytes], 0, header.nodeBytes);
    int readBytes = reader.readBytes(getPosition(sector) + HEADER_BYTES, node.array());
    return readBytes == node.length() && node.matchesDigest() ? node : null;
  }

  /** Returns the first sector in the range that starts like a record, or {@code endSector}. */
  int findHeader(SequentialReader reader, int firstSector, int endSector) {
    ByteBuffer chunk = ByteBuffer.allocate(SEARCH_SECTORS * sectorBytes);
    for (int sector = firstSector; sector < endSector; sector += SEARCH_SECTORS) {
      int readBytes = reader.readBytes(getPosition(sector), chunk.array());
      for (int offset = 0; offset + Integer.BYTES <= readBytes; offset += sectorBytes) {
        if (chunk.getInt(offset) == MAGIC_AND_VERSION) {
          return Math.min(endSector, sector + offset / sectorBytes);
        }
      }
    }
    return endSector;
  }

  private static @Nullable Header decodeHeader(byte[] bytes) {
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

  private List<List<PlacedNode>> splitIntoRuns(List<PlacedNode> nodes) {
    List<List<PlacedNode>> runs = new ArrayList<>();
    int endSector = -1;
    for (PlacedNode placed : nodes) {
      if (placed.extent().firstSector() != endSector) {
        runs.add(new ArrayList<>());
      }
      runs.get(runs.size() - 1).add(placed);
      endSector = placed.extent().firstSector() + countSectors(placed.extent().nodeBytes());
    }
    return runs;
  }
}
