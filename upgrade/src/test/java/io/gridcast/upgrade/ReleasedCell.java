package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** An unpacked development cell of a fixture, as its first host sees it. */
record ReleasedCell(HostBundle bundle, ReleasedImage image, List<ReleasedHost> hosts) {
  static ReleasedCell unpackCell(ReleaseFixture fixture, Path directory, String name)
      throws Exception {
    Release release = fixture.getRelease();
    List<HostBundle> bundles =
        Deployment.open(fixture.unpackDirectory(directory, name)).getHostBundles();
    HostBundle bundle = bundles.get(0);
    return new ReleasedCell(
        bundle,
        new ReleasedImage(release, bundle.getImageStore(), bundle.image()),
        bundles.stream()
            .map(host -> new ReleasedHost(release, host.getStateDirectory(), host.getSlot()))
            .toList());
  }

  ReleasedLogReader openReader() throws IOException {
    return new ReleasedLogReader(image, bundle.getCellId());
  }

  ReleasedLog readLog() throws IOException {
    try (ReleasedLogReader reader = openReader()) {
      return reader.readLatestLog(hosts);
    }
  }

  ReleasedNodes openNodes(int group) throws IOException {
    return new ReleasedNodes(
        ReleasedHost.listStateFiles(hosts, group), hosts.get(0).prepareScratchPath(group));
  }

  Replay createReplay(int group, ReleasedJvm jvm) throws IOException {
    List<Digest> versions = image.listApplications().subList(0, 1);
    return new Replay(
        bundle.inventory().isolation(),
        jvm,
        ReleasedApplications.GroupCode.describeVersions(image, versions),
        group);
  }

  static ReleasedJvm createJvm(String... options) {
    return new ReleasedJvm(ReleasedJvm.RUNNING_JAVA_HOME, List.of(options), List.of());
  }
}
