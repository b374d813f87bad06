package io.gridcast.audit.scenario;

import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.bundle.ImageStore;
import io.gridcast.deployment.host.ImageCaches;
import io.gridcast.wormhole.api.Digest;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An image whose application has another version and the same behavior. */
record NewImage(Digest digest, Digest applicationVersion) {
  /** Builds and prepares it in {@code host}'s image store, which a local cell's hosts share. */
  static NewImage prepareImage(HostBundle host, Path applicationJar) throws IOException {
    ImageStore store = host.getImageStore();
    List<Digest> versions = store.listApplications(host.image());
    Path currentJar =
        store.getImageDirectory(host.image()).resolve("applications/" + versions.get(0) + ".jar");
    Files.write(applicationJar, Files.readAllBytes(currentJar));
    try (FileSystem archive = FileSystems.newFileSystem(applicationJar)) {
      Files.writeString(archive.getPath("version.txt"), "2");
    }
    Digest digest = store.buildImage(applicationJar, versions);
    ImageCaches.prepareImage(host, digest);
    return new NewImage(digest, store.listApplications(digest).get(0));
  }
}
