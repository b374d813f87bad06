package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.wormhole.api.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Computes the state in which a group of an earlier release stopped, and refuses it unless it
 * agrees with all that the disks hold of the replicas' own results. It changes none of their files.
 */
record CheckedReplay(
    ReleasedLog.Group group, Replay replay, List<ReleasedHost> hosts, boolean acceptsReplay) {
  /** Returns the root, in {@code nodes}, of the state after the group's last entry. */
  Digest computeRoot(ReleasedNodes nodes) throws IOException, InterruptedException {
    if (group.tail().entries().isEmpty()) {
      return group.tail().start().root();
    }
    checkEnvironment();
    Map<Digest, byte[]> batches =
        ReleasedBatches.findBatches(
            group.id(), Objects.requireNonNullElse(group.extendedTail(), group.tail()), hosts);
    long missingCount = group.tail().countMissingBatches(batches.keySet());
    if (missingCount > 0) {
      throw new ConfigurationException(
          "group=%d has committed batchCount=%d that no state directory holds; name a copy of every host's"
              .formatted(group.id(), missingCount));
    }
    Replay.Result result = replay.applyEntries(group.tail(), batches, nodes);
    if (group.tail().hasBatch()) {
      Replay.Result control = runControlReplay(batches, nodes);
      if (!control.root().equals(result.root())) {
        throw createRefusal(
            "two replays gave different states, so the application is not deterministic");
      }
      compareUncommittedCheckpoints(result, nodes);
    }
    return result.root();
  }

  /** The bundled grid application reads nothing of its JVM or its host. */
  private void checkEnvironment() {
    List<String> doubts = new ArrayList<>(replay.jvm().doubts());
    if (!acceptsReplay) {
      doubts.add(
          "no disk holds their results (if those depend on no file, environment variable or other"
              + " property of the host, run `gridcast upgrade` with --accept-replay)");
    }
    if (!doubts.isEmpty() && group.tail().hasBatch() && !replay.code().ranOnlyBundledGrid()) {
      throw createRefusal(String.join(", and ", doubts));
    }
  }

  /**
   * Replays in a second JVM. It starts one checkpoint earlier if the disks still hold that, and
   * must then reach the root that a quorum of the replicas committed.
   */
  private Replay.Result runControlReplay(Map<Digest, byte[]> batches, ReleasedNodes nodes)
      throws IOException, InterruptedException {
    ReleasedLog.Range range = group.extendedTail();
    if (range != null && range.countMissingBatches(batches.keySet()) == 0) {
      try {
        Replay.Result control = replay.applyEntries(range, batches, nodes);
        if (!control.checkpoints().contains(group.tail().start())) {
          throw createMismatchRefusal(group.tail().start());
        }
        return control;
      } catch (DamagedStateException ignored) {
        // This host's replica joined after that checkpoint.
      }
    }
    return replay.applyEntries(group.tail(), batches, nodes);
  }

  /** Each host compares its own replicas' files. */
  private void compareUncommittedCheckpoints(Replay.Result result, ReleasedNodes nodes)
      throws IOException {
    if (result.checkpoints().isEmpty()) {
      return;
    }
    List<Path> stateFiles = ReleasedHost.listStateFiles(hosts.subList(0, 1), group.id());
    UncommittedCheckpoints stored =
        new UncommittedCheckpoints(getRelease(), nodes.limitSources(stateFiles.size()), stateFiles);
    for (Checkpoint checkpoint : result.checkpoints()) {
      if (stored.contradictsRoot(checkpoint.root())) {
        throw createMismatchRefusal(checkpoint);
      }
    }
  }

  private ConfigurationException createMismatchRefusal(Checkpoint checkpoint) {
    return createRefusal(
        "a replica's checkpoint at index=%d differs from the replay with JDK=%s and options=%s"
            .formatted(checkpoint.index(), replay.jvm().javaHome(), replay.jvm().options()));
  }

  private ConfigurationException createRefusal(String reason) {
    return new ConfigurationException(
        ("the last messages of group=%d may get other results than its clients were given: %s. To upgrade without"
                + " applying them again, stop the clients, run `upgrade --undo` on the hosts that are converted, run the cell"
                + " under release %s until it is healthy, and repeat the upgrade with new copies")
            .formatted(group.id(), reason, getRelease()));
  }

  private Release getRelease() {
    return replay.code().image().release();
  }
}
