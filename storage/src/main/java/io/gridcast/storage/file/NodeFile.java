package io.gridcast.storage.file;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.file.NodeRecords.PlacedNode;
import io.gridcast.storage.tree.Node;
import io.gridcast.storage.tree.NodeRef;
import io.gridcast.storage.tree.NodeStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of all retained checkpoints, in one file. A node is never changed or moved, and its
 * space is reused only when no retained tree refers to it, so a crash cannot damage one.
 *
 * <p>Any thread may read, and write during a restore. From {@link #adoptTree} on, only one thread
 * at a time may write, retain, release or scrub.
 */
public final class NodeFile implements NodeStore, AutoCloseable {
  public static final String FILE_NAME = "state.dat";

  /** The free space at the end of the file that is worth a truncation. */
  private static final int MIN_TRUNCATED_BLOCKS = 4096;

  private static final int SCRUBS_PER_PASS = 256;
  private static final long MIN_SCRUB_BYTES = 1 << 20;
  private static final long MAX_SCRUB_BYTES = 16 << 20;

  private final Disk disk;
  private final DiskFile file;
  private final StoreOptions options;
  private final NodeRecords records;
  private final NodeDirectory directory;
  private final WritePacer pacer;
  private final AtomicLong scannedBytes = new AtomicLong();
  private final AtomicLong unsyncedBytes = new AtomicLong();

  /** Opens the file. No node is known before {@link #startScan}. */
  public NodeFile(Disk disk, StoreOptions options, long seed) {
    this.disk = disk;
    this.options = options;
    file = disk.openFile(FILE_NAME);
    records = new NodeRecords(file, options.blockBytes(), seed);
    directory = new NodeDirectory(records, seed);
    pacer = new WritePacer(options);
  }

  /** Finds the intact records, then runs {@code onComplete}. Nothing may be written until then. */
  public void startScan(Executor workers, Runnable onComplete) {
    startScan(workers, Long.MAX_VALUE, onComplete);
  }

  /**
   * Ignores all records after the first {@code maxRecordCount}, so nothing may be written at all.
   */
  public void startScan(Executor workers, long maxRecordCount, Runnable onComplete) {
    AtomicLong recordCount = new AtomicLong();
    long blockCount =
        Math.min(file.getSize() / options.blockBytes() + 1, BlockAllocator.MAX_BLOCKS);
    int endSector = (int) blockCount * BlockAllocator.SECTORS_PER_BLOCK;
    int regionCount = (endSector - 1) / BlockAllocator.REGION_SECTORS + 1;
    AtomicInteger remainingCount = new AtomicInteger(regionCount);
    for (int region = 0; region < regionCount; region++) {
      int firstSector = region * BlockAllocator.REGION_SECTORS;
      workers.execute(
          () -> {
            records.scanRecords(
                firstSector,
                Math.min(endSector, firstSector + BlockAllocator.REGION_SECTORS),
                (digest, extent) -> {
                  if (recordCount.incrementAndGet() <= maxRecordCount) {
                    addScannedNode(digest, extent);
                  }
                });
            if (remainingCount.decrementAndGet() == 0) {
              onComplete.run();
            }
          });
    }
  }

  /** Returns the size of the nodes that the scan has found so far. */
  public long getScannedBytes() {
    return scannedBytes.get();
  }

  /** Returns the size of the blocks that hold a record. */
  public long getUsedBytes() {
    return (long) directory.countUsedBlocks() * options.blockBytes();
  }

  public @Nullable Extent findExtent(Digest digest) {
    return directory.findExtent(digest);
  }

  @Override
  public Node readNode(Digest digest) {
    NodeSlice node = tryReadNode(digest);
    if (node == null) {
      throw createDamageException(digest);
    }
    return new Node(node.array());
  }

  /** Returns the node's encoding, or null if no copy that matches {@code digest} is stored. */
  public @Nullable NodeSlice tryReadNode(Digest digest) {
    Extent extent = findExtent(digest);
    return extent == null
        ? null
        : records.readNode(extent.firstSector(), extent.nodeBytes(), digest);
  }

  /**
   * Reads nodes for a peer into {@code targets}. The peer verifies the digests, so a checksum is
   * enough here to keep disk damage from looking like a lie.
   *
   * @return false if a node has been freed since its length was looked up
   */
  public boolean copyNodes(List<NodeSlice> targets) {
    List<PlacedNode> nodes = new ArrayList<>();
    for (NodeSlice target : targets) {
      Extent extent = findExtent(target.digest());
      if (extent == null) {
        return false;
      }
      nodes.add(new PlacedNode(target, extent));
    }
    records.readRecords(nodes);
    for (PlacedNode placed : nodes) {
      if (placed.node().computeChecksum() != placed.extent().checksum()) {
        Digest digest = placed.node().digest();
        if (tryReadNode(digest) == null && placed.extent().equals(findExtent(digest))) {
          throw createDamageException(digest);
        }
        return false;
      }
    }
    return true;
  }

  @Override
  public Digest writeNode(byte[] bytes) {
    Digest digest = Digest.compute(bytes);
    storeNodes(List.of(new NodeSlice(digest, bytes, 0, bytes.length)), /* isBulk= */ false);
    return digest;
  }

  /**
   * Stores nodes that the caller has matched with their digests. Branches go through the page
   * cache, since the restore and every later operation read them.
   */
  public void writeVerifiedNodes(List<NodeSlice> nodes) {
    nodes.stream()
        .collect(Collectors.partitioningBy(node -> !Node.isBranch(node.array(), node.offset())))
        .forEach((areLeaves, part) -> storeNodes(part, /* isBulk= */ areLeaves));
    if (unsyncedBytes.get() >= options.syncIntervalBytes()) {
      syncWrites();
    }
  }

  /** Makes the nodes that this thread wrote durable. It costs nothing if there are none. */
  public void syncWrites() {
    if (unsyncedBytes.getAndSet(0) > 0) {
      file.sync();
    }
  }

  /** Syncs once a burst has been written. Unless expedited, it then leaves the device to others. */
  public void paceWrites(boolean isExpedited) {
    if (unsyncedBytes.get() >= pacer.getBurstBytes(isExpedited)) {
      unsyncedBytes.set(0);
      pacer.recordSync(file.syncAndYield(pacer.getMaxPauseNanos(isExpedited)), isExpedited);
    }
  }

  /** Returns how many calls of {@link #readNode} have waited for the device. */
  public long getDeviceReadCount() {
    return records.getDeviceReadCount();
  }

  /** Retains and syncs a restored tree, whose nodes are all stored, and frees every other node. */
  public NodeRef adoptTree(Digest rootDigest) {
    NodeRef root =
        rootDigest.equals(Digest.ZERO) ? NodeRef.EMPTY : readNode(rootDigest).createRef(rootDigest);
    retainTree(root);
    unsyncedBytes.set(0);
    file.sync(); // Scanned nodes too may be only in the page cache.
    disk.syncDirectory();
    directory.removeUnreferencedNodes();
    truncateFreeTail();
    return root;
  }

  /** Keeps the tree until it is released. Only nodes that no retained tree shares are visited. */
  public void retainTree(NodeRef root) {
    if (!root.isEmpty() && directory.addReferences(root.digest(), 1) == 1) {
      readChildren(root).forEach(this::retainTree);
    }
  }

  /** Undoes one {@link #retainTree}, and frees the nodes that no retained tree shares. */
  public void releaseTree(NodeRef root) {
    if (!root.isEmpty() && directory.addReferences(root.digest(), -1) == 0) {
      readChildren(root).forEach(this::releaseTree);
      directory.removeNode(root.digest());
    }
  }

  /** Returns the free space at the end of the file to the file system, if there is much. */
  public void truncateFreeTail() {
    long endPosition = directory.getEndPosition();
    if (file.getSize() - endPosition >= (long) MIN_TRUNCATED_BLOCKS * options.blockBytes()) {
      file.truncate(endPosition);
    }
  }

  /** Verifies the next share of the records, and stops at the end of a pass over all of them. */
  public void scrubRecords() {
    long maxBytes =
        Math.max(
            MIN_SCRUB_BYTES,
            Math.min(MAX_SCRUB_BYTES, directory.getEndPosition() / SCRUBS_PER_PASS));
    for (long scrubbedBytes = 0; scrubbedBytes < maxBytes; ) {
      Digest digest = directory.advanceCursor();
      if (digest == null) {
        return;
      }
      Extent extent = Objects.requireNonNull(findExtent(digest));
      if (!records.isRecordIntact(extent, digest)) {
        throw createDamageException(digest);
      }
      scrubbedBytes += extent.nodeBytes();
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /** Skips nodes that are stored already. A node becomes visible only once it is written. */
  private void storeNodes(List<NodeSlice> nodes, boolean isBulk) {
    List<NodeSlice> newNodes =
        nodes.stream().filter(node -> findExtent(node.digest()) == null).toList();
    if (newNodes.isEmpty()) {
      return;
    }
    int[] checksums = newNodes.stream().mapToInt(NodeSlice::computeChecksum).toArray();
    int[] firstSectors = directory.allocateRecords(newNodes);
    List<PlacedNode> placedNodes = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < firstSectors.length; index++) {
      NodeSlice node = newNodes.get(index);
      placedNodes.add(
          new PlacedNode(node, new Extent(firstSectors[index], node.length(), checksums[index])));
      byteCount += node.length();
    }
    records.writeRecords(placedNodes, isBulk);
    placedNodes.forEach(placed -> directory.addNode(placed.node().digest(), placed.extent()));
    unsyncedBytes.addAndGet(byteCount);
  }

  private void addScannedNode(Digest digest, Extent extent) {
    directory.addScannedNode(digest, extent);
    scannedBytes.addAndGet(extent.nodeBytes());
  }

  private List<NodeRef> readChildren(NodeRef ref) {
    return ref.isBranch() ? readNode(ref.digest()).getChildren() : List.of();
  }

  private DamagedStateException createDamageException(Digest digest) {
    return new DamagedStateException(
        FILE_NAME + " has no intact copy of node=" + digest + " at extent=" + findExtent(digest));
  }
}
