package io.gridcast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.provisioning.backup.Backup;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link FaultyExtension} on real processes, in a shard of 2 groups. */
@Timeout(400)
class FaultyExtensionIT {
  private static final SendOptions OPTIONS =
      SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(60)).withTimeout(Duration.ofSeconds(90));

  @TempDir Path directory;

  @Test
  void faultStopsACommandAndSkipsOnlyItsOwnEvent() throws Exception {
    Inventory local =
        Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)))
            .withShardsPerCell(1);
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"),
            local.withClients(8, 8, 2).withRecovery(local.recovery().withInterval(0)),
            writeJar(directory, "*"));
    try (LocalCell cell =
            LocalCell.start(deployment, LaunchOptions.DEFAULT, Isolation.createLocal());
        ClientRuntime runtime = ClientRuntime.start()) {
      cell.waitUntilReady(Installation.TIMEOUT);
      GridClient reader = connectClient(runtime, deployment, ClientId.ofConsole(0), 0);
      for (int fault = 1; fault <= FaultyExtension.FAULT_COUNT; fault++) {
        int substation = 2 * fault; // A faulty call throttles its sender, so each has its own.
        GridClient console = connectClient(runtime, deployment, ClientId.ofConsole(fault), 0);
        Command command =
            new Command(
                    substation,
                    PointId.ofNumber(fault),
                    Command.Action.DIRECT_OPERATE,
                    Command.Type.SINGLE,
                    1)
                .withLifetime(60_000);
        assertThatThrownBy(() -> console.submitUpdate(command).join())
            .hasCauseInstanceOf(RejectedException.class);
        assertThat(reader.readCommand(substation, 1).join()).isEmpty();

        GridClient publisher =
            connectClient(runtime, deployment, ClientId.ofSubstation(substation), 0);
        publisher.publishPoint(PointId.ofNumber(0), fault).join();
        GridQuery.ReadAlarm alarm =
            new GridQuery.ReadAlarm(substation, GridEvent.Alarm.EXTENSION_POINT);
        Installation.waitUntil(
            "the alarm", () -> reader.submitQuery(alarm).join().value().isPresent());
        assertThat(reader.readPoint(substation, PointId.ofNumber(0)).join().orElseThrow().value())
            .isEqualTo(fault);
      }
      for (int group = 0; group < 2; group++) {
        connectClient(runtime, deployment, ClientId.ofSubstation(group), group)
            .publishPoint(PointId.ofNumber(0), 10 + group)
            .join();
        GroupClient console =
            connectClient(runtime, deployment, ClientId.ofConsole(7), group).getGroupClient();
        Callable<byte[]> query = () -> console.query(new byte[0], OPTIONS).join().value();
        Installation.waitUntil("the event", () -> query.call().length > 0);
        assertThat(query.call()).asString(UTF_8).isEqualTo((10 + group) + ";");
      }
      assertThat(cell.getStatus().getAlarms())
          .noneMatch(alarm -> alarm.alarm().type().name().contains("DIVERGED"));
    }
  }

  @Test
  void removingTheExtensionGivesThePlainGridVersion() throws Exception {
    Deployment deployment =
        Deployment.create(directory.resolve("fleet"), Inventory.createLocal(1, 9000), null);
    HostBundle host = deployment.getHostBundles().get(0);
    ImageStore images = host.getImageStore();
    Digest plainVersion = images.listApplications(host.image()).get(0);
    assertThat(
            images
                .listApplications(deployment.buildImage(writeJar(directory, "*"), List.of()))
                .get(0))
        .isNotEqualTo(plainVersion);
    assertThatThrownBy(() -> deployment.buildImage(null, List.of()))
        .hasMessageContaining("--application");
    assertThat(images.listApplications(deployment.buildImageWithoutExtension(List.of())).get(0))
        .isEqualTo(plainVersion);
  }

  @Test
  void backupAndMoveIdentifyAnExtensionByItsOwnJar() throws Exception {
    Inventory local = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    Path jar = writeJar(directory, "*");
    Deployment deployment = Deployment.createDevelopment(directory.resolve("cell"), local, jar);
    Encoder content = new Encoder(256);
    Jars.readEntries(jar)
        .forEach(
            (name, bytes) -> content.putBytes(name.getBytes(UTF_8)).put(Digest.compute(bytes)));

    try (LocalCell cell =
        LocalCell.start(deployment, LaunchOptions.DEFAULT, Isolation.createLocal())) {
      cell.waitUntilReady(Installation.TIMEOUT);
      Backup backup =
          Backup.writeBackup(
              deployment.getClientBundle(Provisioner.ADMINISTRATOR),
              Set.of(0),
              directory.resolve("backup"),
              line -> {});

      assertThat(backup.index().snapshots().get(0).summary().application())
          .isEqualTo(StateSummary.identifyExtension(Digest.compute(content.toBytes())));
    }
  }

  private static GridClient connectClient(
      ClientRuntime runtime, Deployment deployment, ClientId client, int group) throws IOException {
    return new GridClient(runtime.connect(deployment.getClientBundle(client), group), OPTIONS);
  }

  static Path writeJar(Path directory, String substations) throws IOException {
    return ExtensionJars.writeJar(
        directory.resolve("faulty.jar"),
        FaultyExtension.class,
        "name=faulty\nsubstations=" + substations + "\nwatch=*\nvalidate=*");
  }
}
