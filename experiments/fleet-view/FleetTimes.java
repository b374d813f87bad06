import io.gridcast.api.ClientId;
import io.gridcast.client.*;
import io.gridcast.grid.client.*;
import io.gridcast.grid.message.*;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/** The measurements of ./run. Arguments: the mode, the launcher, the directory, the URL of serve. */
public final class FleetTimes {
  static final SendOptions OPTIONS =
      SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(60)).withTimeout(Duration.ofSeconds(60));
  static final ClientRuntime RUNTIME = ClientRuntime.start(4);
  static final List<GridClient> WRITERS = new ArrayList<>();
  static String launcher;
  static Path cell;
  static String url;
  static String token;
  static Deployment deployment;
  static FleetClient fleet;

  public static void main(String[] arguments) throws Exception {
    launcher = arguments[1];
    cell = Path.of(arguments[2], "cell");
    if (arguments[0].equals("provision")) { // Faster than adding 300 substations to a running cell.
      Inventory inventory = Inventory.createLocal(300, Ports.findFreeRange(Inventory.getLocalPortCount(300)));
      Deployment.createDevelopment(cell, inventory.withShardsPerCell(Integer.parseInt(arguments[3])).withClients(300, 1, 300), null);
      return;
    }
    url = arguments[3];
    token = Files.readString(Path.of(arguments[2], "token")).strip();
    deployment = Deployment.open(cell);
    fleet = new FleetClient(RUNTIME, deployment.getClientBundle(ClientId.ofConsole(0)), OPTIONS);
    switch (arguments[0]) {
      case "lists" -> {
        timeLists(13, 200);
        timeLists(65, 4000);
      }
      case "http" -> {
        connectWriters(60);
        timeStream();
        timeReads();
      }
      default -> measureMemory();
    }
    System.exit(0);
  }

  static void timeLists(int substationCount, int pointCount) throws Exception {
    connectWriters(substationCount);
    for (int point = 0; point < pointCount; point += 200) {
      publishPoints(point, 200, true).join();
    }
    int count = substationCount * pointCount;
    timeCase("points java", count, () -> countEntries(new GridQuery.ScanPoints(PointRange.ALL, PointFilter.ALL)));
    timeCase("points cli", count, () -> countLines("read --groups all --json"));
    timeCase("points http", count, () -> countObjects("/points", Long.MAX_VALUE, new AtomicLong()));
    timeCase("alarms java", count, () -> countEntries(new GridQuery.ListAlarms(PointRange.ALL, false)));
    timeCase("alarms cli", count, () -> countLines("alarm list --json"));
    timeCase("alarms http", count, () -> countObjects("/alarms", Long.MAX_VALUE, new AtomicLong()));
    timeCase("snapshot java", count, FleetTimes::countSnapshot);
    timeCase("snapshot cli", count, () -> countLines("watch --snapshot --count " + count));
    timeCase("snapshot http", count, () -> countObjects("/events?snapshot", count, new AtomicLong()));
  }

  static void timeCase(String name, long expectedCount, Callable<Long> reader) throws Exception {
    List<Long> millis = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      long startNanos = System.nanoTime();
      long count = reader.call();
      millis.add((System.nanoTime() - startNanos) / 1_000_000);
      if (count != expectedCount) {
        throw new IllegalStateException(name + ": count=" + count + ", expected " + expectedCount);
      }
    }
    System.out.println(expectedCount + " " + name + " ms=" + millis);
  }

  /** Publishes 30,000 updates a second, and reports how far the stream over HTTP is behind. */
  static void timeStream() throws Exception {
    AtomicLong receivedCount = new AtomicLong();
    FutureTask<Long> stream = new FutureTask<>(() -> countObjects("/events?from=oldest", 600_000, receivedCount));
    new Thread(stream).start();
    long startNanos = System.nanoTime();
    for (int step = 1; step <= 200; step++) {
      publishPoints(0, 50, false);
      TimeUnit.NANOSECONDS.sleep(startNanos + step * 100_000_000L - System.nanoTime());
      if (step % 40 == 0) {
        System.out.printf("ms=%d published=%d received=%d%n", (System.nanoTime() - startNanos) / 1_000_000, step * 3000, receivedCount.get());
      }
    }
    stream.get();
    timeCase("backlog http", 600_000, () -> countObjects("/events?from=oldest", 600_000, new AtomicLong()));
  }

  /** Alternates a read in Java, one over HTTP, and a request that serve answers by itself. */
  static void timeReads() throws Exception {
    List<Callable<?>> calls =
        List.of(
            () -> fleet.getSubstationClient(0).readPoint(0, PointId.ofNumber(1)).join().orElseThrow(),
            () -> countObjects("/substations/0/points/1", Long.MAX_VALUE, new AtomicLong()),
            () -> countObjects("/groups", Long.MAX_VALUE, new AtomicLong()));
    for (int run = 0; run < 3; run++) {
      long[][] micros = new long[calls.size()][1000];
      for (int sample = 0; sample < 1000; sample++) {
        for (int index = 0; index < calls.size(); index++) {
          Thread.sleep(1); // Keeps each client below its 300 requests a second.
          long startNanos = System.nanoTime();
          calls.get(index).call();
          micros[index][sample] = (System.nanoTime() - startNanos) / 1000;
        }
      }
      for (int index = 0; index < calls.size(); index++) {
        Arrays.sort(micros[index]);
        System.out.printf("%s p50=%d p99=%d us; ", List.of("java", "http", "http alone").get(index), micros[index][499], micros[index][989]);
      }
      System.out.println();
    }
  }

  /** Each group gets 30 alarms, one a second, and then a burst of 200. */
  static void measureMemory() throws Exception {
    connectWriters(fleet.listGroups().size());
    publishPoints(0, 1, false).join();
    Process watch = startCommand("watch --groups all --stream alarms --from oldest --cursor " + cell + ".cursor");
    long expectedCount = 230L * WRITERS.size();
    CompletableFuture<Long> alarms =
        CompletableFuture.supplyAsync(
            () -> watch.inputReader().lines().filter(line -> line.contains("\"alarm\"")).limit(expectedCount).distinct().count());
    for (int second = 0; second < 30; second++) {
      publishPoints(0, 1, true);
      Thread.sleep(1000);
    }
    publishPoints(0, 200, true);
    System.out.println("alarms=" + alarms.completeOnTimeout(-1L, 30, TimeUnit.SECONDS).join() + " of " + expectedCount + ", cursorBytes=" + Files.size(Path.of(cell + ".cursor")));
    Files.readAllLines(Path.of("/proc/" + watch.pid() + "/status")).stream()
        .filter(line -> line.matches("(VmHWM|Threads).*"))
        .forEach(System.out::println);
    watch.destroy();
  }

  static void connectWriters(int count) throws IOException {
    while (WRITERS.size() < count) {
      ClientBundle bundle = deployment.getClientBundle(ClientId.ofSubstation(WRITERS.size()));
      WRITERS.add(new GridClient(RUNTIME.connect(bundle, bundle.groups().get(0).getGroup()), OPTIONS));
    }
  }

  static CompletableFuture<?> publishPoints(int firstPoint, int pointCount, boolean isAlarm) {
    List<CompletableFuture<?>> receipts = new ArrayList<>();
    for (GridClient writer : WRITERS) {
      for (int point = firstPoint; point < firstPoint + pointCount; point++) {
        receipts.add(writer.submitUpdate(new PointUpdate(PointId.ofNumber(point), 49.98 + point).withAlarm(isAlarm)));
      }
    }
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new));
  }

  static long countEntries(GridQuery.RangeQuery<?> query) {
    return fleet.readLists(query).values().stream().mapToLong(list -> list.join().size()).sum();
  }

  static long countSnapshot() throws InterruptedException {
    AtomicLong count = new AtomicLong();
    CountDownLatch ends = new CountDownLatch(fleet.listGroups().size());
    FleetListener listener =
        (event, cursor) -> {
          count.addAndGet(event instanceof FleetEvent.Point ? 1 : 0);
          if (event instanceof FleetEvent.SnapshotEnd) {
            ends.countDown();
          }
        };
    try (Subscription subscription = fleet.subscribe(FleetSelection.SNAPSHOT_AND_CHANGES, FleetCursor.START, listener)) {
      ends.await();
    }
    return count.get();
  }

  static Process startCommand(String commandLine) throws IOException {
    return new ProcessBuilder((launcher + " " + commandLine + " --dir " + cell).split(" ")).start();
  }

  static long countLines(String commandLine) throws IOException {
    return startCommand(commandLine).inputReader().lines().count();
  }

  /** Counts the key "quality", the only text here that has the letters "qua". */
  static long countObjects(String path, long maxCount, AtomicLong count) throws IOException {
    URLConnection connection = URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      byte[] bytes = new byte[16 * 1024];
      int lastBytes = 0;
      for (int length; count.get() < maxCount && (length = body.read(bytes)) >= 0; ) {
        for (int index = 0; index < length; index++) {
          lastBytes = (lastBytes << 8 | bytes[index]) & 0xffffff;
          if (lastBytes == ('q' << 16 | 'u' << 8 | 'a')) {
            count.incrementAndGet();
          }
        }
      }
    }
    return count.get();
  }
}
