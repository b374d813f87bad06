package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleasedCell.createJvm;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.View;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The replay gives an application what a replica's JVM gave it, or else the upgrade is refused. */
class ReplayTest {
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
      if (Boolean.getBoolean("app.readsClock")) {
        observation += System.nanoTime();
      }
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
    ReleasedCell cell = unpackProbeCell(fixture);
    ReleasedLog.Range tail = cell.readLog().groups().get(0).tail();
    Replay replay = cell.createReplay(0, createJvm("-Dapp.limit=64-{group}", "-Xlog:gc"));

    try (ReleasedNodes nodes = cell.openNodes(0)) {
      Digest root =
          replay
              .applyEntries(tail, ReleasedBatches.findBatches(0, tail, cell.hosts()), nodes)
              .root();

      assertThat(new ReleasedState(nodes, root).get(new byte[] {5, 0}))
          .asString(ISO_8859_1)
          .isEqualTo("provider=true groups=secp256r1 limit=64-0 isOnClassPath=false");
    }
  }

  @Test
  void failsIfOnlyTheReplayCannotLoadTheProvider() throws Exception {
    ReleasedCell cell = unpackProbeCell(ReleaseFixture.V0_2_0);
    ReleasedJvm jvm = createJvm("-Dcom.amazon.corretto.crypto.provider.useExternalLib=true");

    assertThatThrownBy(() -> computeRoot(cell, cell.readLog().groups().get(0), jvm))
        .hasMessageContaining("ended with exitCode=1");
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_2_0", "V0_3_0"})
  void refusesAnOperatorsApplicationAfterTheRunDirectoryIsDeleted(ReleaseFixture fixture)
      throws Exception {
    Deployment deployment = Deployment.open(fixture.unpackDirectory(directory, "permits"));

    assertThatThrownBy(
            () ->
                Upgrade.upgradeDeployment(
                    deployment, new UpgradeOptions(Map.of(), null, line -> {})))
        .hasMessageContainingAll(ReleasedJvm.OPTIONS_VARIABLE, "stop the clients");
  }

  @ParameterizedTest
  @EnumSource
  void refusesToReplayAnOperatorsApplicationByDefault(ReleaseFixture fixture) throws Exception {
    Deployment deployment = Deployment.open(fixture.unpackDirectory(directory, "permits"));
    UpgradeOptions options = new UpgradeOptions(ReleaseFixture.ENVIRONMENT, null, line -> {});

    assertThatThrownBy(() -> Upgrade.upgradeDeployment(deployment, options))
        .hasMessageContainingAll("--accept-replay", "stop the clients");
  }

  @Test
  void needsNoRecordOfTheJvmIfACheckpointCoversEveryMessage() throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(ReleaseFixture.V0_3_0, directory, "permits");
    ReleasedLog.Range tail = cell.readLog().groups().get(0).tail();
    ReleasedLog.Range views =
        new ReleasedLog.Range(
            tail.start(),
            tail.entries().stream().takeWhile(entry -> entry.batch() == null).toList());
    ReleasedJvm jvm = ReleasedJvm.readJvm(cell.bundle(), cell.image(), Map.of());

    assertThat(jvm.doubts()).isNotEmpty();
    CheckedReplay replay =
        new CheckedReplay(
            createGroup(views),
            cell.createReplay(0, jvm),
            cell.hosts(),
            /* acceptsReplay= */ false);
    try (ReleasedNodes nodes = cell.openNodes(0)) {
      assertThat(replay.computeRoot(nodes)).isNotEqualTo(Digest.ZERO);
    }
  }

  /** The probe stands for an application that computes something else in the replay's JVM. */
  @ParameterizedTest
  @EnumSource
  void refusesAReplayThatMissesTheCommittedCheckpoint(ReleaseFixture fixture) throws Exception {
    ReleasedCell cell = unpackProbeCell(fixture);
    ReleasedLog.Group group = cell.readLog().groups().get(0);

    assertThatThrownBy(() -> computeRoot(cell, group, createJvm()))
        .hasMessageContaining("checkpoint at index=%d differs", group.tail().start().index());
  }

  /** As if the cell had stopped before it committed the checkpoint that its replicas wrote last. */
  @ParameterizedTest
  @EnumSource
  void refusesAReplayThatMissesAnUncommittedCheckpoint(ReleaseFixture fixture) throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(fixture, directory, "permits");
    ReleasedLog.Group committed = cell.readLog().groups().get(0);
    ReleasedLog.Group group = createGroup(Objects.requireNonNull(committed.extendedTail()));
    assertThat(computeRoot(cell, group, createJvm()))
        .as("the real application")
        .isNotEqualTo(Digest.ZERO);

    installProbe(cell.image());

    assertThatThrownBy(() -> computeRoot(cell, group, createJvm()))
        .hasMessageContaining("checkpoint at index=%d differs", committed.tail().start().index());
  }

  @Test
  void refusesAnApplicationThatIsNotDeterministic() throws Exception {
    ReleasedCell cell = unpackProbeCell(ReleaseFixture.V0_3_0);
    ReleasedLog.Group group = createGroup(cell.readLog().groups().get(0).tail());

    assertThatThrownBy(() -> computeRoot(cell, group, createJvm("-Dapp.readsClock=true")))
        .hasMessageContaining("not deterministic");
  }

  @Test
  void refusesOnlyADivergenceAfterTheLastCheckpoint() {
    List<String> notes = new ArrayList<>();

    checkDivergence("undecided,index=7", notes);
    checkDivergence("confirmed_results_may_be_lost,index=8", notes);

    assertThatThrownBy(() -> checkDivergence("index=9", notes))
        .hasMessageContaining("diverged: index=9");
    assertThat(notes).singleElement().asString().contains("warning", "index=8");
  }

  private static void checkDivergence(String evidence, List<String> notes) {
    ReleasedLog.Range tail = new ReleasedLog.Range(Checkpoint.INITIAL, List.of());
    GroupUpgrade.checkDivergence(
        new ReleasedLog.Group(
            0, View.INITIAL, tail, null, List.of(), List.of(), evidence, List.of(), 0),
        Release.V0_3_0,
        notes::add);
  }

  private static Digest computeRoot(ReleasedCell cell, ReleasedLog.Group group, ReleasedJvm jvm)
      throws Exception {
    try (ReleasedNodes nodes = cell.openNodes(0)) {
      return new CheckedReplay(
              group, cell.createReplay(0, jvm), cell.hosts(), /* acceptsReplay= */ true)
          .computeRoot(nodes);
    }
  }

  private static ReleasedLog.Group createGroup(ReleasedLog.Range tail) {
    return new ReleasedLog.Group(
        0, View.INITIAL, tail, null, List.of(), List.of(), "", List.of(), 0);
  }

  private ReleasedCell unpackProbeCell(ReleaseFixture fixture) throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(fixture, directory, "permits");
    installProbe(cell.image());
    return cell;
  }

  private static void installProbe(ReleasedImage image) throws Exception {
    writeProbeJar(
        image.release() == Release.V0_1_0
            ? image.getDirectory().resolve(ReleasedImage.APPLICATION_JAR)
            : ImageManifest.getApplicationJar(
                image.getDirectory(), image.listApplications().get(0)));
    FileTrees.makeReadable(image.getDirectory());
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
