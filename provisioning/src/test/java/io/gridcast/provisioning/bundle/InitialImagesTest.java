package io.gridcast.provisioning.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment of the plain grid application, for which an image with an extension was built. */
class InitialImagesTest {
  private static final Inventory INVENTORY = Inventory.createLocal(1, 9000);

  @TempDir Path directory;
  private Deployment deployment;
  private Digest plainImage;
  private Digest extendedImage;
  private Digest extendedApplication;

  /** An extension without hooks. */
  public static final class EmptyExtension implements GridExtension {}

  @BeforeEach
  void buildImages() throws IOException {
    deployment = Deployment.create(directory.resolve("fleet"), INVENTORY, null);
    plainImage = deployment.getConfiguredImage();
    String className = EmptyExtension.class.getName();
    String classFile = className.replace('.', '/') + ".class";
    byte[] manifest =
        ("name=empty\nsubstations=*\nwatch=*\nvalidate=*\nclass=" + className).getBytes(UTF_8);
    Path jar = directory.resolve("extension.jar");
    try (InputStream input = EmptyExtension.class.getResourceAsStream("/" + classFile)) {
      Jars.writeEntries(
          Map.of(classFile, input.readAllBytes(), ExtensionManifest.ENTRY, manifest), jar);
    }
    extendedImage = deployment.buildImage(jar, List.of());
    Path gridJar = Jars.locateClass("io.gridcast.grid.application.GridStateMachine");
    extendedApplication =
        StateSummary.identifyExtension(
            ExtensionJars.writeJar(jar, gridJar, directory.resolve("version.jar")));
  }

  @Test
  void givesAnAddedCellTheImageThatTheGroupsRun() throws IOException {
    Digest selectedImage = InitialImages.selectImage(deployment, Set.of(extendedApplication));

    addCell(selectedImage);
    Deployment repeated = addCell(null);

    HostBundle added = repeated.getHostBundle("host-7");
    assertThat(added.image()).isEqualTo(extendedImage);
    added.getImageStore().verifyImage(extendedImage);
    InitialImages.checkImageIsNewest(added);
    assertThat(repeated.getHostBundle("host-0").image()).isEqualTo(plainImage);
  }

  @Test
  void selectsOnlyAnImageThatAllGroupsAreKnownToRun() throws IOException {
    Digest plainApplication = StateSummary.PLAIN_GRID_APPLICATION;

    assertThat(InitialImages.selectImage(deployment, Set.of(plainApplication)))
        .isEqualTo(plainImage);
    assertThat(InitialImages.selectImage(deployment, Set.of(plainApplication, extendedApplication)))
        .isNull();
    Digest unknownApplication = StateSummary.identifyExtension(Digest.compute(new byte[1]));
    assertThatThrownBy(() -> InitialImages.selectImage(deployment, Set.of(unknownApplication)))
        .hasMessageContaining("has no image for the new cell");
  }

  @Test
  void requiresTheImageOfABundleThatHasALaterApplication() throws IOException {
    Deployment grown = addCell(null);

    for (String name : List.of("host-0", "host-7")) {
      HostBundle bundle = grown.getHostBundle(name);
      assertThatThrownBy(() -> InitialImages.checkImageIsNewest(bundle))
          .hasMessageContainingAll("--image", extendedImage.toString());
      assertThatThrownBy(() -> bundle.writeImage(Digest.ZERO)).hasMessageContaining("no image=");

      bundle.writeImage(extendedImage);

      HostBundle reopened = HostBundle.open(bundle.directory());
      assertThat(reopened.image()).isEqualTo(extendedImage);
      InitialImages.checkImageIsNewest(reopened);
    }
  }

  @Test
  void requiresTheImageOnceAnExtensionWasRemoved() throws IOException {
    Digest revertedImage = deployment.buildImageWithoutExtension(List.of());

    for (Digest image : List.of(plainImage, extendedImage, revertedImage)) {
      HostBundle bundle = deployment.getHostBundle("host-0").writeImage(image);
      assertThatThrownBy(() -> InitialImages.checkImageIsNewest(bundle))
          .hasMessageContaining("--image");
    }
  }

  /** The copy has not built the extension, and its {@code init} could not ask the groups. */
  @Test
  void requiresTheImageOfACellThatAnOlderCopyAddedWithoutAnAnswer() throws IOException {
    deployment = Deployment.create(directory.resolve("older-fleet"), INVENTORY, null);

    HostBundle added = addCell(null).getHostBundle("host-7");

    assertThatThrownBy(() -> InitialImages.checkImageIsNewest(added))
        .hasMessageContaining("--image");
  }

  @Test
  void keepsRequiringAnUnknownImageUntilFormatNamesOne() throws IOException {
    deployment = Deployment.create(directory.resolve("older-fleet"), INVENTORY, null);
    FileTrees.deleteTree(addCell(null).getHostBundle("host-7").directory());

    Deployment repeated = addCell(null);

    HostBundle rewritten = repeated.getHostBundle("host-7");
    assertThatThrownBy(() -> InitialImages.checkImageIsNewest(rewritten))
        .hasMessageContainingAll("--image", plainImage.toString());
    InitialImages.checkImageIsNewest(rewritten.writeImage(plainImage));
    InitialImages.checkImageIsNewest(repeated.getHostBundle("host-0"));
  }

  @Test
  void requiresNoImageIfTheRepeatOfAnInterruptedInitHasAnAnswer() throws IOException {
    Path inventoryFile = deployment.getDirectory().resolve(Deployment.INVENTORY_FILE);
    String earlierInventory = Files.readString(inventoryFile);
    addCell(null);
    Files.writeString(inventoryFile, earlierInventory); // `init` writes it last.

    addCell(extendedImage);

    InitialImages.checkImageIsNewest(addCell(null).getHostBundle("host-7"));
  }

  private Deployment addCell(@Nullable Digest image) throws IOException {
    List<HostSpec> hosts = new ArrayList<>(INVENTORY.hosts());
    for (HostSpec host : Inventory.createLocal(1, 12000).hosts()) {
      hosts.add(
          new HostSpec(
              "host-" + hosts.size(), 1, host.address(), host.controlAddress(), host.basePort()));
    }
    Inventory inventory =
        new Inventory(
            1,
            INVENTORY.substationCount(),
            INVENTORY.consoleCount(),
            INVENTORY.groupsPerConsole(),
            INVENTORY.roundTripMillis(),
            INVENTORY.recovery(),
            INVENTORY.isolation(),
            hosts,
            INVENTORY.shardsPerCell(),
            Map.of());
    return Deployment.create(
        deployment.getDirectory(),
        inventory,
        null,
        System.currentTimeMillis(),
        image,
        SubstationBatch.EMPTY,
        line -> {});
  }
}
