package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.LogChecker;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.storage.LsmOptions;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A scripted run. Every invariant of a random run is checked while it runs. */
final class Scenario {
  static final long DEADLINE_NANOS = 200 * Nanos.MILLISECOND;

  private static final long TIMEOUT_NANOS = 120 * Nanos.SECOND;

  final Environment environment;
  final Cell cell;
  final Faults faults;
  final SimulatedShard shard;

  /** The first group of {@code shard}. */
  final SimulatedGroup group;

  final Workload workload;
  private final long seed;

  /** Boots a cell, and waits until all slots are members and all clients have a lease. */
  Scenario(
      CellSettings settings,
      long seed,
      boolean isVerified,
      UnaryOperator<LsmOptions> changeOptions) {
    this(
        settings,
        seed,
        environment -> {
          environment.setLsmOptions(changeOptions.apply(environment.getLsmOptions()));
          if (isVerified) {
            environment.useVerifiedVersions();
          }
        });
  }

  Scenario(CellSettings settings, long seed, Consumer<Environment> configurer) {
    this(settings, seed, configurer, cell -> {});
  }

  /** {@code startListener} gets the cell before its first entry, and may run it. */
  Scenario(
      CellSettings settings,
      long seed,
      Consumer<Environment> configurer,
      Consumer<Cell> startListener) {
    this.seed = seed;
    Trace.Level traceLevel = Trace.Level.valueOf(System.getProperty("gridcast.trace", "NONE"));
    environment =
        new Environment(settings, new SeededRandom(seed), traceLevel, System.out::println);
    configurer.accept(environment);
    cell = new Cell(environment);
    faults = new Faults(cell);
    shard = cell.getShard(0);
    group = shard.getFirstGroup();
    workload = new Workload(cell);
    startListener.accept(cell);
    waitForConvergence();
    waitUntil(
        "leases",
        () -> workload.getClients().stream().allMatch(client -> client.getStatus().leased()));
  }

  Scenario(CellSettings settings, long seed, boolean isVerified) {
    this(settings, seed, isVerified, UnaryOperator.identity());
  }

  Scenario(CellSettings settings, long seed) {
    this(settings, seed, false);
  }

  Scenario(CellSettings settings) {
    this(settings, 1);
  }

  Scenario() {
    this(CellSettings.DEFAULT);
  }

  SimulatedReplica getReplica(int slot) {
    return shard.getReplica(slot).orElseThrow();
  }

  /** Marks the incarnation in {@code slot} as the attacker's, and returns it. */
  SimulatedReplica compromiseReplica(int slot) {
    shard.compromiseReplica(getReplica(slot));
    return getReplica(slot);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!cell.runUntil(condition, TIMEOUT_NANOS)) {
      throw Invariant.CONVERGENCE.createViolation(
          "seed=%d timed out waiting for %s%s", seed, description, cell.describeState());
    }
  }

  /** Stops the traffic, and waits until all slots are members with the same history. */
  void waitForConvergence() {
    workload.setRate(0);
    waitUntil(
        "convergence",
        () -> cell.getShards().stream().allMatch(SimulatedShard::isConverged) && workload.isIdle());
  }

  /** Sends {@code messageCount} messages at 200 a second, and waits for their outcomes. */
  void sendMessages(int messageCount) {
    long durationNanos = 5 * Nanos.MILLISECOND * messageCount;
    workload.submitBurst(messageCount, durationNanos);
    cell.runFor(durationNanos);
    waitUntil(
        "outcomes",
        () -> workload.getClients().stream().noneMatch(SimulatedClient::hasPendingMessages));
  }

  void runTraffic(int messagesPerSecond, long durationNanos) {
    workload.setRate(messagesPerSecond);
    cell.runFor(durationNanos);
    workload.setRate(0);
  }

  /** Orders a rebuild, and waits until the successor is a member. */
  void rebuildSlot(int slot) {
    int initialCount = shard.getMembership().getFinishedRebuildCount(slot);
    faults.orderRebuild(slot, 0, slot);
    waitUntil(
        "the rebuild of slot=" + slot,
        () -> shard.getMembership().getFinishedRebuildCount(slot) > initialCount);
  }

  /** Waits until an incarnation after {@code predecessor} is a member in its slot. */
  void waitForSuccessor(SimulatedReplica predecessor) {
    waitUntil(
        "the successor of " + predecessor,
        () ->
            shard
                .getReplica(predecessor.getSlot())
                .filter(replica -> replica != predecessor && shard.isMember(replica))
                .isPresent());
  }

  long sumCounter(ReplicaCounter counter) {
    return shard.getReplicas().stream().mapToLong(replica -> replica.getCounter(counter)).sum();
  }

  long getCoverage(String name) {
    return environment.getCoverage().getOrDefault(name, 0L);
  }

  /** Asserts that every message so far has succeeded within the deadline. */
  void assertTimely() {
    cell.runFor(DEADLINE_NANOS);
    assertThat(workload.getClients()).noneMatch(SimulatedClient::hasPendingMessages);
    assertThat(group.getHistory().getAcknowledgedCount()).isPositive();
    assertThat(workload.getFailureCount()).isZero();
    assertThat(workload.getMaxLatencyNanos()).isLessThanOrEqualTo(DEADLINE_NANOS);
  }

  /** Returns how many entries have committed {@code digest}. */
  long countCommits(Digest digest) {
    return shard.getLog().getEntries().stream()
        .filter(
            entry ->
                entry instanceof LogEntry.BatchCommitted batch && batch.digest().equals(digest))
        .count();
  }

  /** Creates a client whose requests the test sends itself, with the integrity check in force. */
  RawClient createRawClient() {
    return createRawClient(0);
  }

  RawClient createRawClient(int firstProposer) {
    return RawClient.createWithNewKey(
        environment, group, ClientId.ofSubstation(7 * Thresholds.SLOT_COUNT + firstProposer));
  }

  /** Creates a client whose messages the checkers do not know. */
  RawClient createHostileClient(ClientId id) {
    group.getHistory().addHostileClient(id);
    return RawClient.createWithNewKey(environment, group, id);
  }

  /** Signs an update of the client from {@link #createRawClient}, in session 1. */
  SignedRequest signUpdate(RawClient client, long sequence, int paddingBytes) {
    HistoryChecker.Submission submission =
        group
            .getHistory()
            .createSubmission(
                new HistoryChecker.Sender(client.getId(), 1),
                Operation.Kind.UPDATE,
                TestMessage.Action.PUT,
                1,
                new byte[paddingBytes]);
    return client.signRequest(1, sequence, submission.getOperation());
  }

  WormholeCall.Vote createVote(Digest digest) {
    LogChecker log = shard.getLog();
    return new WormholeCall.Vote(log.getView().number(), log.getCheckpoint().index(), digest);
  }

  /** Returns the batch in which {@code slot} would propose {@code requests} now. */
  EncodedBatch createProposal(int slot, SignedRequest... requests) {
    return EncodedBatch.createProposal(slot, shard.getLog().getEntries().size(), List.of(requests));
  }

  /** Compromises {@code slot}, sends a proposal on its links, and returns the batch's digest. */
  Digest injectProposal(int slot, List<Integer> recipients, SignedRequest... requests) {
    return injectProposal(slot, recipients, createProposal(slot, requests));
  }

  Digest injectProposal(int slot, List<Integer> recipients, EncodedBatch batch) {
    injectFrame(slot, recipients, new PeerFrame.Proposal(batch.bytes()).encode());
    return batch.digest();
  }

  /** Compromises {@code slot}, and sends {@code frame} on its links. */
  void injectFrame(int slot, List<Integer> recipients, byte[] frame) {
    environment.getLinks().getLinks(compromiseReplica(slot).getProcess()).stream()
        .filter(link -> recipients.contains(link.getRemoteProcess().getMachine().getIndex()))
        .forEach(link -> link.send(frame));
  }

  /** Returns the status as the last host alone sees it. */
  CellStatus getStatus() {
    return cell.getHost(Thresholds.SLOT_COUNT - 1).getWormhole().orElseThrow().sampleStatus();
  }
}
