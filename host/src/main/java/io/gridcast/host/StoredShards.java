package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;

/**
 * Records the shards for which a host's data was written. With another placement, a replica would
 * not find its groups in its shard's directory and log.
 */
final class StoredShards {
  private StoredShards() {}

  /** Refuses a placement that contradicts the stored data, and otherwise records it. */
  static void checkPlacement(HostBundle bundle) throws IOException {
    Path file = bundle.getStateDirectory().resolve("shards");
    String text =
        bundle.getPlacement().shards().stream()
            .map(shard -> "shard=" + shard.id() + " groups=" + shard.groups() + "\n")
            .collect(Collectors.joining());
    if (Files.exists(file)) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).equals(text)) {
        return;
      } else if (hasData(bundle)) {
        throw new ConfigurationException(
            "file=%s has other shards than the stored data, which %s lists; copy the placement from another host of the cell"
                .formatted(bundle.getPlacementFile(), file));
      }
    }
    FileTrees.writePrivateFile(file, text);
  }

  private static boolean hasData(HostBundle bundle) {
    return Host.hasCellLog(bundle)
        || bundle.listEndpoints().stream().map(bundle::getReplicaDirectory).anyMatch(Files::exists);
  }
}
