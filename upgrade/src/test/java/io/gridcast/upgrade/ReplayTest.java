package io.gridcast.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.host.Sandbox;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The replay gives an application what a replica's JVM gave it. */
class ReplayTest {
  private static final Map<String, String> ENVIRONMENT =
      Map.of(ReleasedJavaOptions.VARIABLE, " -Dapp.limit=shell\t-ea ");

  private static final String RECORDED_COMMAND =
      """
        replica_command.0=java
        replica_command.1=-cp
        replica_command.2={image}.cache/provider.jar\\:{image}/*
        replica_command.3=-Dapp.limit\\=service
        replica_command.4=io.gridcast.replica.process.ReplicaMain
        replica_command.5=--config
        replica_command.6=/config
        """;

  @TempDir Path directory;

  /** Stores what it observes of its JVM. */
  public static final class ProbeApplication implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      String classFile = getClass().getName().replace('.', '/') + ".class";
      String observation =
          "provider=%s groups=%s limit=%s isOnClassPath=%s"
              .formatted(
                  hasNativeCipher(),
                  System.getProperty("jdk.tls.namedGroups"),
                  System.getProperty("app.limit"),
                  ClassLoader.getSystemResource(classFile) != null);
      transaction.put(new byte[1], observation.getBytes(ISO_8859_1));
      return new byte[0];
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return new byte[0];
    }

    /** The JDK's providers lack this transformation. */
    private static boolean hasNativeCipher() {
      try {
        return Cipher.getInstance("AES/CBC/PKCS7Padding").getBlockSize() > 0;
      } catch (GeneralSecurityException e) {
        return false;
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void applicationHasTheProviderAndTheOptionsOfAReplica(ReleaseFixture fixture) throws Exception {
    List<String> values = replayEntries(fixture, List.of("-Dapp.limit=64-{group}", "-Xlog:gc"));

    assertThat(values)
        .filteredOn(value -> value.contains("provider="))
        .singleElement()
        .asString()
        .contains("provider=true groups=secp256r1 limit=64-0 isOnClassPath=false");
  }

  @Test
  void failsIfOnlyTheReplayCannotLoadTheProvider() {
    List<String> options = List.of("-Dcom.amazon.corretto.crypto.provider.useExternalLib=true");

    assertThatThrownBy(() -> replayEntries(ReleaseFixture.V0_2_0, options))
        .hasMessageContaining("ended with exitCode=1");
  }

  @Test
  void prefersTheOptionsOfTheLastStartToTheVariable() throws Exception {
    Path cell = ReleaseFixture.V0_2_0.unpackDirectory(directory, "permits");
    HostBundle bundle = HostBundle.open(cell.resolve("hosts/host-0"));
    Path file = Files.createDirectories(bundle.getRunDirectory()).resolve("wormhole.properties");
    assertThat(readOptions(bundle, Release.V0_2_0)).containsExactly("-Dapp.limit=shell", "-ea");
    assertThat(readOptions(bundle, Release.V0_1_0)).isEmpty();

    Files.writeString(file, RECORDED_COMMAND);
    assertThat(readOptions(bundle, Release.V0_2_0)).containsExactly("-Dapp.limit=service");

    Files.writeString(file, "");
    assertThatThrownBy(() -> readOptions(bundle, Release.V0_2_0))
        .hasMessageContaining("has no replica_command");
  }

  @Test
  @ExpectedFailure("upgrade-replay-lacks-replica-jvm")
  void refusesOrKeepsTheOptionsAfterTheRunDirectoryIsDeleted(@TempDir Path backupDirectory)
      throws Exception {
    Path cell = ReleaseFixture.V0_2_0.unpackDirectory(backupDirectory, "permits");
    HostBundle bundle = HostBundle.open(cell.resolve("hosts/host-0"));
    Path file = Files.createDirectories(bundle.getRunDirectory()).resolve("wormhole.properties");
    Files.writeString(file, RECORDED_COMMAND);
    FileTrees.deleteTree(bundle.getRunDirectory());

    List<String> options;
    try {
      options = ReleasedJavaOptions.readOptions(bundle, Release.V0_2_0, Map.of(), line -> {});
    } catch (ConfigurationException refusal) {
      assertThat(refusal).hasMessageContaining(ReleasedJavaOptions.VARIABLE);
      return;
    }

    assertThat(replayEntries(ReleaseFixture.V0_2_0, options))
        .filteredOn(value -> value.contains("provider="))
        .singleElement()
        .asString()
        .as("app.limit in a replay with options=%s", options)
        .contains("limit=service");
  }

  @Test
  void refusesRecordedOptionThatTheLocaleCannotEncode() throws Exception {
    Path host = ReleaseFixture.V0_2_0.unpackDirectory(directory, "permits").resolve("hosts/host-0");
    Files.writeString(
        Files.createDirectories(HostBundle.open(host).getRunDirectory())
            .resolve("wormhole.properties"),
        RECORDED_COMMAND.replace("service", "Plze\\u0148"));

    assertThat(readOptionsInLocale(host, "C.UTF-8")).contains("optionCount=1");
    assertThat(readOptionsInLocale(host, "C")).contains("cannot encode option=-Dapp.limit=Plze");
  }

  /** Runs in a child JVM, since a JVM's native charset is fixed at its start. */
  public static final class OptionsMain {
    private OptionsMain() {}

    public static void main(String[] arguments) throws Exception {
      HostBundle bundle = HostBundle.open(Path.of(arguments[0]));
      System.out.println("optionCount=" + readOptions(bundle, Release.V0_2_0).size());
    }
  }

  private static String readOptionsInLocale(Path host, String locale) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Sandbox.JAVA_PROGRAM,
            "-cp",
            System.getProperty("java.class.path"),
            OptionsMain.class.getName(),
            host.toString());
    builder.environment().put("LC_ALL", locale);
    try (InputStream output = builder.redirectErrorStream(true).start().getInputStream()) {
      return new String(output.readAllBytes(), ISO_8859_1);
    }
  }

  private static List<String> readOptions(HostBundle bundle, Release release) throws Exception {
    return ReleasedJavaOptions.readOptions(bundle, release, ENVIRONMENT, line -> {});
  }

  /** Applies the fixture's last entries with {@link ProbeApplication}, and returns all values. */
  private List<String> replayEntries(ReleaseFixture fixture, List<String> javaOptions)
      throws Exception {
    Release release = fixture.getRelease();
    List<HostBundle> bundles =
        Deployment.open(fixture.unpackDirectory(directory, "permits")).getHostBundles();
    HostBundle bundle = bundles.get(0);
    ReleasedImage image = new ReleasedImage(release, bundle.getImageStore(), bundle.image());
    List<ReleasedHost> hosts =
        bundles.stream()
            .map(host -> new ReleasedHost(release, host.getStateDirectory(), host.getSlot()))
            .toList();
    ReleasedLog log;
    try (ReleasedLogReader reader = new ReleasedLogReader(image, bundle.getCellId())) {
      log = reader.readLatestLog(hosts);
    }
    ReleasedApplications.GroupCode code =
        new ReleasedApplications(log, image, line -> {}).getCode(0);
    writeProbeJar(
        release == Release.V0_1_0
            ? image.getDirectory().resolve(ReleasedImage.APPLICATION_JAR)
            : ImageManifest.getApplicationJar(image.getDirectory(), code.firstVersion()));
    FileTrees.makeReadable(image.getDirectory());
    ReleasedLog.Group group = log.groups().get(0);
    List<Path> stateFiles = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      stateFiles.addAll(host.listReplicaFiles(0, NodeFile.FILE_NAME));
    }
    try (OfflineState state = new OfflineState(hosts.get(0).stageReplica(0), stateFiles)) {
      StateStore store = state.restoreRoot(group.checkpoint().root());
      Replay.applyEntries(
          bundle.inventory().isolation(),
          javaOptions,
          code,
          group,
          ReleasedBatches.readBatches(group, hosts),
          store,
          state::flushWrites);
      return store.scan(new byte[0], new byte[] {-1}, 1000).stream()
          .map(row -> new String(row.getValue(), ISO_8859_1))
          .toList();
    }
  }

  private static void writeProbeJar(Path jar) throws Exception {
    String className = ProbeApplication.class.getName();
    String classFile = className.replace('.', '/') + ".class";
    try (InputStream input = ProbeApplication.class.getResourceAsStream("/" + classFile)) {
      Jars.writeEntries(
          Map.of(
              classFile,
              input.readAllBytes(),
              "META-INF/services/" + StateMachine.class.getName(),
              className.getBytes(ISO_8859_1)),
          jar);
    }
  }
}
