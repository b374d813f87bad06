package io.gridcast.simulator.fault;

import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rolls back the replicas' directories of all hosts once, which exceeds the fault bounds. From then
 * on an operator repeats {@code cold-start --accept-data-loss}, whatever other faults are in
 * effect. If no step is possible, the operator pins an image with all versions, as the runbook
 * says.
 */
public final class RestoreSchedule {
  private static final long MAX_ORDER_GAP_NANOS = 500 * Nanos.MILLISECOND;

  /** Each costs the recovery one step of about 6 s, and the cell remembers only 32. */
  private static final int MAX_CHECKPOINTS_SINCE_BACKUP = 8;

  /** A pin replaces the one that the hosts are checking, so it must leave that one time. */
  private static final long PIN_INTERVAL_NANOS = 10 * Nanos.SECOND;

  private final Cell cell;
  private final Environment environment;
  private final Faults faults;
  private final SeededRandom random;

  /** The backups' checkpoint of each group, until a step is taken without one of the hosts. */
  private final Map<Integer, Long> minKeptIndexes = new HashMap<>();

  private long nextPinNanos;

  public RestoreSchedule(Cell cell, SeededRandom random) {
    this.cell = cell;
    this.random = random;
    environment = cell.getEnvironment();
    faults = new Faults(cell);
  }

  /** Runs the cell through the backup and its restore, unless a group has no checkpoint. */
  public void runThroughRestore() {
    cell.runFor(random.nextUniform(Nanos.SECOND, 8 * Nanos.SECOND));
    // The recovery refuses to fall back to the empty state.
    if (!cell.runUntil(
        () ->
            cell.getShards().stream().allMatch(shard -> shard.getLog().getCheckpoint().index() > 0),
        10 * Nanos.SECOND)) {
      return;
    }
    environment.getTrace().recordEvent("FAULT", "backup of all hosts");
    Faults.ALL_HOSTS.forEach(faults::saveBackup);
    cell.getShards()
        .forEach(
            shard -> minKeptIndexes.put(shard.getId(), shard.getLog().getCheckpoint().index()));
    long maxCheckpointCount = countCheckpoints() + MAX_CHECKPOINTS_SINCE_BACKUP;
    cell.runUntil(
        () -> countCheckpoints() >= maxCheckpointCount,
        random.nextLogUniform(100 * Nanos.MILLISECOND, 3 * Nanos.SECOND));

    environment.getTrace().recordEvent("FAULT", "restore of all replicas' directories");
    boolean reboots = random.nextBoolean(0.5);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream()
            .map(host -> reboots ? faults.cutPower(host, 0) : faults.killWormhole(host))
            .toList();
    for (SimulatedShard shard : cell.getShards()) {
      Faults.ALL_HOSTS.forEach(slot -> faults.loseReplicaDisk(shard.getId(), slot, true));
    }
    outages.forEach(Fault::end);
    repeatOrders();
  }

  private long countCheckpoints() {
    return environment.getCoverage().getOrDefault("CHECKPOINT_COMMITTED", 0L);
  }

  private void repeatOrders() {
    for (SimulatedShard shard : cell.getShards()) {
      faults.recoverShard(
          random.nextInt(Thresholds.SLOT_COUNT), shard.getId(), answer -> checkStep(shard, answer));
    }
    environment
        .getScheduler()
        .scheduleAfter(random.nextUniform(0, MAX_ORDER_GAP_NANOS), this::repeatOrders);
  }

  private void checkStep(SimulatedShard shard, ShardRecovery answer) {
    if (answer.step() == Step.NONE) {
      return;
    }
    environment.getTrace().recordEvent(shard, answer);
    if (answer.step() == Step.IMPOSSIBLE && environment.getNowNanos() >= nextPinNanos) {
      nextPinNanos = environment.getNowNanos() + PIN_INTERVAL_NANOS;
      faults.pinImage(
          random.nextInt(Thresholds.SLOT_COUNT), cell.getImages().buildImageWithAllVersions());
    }
    if (answer.step() == Step.WAIT || answer.step() == Step.IMPOSSIBLE) {
      return;
    }
    environment.addCoverage("STEP_" + answer.step(), 1);
    if (answer.missingIndexes().size() < Thresholds.SLOT_COUNT) {
      minKeptIndexes.remove(shard.getId()); // What a stopped host alone holds is given up.
    }
    long minKeptIndex = minKeptIndexes.getOrDefault(shard.getId(), 0L);
    if (answer.step() == Step.TRUNCATE_LOG && minKeptIndex > 0) {
      environment.addCoverage("TRUNCATION_CHECKED_AGAINST_BACKUP", 1);
    }
    if (answer.step() == Step.TRUNCATE_LOG && answer.keptIndex() < minKeptIndex) {
      throw Invariant.DURABILITY.createViolation(
          "%s gives up the backups' checkpointIndex=%d of %s", answer, minKeptIndex, shard);
    }
  }
}
