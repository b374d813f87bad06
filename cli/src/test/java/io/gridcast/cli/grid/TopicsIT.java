package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The grid's consumers, in a cell whose application emits events of other topics too. */
@Timeout(300)
class TopicsIT {
  private static final int OUTBOX_CAPACITY = 256;

  @TempDir Path directory;

  @Test
  void gridConsumersSkipOtherTopics() throws Exception {
    Path cellDirectory = directory.resolve("cell");
    Inventory inventory =
        Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Deployment deployment = Deployment.createDevelopment(cellDirectory, inventory, writeJar());
    try (LocalCell cell =
            LocalCell.start(deployment, LaunchOptions.DEFAULT, Isolation.createLocal());
        ClientRuntime runtime = ClientRuntime.start();
        CommandRun outstation = OutstationCommandTest.startOutstation()) {
      cell.waitUntilReady(Duration.ofMinutes(2));
      GroupClient substation =
          runtime.connect(Deployment.openClientBundle(cellDirectory, ClientId.ofSubstation(0)), 0);
      GroupClient console =
          runtime.connect(Deployment.openClientBundle(cellDirectory, ClientId.ofConsole(0)), 0);
      Stream.generate(() -> substation.update(new byte[0]))
          .limit(OUTBOX_CAPACITY)
          .toList()
          .forEach(CompletableFuture::join);
      startCommand("publish --substation 0 --alarm trip 1").expectExitCode(0);

      // The replicas refuse a read-only console before a worker gets its call.
      deployment.getClientRegistry().setReadOnly(ClientId.ofConsole(1), true);
      for (String change : List.of("command --substation 0 2020 on", "publish --message text")) {
        assertThat(startCommand(change + " --console 1").expectExitCode(2).getErrors())
            .contains("read-only");
      }
      startCommand("read --substation 0 trip --console 1").expectExitCode(0);

      CompletableFuture<GridEvent> alarm = new CompletableFuture<>();
      Subscription alarms =
          new GridClient(console)
              .subscribeToAlarms(StreamStart.OLDEST, (event, content) -> alarm.complete(content));
      assertThat(CompletableFuture.anyOf(alarm, alarms.getTermination()).get())
          .isInstanceOf(GridEvent.Alarm.class);
      assertThat(
              startCommand("watch --stream alarms --from 256 --count 2")
                  .expectExitCode(0)
                  .getLines())
          .satisfiesExactly(
              line -> assertThat(line).contains("\"topic\":\"notes\"", "application_event"),
              line -> assertThat(line).contains("\"topic\":\"grid\"", "\"type\":\"alarm\""));
      assertThat(
              startCommand("watch --stream alarms --from oldest --topic grid --count 1")
                  .expectExitCode(0)
                  .getLines())
          .satisfiesExactly(line -> assertThat(line).contains("\"type\":\"alarm\""));
      try (CommandRun gateway =
          startCommand(
              "gateway --substation 0 --confirmations single --allow-late-commands --outstation 127.0.0.1:"
                  + OutstationCommandTest.getPort(outstation))) {
        gateway.waitForNotice("interrogation complete");
        while (startCommand("watch --substation 0 --from 1 --count 1")
            .expectExitCode(0)
            .getLines()
            .get(0)
            .contains("application_event")) {
          Thread.sleep(50); // Until the gateway has acknowledged it.
        }
        startCommand("command --substation 0 2020 on --wait --expiry 60").expectExitCode(0);
        assertThat(outstation.getErrors()).containsOnlyOnce("execute:");
      }
    }
  }

  private CommandRun startCommand(String commandLine) {
    return new CommandRun(
        commandLine, "--timeout", "60", "--dir", directory.resolve("cell").toString());
  }

  private Path writeJar() throws IOException {
    Path jar =
        Files.copy(
            Jars.locateClass(GridStateMachine.class.getName()), directory.resolve("extended.jar"));
    String className = ExtendedGridApplication.class.getName();
    String classFile = "/" + className.replace('.', '/') + ".class";
    try (FileSystem archive = FileSystems.newFileSystem(jar);
        InputStream input = ExtendedGridApplication.class.getResourceAsStream(classFile)) {
      Files.createDirectories(archive.getPath(classFile).getParent());
      Files.copy(input, archive.getPath(classFile));
      Files.writeString(
          archive.getPath("META-INF/services", StateMachine.class.getName()), className);
    }
    return jar;
  }
}
