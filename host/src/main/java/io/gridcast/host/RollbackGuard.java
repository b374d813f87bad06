package io.gridcast.host;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.core.ShardLineage;
import io.gridcast.wormhole.core.ShardLineage.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps a host's replicas from a separate wormhole whose cell log has lost commits, as after a
 * restore or a second format of the wormholes. That cell would erase the replicas' data, and serve
 * an old state. The wormholes need not trust this: a hostile host can only stay away.
 */
final class RollbackGuard {
  /** A restore that loses only the commits of this time is not noticed. */
  static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private static final int VERSION = 1;

  /** Returns the wormhole's state. */
  interface ExportSource {
    CoreExport exportState() throws IOException;
  }

  private final Path file;
  private final ExportSource wormhole;
  private final Consumer<String> onRefusal;

  RollbackGuard(HostBundle bundle, ExportSource wormhole, Consumer<String> onRefusal) {
    this.file = bundle.getReplicasDirectory().resolve("log-position");
    this.wormhole = wormhole;
    this.onRefusal = onRefusal;
  }

  /** A host with data waits for its wormhole's cold start. A new one has nothing to lose. */
  boolean mayConnect() {
    try {
      List<Position> seen = readPositions();
      return seen.isEmpty() || continuesPositions(wormhole.exportState(), seen);
    } catch (IOException e) {
      return false;
    }
  }

  /** Stores how far the shards have committed, unless that would replace the evidence of a loss. */
  void recordPositions() throws IOException {
    List<Position> seen = readPositions();
    CoreExport export = wormhole.exportState();
    if (continuesPositions(export, seen)) {
      List<Position> current =
          ShardLineage.listLineages(export).stream()
              .map(ShardLineage::getPosition)
              .filter(position -> position.lastIndex() > 0)
              .toList();
      if (!current.equals(seen)) {
        FileTrees.writePrivateFile(
            file, new Encoder(256).putByte(VERSION).putList(current).toBytes());
      }
    }
  }

  private boolean continuesPositions(CoreExport export, List<Position> seen) {
    if (!export.log().isCurrent() || !export.log().voter()) {
      return false; // It may be replaying old records.
    }
    for (ShardLineage lineage : ShardLineage.listLineages(export)) {
      for (Position position : seen) {
        if (lineage.hasLost(position)) {
          onRefusal.accept(
              ("the cell log lacks commits of shard=%s up to index=%s, so this host starts no replica; put the"
                      + " wormholes' newest disks back, or accept the loss by deleting file=%s")
                  .formatted(position.shard(), position.lastIndex(), file));
          return false;
        }
      }
    }
    return true;
  }

  private List<Position> readPositions() throws IOException {
    try {
      return Decoder.decode(
          Files.readAllBytes(file),
          in -> {
            in.expectVersion("log position", VERSION);
            return in.getList(CoreSettings.MAX_SHARDS, Position::readFrom);
          });
    } catch (NoSuchFileException | MalformedDataException e) {
      return List.of(); // A damaged file counts as a lost disk, which the other hosts outweigh.
    }
  }
}
