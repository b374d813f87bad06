package io.gridcast.simulator.cluster;

import io.gridcast.protocol.Limits;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.RetainedSize;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedLink;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.core.CommittedEntries;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.tools.Alarms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Seven hosts and their shards, with the checks that span them. It boots when it is created. */
public final class Cell {
  static final CellId ID = new CellId(1);

  private static final long SAMPLE_INTERVAL_NANOS = 100 * Nanos.MILLISECOND;
  private static final long POLL_INTERVAL_NANOS = 10 * Nanos.MILLISECOND;
  private static final long MAX_LINK_QUEUE_BYTES = 16L * Limits.MAX_FRAME_BYTES;
  private static final long MAX_HEAP_BYTES = 32 << 20;
  private static final long MAX_DISK_BYTES = 64 << 20;

  private final Environment environment;
  private final SimulatedImages images = new SimulatedImages();
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<SimulatedShard> shards = new ArrayList<>();
  private final Map<VerificationKey, Owner> keyOwners = new HashMap<>();
  private final List<LinkNetwork.Observer> frameObservers = new ArrayList<>();

  private final AgreedTimeChecker timeChecker;
  private final @Nullable Genesis genesis;

  private record Owner(SimulatedShard shard, SimulatedReplica replica) {}

  public Cell(Environment environment) {
    this.environment = environment;
    timeChecker = new AgreedTimeChecker(environment, this::getAgreedMicros);
    List<InitialState> initialStates =
        IntStream.range(0, environment.getSettings().getShardCount())
            .mapToObj(shard -> new InitialState(environment, shard))
            .toList();
    genesis = InitialState.createGenesis(environment, initialStates, images.getConfiguredImage());
    for (int index = 0; index < Thresholds.SLOT_COUNT; index++) {
      hosts.add(new SimulatedHost(environment, this, index));
    }
    List<VerificationKey> wormholeKeys =
        hosts.stream().map(host -> host.getSigner().getKey()).toList();
    for (int id = 0; id < environment.getSettings().getShardCount(); id++) {
      int shardId = id;
      hosts.forEach(
          host ->
              initialStates.get(shardId).installFiles(host.getReplicaDirectories(shardId).get(0)));
      shards.add(
          new SimulatedShard(
              environment,
              timeChecker,
              id,
              initialStates.get(id),
              wormholeKeys,
              replica -> keyOwners.put(replica.getKey(), new Owner(getShard(shardId), replica))));
    }
    environment.findSharedPlacement().ifPresent(shared -> shards.forEach(shared::addShard));
    environment.getLinks().setObserver(this::checkFrame);
    hosts.forEach(SimulatedHost::startWormhole);
    sampleWormholes();
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Makes work cost CPU time on every host. Clients' machines stay unlimited. */
  public void limitCpu(int coreCount, double stolenShare) {
    for (SimulatedHost host : hosts) {
      host.getMachine().getCpu().setCoreCount(coreCount);
      host.getMachine().getCpu().setStolenShare(stolenShare);
    }
  }

  public SimulatedImages getImages() {
    return images;
  }

  public List<SimulatedHost> getHosts() {
    return Collections.unmodifiableList(hosts);
  }

  public SimulatedHost getHost(int index) {
    return hosts.get(index);
  }

  public List<SimulatedShard> getShards() {
    return Collections.unmodifiableList(shards);
  }

  public List<SimulatedGroup> getGroups() {
    return shards.stream().flatMap(shard -> shard.getGroups().stream()).toList();
  }

  public SimulatedShard getShard(int id) {
    return shards.get(id);
  }

  /** Returns a host whose wormhole takes itself for the coordinator. */
  public Optional<SimulatedHost> findCoordinator() {
    return hosts.stream()
        .filter(
            host ->
                host.getWormhole()
                    .filter(
                        wormhole ->
                            wormhole.sampleStatus().log().coordinatorHost() == host.getIndex())
                    .isPresent())
        .findFirst();
  }

  public void addFrameObserver(LinkNetwork.Observer observer) {
    frameObservers.add(observer);
  }

  public void runFor(long durationNanos) {
    environment.getScheduler().runFor(durationNanos);
  }

  /** Runs until {@code condition} holds, and returns false if it does not within the timeout. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = environment.getNowNanos() + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (environment.getNowNanos() >= deadlineNanos) {
        return false;
      }
      runFor(POLL_INTERVAL_NANOS);
    }
    return true;
  }

  /** Checks the heap and the disk of every correct process. It is too slow for every step. */
  public void checkResources() {
    for (SimulatedHost host : hosts) {
      checkSize(host, "wormholeDiskBytes", host.getWormholeDiskBytes(), MAX_DISK_BYTES);
      host.getWormhole()
          .ifPresent(
              wormhole ->
                  checkSize(
                      host,
                      "wormholeHeapBytes",
                      RetainedSize.estimateBytes(wormhole.getCore()),
                      MAX_HEAP_BYTES));
    }
    for (SimulatedShard shard : shards) {
      for (SimulatedReplica replica : shard.getReplicas()) {
        if (!replica.isHostile()) {
          checkSize(replica, "heapBytes", replica.estimateHeapBytes(), MAX_HEAP_BYTES);
          checkSize(
              replica,
              "diskBytes",
              replica.getDirectory().getFiles().getTotalBytes(),
              MAX_DISK_BYTES);
        }
      }
    }
  }

  /** Describes every wormhole and slot, as the evidence of a run that does not converge. */
  public String describeState() {
    StringBuilder text = new StringBuilder();
    for (SimulatedHost host : hosts) {
      text.append("\n  ").append(host).append(": ");
      text.append(
          host.getWormhole()
              .map(SimulatedWormhole::sampleStatus)
              .map(
                  status ->
                      status.log()
                          + " "
                          + Alarms.listAlarms(status).stream().map(CellStatus.Alarm::type).toList())
              .orElse("down"));
    }
    for (SimulatedShard shard : shards) {
      text.append("\n  ")
          .append(shard)
          .append(": lastIndex=")
          .append(shard.getLog().getEntries().size());
      for (SimulatedReplica replica : shard.getReplicas()) {
        text.append(
            String.format(
                Locale.ROOT,
                " [%s %s%s%s]",
                replica,
                shard.isMember(replica) ? "member" : "joining",
                replica.isHostile() ? " hostile" : "",
                replica.isCurrent() ? "" : " behind"));
      }
    }
    return text.toString();
  }

  private void sampleWormholes() {
    hosts.forEach(SimulatedHost::checkWormhole);
    environment.getScheduler().scheduleAfter(SAMPLE_INTERVAL_NANOS, this::sampleWormholes);
  }

  private void checkFrame(SimulatedLink link, byte[] frame) {
    if (environment.getTrace().isEnabled(Trace.Level.FRAMES)) {
      environment
          .getTrace()
          .recordLine(
              Trace.Level.FRAMES,
              link.getProcess(),
              "to "
                  + link.getRemoteProcess()
                  + " type="
                  + (frame.length == 0 ? -1 : frame[0])
                  + " length="
                  + frame.length);
    }
    for (LinkNetwork.Observer observer : frameObservers) {
      observer.onSend(link, frame);
    }
    Owner sender = keyOwners.get(link.getLocalKey());
    if (sender == null
        || sender.replica.isHostile()
        || link.getProcess().getMachine().getIndex() != sender.replica.getSlot()) {
      return;
    }
    checkSize(sender.replica, "queuedBytes", link.getQueuedBytes(), MAX_LINK_QUEUE_BYTES);
    Owner receiver = keyOwners.get(link.getRemoteKey());
    // A dialer sends its first frame before it can know who answers.
    if (receiver != null
        && !receiver.replica.getProcess().isAlive()
        && link.getAddress().machine() == link.getProcess().getMachine()) {
      checkClosedDoor(sender, receiver.replica);
    }
  }

  private static void checkClosedDoor(Owner sender, SimulatedReplica receiver) {
    if (sender
        .shard
        .getMembership()
        .findExpiredRemoval(receiver.getSlot(), receiver.getIncarnation())
        .filter(removal -> sender.replica.getNotifiedViewNumber() >= removal.viewNumber())
        .isPresent()) {
      throw Invariant.OLD_KEY_REJECTED.createViolation(
          "%s answered the key of the removed %s", sender.replica, receiver);
    }
  }

  private static void checkSize(Object owner, String name, long size, long limit) {
    if (size > limit) {
      throw Invariant.BOUNDED_RESOURCES.createViolation(
          "%s has %s=%d, above limit=%d", owner, name, size, limit);
    }
  }

  @Nullable Genesis findGenesis() {
    return genesis;
  }

  void recordCoordinatorClock(long agreedMicros) {
    timeChecker.recordCoordinatorClock(agreedMicros);
  }

  /** Returns the agreed time at a wormhole that has committed {@code entry} and knows that time. */
  private long getAgreedMicros(LogEntry entry) {
    return hosts.stream()
        .flatMap(host -> host.getWormhole().stream())
        .filter(
            candidate ->
                shards.stream()
                    .flatMap(
                        shard ->
                            CommittedEntries.findEntry(
                                candidate.getCore(), shard.getId(), entry.index())
                                .stream())
                    .anyMatch(entry::equals))
        .filter(wormhole -> wormhole.getCore().getLog().getStatus().clockKnown())
        .findFirst()
        .map(
            wormhole ->
                wormhole.getWallMicros()
                    + wormhole.getCore().getLog().getStatus().clockOffsetMicros())
        .orElseGet(() -> timeChecker.extrapolateClock(entry.timestampMicros()));
  }
}
