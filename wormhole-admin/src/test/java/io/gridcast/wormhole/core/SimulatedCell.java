package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeNotice;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** Seven cores on a seeded network and clock. Every delivered entry is checked for agreement. */
final class SimulatedCell {
  /** The admission tests start this many joiners to fill a host. */
  private static final int MAX_TRANSFERS_PER_HOST = 6;

  static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  private record Task(long atNanos, long sequence, Runnable action) {}

  final Random random;
  final List<SimulatedHost> hosts = new ArrayList<>();
  final Map<Integer, NavigableMap<Long, LogEntry>> entries = new TreeMap<>();
  final Set<Digest> votedDigests = new HashSet<>();
  CellId cellId = new CellId(1);
  long nowNanos;
  boolean allowsHaltedHosts;
  IntBinaryOperator getDelayNanos = (sender, receiver) -> 200_000;
  long replicaStartNanos = 200_000_000;
  ToLongBiFunction<Integer, Integer> getStateBytes = (shard, slot) -> 0;
  double lossFraction;
  Consumer<LogEntry> onEntryDelivered = entry -> {};
  BiPredicate<Integer, Integer> linkFilter = (sender, receiver) -> true;

  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::sequence));
  private long taskCount;

  SimulatedCell(long seed, IntFunction<CoreSettings> getSettings) {
    System.out.println("seed=" + seed);
    random = new Random(seed);
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      hosts.add(new SimulatedHost(this, getSettings.apply(host)));
    }
  }

  /** Returns the default settings, with small segments so that snapshots are frequent. */
  static CoreSettings createSettings(
      int host, int shardCount, int intervalSeconds, long bytesPerSecond, int timeoutMillis) {
    CoreSettings base =
        CoreSettingsRules.createDefault(
            host,
            IntStream.range(0, shardCount).boxed().toList(),
            Duration.ofSeconds(intervalSeconds));
    return new CoreSettings(
        host,
        base.shards(),
        base.rebuildInterval(),
        base.rebuildDeadline(),
        Duration.ofMillis(timeoutMillis),
        base.hostTimeout(),
        base.coldStartTimeout(),
        base.maxClockSkew(),
        MAX_TRANSFERS_PER_HOST,
        bytesPerSecond,
        8192);
  }

  static SimulatedCell startCell(long seed, int shardCount, int intervalSeconds) {
    return new SimulatedCell(
            seed, host -> createSettings(host, shardCount, intervalSeconds, 50_000_000, 50))
        .startAllHosts();
  }

  SimulatedCell startAllHosts() {
    hosts.stream().filter(host -> host.core == null).forEach(SimulatedHost::start);
    waitUntil(10_000, this::isComplete);
    return this;
  }

  /** Returns whether every running host votes, and all its replicas know that they are members. */
  boolean isComplete() {
    return getRunningHosts().stream()
        .allMatch(
            host ->
                host.getLogStatus().voter()
                    && host.getStatus().shards().stream()
                        .allMatch(shard -> isServing(host, shard)));
  }

  /** Crashes all hosts, and starts those from {@code fromIndex} to before {@code toIndex}. */
  void restartOnly(int fromIndex, int toIndex) {
    hosts.forEach(SimulatedHost::crash);
    hosts.subList(fromIndex, toIndex).forEach(SimulatedHost::start);
  }

  /** Returns the started hosts, without the halted ones if {@code allowsHaltedHosts} is set. */
  List<SimulatedHost> getRunningHosts() {
    return hosts.stream()
        .filter(host -> host.core != null && !(allowsHaltedHosts && host.getLogStatus().halted()))
        .toList();
  }

  SimulatedHost getCoordinator() {
    return findCoordinator().orElseThrow();
  }

  Optional<SimulatedHost> findCoordinator() {
    return getRunningHosts().stream()
        .filter(host -> host.getLogStatus().coordinatorHost() == host.index)
        .max(Comparator.comparingLong(host -> host.getLogStatus().term()));
  }

  /** Returns a host other than the coordinator; each {@code offset} from 1 to 6 gives another. */
  SimulatedHost getFollower(int offset) {
    return hosts.get((getCoordinator().index + offset) % hosts.size());
  }

  ShardStatus getShard(int shard) {
    return getCoordinator().getStatus().shards().get(shard);
  }

  ScriptedReplica getReplica(int shard, int slot) {
    return hosts.get(slot).replicas.get(shard);
  }

  List<AuditEvent> getEvents(AuditEvent.Type type) {
    return getCoordinator().auditEvents.stream().filter(event -> event.type() == type).toList();
  }

  long countEvents(LogStatus.Event event) {
    return getRunningHosts().stream()
        .mapToLong(host -> host.getLogStatus().counts().getOrDefault(event, 0L))
        .sum();
  }

  long countBatches(int shard) {
    return entries.get(shard).values().stream()
        .filter(LogEntry.BatchCommitted.class::isInstance)
        .count();
  }

  /** Makes every replica of the shard vote for a new digest. */
  Digest voteForNextBatch(int shard) {
    Digest digest = new Digest(votedDigests.size(), 7, 7, 7);
    votedDigests.add(digest);
    for (SimulatedHost host : getRunningHosts()) {
      ScriptedReplica replica = host.replicas.get(shard);
      if (replica != null && replica.view.isMember(host.index)) {
        replica.sendVote(digest);
      }
    }
    return digest;
  }

  void runTraffic(int shard, long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 5) {
      voteForNextBatch(shard);
      runFor(5);
    }
  }

  void runFor(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.peek().atNanos() <= endNanos) {
      Task task = tasks.poll();
      nowNanos = task.atNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Returns the simulated time that it took. */
  long waitUntil(long timeoutMillis, BooleanSupplier condition) {
    long elapsedMillis = 0;
    while (!condition.getAsBoolean()) {
      assertThat(elapsedMillis)
          .as(
              () ->
                  "simulated wait in ms, with "
                      + getRunningHosts().stream().map(host -> host.getLogStatus() + "\n").toList())
          .isLessThan(timeoutMillis);
      long stepMillis = 1 + timeoutMillis / 500;
      runFor(stepMillis);
      elapsedMillis += stepMillis;
    }
    return elapsedMillis;
  }

  void scheduleTask(long afterNanos, Runnable action) {
    tasks.add(new Task(nowNanos + afterNanos, taskCount++, action));
  }

  void transmitFrame(int sender, int receiver, byte[] frame) {
    SimulatedHost host = hosts.get(receiver);
    if (linkFilter.test(sender, receiver) && random.nextDouble() >= lossFraction) {
      boolean disturbed = random.nextDouble() < lossFraction;
      host.scheduleEvent(
          getDelayNanos.applyAsInt(sender, receiver) + sender * 1000L,
          () -> host.core.getLog().onFrame(sender, frame));
      if (disturbed) { // A late duplicate, which may reach a later boot.
        scheduleTask(
            random.nextLong(300_000_000),
            () -> host.scheduleEvent(0, () -> host.core.getLog().onFrame(sender, frame)));
      }
    }
  }

  void checkAgreement(int shard, WormholeNotice notice) {
    if (notice instanceof LogEntry entry) {
      NavigableMap<Long, LogEntry> log = entries.computeIfAbsent(shard, key -> new TreeMap<>());
      assertThat(log.computeIfAbsent(entry.index(), index -> entry)).isEqualTo(entry);
      onEntryDelivered.accept(entry);
      LogEntry previous = log.getOrDefault(entry.index() - 1, entry);
      assertThat(entry.timestampMicros()).isGreaterThanOrEqualTo(previous.timestampMicros());
    }
  }

  private static boolean isServing(SimulatedHost host, ShardStatus shard) {
    ScriptedReplica replica = host.replicas.get(shard.shard());
    return replica != null
        && shard.view().isMember(host.index)
        && replica.view.equals(shard.view());
  }
}
