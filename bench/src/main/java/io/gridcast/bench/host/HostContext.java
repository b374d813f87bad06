package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.HostJournal;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.Workload;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the parts of one host's driver share.
 *
 * @param index the host's number in the run: 7 times its cell, plus its slot
 * @param resumedMicros when the driver was started again after a power loss, else {@code
 *     Long.MIN_VALUE}
 */
record HostContext(
    Workload workload,
    int index,
    HostControl control,
    RunClock clock,
    HostJournal journal,
    AuditFollower audit,
    LoadStatus load,
    long resumedMicros) {
  /** How long before a fault its targets are resolved, so that equal times strike together. */
  static final long LEAD_MICROS = 500_000;

  HostBundle getBundle() {
    return control.getHost().getBundle();
  }

  /** Returns the host's own bundle if its wormhole is on another machine. */
  HostBundle getWormholeBundle() {
    return control.getHost().findWormholeBundle().orElse(getBundle());
  }

  int getSlot() {
    return index % Thresholds.SLOT_COUNT;
  }

  /** Returns the slots of {@code shard} that {@code fault} strikes. */
  List<Integer> selectSlots(Fault fault, int shard) {
    return fault.selectSlots(
        () ->
            load.getRanking(
                workload.findChoiceOwner(fault, shard),
                workload.shards().listGroups(shard).get(0)));
  }

  /** Returns the shards in which {@code fault} strikes this host's replica. */
  List<Integer> selectShards(Fault fault) {
    return getBundle().getShardIds().stream()
        .filter(workload.listShards(fault)::contains)
        .filter(shard -> selectSlots(fault, shard).contains(getSlot()))
        .toList();
  }

  /** Returns the incarnations that occupy this host's slots now. */
  List<IncarnationId> listReplicas() {
    return getBundle().getShardIds().stream()
        .flatMap(shard -> audit.findInstance(shard).stream())
        .map(AuditFollower.ReplicaInstance::replica)
        .toList();
  }

  /** Returns the data directories of the shard's endpoints that exist now. */
  List<Path> listDirectories(int shard) {
    return IntStream.range(0, Member.ENDPOINT_COUNT)
        .mapToObj(endpoint -> getBundle().getReplicaDirectory(shard, endpoint))
        .filter(Files::isDirectory)
        .toList();
  }

  void recordStrike(
      Fault fault,
      String target,
      List<IncarnationId> victims,
      long startMicros,
      long actionCount,
      String evidence) {
    journal.append(
        new HostRecord.Strike(
            fault.index(),
            target,
            victims,
            startMicros,
            RunClock.toMicros(fault.endSeconds()),
            actionCount,
            0,
            0,
            evidence));
  }

  static String nameSlot(IncarnationId replica) {
    return "shard " + replica.shard() + " slot " + replica.slot();
  }
}
