package io.gridcast.audit.scenario;

import io.gridcast.base.Digest;
import io.gridcast.host.ImageCaches;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** An image whose application has another version. */
public record NewImage(Digest digest, Digest applicationVersion) {
  /** Prepares a version with the same behavior. */
  static NewImage prepareImage(HostBundle host, Path applicationJar) throws IOException {
    return prepareImage(host, applicationJar, Map.of("version.txt", new byte[] {'2'}));
  }

  /**
   * Adds {@code entries} to the current application, and prepares the image in {@code host}'s image
   * store, which a local cell's hosts share.
   */
  public static NewImage prepareImage(
      HostBundle host, Path applicationJar, Map<String, byte[]> entries) throws IOException {
    ImageStore store = host.getImageStore();
    List<Digest> versions = store.listApplications(host.image());
    Path currentJar =
        store.getImageDirectory(host.image()).resolve("applications/" + versions.get(0) + ".jar");
    Files.write(applicationJar, Files.readAllBytes(currentJar));
    try (FileSystem archive = FileSystems.newFileSystem(applicationJar)) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        Path file = archive.getPath("/" + entry.getKey());
        Files.createDirectories(file.getParent());
        Files.write(file, entry.getValue());
      }
    }
    Digest digest = store.buildImage(applicationJar, versions);
    ImageCaches.prepareImage(host, digest);
    return new NewImage(digest, store.listApplications(digest).get(0));
  }
}
