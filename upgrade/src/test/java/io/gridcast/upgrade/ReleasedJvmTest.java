package io.gridcast.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.host.Sandbox;
import io.gridcast.provisioning.bundle.HostBundle;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedJvmTest {
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          ReleasedJvm.OPTIONS_VARIABLE,
          " -Dapp.limit=shell\t-ea ",
          ReleasedJvm.JAVA_HOME_VARIABLE,
          ReleasedJvm.RUNNING_JAVA_HOME.toString());

  @TempDir Path directory;
  private HostBundle bundle;
  private Path otherJdk;

  @BeforeEach
  void unpackHost() throws Exception {
    bundle =
        HostBundle.open(ReleaseFixture.V0_3_0.unpackDirectory(directory, "fleet/hosts/north-1"));
    otherJdk = directory.resolve("other jdk");
    Files.write(Files.createDirectories(otherJdk.resolve("lib")).resolve("modules"), new byte[7]);
  }

  @Test
  void namesBothVariablesIfTheReleaseLeftNoRecord() throws Exception {
    assertThat(String.join(" ", readJvm(bundle, Map.of()).doubts()))
        .contains(ReleasedJvm.OPTIONS_VARIABLE, ReleasedJvm.JAVA_HOME_VARIABLE);
    assertThat(readJvm(bundle, ENVIRONMENT))
        .isEqualTo(ReleasedCell.createJvm("-Dapp.limit=shell", "-ea"));
  }

  @Test
  void prefersTheJdkAndOptionsOfTheLastStartToTheVariables() throws Exception {
    recordCommand(bundle.image(), "service");
    recordStamp(7);

    assertThat(readJvm(bundle, ENVIRONMENT))
        .isEqualTo(new ReleasedJvm(otherJdk, List.of("-Dapp.limit=service"), List.of()));
  }

  /** A backup without {@code state/run} was restored after the new release had started. */
  @Test
  void ignoresTheCommandOfAnotherRelease() throws Exception {
    recordCommand(bundle.getImageStore().buildImage(null), "new");

    assertThat(readJvm(bundle, ENVIRONMENT).options()).contains("-Dapp.limit=shell");
  }

  @Test
  void acceptsOnlyTheSameBuildOfAReplacedJdk() throws Exception {
    recordCommand(bundle.image(), "service");
    recordStamp(8);
    assertThat(readJvm(bundle, ENVIRONMENT).doubts())
        .singleElement()
        .asString()
        .contains(otherJdk + " was replaced");

    recordStamp(Files.size(ReleasedJvm.RUNNING_JAVA_HOME.resolve("lib/modules")));
    assertThat(readJvm(bundle, Map.of())).isEqualTo(ReleasedCell.createJvm("-Dapp.limit=service"));
  }

  @Test
  void doubtsTheJvmOfAReplicaWrapper() throws Exception {
    Path file = bundle.directory().resolve("inventory.toml");
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll("(?m)^replica_wrapper.*\n", "")
            .replace("[recovery]", "[recovery]\nreplica_wrapper = [\"enter\", \"{endpoint}\"]"));

    assertThat(readJvm(HostBundle.open(bundle.directory()), ENVIRONMENT).doubts())
        .singleElement()
        .asString()
        .contains("replica_wrapper");
  }

  @Test
  void refusesRecordedOptionThatTheLocaleCannotEncode() throws Exception {
    recordCommand(bundle.image(), "Plze\\u0148");

    assertThat(readOptionsInLocale("C.UTF-8")).contains("optionCount=1");
    assertThat(readOptionsInLocale("C")).contains("cannot encode option=-Dapp.limit=Plze");
  }

  /** Runs in a child JVM, since a JVM's native charset is fixed at its start. */
  public static final class OptionsMain {
    private OptionsMain() {}

    public static void main(String[] arguments) throws Exception {
      HostBundle bundle = HostBundle.open(Path.of(arguments[0]));
      System.out.println("optionCount=" + readJvm(bundle, Map.of()).options().size());
    }
  }

  private String readOptionsInLocale(String locale) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Sandbox.JAVA_PROGRAM,
            "-cp",
            System.getProperty("java.class.path"),
            OptionsMain.class.getName(),
            bundle.directory().toString());
    builder.environment().put("LC_ALL", locale);
    try (InputStream output = builder.redirectErrorStream(true).start().getInputStream()) {
      return new String(output.readAllBytes(), ISO_8859_1);
    }
  }

  private static ReleasedJvm readJvm(HostBundle bundle, Map<String, String> environment)
      throws IOException {
    return ReleasedJvm.readJvm(
        bundle,
        new ReleasedImage(Release.V0_3_0, bundle.getImageStore(), bundle.image()),
        environment);
  }

  private void recordCommand(Digest image, String limit) throws IOException {
    Files.writeString(
        Files.createDirectories(bundle.getRunDirectory()).resolve("wormhole.properties"),
        """
        image_digest=%s
        replica_command.0=chrt
        replica_command.1=%s/bin/java
        replica_command.2=-cp
        replica_command.3={image}.cache/provider.jar\\:{image}/*
        replica_command.4=-Dapp.limit\\=%s
        replica_command.5=io.gridcast.replica.process.ReplicaMain
        replica_command.6=--config
        replica_command.7=/config
        """
            .formatted(image, otherJdk, limit));
  }

  private void recordStamp(long modulesBytes) throws IOException {
    Path cache = Path.of(bundle.getImageStore().getImageDirectory(bundle.image()) + ".cache");
    Files.writeString(
        Files.createDirectories(cache).resolve("stamp"),
        "/image/histogram.jar 177206 2027-01-01T00:00:00Z\n%s/lib/modules %d 2027-01-01T00:00:00Z\n"
            .formatted(otherJdk, modulesBytes));
  }
}
