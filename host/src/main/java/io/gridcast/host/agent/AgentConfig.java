package io.gridcast.host.agent;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.SocketPaths;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * What a host's agent needs. It holds no secret.
 *
 * @param replicasDirectory the parent of the replicas' data directories
 * @param logDirectory the replicas' captured output, and their working directory
 * @param imagesDirectory holds each image in a subdirectory named by its digest
 * @param replicaCommand the program and its first arguments. In each, {@code {shard}}, {@code
 *     {slot}}, {@code {endpoint}}, {@code {image}}, {@code {directory}} and {@code {socket}} are
 *     replaced.
 */
public record AgentConfig(
    CellId cellId,
    int slot,
    List<Integer> shards,
    SocketPaths sockets,
    Path replicasDirectory,
    Path logDirectory,
    Path imagesDirectory,
    List<String> replicaCommand) {
  public AgentConfig {
    shards = List.copyOf(shards);
    replicaCommand = List.copyOf(replicaCommand);
  }

  public Path getReplicaDirectory(ReplicaEndpoint endpoint) {
    return replicasDirectory.resolve(endpoint.getDirectoryName());
  }

  /** Returns a replica's {@code --socket}: a path, or the argument of connect.pl. */
  String formatReplicaSocket(long token) {
    InetSocketAddress link = sockets.linkAddress();
    return link == null
        ? sockets.getReplicaSocket(token).toString()
        : "%s:%s/%016x".formatted(link.getAddress().getHostAddress(), link.getPort() + 1, token);
  }

  /** Returns the captured output of the shard's replicas. Older output has the suffix ".1". */
  public Path getReplicaOutputFile(int shard) {
    return logDirectory.resolve("shard-" + shard + ".log");
  }

  public Path getImageDirectory(Digest image) {
    return imagesDirectory.resolve(image.toString());
  }
}
