package io.gridcast.replica.process;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.replica.execution.Applications;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Loads the application versions of an image ahead of their use, which stops the group meanwhile.
 */
final class ImageApplications implements Applications {
  private final Path imageDirectory;
  private final Map<Digest, Supplier<StateMachine>> versions = new HashMap<>();

  /** Loads the newest version at once, so that a faulty one fails before it is activated. */
  ImageApplications(Path imageDirectory) throws IOException {
    this.imageDirectory = imageDirectory;
    ImageManifest manifest = ImageManifest.read(imageDirectory);
    StateMachine target = loadApplication(manifest.getTargetApplication());
    versions.put(manifest.getTargetApplication(), () -> target);
    manifest.applications().forEach(this::startLoading);
  }

  @Override
  public StateMachine findDirectApplication(Digest version) {
    return startLoading(version).get();
  }

  private Supplier<StateMachine> startLoading(Digest version) {
    return versions.computeIfAbsent(
        version, unused -> ApplicationLoader.startTask(() -> loadApplication(version)));
  }

  private StateMachine loadApplication(Digest version) throws IOException {
    return ApplicationLoader.load(ImageManifest.getApplicationJar(imageDirectory, version));
  }
}
