package io.gridcast.wormhole.config;

import java.nio.file.Path;
import java.util.HexFormat;

/** The sockets below a wormhole's run directory. Their paths are limited to 106 bytes. */
public record SocketPaths(Path runDirectory) {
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
