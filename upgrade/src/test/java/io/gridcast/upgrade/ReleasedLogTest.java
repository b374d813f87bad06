package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.deployment.bundle.HostBundle;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedLogTest {
  @TempDir Path directory;

  @Test
  void readsTheSameLogAfterTheReleaseHasWrittenASnapshot() throws Exception {
    HostBundle bundle =
        HostBundle.open(ReleaseFixture.unpackInto(directory).resolve("grid/hosts/host-0"));
    Path logDirectory = bundle.getWormholeDataDirectory();
    Path image = bundle.getImageStore().getImageDirectory(bundle.image());
    URL[] jars = {image.resolve(Upgrade.RELEASED_WORMHOLE_JAR).toUri().toURL()};
    try (URLClassLoader release = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
      ReleasedLog expected = ReleasedLog.readLog(release, logDirectory).orElseThrow();
      ReleasedObject state = ReleasedLog.createState(release);
      List<ReleasedObject> records =
          ReleasedLog.recoverStore(release, logDirectory, state).getField("records").listElements();
      List<ReleasedObject> coveredRecords = records.subList(0, records.size() - 3);
      ReleasedLog.applyRecords(release, coveredRecords, state);
      ReleasedObject snapshot =
          ReleasedObject.loadClass(release, "wormhole.log.Snapshot")
              .callMethod(
                  "capture",
                  coveredRecords.get(coveredRecords.size() - 1).callMethod("getPosition"),
                  ReleasedLog.createApplication(release, state));
      Files.write(logDirectory.resolve("snapshot"), (byte[]) snapshot.getField("bytes").value());

      assertThat(ReleasedLog.readLog(release, logDirectory).orElseThrow())
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }
}
