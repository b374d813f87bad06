package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleaseFixture.OPTIONS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/** An operator's build of the grid application can have all the bundled one's entry names. */
class ModifiedGridApplicationTest {
  private static final String MODIFIED_ENTRY = "io/gridcast/grid/application/Commands.class";

  @TempDir Path directory;

  /** {@code isInstalled}: the jar has replaced the installation's own. */
  @ParameterizedTest
  @CsvSource({"V0_1_0, false", "V0_1_0, true", "V0_2_0, false", "V0_3_0, false"})
  void keepsAJarInWhichOneClassDiffers(ReleaseFixture fixture, boolean isInstalled)
      throws Exception {
    ImageStore store =
        new ImageStore(fixture.unpackDirectory(directory, "fleet").resolve("images"));
    ReleasedImage image =
        ReleasedImage.openImage(fixture.getRelease(), store, store.listImages().get(0));
    Digest version = addModifiedVersion(image, isInstalled);
    List<String> notes = new ArrayList<>();

    Digest convertedVersion = image.convertApplication(version, OPTIONS.withProgress(notes::add));

    Path convertedImage =
        store.getImageDirectory(store.buildImageOfVersions(List.of(convertedVersion)));
    assertThat(Jars.readEntries(ImageManifest.getApplicationJar(convertedImage, convertedVersion)))
        .extractingByKey(MODIFIED_ENTRY)
        .satisfies(classFile -> assertThat(classFile).asString(ISO_8859_1).contains("SITE_RULE"));
    assertThat(
            ApplicationLoader.load(
                ImageManifest.getApplicationJar(convertedImage, convertedVersion)))
        .as("the released classes, which use the present decoder")
        .satisfies(ModifiedGridApplicationTest::assertRejectsMalformedQuery);
    assertThat(notes).anyMatch(note -> note.startsWith("warning: application=" + version));
  }

  @Test
  void needsTheNewBuildForAGroupWithAGateway() throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(ReleaseFixture.V0_3_0, directory, "grid");
    Digest bundledVersion = cell.image().listApplications().get(0);
    Digest version = addModifiedVersion(cell.image(), false);

    assertThatThrownBy(() -> convertGatewayGroup(cell, version, OPTIONS))
        .hasMessageContainingAll("group=1 has a gateway's data", "--application");
    assertThat(
            convertGatewayGroup(
                cell, version, OPTIONS.withGridApplication(BundledGridJar.locatePresentJar())))
        .isEqualTo(convertGatewayGroup(cell, bundledVersion, OPTIONS));
  }

  @Test
  void convertsTheJarThatLaterBuildsInherit() throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(ReleaseFixture.V0_1_0, directory, "grid");
    addModifiedVersion(cell.image(), false);
    Path siteJar = cell.image().getDirectory().resolve(ReleasedImage.APPLICATION_JAR);
    Path keptJar = Files.copy(siteJar, directory.resolve("grid/application.jar"));
    assertThatThrownBy(() -> ReleasedImage.readReplacement(keptJar))
        .hasMessageContaining("this release's");

    KeptApplicationJar.convertJar(directory.resolve("grid"), OPTIONS);

    assertThat(Jars.readEntries(keptJar).get(MODIFIED_ENTRY))
        .asString(ISO_8859_1)
        .contains("SITE_RULE", "io/gridcast/base/")
        .doesNotContain("wormhole");
    assertThat(directory.resolve("grid/application-before-upgrade.jar"))
        .hasSameBinaryContentAs(siteJar);
  }

  private static void assertRejectsMalformedQuery(StateMachine application) {
    Message message = new Message(ClientId.ofConsole(0), 1, 1, new byte[1]);
    assertThatThrownBy(() -> application.answerQuery(message, ReleasedJarsTest.UNUSED_STATE))
        .isInstanceOf(RejectedMessageException.class);
  }

  private static GroupUpgrade.MigratedRows convertGatewayGroup(
      ReleasedCell cell, Digest version, UpgradeOptions options) throws Exception {
    ReleasedApplications.GroupCode code =
        ReleasedApplications.GroupCode.describeVersions(cell.image(), List.of(version));
    Replay replay =
        new Replay(cell.bundle().inventory().isolation(), ReleasedCell.createJvm(), code, 1);
    try (GroupUpgrade upgrade =
        new GroupUpgrade(cell.readLog().getGroup(1), replay, cell.hosts())) {
      return upgrade.migrateRows(GroupOrigin.INITIAL, options);
    }
  }

  private Digest addModifiedVersion(ReleasedImage image, boolean isInstalled) throws Exception {
    boolean isFirstRelease = image.release() == Release.V0_1_0;
    Map<String, byte[]> entries =
        Jars.readEntries(
            isFirstRelease
                ? image.getDirectory().resolve("gridcast-grid.jar")
                : ImageManifest.getApplicationJar(
                    image.getDirectory(), image.listApplications().get(0)));
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(entries.get(MODIFIED_ENTRY)).accept(writer, 0);
    writer.visitField(Opcodes.ACC_STATIC | Opcodes.ACC_FINAL, "SITE_RULE", "I", null, 1).visitEnd();
    entries.put(MODIFIED_ENTRY, writer.toByteArray());
    Path siteJar = directory.resolve("site.jar");
    Jars.writeEntries(entries, siteJar);
    Digest version = Digest.compute(Files.readAllBytes(siteJar));
    String firstReleaseJar = isInstalled ? "gridcast-grid.jar" : ReleasedImage.APPLICATION_JAR;
    Path target =
        isFirstRelease
            ? image.getDirectory().resolve(firstReleaseJar)
            : ImageManifest.getApplicationJar(image.getDirectory(), version);
    Files.createDirectories(target.resolveSibling(""));
    Files.move(siteJar, target, StandardCopyOption.REPLACE_EXISTING);
    FileTrees.makeReadable(image.getDirectory());
    return version;
  }
}
