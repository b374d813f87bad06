package io.gridcast.replica.process;

import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.verified.Worker;
import io.gridcast.replica.process.worker.SharedWorkers;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.CodeVersion;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The application versions of an image, loaded ahead of their use. */
final class ImageApplications implements Applications {
  /** The version to activate, and the one to which an operator may go back. */
  private static final int PRELOADED_VERSION_COUNT = 2;

  private final Path imageDirectory;
  private final WorkerPool workers;
  private final List<Digest> versions;
  private final Map<Digest, StateMachine> directApplications = new HashMap<>();
  private final Map<Digest, Digest> codeVersions = new HashMap<>();
  private final Map<Digest, SharedWorkers> sharedWorkers = new HashMap<>();

  /** Waits for the newest version, so that a faulty one ends the replica before its activation. */
  ImageApplications(Path imageDirectory, WorkerPool workers) throws IOException {
    this.imageDirectory = imageDirectory;
    this.workers = workers;
    this.versions = ImageManifest.read(imageDirectory).applications();
    for (int index = 0; index < versions.size(); index++) {
      Path jar = getJar(versions.get(index));
      codeVersions.put(versions.get(index), CodeVersion.read(jar, versions.get(index)));
      ExecutionMode mode = ExecutionMode.readMode(jar);
      if (mode == ExecutionMode.EXTENDED) {
        sharedWorkers.put(
            versions.get(index), workers.createSharedWorkers(jar, index < PRELOADED_VERSION_COUNT));
      }
      if (mode != ExecutionMode.VERIFIED) {
        directApplications.put(versions.get(index), ApplicationLoader.load(jar));
      } else if (index < PRELOADED_VERSION_COUNT) {
        workers.preloadJar(jar);
      }
    }
    if (!directApplications.containsKey(versions.get(0)) || isExtended(versions.get(0))) {
      workers.waitUntilLoaded(getJar(versions.get(0)));
    }
  }

  @Override
  public @Nullable StateMachine findDirectApplication(int group, Digest version) {
    checkVersion(version);
    return directApplications.get(version);
  }

  @Override
  public Digest getCodeVersion(Digest version) {
    checkVersion(version);
    return Objects.requireNonNull(codeVersions.get(version));
  }

  @Override
  public Digest getGridDigest(Digest version) {

    return StateSummary.identifyGrid(isExtended(version) ? getCodeVersion(version) : null);
  }

  @Override
  public Worker startWorker(int group, Digest version, Worker.Listener listener) {
    SharedWorkers shared = sharedWorkers.get(version);
    return shared != null
        ? shared.acquireWorker(group, listener)
        : workers.startWorker(group, getJar(version), listener);
  }

  @Override
  public boolean isExtended(Digest version) {
    return sharedWorkers.containsKey(version);
  }

  private void checkVersion(Digest version) {
    if (!versions.contains(version)) {
      throw new IllegalArgumentException(
          "image=" + imageDirectory + " lacks the application version=" + version);
    }
  }

  private Path getJar(Digest version) {
    return ImageManifest.getApplicationJar(imageDirectory, version);
  }
}
