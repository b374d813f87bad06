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
import java.util.ArrayList;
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

  @Test
  void countsEachHostOnce() throws Exception {
    Path hosts = ReleaseFixture.unpackInto(directory).resolve("permits/hosts");
    HostBundle bundle = HostBundle.open(hosts.resolve("host-0"));
    List<Path> copies = new ArrayList<>();
    for (int host = 0; host < 5; host++) {
      copies.add(directory.resolve("host-" + host));
      FileTrees.copyTree(hosts.resolve("host-" + host + "/state"), copies.get(host));
    }

    assertThatThrownBy(() -> new HostUpgrade(bundle, copies, line -> {}).convertHost())
        .hasMessageContaining("intactLogCount=5 in hostCount=5");
    copies.add(hosts.resolve("host-1/state"));
    assertThatThrownBy(() -> new HostUpgrade(bundle, copies, line -> {}))
        .hasMessageContaining("are both copies of host=host-1");
    copies.set(5, Files.move(copies.get(5), directory.resolve("unnamed")));
    assertThatThrownBy(() -> new HostUpgrade(bundle, copies, line -> {}))
        .hasMessageContaining("names no host");
  }
}
