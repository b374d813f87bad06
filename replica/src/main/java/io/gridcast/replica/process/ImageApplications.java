package io.gridcast.replica.process;

import io.gridcast.api.StateMachine;
import io.gridcast.replica.execution.Applications;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Loads the application versions of an image, each at its first use. */
final class ImageApplications implements Applications {
  private final Path imageDirectory;
  private final Map<Digest, StateMachine> loaded = new HashMap<>();

  /** Loads the newest version at once, so that a faulty one fails before it is activated. */
  ImageApplications(Path imageDirectory) throws IOException {
    this.imageDirectory = imageDirectory;
    getApplication(ImageManifest.read(imageDirectory).getTargetApplication());
  }

  @Override
  public StateMachine getApplication(Digest version) {
    return loaded.computeIfAbsent(version, this::loadApplication);
  }

  private StateMachine loadApplication(Digest version) {
    try {
      return ApplicationLoader.load(ImageManifest.getApplicationJar(imageDirectory, version));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
