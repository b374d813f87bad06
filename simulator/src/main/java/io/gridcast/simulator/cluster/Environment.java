package io.gridcast.simulator.cluster;

import io.gridcast.protocol.GroupLimits;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.runtime.Coroutine;
import io.gridcast.simulator.runtime.DatagramNetwork;
import io.gridcast.simulator.runtime.FakeKeyRegistry;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.NetworkConditions;
import io.gridcast.simulator.runtime.Scheduler;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.storage.LsmOptions;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all parts of one run share: time, randomness, keys, machines and networks. */
public final class Environment implements AutoCloseable {
  /** The machines after the hosts: two for correct clients, then the attacker's own. */
  public static final int CLIENT_MACHINE_COUNT = 2;

  public static final int ATTACKER_MACHINE = Thresholds.SLOT_COUNT + CLIENT_MACHINE_COUNT;
  public static final int MACHINE_COUNT = ATTACKER_MACHINE + 1;

  private final CellSettings settings;
  private final Scheduler scheduler = new Scheduler();
  private final SeededRandom random;
  private final Trace trace;
  private final FakeKeyRegistry keys;
  private final List<Machine> machines = new ArrayList<>();
  private final LinkNetwork links;
  private final DatagramNetwork controlChannel;
  private final Map<String, Long> coverage = new TreeMap<>();
  private final List<Coroutine> coroutines = new ArrayList<>();
  private boolean hasVerifiedVersions;
  private boolean hasExtendedVersions;
  private boolean hasPreemptiveTransfers;
  private boolean hasIoThreads;
  private boolean hasSealing;
  private @Nullable SharedPlacement sharedPlacement;
  private int maxUnappliedEntries = ReplicaSettings.DEFAULT_MAX_UNAPPLIED_ENTRIES;
  private int batchSegmentBytes = SimulatedReplica.SEGMENT_BYTES;
  private GroupLimits groupLimits = GroupLimits.DEFAULT;

  /** Messages and memtables have their real sizes, so the backlog has too. */
  private LsmOptions lsmOptions =
      LsmOptions.TINY.withMaxBacklogBytes(LsmOptions.DEFAULT.maxBacklogBytes());

  public Environment(
      CellSettings settings,
      SeededRandom random,
      Trace.Level traceLevel,
      Consumer<String> traceOutput) {
    this.settings = settings;
    this.random = random;
    trace = new Trace(scheduler, traceLevel, traceOutput);
    keys = new FakeKeyRegistry(random.split());
    for (int index = 0; index < MACHINE_COUNT; index++) {
      machines.add(
          new Machine(index, (index < Thresholds.SLOT_COUNT ? "host" : "machine") + index, random));
    }
    links = new LinkNetwork(scheduler, createConditions(), settings.bufferBytes());
    controlChannel = new DatagramNetwork(scheduler, createConditions(), machines, random.split());
  }

  public CellSettings getSettings() {
    return settings;
  }

  int getMaxUnappliedEntries() {
    return maxUnappliedEntries;
  }

  /** Applies to the replicas that start afterwards. */
  public void setMaxUnappliedEntries(int entryCount) {
    maxUnappliedEntries = entryCount;
  }

  int getBatchSegmentBytes() {
    return batchSegmentBytes;
  }

  /** Applies to the replicas that start afterwards. */
  public void setBatchSegmentBytes(int byteCount) {
    batchSegmentBytes = byteCount;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public long getNowNanos() {
    return scheduler.getNowNanos();
  }

  public SeededRandom getRandom() {
    return random;
  }

  public Trace getTrace() {
    return trace;
  }

  public FakeKeyRegistry getKeys() {
    return keys;
  }

  public Machine getMachine(int index) {
    return machines.get(index);
  }

  public LinkNetwork getLinks() {
    return links;
  }

  public DatagramNetwork getControlChannel() {
    return controlChannel;
  }

  /** Counts a fault or a code path that the run has reached. */
  public void addCoverage(String name, long count) {
    if (count > 0) {
      coverage.merge(name, count, Long::sum);
    }
  }

  public Map<String, Long> getCoverage() {
    return Collections.unmodifiableMap(coverage);
  }

  /**
   * Makes all application versions but one verified. It must precede the cell, and needs {@link
   * #close}.
   */
  public void useVerifiedVersions() {
    hasVerifiedVersions = true;
  }

  /** Lets groups be added and moved. It must precede the cell. */
  public void useSharedPlacement() {
    sharedPlacement = new SharedPlacement(this);
  }

  public Optional<SharedPlacement> findSharedPlacement() {
    return Optional.ofNullable(sharedPlacement);
  }

  /** Like {@link #useVerifiedVersions}, with a direct part for each verified version. */
  public void useExtendedVersions() {
    useVerifiedVersions();
    hasExtendedVersions = true;
  }

  /** Lets each transfer thread run as soon as it is woken, within the ordering thread's poll. */
  public void usePreemptiveTransfers() {
    hasPreemptiveTransfers = true;
  }

  /** Lets hosts link a predecessor's files for its successor, and hash them. */
  public void useSealing() {
    hasSealing = true;
  }

  /** Returns the files of {@code own} that the host has hashed. */
  Set<String> sealFiles(ReplicaDirectory own, @Nullable ReplicaDirectory kept) {
    if (!hasSealing) {
      return Set.of();
    }
    Set<String> names = own.getSealedFiles().prepareLaunch(own, kept, getLsmOptions().blockBytes());
    addCoverage(kept == null ? "HASHED_FILE_AT_RESTART" : "HASHED_FILE_AT_REBUILD", names.size());
    return names;
  }

  /** Gives about half of the later incarnations the I/O threads of a busy replica. */
  public void useIoThreads() {
    hasIoThreads = true;
  }

  boolean hasIoThreads() {
    return hasIoThreads;
  }

  boolean hasPreemptiveTransfers() {
    return hasPreemptiveTransfers;
  }

  public boolean hasExtendedVersions() {
    return hasExtendedVersions;
  }

  public boolean hasVerifiedVersions() {
    return hasVerifiedVersions;
  }

  public LsmOptions getLsmOptions() {
    return lsmOptions;
  }

  /** Sets the sizes of the state store. They apply to replicas that start afterwards. */
  public void setLsmOptions(LsmOptions options) {
    lsmOptions = options;
  }

  GroupLimits getGroupLimits() {
    return groupLimits;
  }

  /** Sets the limits that the replicas declare which start afterwards. */
  public void setGroupLimits(GroupLimits limits) {
    groupLimits = limits;
  }

  /** Ends the threads of the workers. */
  @Override
  public void close() {
    coroutines.forEach(Coroutine::cancel);
  }

  Coroutine createCoroutine(String name, Runnable body) {
    Coroutine coroutine = new Coroutine(name, body);
    coroutines.add(coroutine);
    return coroutine;
  }

  private NetworkConditions createConditions() {
    return new NetworkConditions(MACHINE_COUNT, settings.networkDelayNanos(), random.split());
  }
}
