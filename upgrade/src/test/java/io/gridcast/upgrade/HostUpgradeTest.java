package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.deployment.bundle.Deployment;
import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.files.FileTrees;
import io.gridcast.deployment.files.Jars;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.config.ImageDigest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostUpgradeTest {
  @TempDir Path directory;

  @Test
  void leavesTheStateUnchangedIfTheApplicationCannotBeInstrumented() throws Exception {
    Path cell = ReleaseFixture.unpackInto(directory).resolve("permits");
    HostBundle bundle = HostBundle.open(cell.resolve("hosts/host-0"));
    Path image = bundle.getImageStore().getImageDirectory(bundle.image());
    Path jar = Upgrade.findApplicationJar(image);
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(jar));
    entries.put("Truncated.class", new byte[3]);
    Jars.writeEntries(entries, jar);
    Digest digest = ImageDigest.compute(image);
    Files.move(image, image.resolveSibling(digest.toString()));
    bundle.replaceImage(digest);
    List<Path> expectedPaths = FileTrees.listTree(bundle.getStateDirectory());

    assertThatThrownBy(() -> Upgrade.upgradeDeployment(Deployment.open(cell), line -> {}))
        .hasMessageContaining("cannot instrument");
    assertThat(FileTrees.listTree(bundle.getStateDirectory())).hasSameElementsAs(expectedPaths);
  }
}
