import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.*;
import io.gridcast.gateway.iec104.*;
import io.gridcast.grid.client.*;
import io.gridcast.grid.message.*;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import java.util.stream.*;

/**
 * Plays each substation's gateway, and times each change at three points of its path: its commit, a Java follower of the fleet, and a
 * master of the server with the default window. It then compares the master's values with those that were sent.
 */
public class ServerTimes {
  static final int POINT_COUNT = 1000;
  static final int SWITCH_COUNT = 200;
  static final int VALUES_PER_APPEND = 25;
  static final double CHANGES_PER_POINT_SECOND = 25_000 / 800_000.0;
  static final SendOptions OPTIONS = SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(60)).withTimeout(Duration.ofSeconds(90));
  static final ClientRuntime RUNTIME = ClientRuntime.start(3);
  static final Queue<Change> CHANGES = new ConcurrentLinkedQueue<>();
  static final AtomicLong FAILURE_COUNT = new AtomicLong();
  static final AtomicLong DOUBTFUL_COUNT = new AtomicLong();
  static final Semaphore TERMINATIONS = new Semaphore(0);
  static Gateway[] gateways;
  static volatile LinkLayer masterLink;
  static volatile double appendsPerSecond;

  static final class Change {
    double value;
    boolean isSwitch;
    volatile long commitNanos, followerNanos, masterNanos;
  }

  static final class Gateway {
    final double[] sent = new double[POINT_COUNT + 1];
    final double[] shown = new double[POINT_COUNT + 1];
    final AtomicReferenceArray<Change> changes = new AtomicReferenceArray<>(POINT_COUNT + 1);
    GridClient grid;
    GatewayLeaseState lease;
    long recordCount, heartbeatNanos;
    volatile long confirmedCount;
    int measurementCount, switchCount;

    PointUpdate createValue(int address, boolean isReport) {
      boolean isSwitch = address <= SWITCH_COUNT;
      sent[address] = isSwitch ? 1 + sent[address] % 2 : sent[address] + 1;
      return new PointUpdate(PointId.ofNumber(address), sent[address])
          .withType(isSwitch ? PointType.DOUBLE : PointType.FLOAT)
          .withSourceTime(isReport ? System.currentTimeMillis() * 1000 : 0);
    }

    synchronized CompletableFuture<?> appendValues(Evidence evidence, List<PointUpdate> values) {
      List<ConnectionRecord> records = new ArrayList<>();
      values.stream().collect(Collectors.groupingBy(PointUpdate::type)).values()
          .forEach(frame -> records.add(new ConnectionRecord.Values(evidence, evidence == Evidence.REPORT, frame)));
      records.add(new ConnectionRecord.Heartbeat(System.currentTimeMillis() * 1000));
      heartbeatNanos = System.nanoTime();
      ConnectionAppend append = new ConnectionAppend(1, lease.connectionId(), confirmedCount, recordCount, records);
      recordCount += records.size();
      return grid.submitUpdate(append).whenComplete((result, failure) -> {
        if (failure == null) {
          confirmedCount = Math.max(confirmedCount, result.value().nextIndex());
          FAILURE_COUNT.addAndGet(result.value().isCurrent() ? 0 : 1);
        } else if (FAILURE_COUNT.getAndIncrement() == 0) {
          failure.printStackTrace();
        }
      });
    }

    /** One change in 100 is that of a switch. */
    void reportChanges(Random random) {
      List<PointUpdate> values = new ArrayList<>();
      List<Change> timed = new ArrayList<>();
      for (int index = 0; index < VALUES_PER_APPEND; index++) {
        Change change = new Change();
        change.isSwitch = random.nextInt(100) == 0;
        int address = change.isSwitch ? 1 + switchCount++ % SWITCH_COUNT : 1 + SWITCH_COUNT + measurementCount++ % (POINT_COUNT - SWITCH_COUNT);
        values.add(createValue(address, true));
        change.value = sent[address];
        changes.set(address, change);
        timed.add(change);
      }
      CHANGES.addAll(timed);
      appendValues(Evidence.REPORT, values).thenRun(() -> timed.forEach(change -> change.commitNanos = System.nanoTime()));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path cell = Path.of(arguments[2], "cell");
    int groupCount = Integer.parseInt(arguments[3]);
    gateways = new Gateway[Integer.parseInt(arguments[4])];
    if (arguments[0].equals("provision")) {
      Inventory inventory = Inventory.createLocal(groupCount, Ports.findFreeRange(Inventory.getLocalPortCount(groupCount)));
      Deployment.createDevelopment(cell, inventory.withShardsPerCell(Integer.parseInt(arguments[5])).withClients(gateways.length, 2, groupCount), null);
      System.exit(0);
    }
    Deployment deployment = Deployment.open(cell);
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      failure.printStackTrace();
      System.exit(2);
    });
    long startNanos = System.nanoTime();
    loadPoints(deployment);
    System.out.printf("lists and values: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    startNanos = System.nanoTime();
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    Process server = new ProcessBuilder("taskset", "-c", System.getenv().getOrDefault("SERVER_CPUS", "28-31"), arguments[1], "iec104-server", "--dir=" + cell, "--listen=127.0.0.1:" + port)
        .redirectError(Path.of(arguments[2], "server.log").toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(server::destroyForcibly));
    try {
      System.out.printf("server: %s after %.1f s%n", server.inputReader().readLine(), (System.nanoTime() - startNanos) / 1e9);
      followFleet(deployment);
      startThread(() -> runMaster(port));
      timeInterrogation("idle");
      appendsPerSecond = gateways.length * POINT_COUNT * CHANGES_PER_POINT_SECOND / VALUES_PER_APPEND;
      timeChanges("warm-up", server, 20);
      timeChanges("steady", server, 20);
      timeInterrogation("under load");
      appendsPerSecond = 0;
      Thread.sleep(3000);
      Map<String, Long> outcomes = Stream.of(gateways)
          .flatMap(each -> IntStream.rangeClosed(1, POINT_COUNT).mapToObj(address -> Double.isNaN(each.shown[address]) ? "doubtful" : each.sent[address] == each.shown[address] ? "right" : "wrong"))
          .collect(Collectors.groupingBy(outcome -> outcome, Collectors.counting()));
      System.out.println("at the end: " + outcomes + "; failed or late appends: " + FAILURE_COUNT);
      Files.readAllLines(Path.of("/proc/" + server.pid() + "/status")).stream().filter(line -> line.matches("(VmHWM|Threads).*")).forEach(System.out::println);
    } finally {
      Files.readAllLines(Path.of(arguments[2], "server.log")).stream().limit(4).forEach(System.out::println);
    }
    System.exit(0);
  }

  static void loadPoints(Deployment deployment) throws Exception {
    PointList list = new PointList(IntStream.rangeClosed(1, POINT_COUNT)
        .mapToObj(address -> new PointDefinition(address, "BAY" + address / 20 + ".P" + address, address <= SWITCH_COUNT ? IecType.M_DP_TB_1 : IecType.M_ME_TF_1)).toList());
    FleetClient administrator = new FleetClient(RUNTIME, deployment.getClientBundle(new ClientId(Role.ADMINISTRATOR, 0)), OPTIONS);
    Gateway[] created = new Gateway[gateways.length];
    runForEach(index -> {
      new PointListClient(administrator.getSubstationClient(index)).importPointList(index, list, "").join();
      created[index] = new Gateway();
      ClientBundle bundle = callUnchecked(() -> deployment.getClientBundle(ClientId.ofSubstation(index)));
      created[index].grid = new GridClient(RUNTIME.connect(bundle, bundle.groups().get(0).getGroup()), OPTIONS);
      created[index].grid.getGroupClient().whenReady().join();
    });
    administrator.close();
    startThread(ServerTimes::runGateways);
    runForEach(index -> {
      Gateway gateway = created[index];
      gateway.lease = gateway.grid.submitUpdate(new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, 1)).join().value();
      for (int first = 1; first <= POINT_COUNT; first += 125) {
        gateway.appendValues(Evidence.INTERROGATION, IntStream.range(first, first + 125).mapToObj(address -> gateway.createValue(address, false)).toList()).join();
      }
      gateways[index] = gateway;
    });
  }

  /** Poisson arrivals. The busiest tenth of the substations has a third of the changes. */
  static void runGateways() {
    Random random = new Random(1);
    for (long dueNanos = System.nanoTime(); ; LockSupport.parkNanos(1_000_000)) {
      long nowNanos = System.nanoTime();
      double rate = appendsPerSecond;
      for (dueNanos = rate == 0 ? nowNanos : dueNanos; dueNanos < nowNanos; dueNanos += (long) (random.nextExponential() * 1e9 / rate)) {
        gateways[(int) (Math.pow(random.nextDouble(), 2) * gateways.length)].reportChanges(random);
      }
      for (Gateway gateway : gateways) {
        if (gateway != null && nowNanos - gateway.heartbeatNanos > 1_500_000_000L) {
          gateway.appendValues(Evidence.REPORT, List.of());
        }
      }
    }
  }

  static void followFleet(Deployment deployment) throws IOException {
    new FleetClient(ClientRuntime.start(2), deployment.getClientBundle(ClientId.ofConsole(1)), OPTIONS).subscribe(FleetSelection.CHANGES, FleetCursor.START, (event, cursor) -> {
      if (event instanceof FleetEvent.Change each && GridUpdate.decode(each.event().payload()) instanceof PointUpdate update) {
        Change change = gateways[each.event().sender().index()].changes.get(update.point().number());
        if (change != null && change.value == update.value()) {
          change.followerNanos = System.nanoTime();
        }
      }
    });
  }

  static void runMaster(int port) {
    callUnchecked(() -> {
      SocketChannel channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", port)).setOption(StandardSocketOptions.TCP_NODELAY, true);
      LinkLayer link = new LinkLayer(LinkParameters.DEFAULT, (frame, deadlineNanos) -> channel.write(frame) > 0);
      link.startDataTransfer(0, Long.MAX_VALUE);
      for (ByteBuffer input = ByteBuffer.allocate(1 << 16); channel.read(input) > 0; input.compact()) {
        input.flip();
        synchronized (link) {
          for (Asdu asdu; (asdu = link.receiveAsdu(input, 0)) != null; ) {
            link.releaseFrame();
            if (link.getReceivedCount() - link.getAcknowledgedCount() >= LinkParameters.DEFAULT.receiveWindow()) {
              link.sendAcknowledgement(0);
            }
            handleAsdu(asdu);
          }
        }
        masterLink = link;
      }
      throw new IOException("the server has closed the connection");
    });
  }

  static void handleAsdu(Asdu asdu) throws IOException {
    MonitorType type = MonitorType.findType(asdu.typeId());
    if (type == null) {
      TERMINATIONS.release(asdu.getCause() == Asdu.CAUSE_ACTIVATION_TERMINATION ? 1 : 0);
      return;
    }
    Gateway gateway = gateways[asdu.commonAddress()];
    for (PointUpdate value : type.decodeObjects(asdu, ZoneOffset.UTC, Instant.now())) {
      boolean isGood = value.quality().bits() == 0;
      DOUBTFUL_COUNT.addAndGet(isGood ? 0 : 1);
      gateway.shown[value.point().number()] = isGood ? value.value() : Double.NaN;
      Change change = gateway.changes.get(value.point().number());
      if (change != null && change.value == value.value() && change.masterNanos == 0) {
        change.masterNanos = System.nanoTime();
      }
    }
  }

  static void timeInterrogation(String name) throws Exception {
    while (masterLink == null) {
      Thread.sleep(10);
    }
    long startNanos = System.nanoTime();
    CHANGES.clear();
    synchronized (masterLink) {
      masterLink.sendAsdu(Asdu.createInterrogation(Asdu.GLOBAL_ADDRESS), 0);
    }
    boolean isComplete = TERMINATIONS.tryAcquire(gateways.length, 60, TimeUnit.SECONDS);
    System.out.printf("interrogation, %s: complete=%b after %.2f s%n", name, isComplete, (System.nanoTime() - startNanos) / 1e9);
    if (appendsPerSecond > 0) {
      printTimes(List.copyOf(CHANGES));
    }
  }

  static void timeChanges(String name, Process server, int seconds) throws InterruptedException {
    CHANGES.clear();
    DOUBTFUL_COUNT.set(0);
    Duration cpu = server.info().totalCpuDuration().orElseThrow();
    Thread.sleep(seconds * 1000L);
    List<Change> changes = List.copyOf(CHANGES);
    System.out.printf("%s: %d changes/s, %.2f cores, %d doubtful%n", name, changes.size() / seconds,
        server.info().totalCpuDuration().orElseThrow().minus(cpu).toMillis() / 1e3 / seconds, DOUBTFUL_COUNT.get());
    if (name.equals("steady")) {
      printTimes(changes);
    }
  }

  static void printTimes(List<Change> changes) throws InterruptedException {
    Thread.sleep(2000);
    List<Change> timed = changes.stream().filter(each -> each.commitNanos != 0 && each.followerNanos != 0 && each.masterNanos != 0).toList();
    System.out.println("  not timed at each point: " + (changes.size() - timed.size()));
    printPercentiles("follower to master", timed.stream().mapToLong(each -> each.masterNanos - each.followerNanos));
    printPercentiles("commit to master, switches", timed.stream().filter(each -> each.isSwitch).mapToLong(each -> each.masterNanos - each.commitNanos));
    printPercentiles("commit to master, measurements", timed.stream().filter(each -> !each.isSwitch).mapToLong(each -> each.masterNanos - each.commitNanos));
  }

  static void printPercentiles(String name, LongStream nanos) {
    long[] sorted = nanos.sorted().toArray();
    if (sorted.length == 0) {
      return;
    }
    System.out.println("  " + name + ", p50 p90 p99 max in ms:" + DoubleStream.of(0.5, 0.9, 0.99, 1)
        .mapToObj(rank -> " %.1f".formatted(sorted[(int) (rank * (sorted.length - 1))] / 1e6)).collect(Collectors.joining()));
  }

  static void runForEach(IntConsumer task) throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(16);
    for (Future<?> future : IntStream.range(0, gateways.length).<Future<?>>mapToObj(index -> pool.submit(() -> task.accept(index))).toList()) {
      future.get();
    }
    pool.shutdown();
  }

  static void startThread(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }

  static <T> T callUnchecked(Callable<T> call) {
    try {
      return call.call();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
