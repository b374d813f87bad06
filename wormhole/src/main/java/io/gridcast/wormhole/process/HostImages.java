package io.gridcast.wormhole.process;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads and checks the images on this host. */
final class HostImages {
  private final WormholeConfig config;
  private final EventLoop loop;

  HostImages(WormholeConfig config, EventLoop loop) {
    this.config = config;
    this.loop = loop;
  }

  Image readConfiguredImage() {
    return readImage(config.imageDigest());
  }

  Image readImage(Digest digest) {
    try {
      return new Image(digest, ImageManifest.read(config.getImageDirectory(digest)));
    } catch (IOException e) {
      throw new RefusedException("cannot read the image's manifest: " + e.getMessage());
    }
  }

  /** Hashes the image on a thread of its own, and answers on the event loop. */
  void checkImage(Digest digest, Consumer<String> onChecked) {
    Runnable check =
        () -> {
          String error = findError(digest);
          loop.execute(() -> onChecked.accept(error));
        };
    EventLoop.createThread("image-check", check).start();
  }

  private String findError(Digest digest) {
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
}
