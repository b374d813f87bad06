import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.base.Digest;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.zip.CRC32;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteOptions;

/**
 * The rejected design: RocksDB, with keys spread over 65,536 ranges by hash and a two-level Merkle
 * tree over the ranges. A checkpoint rehashes the changed ranges of a snapshot, and flushes.
 *
 * <p>It is favoured: ordered scans and retaining checkpoints across a crash are left out.
 */
public final class RocksDbCandidate implements Candidate {
  static final int RANGE_COUNT = 1 << 16;
  private static final int FANOUT = 256;

  private final byte[] rangeDigests = new byte[RANGE_COUNT * Digest.BYTES];
  private final byte[] branchDigests = new byte[FANOUT * Digest.BYTES];
  private final BitSet changedRanges = new BitSet();
  private final Deque<Snapshot> snapshots = new ArrayDeque<>();
  private final MessageDigest hasher;
  private WriteOptions writeOptions;
  private RocksDB database;

  RocksDbCandidate() {
    CryptoProvider.install();
    hasher = Digest.createHasher();
  }

  public static void main(String[] args) throws Exception {
    CheckpointBenchmark.measureCandidate(new RocksDbCandidate(), args);
  }

  /** Large values go to blob files, which spares them most compactions. */
  static RocksDB openDatabase(Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(16 << 20)
            .setMaxBackgroundJobs(4)
            .setBytesPerSync(8 << 20)
            .setEnableBlobFiles(true)
            .setMinBlobSize(4096)
            .setEnableBlobGarbageCollection(true);
    return RocksDB.open(options, directory.toString());
  }

  /** Returns the canonical encoding of one range: each key and value after its length. */
  static byte[] readRange(RocksDB database, Snapshot snapshot, int range) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (Slice end = new Slice(ByteBuffer.allocate(4).putInt(range + 1).array());
        ReadOptions options =
            new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(end).setFillCache(false);
        RocksIterator iterator = database.newIterator(options)) {
      for (iterator.seek(ByteBuffer.allocate(4).putInt(range).array());
          iterator.isValid();
          iterator.next()) {
        for (byte[] field : new byte[][] {iterator.key(), iterator.value()}) {
          output.writeBytes(ByteBuffer.allocate(4).putInt(field.length).array());
          output.writeBytes(field);
        }
      }
    }
    return output.toByteArray();
  }

  @Override
  public void open(Path directory) throws RocksDBException {
    database = openDatabase(directory);
    writeOptions = new WriteOptions().setDisableWAL(true); // The batch log is the write-ahead log.
  }

  @Override
  public byte[] get(byte[] key) throws RocksDBException {
    return database.get(addRangePrefix(key));
  }

  @Override
  public void put(byte[] key, byte[] value) throws RocksDBException {
    changedRanges.set(computeRange(key));
    database.put(writeOptions, addRangePrefix(key), value);
  }

  @Override
  public void startCheckpoint(long index) {
    snapshots.add(database.getSnapshot());
  }

  @Override
  public String finishCheckpoint(long index) throws RocksDBException {
    changedRanges.stream()
        .forEach(
            range ->
                System.arraycopy(
                    hasher.digest(readRange(database, snapshots.getLast(), range)),
                    0,
                    rangeDigests,
                    range * Digest.BYTES,
                    Digest.BYTES));
    changedRanges.stream()
        .map(range -> range / FANOUT)
        .distinct()
        .forEach(
            branch -> {
              hasher.update(rangeDigests, branch * FANOUT * Digest.BYTES, FANOUT * Digest.BYTES);
              System.arraycopy(
                  hasher.digest(), 0, branchDigests, branch * Digest.BYTES, Digest.BYTES);
            });
    changedRanges.clear();
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
      database.flush(options);
    }
    if (snapshots.size() > 3) {
      database.releaseSnapshot(snapshots.remove());
    }
    return Digest.compute(branchDigests).toString();
  }

  @Override
  public void close() {
    snapshots.forEach(database::releaseSnapshot);
    database.close();
  }

  private static byte[] addRangePrefix(byte[] key) {
    return ByteBuffer.allocate(4 + key.length).putInt(computeRange(key)).put(key).array();
  }

  private static int computeRange(byte[] key) {
    CRC32 crc = new CRC32();
    crc.update(key);
    return (int) crc.getValue() * 0x9e3779b1 >>> 16;
  }
}
