import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends Poisson arrivals, half of them updates, to skewed keys, and checks each answer. Latency
 * counts from the planned time. Arguments: the bundles' directory, the number of substations, the
 * process ID of {@code dev}, the calls per second, and the measured seconds.
 */
public final class KeyValueLoad {
  private static final int KEYS_PER_CLIENT = 10_000;
  private static final int PAYLOAD_BYTES = 108;
  private static final long WARMUP_NANOS = 10_000_000_000L;
  private static final long FAILED = Long.MAX_VALUE;

  private final List<GroupClient> clients = new ArrayList<>();
  private final Map<Long, byte[]> expectedValues = new HashMap<>();
  private final Random random = new Random(1);

  public static void main(String[] arguments) throws Exception {
    ProcessHandle cell = ProcessHandle.of(Long.parseLong(arguments[2])).orElseThrow();
    int callsPerSecond = Integer.parseInt(arguments[3]);
    long durationNanos = Long.parseLong(arguments[4]) * 1_000_000_000;
    KeyValueLoad load = new KeyValueLoad();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        Path bundle = Path.of(arguments[0], "substation-" + index + ".bundle");
        load.clients.add(runtime.connect(ClientBundle.read(bundle), 0));
        load.clients.get(index).whenReady().join();
      }
      load.sendCalls(callsPerSecond, WARMUP_NANOS);
      Map<String, long[]> before = measureProcesses(cell);
      long[] latencies = load.sendCalls(callsPerSecond, durationNanos);
      StringBuilder line = new StringBuilder();
      double totalCores = 0;
      for (Map.Entry<String, long[]> kind : measureProcesses(cell).entrySet()) {
        double cores = (double) (kind.getValue()[0] - before.get(kind.getKey())[0]) / durationNanos;
        totalCores += cores;
        line.append(" %s=%.2fcores,%dMiB".formatted(kind.getKey(), cores, kind.getValue()[1] >> 10));
      }
      long failedCount = Arrays.stream(latencies).filter(latency -> latency == FAILED).count();
      System.out.printf(
          "rate=%d failed=%d p50_ms=%.2f p99_ms=%.2f max_ms=%.1f cores=%.2f%s%n",
          callsPerSecond,
          failedCount,
          latencies[latencies.length / 2] / 1e6,
          latencies[latencies.length * 99 / 100] / 1e6,
          latencies[latencies.length - 1] / 1e6,
          totalCores,
          line);
      System.exit(failedCount == 0 ? 0 : 1);
    }
  }

  /** Returns the sorted latencies. */
  private long[] sendCalls(int callsPerSecond, long durationNanos) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (long dueNanos = startNanos; dueNanos - startNanos < durationNanos; ) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      latencies.add(sendCall(dueNanos));
      dueNanos += (long) (random.nextExponential() * 1e9 / callsPerSecond);
    }
    return latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
  }

  /** A client's calls apply in order, and only it uses its keys, so each answer is known. */
  private CompletableFuture<Long> sendCall(long dueNanos) {
    int clientIndex = random.nextInt(clients.size());
    long key = (long) clientIndex << 32 | (int) (KEYS_PER_CLIENT * Math.pow(random.nextDouble(), 3));
    byte[] expected = expectedValues.getOrDefault(key, new byte[0]);
    boolean isUpdate = random.nextBoolean();
    byte[] payload = new byte[isUpdate ? PAYLOAD_BYTES : Long.BYTES];
    random.nextBytes(payload);
    ByteBuffer.wrap(payload).putLong(key);
    if (isUpdate) {
      expectedValues.put(key, payload);
    }
    GroupClient client = clients.get(clientIndex);
    return (isUpdate ? client.update(payload) : client.query(payload))
        .handle(
            (result, failure) ->
                failure == null && Arrays.equals(result.value(), expected)
                    ? System.nanoTime() - dueNanos
                    : FAILED);
  }

  /** Returns the CPU nanoseconds and the anonymous KiB of each kind of process. */
  private static Map<String, long[]> measureProcesses(ProcessHandle cell) throws IOException {
    Map<String, long[]> totals = new TreeMap<>();
    for (ProcessHandle process : cell.descendants().toList()) {
      if (process.info().command().orElse("").endsWith("/java")) {
        Path directory = Path.of("/proc/" + process.pid());
        String command = Files.readString(directory.resolve("cmdline"));
        String status = Files.readString(directory.resolve("status"));
        long[] total =
            totals.computeIfAbsent(
                command.replaceFirst("(?s).*\\.(\\w+)Main\0.*", "$1"), unused -> new long[2]);
        total[0] += process.info().totalCpuDuration().orElseThrow().toNanos();
        total[1] += Long.parseLong(status.replaceFirst("(?s).*RssAnon:\\s*(\\d+).*", "$1"));
      }
    }
    return totals;
  }
}
