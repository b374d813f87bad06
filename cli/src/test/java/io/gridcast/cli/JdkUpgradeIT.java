package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a copy of the JDK under a running cell, as package managers do. */
class JdkUpgradeIT {
  @Test
  void startsProcessesAfterAnUpgradeAndExitsAfterARemoval(@TempDir Path directory)
      throws Exception {
    Installation gridcast = Installation.unpack(directory);
    Path jdk = Files.createDirectory(directory.resolve("jdk"));
    for (String name : List.of("bin", "conf", "lib", "release")) {
      gridcast.runProgram("cp", "-a", Path.of(System.getProperty("java.home"), name), jdk);
    }
    Path cell = directory.resolve("cell");
    List<Object> command =
        List.of(
            "env",
            "GRIDCAST_JAVA_HOME=" + jdk,
            "bin/gridcast",
            "dev",
            "--dir",
            cell,
            "--rebuild-interval",
            0);
    try (Installation.Run dev = gridcast.startProgram(command, directory.toFile())) {
      dev.waitUntilReady();
      // The helper of another version exits with an error.
      gridcast.runProgram("install", "/bin/false", jdk.resolve("lib/jspawnhelper"));

      List<HostBundle> hosts = Deployment.openHostBundles(cell);
      String wormholePid = Files.readString(hosts.get(6).getPidFile());
      gridcast.getOutput("rebuild", "--dir", cell, "--group", 0, "--slot", 3, "--timeout", 60);
      dev.process()
          .children()
          .filter(child -> child.pid() == Long.parseLong(wormholePid))
          .forEach(ProcessHandle::destroyForcibly);
      Installation.waitUntil(
          "the wormhole's restart",
          () -> !Files.readString(hosts.get(6).getPidFile()).equals(wormholePid));

      Files.move(jdk, directory.resolve("renamed-jdk"));
      Installation.Outcome outcome = dev.waitForExit();
      assertThat(outcome.exitCode()).isNotZero();
      assertThat(outcome.errors()).contains(jdk.resolve("bin/java") + " was removed");
    }
  }
}
