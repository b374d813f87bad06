package io.gridcast.wormhole.process;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.core.WormholeCore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The core's ports on the supervisor. All methods run under the event loop's lock. */
final class SupervisorPorts implements AgentPorts {
  private final WormholeConfig config;
  private final EventLoop loop;
  private final ReplicaSupervisor supervisor;
  private final ReplicaSockets sockets;
  private @Nullable WormholeCore core;

  SupervisorPorts(
      WormholeConfig config, EventLoop loop, ReplicaSupervisor supervisor, ReplicaSockets sockets) {
    this.config = config;
    this.loop = loop;
    this.supervisor = supervisor;
    this.sockets = sockets;
  }

  void setCore(WormholeCore core) {
    this.core = core;
  }

  @Override
  public Image getConfiguredImage() {
    return readImage(config.imageDigest());
  }

  /** Thread-safe. */
  Image readImage(Digest digest) {
    try {
      return new Image(digest, ImageManifest.read(config.getImageDirectory(digest)));
    } catch (IOException e) {
      throw new RefusedException("cannot read the image's manifest: " + e.getMessage());
    }
  }

  /** Hashes the image on a thread of its own, and answers on the event loop. */
  @Override
  public void checkImage(Digest image, Consumer<String> onChecked) {
    Consumer<String> answer = error -> loop.execute(() -> onChecked.accept(error));
    EventLoop.createThread("image-check", () -> answer.accept(findImageError(image))).start();
  }

  private String findImageError(Digest digest) {
    try {
      ReplicaSupervisor.verifyImage(config, digest);
    } catch (RefusedException e) {
      return String.valueOf(e.getMessage());
    }
    // Preparing an image writes this file once a trial shard has run on it.
    return Files.exists(Path.of(config.getImageDirectory(digest) + ".cache", "stamp"))
        ? ""
        : "the image has not started there; run `gridcast image prepare` on that host";
  }

  @Override
  public void startReplica(ReplicaLaunch launch) {
    WormholeCore startedCore = Objects.requireNonNull(core);
    ReplicaEndpoint endpoint = new ReplicaEndpoint(launch.shard(), launch.endpoint());
    ReplicaSocket socket = sockets.createSocket(endpoint, launch.incarnation(), startedCore);
    supervisor.startReplica(
        launch,
        socket,
        () -> startedCore.onReplicaExited(launch.shard(), launch.incarnation()),
        reason -> startedCore.onImageRefused(launch.shard(), launch.incarnation(), reason));
  }

  @Override
  public void killReplica(int shard, int endpoint) {
    ReplicaEndpoint key = new ReplicaEndpoint(shard, endpoint);
    sockets.closeSocket(key);
    supervisor.killReplica(key);
  }

  @Override
  public void eraseDirectory(int shard, int endpoint) {
    supervisor.eraseDirectory(new ReplicaEndpoint(shard, endpoint));
  }

  @Override
  public boolean hasDirectory(int shard, int endpoint) {
    return supervisor.directories.hasDirectory(new ReplicaEndpoint(shard, endpoint));
  }

  @Override
  public long getFreeBytes() {
    return supervisor.directories.getFreeBytes();
  }
}
