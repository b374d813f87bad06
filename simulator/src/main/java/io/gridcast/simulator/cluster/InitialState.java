package io.gridcast.simulator.cluster;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.replica.execution.snapshot.StateImporter;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.storage.lsm.BulkLoader;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.core.InitialShard;
import io.gridcast.wormhole.log.Genesis;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checkpoint from which a shard starts, and the origins of the groups in it. */
final class InitialState {
  private static final int MAX_INDEX = 100;

  private final SimulatedDirectory files = new SimulatedDirectory(DiskDevice.createFaultless());
  private final Map<Integer, GroupOrigin> origins = new HashMap<>();
  private Checkpoint checkpoint = Checkpoint.INITIAL;

  InitialState(Environment environment, int shard) {
    CellSettings.Layout layout = environment.getSettings().layout();
    if (!layout.hasOrigins()) {
      return;
    }
    SeededRandom random = environment.getRandom().split();
    long shardIndex = random.nextUniform(1, MAX_INDEX);
    long nowMicros = getTrueMicros(environment);
    SortedMap<Integer, Digest> roots = new TreeMap<>();
    for (int group : layout.listGroups(shard)) {
      Fork arrival = new Fork(random.nextLogUniform(1, MAX_INDEX * MAX_INDEX), nowMicros);
      GroupOrigin origin =
          GroupOrigin.INITIAL.enterShard(
              List.of(), arrival, shardIndex, random.nextInt(MAX_INDEX), nowMicros);
      origins.put(group, origin);
      environment.addCoverage(origin.indexOffset() < 0 ? "NEGATIVE_OFFSET" : "POSITIVE_OFFSET", 1);
      try (BulkLoader loader = new BulkLoader(files, group, environment.getLsmOptions())) {
        Map.Entry<byte[], byte[]> row = StateImporter.createOriginRow(origin);
        loader.addRow(row.getKey(), row.getValue());
        roots.put(group, loader.finishLoad());
      }
    }
    ShardManifest manifest =
        new ShardManifest(roots, ShardLogState.encodeInitial(GroupLimits.DEFAULT));
    checkpoint =
        new Checkpoint(shardIndex, manifest.publishFile(files, environment.getLsmOptions()));
  }

  /** Returns what the wormholes are formatted with, or null for a new cell. */
  static @Nullable Genesis createGenesis(
      Environment environment, List<InitialState> states, Image image) {
    if (!environment.getSettings().layout().hasOrigins()) {
      return null;
    }
    List<InitialShard> shards = new ArrayList<>();
    for (InitialState state : states) {
      shards.add(
          new InitialShard(
              shards.size(), View.INITIAL, state.checkpoint, SimulatedImages.getVersion(0)));
    }
    long nowMicros = getTrueMicros(environment);
    return new Genesis(
        new HistoryId(environment.getRandom().nextLong()),
        nowMicros,
        InitialShard.encodeCell(nowMicros, shards, image, ""));
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  GroupOrigin getOrigin(int group) {
    return origins.getOrDefault(group, GroupOrigin.INITIAL);
  }

  void installFiles(ReplicaDirectory directory) {
    if (!origins.isEmpty()) {
      directory.installFiles(files);
    }
  }

  private static long getTrueMicros(Environment environment) {
    return environment.getMachine(0).toTrueMicros(environment.getNowNanos());
  }
}
