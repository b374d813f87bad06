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
 * blocks. There is no other metadata, so nothing else can be stale or torn.
 */
final class NodeRecords {
  /** Magic and version, node length, nonce, digest. */
  private static final int HEADER_BYTES = 4 + 4 + 8 + Digest.BYTES;

  private static final int MAGIC_AND_VERSION = 'G' << 24 | 'C' << 16 | 'N' << 8 | 1;

  private final DiskFile file;
  private final int blockBytes;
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
    this.blockBytes = blockBytes;
    this.nonce = nonce;
    zeroBlock = new byte[blockBytes];
  }

  int countBlocks(int nodeBytes) {
    return (HEADER_BYTES + nodeBytes + blockBytes - 1) / blockBytes;
  }

  long getPosition(int block) {
    return (long) block * blockBytes;
  }

  /** Writes one record through the page cache, from which it is likely to be read again. */
  void writeRecord(PlacedNode placed) {
    ByteBuffer record = ByteBuffer.allocate(countBlocks(placed.node().length()) * blockBytes);
    record.put(encodeHeader(placed.node())).put(placed.node().wrapBytes());
    file.write(getPosition(placed.extent().firstBlock()), record.array(), 0, record.capacity());
  }

  /** Writes records with one bulk write for each run of adjacent ones. */
  void writeRecords(List<PlacedNode> nodes) {
    for (List<PlacedNode> run : splitIntoRuns(nodes)) {
      List<ByteBuffer> pieces = new ArrayList<>();
      for (PlacedNode placed : run) {
        pieces.add(encodeHeader(placed.node()));
        pieces.add(placed.node().wrapBytes());
        pieces.add(ByteBuffer.wrap(zeroBlock, 0, countPaddingBytes(placed)));
      }
      file.writeBulk(getPosition(run.get(0).extent().firstBlock()), pieces);
    }
  }

  /** Fills the nodes, without verifying them, with one bulk read for each run of adjacent ones. */
  void readRecords(List<PlacedNode> nodes) {
    byte[] discarded = new byte[Math.max(blockBytes, HEADER_BYTES)];
    for (List<PlacedNode> run : splitIntoRuns(nodes)) {
      List<ByteBuffer> pieces = new ArrayList<>();
      for (PlacedNode placed : run) {
        pieces.add(ByteBuffer.wrap(discarded, 0, HEADER_BYTES));
        pieces.add(placed.node().wrapBytes());
        pieces.add(ByteBuffer.wrap(discarded, 0, countPaddingBytes(placed)));
      }
      file.readBulk(getPosition(run.get(0).extent().firstBlock()), pieces);
    }
  }

  /** Returns the node in the record at {@code block}, or null if it does not match the digest. */
  @Nullable NodeSlice readNode(int block, int nodeBytes, Digest digest) {
    NodeSlice node = new NodeSlice(digest, new byte[nodeBytes], 0, nodeBytes);
    if (file.readBulk(getPosition(block) + HEADER_BYTES, List.of(node.wrapBytes()))) {
      deviceReadCount.incrementAndGet();
    }
    return node.matchesDigest() ? node : null;
  }

  long getDeviceReadCount() {
    return deviceReadCount.get();
  }

  /** Returns whether a scan would find the record of {@code digest} at {@code extent}. */
  boolean isRecordIntact(Extent extent, Digest digest) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    NodeSlice node = new NodeSlice(digest, new byte[extent.nodeBytes()], 0, extent.nodeBytes());
    file.readBulk(getPosition(extent.firstBlock()), List.of(header, node.wrapBytes()));
    return new Header(node.length(), digest).equals(decodeHeader(header.array()))
        && node.matchesDigest();
  }

  /**
   * Returns the node of the intact record that starts at {@code block}, if there is one. It reads
   * through the page cache, whose read-ahead suits a scan.
   */
  @Nullable NodeSlice scanRecord(int block) {
    byte[] headerBytes = new byte[HEADER_BYTES];
    file.read(getPosition(block), headerBytes, 0, HEADER_BYTES);
    Header header = decodeHeader(headerBytes);
    int blocksLeft = BlockAllocator.REGION_BLOCKS - block % BlockAllocator.REGION_BLOCKS;
    if (header == null || countBlocks(header.nodeBytes) > blocksLeft) {
      return null;
    }
    NodeSlice node = new NodeSlice(header.digest, new byte[header.nodeBytes], 0, header.nodeBytes);
    int readBytes = file.read(getPosition(block) + HEADER_BYTES, node.array(), 0, node.length());
    return readBytes == node.length() && node.matchesDigest() ? node : null;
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
    return countBlocks(placed.node().length()) * blockBytes - HEADER_BYTES - placed.node().length();
  }

  private List<List<PlacedNode>> splitIntoRuns(List<PlacedNode> nodes) {
    List<List<PlacedNode>> runs = new ArrayList<>();
    int endBlock = -1;
    for (PlacedNode placed : nodes) {
      if (placed.extent().firstBlock() != endBlock) {
        runs.add(new ArrayList<>());
      }
      runs.get(runs.size() - 1).add(placed);
      endBlock = placed.extent().firstBlock() + countBlocks(placed.extent().nodeBytes());
    }
    return runs;
  }
}
