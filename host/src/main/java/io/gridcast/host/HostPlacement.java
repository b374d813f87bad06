package io.gridcast.host;

import io.gridcast.base.Decoder;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.PlacementFile;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.replica.process.HostFiles;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest placement that a host has verified, from its bundle, one of its replicas or the host
 * link. A copy stays beside the data, so that an old bundle cannot take the host back.
 */
final class HostPlacement {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final ReplicaFileReader reader;
  private final Consumer<String> log;
  private HostBundle bundle;
  private @Nullable FileTime bundleFileTime;

  HostPlacement(HostBundle bundle, Consumer<String> log) {
    this.bundle = bundle;
    this.log = log;
    recordHistory(bundle, bundle, log);
    reader = new ReplicaFileReader(Placement.MAX_ENCODED_BYTES, log);
    for (ReplicaEndpoint endpoint : bundle.listEndpoints()) {
      reader.addFile(
          bundle.getReplicaDirectory(endpoint).resolve(HostFiles.PLACEMENT_FILE_NAME),
          content -> offerPlacement(Decoder.decode(content, Placement::readFrom)));
    }
  }

  /** Returns {@code bundle} with the newer of its own and the stored placement, and stores that. */
  static HostBundle selectPlacement(HostBundle bundle) throws IOException {
    Placement own = bundle.getPlacement();
    Placement stored = hasData(bundle) ? bundle.findStoredPlacement().orElse(own) : own;
    if ((stored.supersedes(own) || isOutdatedRotation(own, stored))
        && listShardIds(stored).equals(listShardIds(own))) {
      PlacementFile.writePlacement(bundle.directory(), stored);
      return bundle.withPlacement(stored);
    }
    if (!own.equals(stored) && !continuesPlacement(own, stored)) {
      throw new ConfigurationException(
          "file=%s has other shards than the stored data, which %s lists; copy the placement from another host of the cell"
              .formatted(bundle.getPlacementFile(), bundle.getStoredPlacementFile()));
    }
    PlacementFile.writeFile(bundle.getStoredPlacementFile(), own);
    return bundle;
  }

  synchronized HostBundle getBundle() {
    return bundle;
  }

  /** Takes a placement that an operator has copied here, and starts to read those of replicas. */
  void pollFiles() throws IOException {
    reader.pollFiles();
    HostBundle current = getBundle();
    FileTime modifiedTime = Files.getLastModifiedTime(current.getPlacementFile());
    if (!modifiedTime.equals(bundleFileTime)) {
      Optional<Placement> copied =
          PlacementFile.findPlacement(current.directory(), current.authorityKey());
      if (copied.isPresent()) {
        offerPlacement(copied.get());
        discardOutdatedRotation(copied.get());
      }
      bundleFileTime = modifiedTime;
    }
  }

  /**
   * Takes an encoded placement from the other end of the host link, if it is valid and newer.
   * Returns the newest.
   */
  byte[] exchangePlacement(byte[] encoded) throws IOException {
    if (!Arrays.equals(encoded, encodePlacement())) {
      offerPlacement(Decoder.decode(encoded, Placement::readFrom));
    }
    return encodePlacement();
  }

  byte[] encodePlacement() {
    return getBundle().findPlacement().orElseThrow().encode();
  }

  private synchronized void offerPlacement(Placement candidate) throws IOException {
    if (candidate.isIssuedBy(bundle.authorityKey(), new Ed25519Verifier())
        && continuesPlacement(candidate, bundle.findPlacement().orElseThrow())) {
      recordHistory(bundle, bundle.withPlacement(candidate), log);
      PlacementFile.writeFile(bundle.getStoredPlacementFile(), candidate);
      PlacementFile.writePlacement(bundle.directory(), candidate);
      bundle = bundle.withPlacement(candidate);
      log.accept(bundle.host().name() + " has the placement with version=" + candidate.version());
    }
  }

  private synchronized void discardOutdatedRotation(Placement copied) throws IOException {
    if (isOutdatedRotation(copied, bundle.getPlacement())) {
      PlacementFile.writePlacement(bundle.directory(), bundle.getPlacement());
      log.accept(
          ("warning: %s keeps its old key, since the placement changed after `gridcast key rotate"
                  + " --host`; repeat that command, and copy its files")
              .formatted(bundle.host().name()));
    }
  }

  /** Returns whether {@code copied} has a new wormhole key, but lacks another command's change. */
  private static boolean isOutdatedRotation(Placement copied, Placement held) {
    return !copied.keys().wormholeKeys().equals(held.keys().wormholeKeys())
        && copied.keys().version() >= held.keys().version()
        && !copied.supersedes(held);
  }

  /** Only `audit` and the dashboard need the history, so a full disk must not stop the host. */
  private static void recordHistory(HostBundle previous, HostBundle next, Consumer<String> log) {
    try {
      PlacementHistory.recordPlacement(previous, next);
    } catch (IOException e) {
      log.accept("warning: cannot record the placement's history: " + e.getMessage());
    }
  }

  /** A directory from before the upgrade can sign other shards, which no assignment explains. */
  private static boolean continuesPlacement(Placement next, Placement previous) {
    Placement expected = previous;
    for (GroupAssignment assignment : next.assignments()) {
      expected = expected.withAssignment(assignment);
    }
    return next.supersedes(previous) && next.shards().equals(expected.shards());
  }

  private static List<Integer> listShardIds(Placement placement) {
    return placement.shards().stream().map(Placement.Shard::id).toList();
  }

  private static boolean hasData(HostBundle bundle) {
    return Host.hasCellLog(bundle)
        || bundle.listEndpoints().stream().map(bundle::getReplicaDirectory).anyMatch(Files::exists);
  }
}
