package io.gridcast.cli.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the contents of the release archives. A build with -Dquick has no Javadoc. */
class ArchiveIT {
  @TempDir static Path directory;

  @BeforeAll
  static void unpackArchive() throws IOException, InterruptedException {
    extractArchive("gridcast.archive", directory);
  }

  @Test
  void hasTheManualWithoutABrokenLink() throws IOException {
    assertThat(directory.resolve("README.md")).isNotEmptyFile();
    assertThat(LinkChecker.listBrokenLinks(directory)).isEmpty();
  }

  @Test
  void hasTheExamplesWithoutBuildOutput() {
    assertThat(directory.resolve("examples/historian.py")).isNotEmptyFile();
    assertThat(directory.resolve("python/gridcast/py.typed")).exists();
    for (String project : List.of("examples", "examples/feeder")) {
      assertThat(directory.resolve(project + "/pom.xml")).isNotEmptyFile();
      assertThat(directory.resolve(project + "/src/main/java")).isNotEmptyDirectory();
      assertThat(directory.resolve(project + "/target")).doesNotExist();
    }
  }

  @ParameterizedTest
  @CsvSource({"examples,permits.jar", "examples/feeder,feeder.jar"})
  void exampleBuildsWithTheMavenRepositoryAlone(String project, String jar, @TempDir Path archive)
      throws Exception {
    extractArchive("gridcast.archive", archive);
    Path localRepository = archive.resolve("local-repository");
    Path sharedRepository = Path.of(System.getProperty("gridcast.localRepository"));
    linkEntries(sharedRepository, localRepository, "io");
    linkEntries(sharedRepository.resolve("io"), localRepository.resolve("io"), "gridcast");

    Process maven =
        new ProcessBuilder(
                System.getProperty("gridcast.maven"),
                "--batch-mode",
                "--strict-checksums",
                "-Dmaven.repo.local=" + localRepository,
                "-DskipTests",
                "package")
            .directory(archive.resolve(project).toFile())
            .redirectErrorStream(true)
            .start();
    List<String> output = maven.inputReader().lines().toList();

    assertThat(maven.waitFor()).as(String.join("\n", output)).isZero();
    assertThat(output).noneMatch(line -> line.contains("WARNING] The POM for"));
    assertThat(archive.resolve(project + "/target/" + jar)).isNotEmptyFile();
  }

  @Test
  void keepsTheToolsOffTheClassPathOfOtherCommands() {
    String tools = "glob:**/gridcast-{bench,hostile,simulator}*.jar";
    assertThat(directory.resolve("lib/tools")).isDirectoryContaining(tools);
    assertThat(directory.resolve("lib")).isDirectoryNotContaining(tools);
  }

  @Test
  void hostArchiveHasNoAttackCodeOrSimulator(@TempDir Path host) throws Exception {
    extractArchive("gridcast.hostArchive", host);
    assertThat(host.toFile().list()).containsOnly("gridcast", "lib", "packaging", "LICENSE");
    assertThat(listEntryNames(host.resolve("lib")))
        .contains("io/gridcast/host/Host.class")
        .noneMatch(name -> name.matches("io/gridcast/(hostile|bench|simulator|audit|fuzz)/.*"));

    Process demo = new ProcessBuilder(host.resolve("gridcast").toString(), "demo").start();
    assertThat(demo.errorReader().lines())
        .singleElement()
        .asString()
        .contains("not in a host's archive");
    assertThat(demo.waitFor()).isEqualTo(2);
  }

  @Test
  void hasTheJavadocOfEachPublicModule() throws IOException {
    assertThat(listEntryNames(directory.resolve("javadoc")))
        .contains(
            "io/gridcast/api/StateMachine.html",
            "io/gridcast/client/GroupClient.html",
            "io/gridcast/grid/client/GridClient.html",
            "io/gridcast/testkit/TestGroup.html");
  }

  /** Shares the downloaded libraries and plugins, and hides an installed Gridcast. */
  private static void linkEntries(Path source, Path target, String excludedName)
      throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> entries = Files.list(source)) {
      for (Path entry : entries.filter(path -> !path.endsWith(excludedName)).toList()) {
        Files.createSymbolicLink(target.resolve(entry.getFileName()), entry);
      }
    }
  }

  private static void extractArchive(String property, Path target)
      throws IOException, InterruptedException {
    String archive = System.getProperty(property);
    Process tar =
        new ProcessBuilder("tar", "--extract", "--strip-components=1", "--file", archive)
            .directory(target.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(tar.waitFor()).isZero();
  }

  private static List<String> listEntryNames(Path jarDirectory) throws IOException {
    List<String> entryNames = new ArrayList<>();
    try (Stream<Path> jars = Files.list(jarDirectory)) {
      for (Path jar : jars.toList()) {
        try (ZipFile zip = new ZipFile(jar.toFile())) {
          zip.stream().forEach(entry -> entryNames.add(entry.getName()));
        }
      }
    }

    return entryNames;
  }
}
