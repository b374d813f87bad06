package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The files that a release wrote under its {@code write-fixture}. */
public enum ReleaseFixture {
  /** Commit bbc4acf. */
  V0_1_0,
  /** Commit abfde75. */
  V0_2_0,
  /** Commit 17c5bb41. */
  V0_3_0;

  /** Describes the replicas' JVM, since the fixtures omit the files that record it. */
  public static final Map<String, String> ENVIRONMENT =
      Map.of(
          ReleasedJvm.OPTIONS_VARIABLE,
          "",
          ReleasedJvm.JAVA_HOME_VARIABLE,
          System.getProperty("java.home"));

  static final UpgradeOptions OPTIONS =
      new UpgradeOptions(ENVIRONMENT, null, line -> {}).withAcceptedReplay();

  Release getRelease() {
    return Release.valueOf(name());
  }

  /** Unpacks only the directory {@code name}, and returns it. */
  Path unpackDirectory(Path directory, String name) throws IOException, InterruptedException {
    return unpackInto(directory, name).resolve(name);
  }

  /** Unpacks {@code names}, or everything if there are none. */
  public Path unpackInto(Path directory, String... names) throws IOException, InterruptedException {
    return unpackRelease(getRelease().toString(), directory, names);
  }

  /** The same for any directory of {@code upgrade/fixtures}. */
  public static Path unpackRelease(String release, Path directory, String... names)
      throws IOException, InterruptedException {
    String archive = "../upgrade/fixtures/" + release + "/data.tar.xz";
    List<String> command = new ArrayList<>(List.of("tar", "--extract", "--file", archive));
    command.addAll(List.of("--directory", Files.createDirectories(directory).toString()));
    command.addAll(List.of(names));
    Process tar =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    assertThat(tar.waitFor()).isZero();
    for (Path path : FileTrees.listTree(directory)) {
      if (path.endsWith("gridcast-replica.jar")) {
        Files.copy(
            Jars.locateClass("org.HdrHistogram.Histogram"), path.resolveSibling("histogram.jar"));
        Files.copy(
            Jars.locateClass("com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider"),
            path.resolveSibling("crypto-provider.jar"));
      }
    }
    return directory;
  }
}
