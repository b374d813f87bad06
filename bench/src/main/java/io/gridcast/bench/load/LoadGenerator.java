package io.gridcast.bench.load;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.Tasks;
import io.gridcast.bench.ThreadPriorities;
import io.gridcast.bench.check.HistoryChecker;
import io.gridcast.bench.disk.HostDisks;
import io.gridcast.bench.floor.FloorClient;
import io.gridcast.bench.history.GroupHistory;
import io.gridcast.bench.history.HistorySpool;
import io.gridcast.bench.history.HistoryWriter;
import io.gridcast.bench.host.MachineMeter;
import io.gridcast.bench.result.FloorSummary;
import io.gridcast.bench.result.GeneratorSummary;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.result.MachineTime;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadPointList;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.PointList;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Drives some groups of a workload through the real client, then checks what their clients saw. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);
  private static final double RATE_PER_SENDER_THREAD = 20_000;

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A slot is observed before its order, which could otherwise already have taken effect. */
  private static final long ORDER_LEAD_MICROS = 50_000;

  /** After the faults have ended, a slot that may restart does so within this time. */
  private static final double RESTART_SECONDS = 5;

  private final Workload workload;
  private final Deployment deployment;
  private final Consumer<String> log;
  private final double ratePerSecond;
  private final HistorySpool history;
  private final ClientPool clients;
  private final Map<Integer, GroupDriver> drivers = new TreeMap<>();
  private final Map<List<Integer>, List<Integer>> rankings = new ConcurrentHashMap<>();
  private final List<HostRecord.Strike> strikes = new CopyOnWriteArrayList<>();
  private final List<BooleanSupplier> orderedRebuilds = new CopyOnWriteArrayList<>();
  private final boolean sharesMachine;
  private long measuredSentBytes;
  private long measuredCpuMillis;
  private @Nullable FloorSummary floor;
  private @Nullable MachineTime machine;
  private final Map<String, Double> phaseSeconds = new LinkedHashMap<>();
  private long phaseStartNanos = System.nanoTime();

  /**
   * Creates the clients of {@code groups}, which connect in the background.
   *
   * @param sharesMachine whether replicas compete with them for cores
   */
  public LoadGenerator(
      Workload workload,
      Deployment deployment,
      List<Integer> groups,
      Path scratchDirectory,
      boolean sharesMachine,
      Consumer<String> log)
      throws IOException {
    this.workload = workload;
    this.deployment = deployment;
    this.log = log;
    this.sharesMachine = sharesMachine;
    ratePerSecond = groups.stream().mapToDouble(workload::getGroupRate).sum();
    history = new HistorySpool(scratchDirectory);
    clients = new ClientPool(workload, deployment, groups, ratePerSecond);
    RunClock epochClock = new RunClock(0);
    for (int group : groups) {
      drivers.put(
          group, new GroupDriver(workload, group, clients.getClients(group), history, epochClock));
    }
  }

  /** Waits until every client is connected to a complete group, then loads the state. */
  public void prepareGroups() throws InterruptedException {
    Duration timeout = CONNECT_TIMEOUT.plus(HostDisks.getVerificationTimeout(workload));
    if (!Tasks.waitUntil(timeout, () -> listUnreadyGroups().isEmpty())) {
      throw new BenchException(
          "groups " + listUnreadyGroups() + " were not ready in " + timeout.toSeconds() + " s");
    }
    finishPhase("waits for the hosts and connects");
    drivers.values().forEach(GroupDriver::subscribeAll);
    long totalMib =
        drivers.keySet().stream()
                .filter(group -> !RecordLayout.create(workload, group).isSeeded())
                .mapToLong(workload::getStateBytes)
                .sum()
            >> 20;
    long startNanos = System.nanoTime();
    AtomicLong lastProgressNanos = new AtomicLong(startNanos);
    new StateAccess(workload, List.copyOf(drivers.values()))
        .loadRecords(
            loadedBytes -> {
              if (System.nanoTime() - lastProgressNanos.get() > PROGRESS_INTERVAL_NANOS) {
                lastProgressNanos.set(System.nanoTime());
                long loadedMib = loadedBytes >> 20;
                log.accept("loading state: " + loadedMib + " of " + totalMib + " MiB");
              }
            });
    if (totalMib > 0) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      log.accept("loaded " + totalMib + " MiB of state in " + elapsedMillis + " ms");
    }
    if (workload.traffic().hasPointLists()) {
      importPointLists();
    }
    finishPhase("loads the state");
    // Only now, or all the loaded state would pass through the subscribers.
    drivers.values().forEach(GroupDriver::subscribeToGroupStream);
    if (!Tasks.waitUntil(
        CONNECT_TIMEOUT,
        () -> drivers.values().stream().allMatch(GroupDriver::isGroupStreamCurrent))) {
      throw new BenchException(
          "a group stream did not start in " + CONNECT_TIMEOUT.toSeconds() + " s");
    }
  }

  /** Returns a group's slots as its clients ranked them when that choice was first asked for. */
  public List<Integer> getRanking(int choiceOwner, int group) {
    GroupDriver driver = Objects.requireNonNull(drivers.get(group));
    return rankings.computeIfAbsent(List.of(choiceOwner, group), unused -> driver.rankSlots());
  }

  public Set<Integer> getGroups() {
    return drivers.keySet();
  }

  /** Sends the traffic, drains, reads the state back, and closes the clients. */
  public void runTraffic(RunClock clock) throws InterruptedException {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    int senderCount =
        (int) Math.min(drivers.size(), Math.ceil(ratePerSecond / RATE_PER_SENDER_THREAD));
    List<GroupDriver> all = List.copyOf(drivers.values());
    for (int sender = 0; sender < senderCount; sender++) {
      List<GroupDriver> share =
          IntStream.iterate(sender, index -> index < all.size(), index -> index + senderCount)
              .mapToObj(all::get)
              .toList();
      tasks.add(
          Tasks.startThread(
              "bench-sender", () -> TrafficSender.sendTraffic(workload, share, clock)));
    }
    tasks.add(Tasks.startThread("bench-meter", () -> measureCost(clock)));
    tasks.add(
        Tasks.startThread(
            "bench-floor",
            () ->
                floor =
                    FloorClient.runProbe(workload, deployment.getInventory(), getGroups(), clock)));
    for (Fault fault : workload.faults()) {
      if (fault.kind() == FaultKind.REBUILD) {
        tasks.add(Tasks.startThread("bench-orders", () -> watchOrderedRebuilds(fault, clock)));
      } else if (fault.kind() == FaultKind.PARTITION_CLIENTS
          && workload.selectPartitionedSubstations(fault).stream()
              .anyMatch(
                  substation ->
                      drivers.containsKey(substation % workload.topology().groupCount()))) {
        tasks.add(
            Tasks.startThread(
                "bench-fault",
                () ->
                    strikes.add(
                        clients
                            .getPartitions()
                            .runFault(
                                fault,
                                "the generator of group " + Collections.min(getGroups()),
                                clock))));
      } else if (fault.kind().addsClients()) {
        HostileClientFault injector = new HostileClientFault(workload, fault, deployment);
        tasks.add(
            Tasks.startThread(
                "bench-hostile-clients",
                () -> strikes.addAll(injector.runFault(getGroups(), clock))));
      }
    }
    CompletableFuture<Void> priorityTask =
        Tasks.startThread("bench-priorities", this::raisePriorities);
    try {
      Tasks.joinAll(tasks);
    } finally {
      priorityTask.cancel(true);
    }
    log.accept("draining");
    phaseStartNanos = System.nanoTime();
    drainGroups(clock);
    finishPhase("waits for the last answers and rebuilds");
    new StateAccess(workload, all.stream().filter(driver -> !driver.hasPendingCalls()).toList())
        .readBack();
    finishPhase("reads the state back");
    clients.close();
  }

  private void raisePriorities() throws IOException, InterruptedException {
    if (!sharesMachine) {
      return; // Real-time threads would only delay the kernel's network threads.
    }
    if (ThreadPriorities.raiseCurrentThread()) {
      ThreadPriorities.raiseAllThreads();
    } else {
      log.accept("the clients run at normal priority, so a busy machine delays them too");
    }
  }

  /** Checks the history one group at a time, and writes it to {@code historyFile}. */
  public GeneratorSummary checkHistory(int generator, RunClock clock, Path historyFile)
      throws IOException {
    history.close();
    log.accept("checking the history");
    HistoryChecker checker =
        new HistoryChecker(
            workload,
            Math.round(
                Objects.requireNonNull(floor).roundTrip().computePercentiles().p50() * 1000 / 2));
    List<GroupSummary> summaries = new ArrayList<>();
    try (HistoryWriter writer = new HistoryWriter(historyFile, clock.getOriginEpochMicros())) {
      for (GroupDriver driver : drivers.values()) {
        if (driver.hasPendingCalls()) {
          throw new BenchException(
              "a closed client of group " + driver.getGroup() + " left a call pending");
        }
        GroupHistory groupHistory =
            history.readGroup(driver.getGroup(), clock.getOriginEpochMicros());
        summaries.add(checker.checkGroup(groupHistory));
        writer.writeGroup(groupHistory);
      }
    }
    finishPhase("checks the history");
    return new GeneratorSummary(
        Json.FORMAT_VERSION,
        generator,
        clock.getOriginEpochMicros(),
        summaries,
        checker.getTimeline(),
        checker.getScheduleLateness(),
        measuredSentBytes,
        measuredCpuMillis,
        Objects.requireNonNull(floor),
        Objects.requireNonNull(machine),
        phaseSeconds,
        strikes,
        checker.listViolations());
  }

  @Override
  public void close() {
    clients.close();
    history.close();
  }

  private void importPointLists() {
    PointList list = WorkloadPointList.createList(workload.traffic().pointsPerSubstation());
    try (ClientRuntime runtime = ClientRuntime.start()) {
      ClientBundle administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
      List<CompletableFuture<?>> imports = new ArrayList<>();
      for (int group : getGroups()) {
        PointListClient lists =
            new PointListClient(new GridClient(runtime.connect(administrator, group)));
        CompletableFuture<?> last = CompletableFuture.completedFuture(list);
        for (int substation : workload.topology().listSubstations(group)) {
          last = last.thenCompose(unused -> lists.importPointList(substation, list, ""));
        }
        imports.add(last);
      }
      imports.forEach(CompletableFuture::join);
    } catch (IOException | CompletionException e) {
      throw new BenchException("cannot import the point lists: " + e.getMessage());
    }
  }

  private List<Integer> listUnreadyGroups() {
    return drivers.values().stream()
        .filter(driver -> !driver.isConnected() || !driver.hasAllMembers())
        .map(GroupDriver::getGroup)
        .toList();
  }

  private void watchOrderedRebuilds(Fault fault, RunClock clock) throws InterruptedException {
    clock.sleepUntil(RunClock.toMicros(fault.startSeconds()) - ORDER_LEAD_MICROS);
    for (int shard : workload.listShards(fault)) {
      int group = workload.shards().listGroups(shard).get(0);
      GroupDriver driver = drivers.get(group);
      if (driver != null) {
        for (int slot :
            fault.selectSlots(() -> getRanking(workload.findChoiceOwner(fault, shard), group))) {
          orderedRebuilds.add(driver.watchForSuccessor(slot));
        }
      }
    }
  }

  /** Waits for every answer and event, and for the rebuilds that are under way or ordered. */
  private void drainGroups(RunClock clock) throws InterruptedException {
    long endMicros = RunClock.toMicros(workload.durationSeconds() + Workload.DRAIN_SECONDS);
    List<GroupDriver> unsettled = new ArrayList<>(drivers.values());
    Tasks.waitUntil(
        Duration.ofMillis((endMicros - clock.getMicros()) / 1000),
        () -> {
          unsettled.removeIf(
              driver -> driver.hasCompleteView() || isAwaitingRebuildBudget(driver, clock));
          orderedRebuilds.removeIf(BooleanSupplier::getAsBoolean);
          return unsettled.isEmpty()
              && orderedRebuilds.isEmpty()
              && drivers.values().stream().allMatch(GroupDriver::isDrained);
        });
  }

  /**
   * An attacker that was excluded repeatedly stays down until its shard may rebuild again, which
   * can take minutes. Any other slot that is down is expected to return.
   */
  private boolean isAwaitingRebuildBudget(GroupDriver driver, RunClock clock) {
    int shard = workload.shards().getShard(driver.getGroup());
    return !driver.hasJoiner()
        && clock.getMicros() > RunClock.toMicros(workload.durationSeconds() + RESTART_SECONDS)
        && workload.faults().stream()
            .anyMatch(
                fault -> fault.kind().isAttack() && workload.listShards(fault).contains(shard));
  }

  private void measureCost(RunClock clock) throws InterruptedException {
    clock.sleepUntil(0);
    log.accept("measuring for " + workload.durationSeconds() + " s");
    long startBytes = clients.getSentBytes();
    long startCpuMillis = getCpuMillis();
    machine =
        new MachineMeter(() -> List.of(ProcessHandle.current()))
            .measureRun(clock, workload.durationSeconds());
    measuredSentBytes = clients.getSentBytes() - startBytes;
    measuredCpuMillis = getCpuMillis() - startCpuMillis;
  }

  private void finishPhase(String name) {
    long nowNanos = System.nanoTime();
    phaseSeconds.put(name, (nowNanos - phaseStartNanos) / 1e9);
    phaseStartNanos = nowNanos;
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }
}
