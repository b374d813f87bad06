import io.gridcast.protocol.crypto.CryptoProvider;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An upper bound on the transfer rate of {@link RocksDbCandidate}: 6 threads read, hash and insert
 * every range in one process, with no network and no TLS. Arguments: SOURCE TARGET.
 */
public final class RocksDbTransferBenchmark {
  public static void main(String[] args) throws Exception {
    CryptoProvider.install();
    try (RocksDB source = RocksDbCandidate.openDatabase(Path.of(args[0]));
        RocksDB target = RocksDbCandidate.openDatabase(Path.of(args[1]))) {
      Measurements measurements = new Measurements();
      long startNanos = System.nanoTime();
      CompletableFuture<Long> copiedBytes =
          CompletableFuture.supplyAsync(() -> copyRanges(source, target), new ForkJoinPool(6));
      String syncs = SyncProbe.measureSyncs(Path.of(args[1], "probe"), () -> !copiedBytes.isDone());
      System.out.printf(
          "copied_mib=%d restore_ms=%d %s %s%n",
          copiedBytes.get() >> 20,
          (System.nanoTime() - startNanos) / 1_000_000,
          measurements.formatUsage(),
          syncs);
    }
  }

  private static long copyRanges(RocksDB source, RocksDB target) {
    long byteCount =
        IntStream.range(0, RocksDbCandidate.RANGE_COUNT)
            .parallel()
            .mapToLong(range -> copyRange(source, target, range))
            .sum();
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
      target.flush(options);
    } catch (RocksDBException e) {
      throw new IllegalStateException("flush failed", e);
    }
    return byteCount;
  }

  private static long copyRange(RocksDB source, RocksDB target, int range) {
    byte[] bytes = RocksDbCandidate.readRange(source, null, range);
    Digest.compute(bytes); // The joiner's cost of verification.
    try (WriteBatch batch = new WriteBatch();
        WriteOptions options = new WriteOptions().setDisableWAL(true)) {
      for (Decoder decoder = new Decoder(bytes); decoder.getRemaining() > 0; ) {
        batch.put(decoder.getBytes(bytes.length), decoder.getBytes(bytes.length));
      }
      target.write(options, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot write range=" + range, e);
    }
    return bytes.length;
  }
}
