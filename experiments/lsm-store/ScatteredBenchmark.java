import io.gridcast.storage.StateStore;
import io.gridcast.storage.lsm.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Uniformly chosen rows of a large state. Arguments: DIRECTORY PHASE..., where README.md lists the
 * phases. The state stays in DIRECTORY for later runs. Each value names its row, and reads check
 * it.
 */
public final class ScatteredBenchmark {
  private static final long ROW_COUNT = Long.getLong("rows", 20_000_000);
  private static final int MEAN_VALUE_BYTES = Integer.getInteger("valueBytes", 200);

  /** 10 s at 83 writes/s. */
  private static final int WRITES_PER_CHECKPOINT = Integer.getInteger("writes", 830);

  private static final byte[] END_KEY = {2};

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final Path directory;
  private final BenchmarkReplica replica;
  private final StateStore store;
  private LongStream.Builder checkpointNanos = LongStream.builder();

  private ScatteredBenchmark(Path directory) throws IOException {
    this.directory = directory;
    replica = BenchmarkReplica.openReplica(directory);
    store = replica.store;
  }

  public static void main(String[] args) throws Exception {
    ScatteredBenchmark benchmark = new ScatteredBenchmark(Path.of(args[0]));
    for (String phase : Arrays.asList(args).subList(1, args.length)) {
      benchmark.measurePhase(phase);
    }
    benchmark.replica.close();
  }

  private void measurePhase(String phase) throws Exception {
    checkpointNanos = LongStream.builder();
    long startBytes = Measurements.getWrittenBytes();
    long[] startDevice = readDeviceCounters();
    long startNanos = System.nanoTime();
    Measurements usage = new Measurements();
    String[] words = phase.split(":");
    int count = words.length > 1 ? Integer.parseInt(words[1]) : 0;
    long operationCount =
        switch (words[0]) {
          case "load" -> loadRows();
          case "cycle" -> writeUntilFullMerge();
          case "checkpoints" -> writeCheckpoints(count, false);
          case "flood" -> writeCheckpoints(count, true);
          case "reads" -> measureCachedReads();
          case "cold-reads" -> measureColdReads(count, 0);
          case "cold-scans" -> measureColdReads(count, 10);
          default -> throw new IllegalArgumentException("unknown phase=" + phase);
        };
    replica.saveRoot();
    long[] device = readDeviceCounters();
    long[] checkpoints = checkpointNanos.build().toArray();
    System.out.printf(
        "%s: seconds=%.1f operations=%d written_each=%d device_written_each=%d device_read_each=%d"
            + " flushes=%d state_mib=%d %s %s%n",
        phase,
        (System.nanoTime() - startNanos) / 1e9,
        operationCount,
        (Measurements.getWrittenBytes() - startBytes) / operationCount,
        (device[6] - startDevice[6]) * 512 / operationCount,
        (device[2] - startDevice[2]) * 512 / operationCount,
        device[15] - startDevice[15],
        replica.shard.getStatistics().stateBytes() >> 20,
        checkpoints.length == 0 ? "" : Measurements.formatPercentiles("checkpoint", checkpoints),
        usage.formatUsage().split(" ")[0]);
  }

  private long loadRows() {
    for (long row = 0; row < ROW_COUNT; row++) {
      putRow(store, row);
      if (store.getMemtableBytes() >= 8 << 20 || row == ROW_COUNT - 1) {
        writeCheckpoint();
        replica.awaitWriteBudget();
      }
    }
    return ROW_COUNT;
  }

  /** Ends when a merge of all runs has completed. Between two such ends the state is steady. */
  private long writeUntilFullMerge() throws IOException {
    Map<String, DoubleSummaryStatistics> samples = new LinkedHashMap<>();
    BiConsumer<String, Double> addSample =
        (name, value) ->
            samples.computeIfAbsent(name, unused -> new DoubleSummaryStatistics()).accept(value);
    long checkpointCount = 0;
    for (boolean wasMerging = false, isMerging = false;
        isMerging || !wasMerging;
        checkpointCount++) {
      writeCheckpoints(1, false);
      Manifest manifest = replica.readManifest();
      wasMerging = isMerging;
      isMerging = !manifest.runs().get(manifest.runs().size() - 1).inputs().isEmpty();
      addSample.accept("runs", (double) manifest.getOverlapCount());
      addSample.accept("disk_mib", replica.shard.getRetainedBytes() / 1048576.0);
      addSample.accept("files", (double) manifest.listFiles().size());
      addSample.accept("resident_mib", replica.getResidentBytes() / 1048576.0);
      if (checkpointCount % 61 == 60) {
        addSample.accept("get_us", measureMicros(2000, ROW_COUNT, 0));
        addSample.accept("scan10_us", measureMicros(500, ROW_COUNT, 10));
      }
    }
    samples.forEach(
        (name, sample) ->
            System.out.printf("%s=%.1f/%.1f ", name, sample.getAverage(), sample.getMax()));
    System.out.println("(mean/max)");
    return checkpointCount * WRITES_PER_CHECKPOINT;
  }

  /** A flood writes as fast as the throttle allows. Otherwise one step follows each checkpoint. */
  private long writeCheckpoints(int checkpointCount, boolean isFlood) throws IOException {
    for (int count = 0; count < checkpointCount; count++) {
      for (StateStore each : replica.listStores()) {
        random.longs(WRITES_PER_CHECKPOINT, 0, ROW_COUNT).forEach(row -> putRow(each, row));
      }
      writeCheckpoint();
      if (isFlood) {
        replica.awaitWriteBudget();
      } else if (BenchmarkReplica.GROUP_COUNT == 1
          && replica.readManifest().getOpenStep() != null) {
        replica.commitNextStep();
      }
    }
    return (long) checkpointCount * WRITES_PER_CHECKPOINT * BenchmarkReplica.GROUP_COUNT;
  }

  private long measureCachedReads() throws Exception {
    new ProcessBuilder("sh", "-c", "cat state* >/dev/null")
        .directory(directory.toFile())
        .start()
        .waitFor();
    String result = "";
    for (int pass = 0; pass < 2; pass++) { // The first warms the compiler.
      result =
          "get_us=%.2f scan10_us=%.1f scan1000_us=%.0f hot_get_us=%.2f hot_scan10_us=%.2f hot_scan1000_us=%.0f"
              .formatted(
                  measureMicros(30_000, ROW_COUNT, 0),
                  measureMicros(10_000, ROW_COUNT, 10),
                  measureMicros(1000, ROW_COUNT, 1000),
                  measureMicros(500_000, 2800, 0),
                  measureMicros(100_000, 2800, 10),
                  measureMicros(3000, 2800, 1000));
    }
    System.out.println(result + " runs=" + replica.readManifest().getOverlapCount());
    return 1;
  }

  private long measureColdReads(int readCount, int scannedRowCount) throws Exception {
    BenchmarkReplica.evictFromPageCache(directory);
    System.out.printf("each_us=%.0f ", measureMicros(readCount, ROW_COUNT, scannedRowCount));
    return readCount;
  }

  /** Returns the mean time of a point read, or of a scan if {@code scannedRowCount} is positive. */
  private double measureMicros(int readCount, long rowLimit, int scannedRowCount) {
    long startNanos = System.nanoTime();
    for (int count = 0; count < readCount; count++) {
      long row = (ROW_COUNT - rowLimit) / 2 + random.nextLong(rowLimit - scannedRowCount);
      byte[] value =
          scannedRowCount == 0
              ? store.get(createKey(row))
              : store
                  .scan(createKey(row), END_KEY, scannedRowCount)
                  .get(scannedRowCount - 1)
                  .getValue();
      if (ByteBuffer.wrap(value).getLong() != row + Math.max(0, scannedRowCount - 1)) {
        throw new IllegalStateException("wrong value at row=" + row);
      }
    }
    return (System.nanoTime() - startNanos) / 1e3 / readCount;
  }

  /** Like a replica's, each checkpoint also changes a row before and after the application's. */
  private void writeCheckpoint() {
    store.put(new byte[] {0}, createKey(random.nextLong()));
    store.put(END_KEY, createKey(random.nextLong()));
    long startNanos = System.nanoTime();
    replica.writeCheckpoint();
    checkpointNanos.add(System.nanoTime() - startNanos);
  }

  private void putRow(StateStore target, long row) {
    byte[] value = new byte[MEAN_VALUE_BYTES / 2 + random.nextInt(MEAN_VALUE_BYTES + 1)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(row);
    target.put(createKey(row), value);
  }

  private static byte[] createKey(long row) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) 1).putLong(row).array();
  }

  /** Returns the kernel's counters of the whole device, or zeros on a file system without one. */
  private long[] readDeviceCounters() throws IOException {
    Path device = Path.of(Files.getFileStore(directory).name()).getFileName();
    Path file = Path.of("/sys/class/block").resolve(device).resolve("stat");
    return Files.exists(file)
        ? Stream.of(Files.readString(file).trim().split(" +")).mapToLong(Long::parseLong).toArray()
        : new long[16];
  }
}
