package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.fuzz.Samples;
import io.gridcast.protocol.Batch;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.upgrade.tree.Node;
import io.gridcast.upgrade.tree.NodeRef;
import java.util.List;

/** What a replica reads from its predecessor's batch log, and the upgrade from a released tree. */
public final class StorageTargets {
  private static final String SEGMENT_NAME = "batches-0";
  private static final int SEGMENT_BYTES = 8192;
  private static final byte[] BATCH = Samples.createSample(Batch.class).encode();
  private static final Digest BATCH_DIGEST = Digest.compute(BATCH);

  private StorageTargets() {}

  public static List<FuzzTarget> listTargets() {
    List<byte[]> nodes =
        List.of(
            encodeNode(0, new byte[] {5}),
            encodeNode(1, Samples.createSample(NodeRef.class).encode()));
    return List.of(
        FuzzTarget.create("tree-node", nodes, input -> new Node(input).createRef(Digest.ZERO))
            .withException(MalformedDataException.class),
        FuzzTarget.create("batch-segment", List.of(createSegment()), StorageTargets::checkSegment)
            .withAllocationMib(4));
  }

  private static byte[] encodeNode(int level, byte[] value) {
    return new Encoder(64)
        .putByte(1)
        .putByte(level)
        .putInt(1)
        .putBytes(new byte[] {1})
        .putBytes(value)
        .toBytes();
  }

  private static byte[] createSegment() {
    MemoryDisk disk = new MemoryDisk();
    BatchLog log = new SegmentedBatchLog(disk, null, SEGMENT_BYTES);
    log.append(BATCH_DIGEST, BATCH);
    log.sync();
    byte[] bytes = new byte[(int) disk.openFile(SEGMENT_NAME).getSize()];
    disk.openFile(SEGMENT_NAME).read(0, bytes, 0, bytes.length);
    return bytes;
  }

  private static void checkSegment(byte[] input) {
    MemoryDisk disk = new MemoryDisk();
    disk.openFile(SEGMENT_NAME).write(0, input, 0, input.length);
    BatchLog log = new SegmentedBatchLog(new MemoryDisk(), disk, SEGMENT_BYTES);
    for (boolean isScanning = true; isScanning; ) {
      isScanning =
          log.scanPredecessor(
              BATCH_DIGEST::equals, (digest, batch) -> assertThat(batch).isEqualTo(BATCH));
    }
  }
}
