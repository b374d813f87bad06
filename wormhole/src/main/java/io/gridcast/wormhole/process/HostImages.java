package io.gridcast.wormhole.process;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and checks the images on this host. */
final class HostImages {
  private HostImages() {}

  static Image readImage(WormholeConfig config, Digest digest) {
    try {
      return new Image(digest, ImageManifest.read(config.getImageDirectory(digest)));
    } catch (IOException e) {
      throw new RefusedException("cannot read the image's manifest: " + e.getMessage());
    }
  }

  static String findError(WormholeConfig config, Digest digest) {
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
