package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.deployment.bundle.ImageStore;
import io.gridcast.deployment.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files that a release wrote under its {@code write-fixture}. */
public enum ReleaseFixture {
  /** Commit bbc4acf. */
  V0_1_0,
  /** Commit abfde75. */
  V0_2_0;

  Release getRelease() {
    return Release.valueOf(name());
  }

  public Path unpackInto(Path directory) throws IOException, InterruptedException {
    String archive = "../upgrade/fixtures/" + getRelease() + "/data.tar.xz";
    Process tar =
        new ProcessBuilder(
                "tar",
                "--extract",
                "--file",
                archive,
                "--directory",
                Files.createDirectories(directory).toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(tar.waitFor()).isZero();
    for (Path path : FileTrees.listTree(directory)) {
      if (path.endsWith("gridcast-replica.jar")) {
        Files.copy(
            ImageStore.locateClass("org.HdrHistogram.Histogram"),
            path.resolveSibling("histogram.jar"));
        Files.copy(
            ImageStore.locateClass(
                "com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider"),
            path.resolveSibling("crypto-provider.jar"));
      }
    }
    return directory;
  }
}
