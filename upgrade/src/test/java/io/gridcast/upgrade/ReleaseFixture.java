package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.deployment.bundle.ImageStore;
import io.gridcast.deployment.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files that release 0.1.0 (commit bbc4acf) wrote under {@code write-fixture}. */
public final class ReleaseFixture {
  private static final String ARCHIVE = "../upgrade/fixtures/0.1.0/data.tar.xz";

  private ReleaseFixture() {}

  public static Path unpackInto(Path directory) throws IOException, InterruptedException {
    Process tar =
        new ProcessBuilder(
                "tar", "--extract", "--file", ARCHIVE, "--directory", directory.toString())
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
