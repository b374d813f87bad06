import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.StreamStart;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.protocol.StreamId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The client of one row of {@code run}. Arguments: bundle, row, substation, point count. */
public final class ThinClient {
  public static void main(String[] arguments) throws Exception {
    try (ClientRuntime runtime = ClientRuntime.start()) {
      if (arguments[1].equals("connect")) {
        connectClients(runtime, Path.of(arguments[0]));
        return;
      }
      GridClient grid =
          new GridClient(runtime.connect(ClientBundle.read(Path.of(arguments[0])), 0));
      int substation = Integer.parseInt(arguments[2]);
      Command command =
          new Command(
              substation,
              PointId.ofNumber(1),
              Command.Action.DIRECT_OPERATE,
              Command.Type.SINGLE,
              1);
      Supplier<CompletableFuture<?>> update = () -> grid.publishPoint(PointId.ofNumber(2), 1);
      if (arguments[1].equals("watch")) {
        watchGateway(grid, command, Integer.parseInt(arguments[3]));
        return;
      }
      if (arguments[1].equals("prepare")) {
        grid.submitUpdate(new RecordWrite(1, new byte[64 * 1024])).join();
        return;
      }
      measureCalls("warm-up", 8, 1000, () -> grid.readCommand(substation, 0));
      long initialBytes = countLinkBytes();
      long startNanos = System.nanoTime();
      switch (arguments[1]) {
        case "idle" -> Thread.sleep(40_000);
        case "update" -> measureCalls("updates", 40, 500, update);
        case "rate" -> measureCalls("updates", 180, 167, update);
        case "store" -> {
          var store = timeCall(() -> grid.submitUpdate(new RecordWrite(1, new byte[16 * 1024])));
          measureCalls("updates", 40, 500, update);
          System.out.println("  storeMillis=" + store.join());
        }
        case "large" -> {
          Supplier<CompletableFuture<?>> store =
              () -> grid.submitUpdate(new RecordWrite(1, new byte[16 * 1024]));
          measureCalls("stores", 300, 20, store);
          measureCalls(
              "reads", 300, 20, () -> grid.submitQuery(new GridQuery.ReadRecord(substation, 1)));
          measureCalls("updates", 300, 20, update);
        }
        case "read" -> {
          var read = timeCall(() -> grid.submitQuery(new GridQuery.ReadRecord(substation, 1)));
          measureCalls("commands", 8, 2000, () -> grid.sendCommand(command));
          System.out.println("  readMillis=" + read.join());
        }
        default -> throw new IllegalArgumentException("unknown row=" + arguments[1]);
      }
      long byteCount = countLinkBytes() - initialBytes;
      System.out.printf(
          "  ipBytes=%d kbitPerSecond=%.1f%n",
          byteCount, byteCount * 8e6 / (System.nanoTime() - startNanos));
    }
  }

  /** Connects 50 clients of each of 12 substations, and sends a message from each at once. */
  private static void connectClients(ClientRuntime runtime, Path bundlePath) throws Exception {
    List<ClientBundle> bundles = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      bundles.add(ClientBundle.read(bundlePath.resolveSibling("substation-" + index + ".bundle")));
    }
    AtomicInteger count = new AtomicInteger();
    measureCalls(
        "clients",
        600,
        0,
        () ->
            new GridClient(runtime.connect(bundles.get(count.getAndIncrement() % 12), 0))
                .publishPoint(PointId.ofNumber(2), 1));
  }

  private static void watchGateway(GridClient grid, Command command, int pointCount)
      throws InterruptedException {
    AtomicInteger alarmCount = new AtomicInteger();
    grid.getGroupClient()
        .subscribe(
            StreamId.ROLE,
            StreamStart.OLDEST,
            event -> alarmCount.addAndGet(event.sender().index() == command.substation() ? 1 : 0));
    List<Long> commandNumbers = new ArrayList<>();
    long validCount = 0;
    int seconds = 0;
    while (validCount < pointCount && seconds < 60) {
      Thread.sleep(2000);
      seconds += 2;
      validCount =
          grid.listPoints(command.substation()).join().stream()
              .filter(state -> state.point().hasNumber() && state.point().number() >= 1000)
              .filter(state -> state.quality().equals(Quality.GOOD))
              .count();
      if (validCount > 0) {
        commandNumbers.add(grid.sendCommand(command).join().commandNumber());
      }
    }
    Thread.sleep(12_000);
    Map<String, Integer> statuses = new TreeMap<>();
    for (long number : commandNumbers) {
      var result = grid.readCommand(command.substation(), number).join().orElseThrow().result();
      statuses.merge(result == null ? "PENDING" : result.status().name(), 1, Integer::sum);
    }
    System.out.printf(
        "  validCount=%d seconds=%d alarmCount=%s commands=%s%n",
        validCount, seconds, alarmCount, statuses);
  }

  private static void measureCalls(
      String label, int count, long intervalMillis, Supplier<CompletableFuture<?>> call)
      throws InterruptedException {
    List<CompletableFuture<Long>> calls = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      calls.add(timeCall(call));
      Thread.sleep(intervalMillis);
    }
    long[] millis = calls.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    System.out.printf(
        "  %s=%d failedCount=%d p50=%d p99=%d max=%d%n",
        label,
        count,
        calls.stream().filter(result -> result.join() < 0).count(),
        millis[count / 2],
        millis[count * 99 / 100],
        millis[count - 1]);
  }

  /** Returns the latency in milliseconds, or -1 after a failure. */
  private static CompletableFuture<Long> timeCall(Supplier<CompletableFuture<?>> call) {
    long startNanos = System.nanoTime();
    return call.get()
        .handle(
            (result, failure) ->
                failure != null ? -1 : (System.nanoTime() - startNanos) / 1_000_000);
  }

  private static long countLinkBytes() throws Exception {
    String[] fields =
        Files.readAllLines(Path.of("/proc/net/dev")).stream()
            .map(String::strip)
            .filter(line -> line.startsWith("thin:"))
            .findFirst()
            .orElseThrow()
            .split("[: ]+");
    return Long.parseLong(fields[1]) + Long.parseLong(fields[9]);
  }
}
