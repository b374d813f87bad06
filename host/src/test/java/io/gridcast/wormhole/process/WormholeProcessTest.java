package io.gridcast.wormhole.process;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.host.agent.Agent;
import io.gridcast.host.agent.AgentConfig;
import io.gridcast.host.agent.ProcessTree;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.link.AgentFrame;
import io.gridcast.wormhole.tools.AgentCodec;
import io.gridcast.wormhole.tools.AuditParser;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests use the hosts of one cell, whose replicas run under a wrapper shell. */
class WormholeProcessTest {
  private static final List<String> WORMHOLE_COMMAND =
      ProcessCell.getJavaCommand(WormholeMain.class);

  private static ProcessCell cell;

  @BeforeAll
  static void startCell(@TempDir Path root) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("/bin/sh", "-c", "echo started {shard}; \"$@\"; exit", "wrapper"));
    command.addAll(ProcessCell.getJavaCommand(JoiningReplicaMain.class));
    cell = new ProcessCell(root, List.of(5), command);
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      cell.startHost(host, WORMHOLE_COMMAND);
    }
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      waitForMember(host, 1);
    }
  }

  @AfterAll
  static void stopCell() {
    cell.close();
  }

  @Test
  void servesOneConnectionAndCapturesOutput() throws Exception {
    waitUntil(() -> getCounter(0, JoiningReplicaMain.CERTIFICATE_RECEIVED) == 1);
    assertThat(getCounter(0, JoiningReplicaMain.SECOND_CONNECTION_REFUSED)).isEqualTo(1);
    assertThat(cell.agentConfigs.get(0).getReplicaOutputFile(5)).content().contains("started 5");
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(cell.configs.get(0).sockets().getAdminSocket())))
        .isEqualTo("rw-------");
    assertThat(cell.processes[0].children()).isEmpty();
    assertThatThrownBy(() -> cell.getClient(0).orderRebuild(4, 0, false))
        .hasMessage("shard=4 is not in this cell");
  }

  @Test
  void restartsKilledReplicaOnItsDirectory() throws Exception {
    writeFile(1, "marker");
    waitUntil(() -> getReplicaProcess(1).info().command().orElseThrow().endsWith("java"));
    getReplicaProcess(1).destroyForcibly();
    waitForMember(1, 2);
    assertThat(getCounter(1, JoiningReplicaMain.MARKER_IN_DIRECTORY)).isEqualTo(1);
  }

  @Test
  void rebuildKillsTreeAndErasesOldDirectoryWithoutFollowingLinks(@TempDir Path outside)
      throws Exception {
    AgentConfig config = cell.agentConfigs.get(2);
    Path oldDirectory = writeFile(2, "marker").getParent();
    Path linkTarget = Files.writeString(outside.resolve("kept"), "kept");
    Files.createSymbolicLink(oldDirectory.resolve("link"), outside);
    ProcessHandle oldReplica = getReplicaProcess(2);
    waitUntil(() -> cell.getClient(0).orderRebuild(5, 2, true) == 0);
    waitForMember(2, 2);
    assertThat(oldReplica.info().command()).isEmpty();
    assertThat(getCounter(2, JoiningReplicaMain.MARKER_IN_DIRECTORY)).isZero();
    assertThat(getCounter(2, JoiningReplicaMain.MARKER_IN_PREVIOUS_DIRECTORY)).isEqualTo(1);
    waitUntil(
        () ->
            config
                        .replicasDirectory()
                        .toFile()
                        .list((parent, name) -> name.startsWith("shard-5"))
                        .length
                    == 1
                && isEmpty(config.replicasDirectory().resolve("trash")));
    assertThat(linkTarget).hasContent("kept");
    waitUntil(
        () ->
            readAudit(2).stream()
                .anyMatch(
                    event ->
                        event.type() == AuditEvent.Type.REBUILD_FINISHED
                            && event.kind() == RebuildKind.ORDERED));
  }

  @Test
  void refusesAlteredImageUntilItIsRepaired() throws Exception {
    Digest image = cell.configs.get(3).image().digest();
    Path code = cell.agentConfigs.get(3).getImageDirectory(image).resolve("code");
    Files.writeString(code, "altered");
    ImageStore store = new ImageStore(cell.agentConfigs.get(3).imagesDirectory());
    assertThatThrownBy(() -> store.readVerifiedImage(image)).hasMessageContaining("was altered");
    getReplicaProcess(3).destroyForcibly();
    waitUntil(
        () ->
            cell.getClient(3).getStatus().cell().alarms().stream()
                .anyMatch(alarm -> alarm.type() == CellStatus.AlarmType.IMAGE_REFUSED));
    assertThat(cell.getClient(3).getStatus().replicas().get(0).pid()).isZero();
    Files.writeString(code, "version 1");
    waitForMember(3, 3);
  }

  @Test
  void refusesPinOfImageThatOneHostLacksOrHasNotPrepared() throws Exception {
    Image image = Image.NONE;
    for (AgentConfig config : cell.agentConfigs.subList(0, 6)) {
      image = writeSecondImage(config);
      Path cache =
          Files.createDirectory(Path.of(config.getImageDirectory(image.digest()) + ".cache"));
      Files.createFile(cache.resolve("stamp"));
    }
    waitForRefusal(image, "host=6: cannot read image=");
    writeSecondImage(cell.agentConfigs.get(6));
    waitForRefusal(image, "host=6: the image has not started there");
  }

  @Test
  void appliesBackpressureToFloodingReplica() throws Exception {
    Path floodFile = writeFile(4, JoiningReplicaMain.FLOOD_FILE);
    getReplicaProcess(4).destroyForcibly();
    waitUntil(() -> cell.getClient(4).getStatus().replicas().get(0).backpressureCount() > 10);
    Files.delete(floodFile);
    waitForMember(4, 2);
  }

  @Test
  void restartedWormholeRejoinsWithoutRepeatingAuditLines() throws Exception {
    cell.killHost(5);
    cell.startHost(5, WORMHOLE_COMMAND);
    waitForMember(5, 2);
    waitUntil(
        () ->
            readAudit(5).stream()
                .anyMatch(
                    event ->
                        event.reason().equals("MEMBER")
                            && event.slot() == 5
                            && event.incarnation() > 1));
    assertThat(readAudit(5)).doesNotHaveDuplicates();
  }

  @Test
  void malformedFrameAndFloodEndOnlyTheLink() throws Exception {
    int host = 6;
    WormholeConfig config = cell.configs.get(host);
    long incarnation = getIncarnation(host);
    cell.agents[host].close();
    waitUntil(() -> getIncarnation(host) == 0);
    byte[] hello =
        AgentCodec.encodeFrame(new AgentFrame.Hello(AgentFrame.VERSION, config.cellId()));
    byte[] garbage = new byte[AgentFrame.FRAME_BYTES];
    Arrays.fill(garbage, (byte) -1);

    sendUntilClosed(config, hello, garbage, 1);
    sendUntilClosed(
        config, hello, AgentCodec.encodeFrame(new AgentFrame.Running(5, 0, 0)), 1_000_000);

    waitUntil(
        () -> Files.readString(cell.getOutputFile(host)).contains("exceeded framesPerSecond"));
    assertThat(cell.getOutputFile(host)).content().contains("malformed frame: frameType=255");
    waitUntil(() -> !cell.getClient(0).getStatus().cell().shards().get(0).view().isMember(host));
    assertThat(cell.getClient(host).getStatus().cell().log().voter()).isTrue();
    cell.agents[host] = Agent.start(cell.agentConfigs.get(host), () -> 0, System.err::println);
    waitForMember(host, incarnation + 1);
  }

  @Test
  void fenceKillsTheReplicaAndOutlastsARestart() throws Exception {
    int host = 0;
    long incarnation = getIncarnation(host);
    cell.getClient(host).setFence(true);
    waitUntil(() -> cell.agents[host].listProcesses().isEmpty());
    cell.killHost(host);
    cell.startHost(host, WORMHOLE_COMMAND);
    waitUntil(
        () ->
            "is fenced"
                .equals(
                    cell.getClient(host)
                        .getStatus()
                        .cell()
                        .diagnostics()
                        .unreachableHosts()
                        .get(host)));
    waitUntil(() -> !cell.getClient(1).getStatus().cell().shards().get(0).view().isMember(host));
    assertThat(cell.agents[host].listProcesses()).isEmpty();

    cell.getClient(host).setFence(false);
    waitForMember(host, incarnation + 1);
  }

  @Test
  void secondProcessExitsWithOneLine() throws Exception {
    List<String> command = new ArrayList<>(WORMHOLE_COMMAND);
    command.add(cell.getConfigFile(6).toString());
    Process second = new ProcessBuilder(command).start();
    assertThat(new String(second.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("cannot bind control_address")
        .doesNotContain("\tat ");
    assertThat(second.waitFor()).isEqualTo(2);
  }

  /**
   * Connects as the agent, sends {@code frame} up to {@code maxCount} times, and awaits the end.
   */
  private static void sendUntilClosed(
      WormholeConfig config, byte[] hello, byte[] frame, int maxCount) throws IOException {
    SocketChannel link =
        SocketChannel.open(UnixDomainSocketAddress.of(config.sockets().getAgentSocket()));
    try (link) {
      link.write(ByteBuffer.wrap(hello));
      for (int count = 0; count < maxCount; count++) {
        link.write(ByteBuffer.wrap(frame));
      }
      assertThat(link.read(ByteBuffer.allocate(1))).isNegative();
    } catch (IOException closedByTheWormhole) {
      // The test reads the reason from the wormhole's log.
    }
  }

  private static long getIncarnation(int host) throws IOException {
    return cell.getClient(host).getStatus().cell().shards().get(0).local().incarnation();
  }

  private static void waitForMember(int host, long minIncarnation) throws Exception {
    waitUntil(
        () -> {
          ShardStatus shard = cell.getClient(host).getStatus().cell().shards().get(0);
          return shard.view().isMember(host) && shard.local().incarnation() >= minIncarnation;
        });
  }

  private static long getCounter(int host, int counter) throws IOException {
    return cell.getClient(host).getStatus().cell().shards().get(0).local().counters().get(counter);
  }

  private static ProcessHandle getReplicaProcess(int host) throws IOException {
    long pid = cell.getClient(host).getStatus().replicas().get(0).pid();
    return cell.agents[host].listProcesses().stream()
        .flatMap(root -> ProcessTree.listTree(root).stream())
        .filter(process -> process.pid() == pid)
        .findFirst()
        .orElseThrow();
  }

  private static Path writeFile(int host, String name) throws IOException {
    return Files.writeString(cell.getReplicaDirectory(host).resolve(name), name);
  }

  private static List<AuditEvent> readAudit(int host) throws IOException {
    return Files.readAllLines(AuditLog.getFile(cell.configs.get(host).logDirectory())).stream()
        .map(AuditParser::parseLine)
        .toList();
  }

  private static boolean isEmpty(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.findAny().isEmpty();
    }
  }

  private static Image writeSecondImage(AgentConfig config) throws IOException {
    return ProcessCell.writeImage(config.imagesDirectory(), "version 2");
  }

  private static void waitForRefusal(Image image, String prefix) throws Exception {
    cell.getClient(0).pinImage(image, false);
    waitUntil(() -> cell.getClient(0).getStatus().cell().rollout().refusal().startsWith(prefix));
  }
}
