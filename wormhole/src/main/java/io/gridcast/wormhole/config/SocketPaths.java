package io.gridcast.wormhole.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The sockets below a wormhole's run directory. Their paths are limited to 106 bytes.
 *
 * @param linkAddress where the agent of another machine connects, or null. Its replicas use the
 *     next port.
 */
public record SocketPaths(Path runDirectory, @Nullable InetSocketAddress linkAddress) {
  public Path getAdminSocket() {
    return runDirectory.resolve("admin").resolve("socket");
  }

  public Path getAgentSocket() {
    return runDirectory.resolve("agent").resolve("socket");
  }

  public Path getReplicaSocketsDirectory() {
    return runDirectory.resolve("sockets");
  }

  /** Each incarnation has another directory, so that no earlier process can reach its socket. */
  public Path getReplicaSocket(long token) {
    return getReplicaSocketsDirectory()
        .resolve(HexFormat.of().toHexDigits(token))
        .resolve("socket");
  }
}
