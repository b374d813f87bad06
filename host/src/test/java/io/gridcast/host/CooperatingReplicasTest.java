package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a real cell, host 0's replica of group 0 offers what it has to that of group 1. */
class CooperatingReplicasTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int OWNER = 0;
  private static final int ACCOMPLICE = 1;

  @TempDir static Path directory;
  private static LocalCell cell;

  @BeforeAll
  static void startCell() throws Exception {
    assumeTrue(Sandbox.findFailure().isEmpty(), "this machine lacks the sandbox");
    Inventory local = Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)));
    Inventory inventory =
        new Inventory(
            2, 0, 0, 2, 1, local.recovery().withInterval(0), local.isolation(), local.hosts());
    cell =
        LocalCell.start(
            Deployment.createDevelopment(directory.resolve("cell"), inventory, null),
            IsolationTest.OPTIONS,
            Isolation.createLocal());
  }

  @AfterAll
  static void stopCell() throws IOException {
    if (cell != null) {
      cell.close();
    }
  }

  @BeforeEach
  void waitUntilReady() throws Exception {
    cell.waitUntilReady(TIMEOUT);
  }

  @Test
  void accompliceReachesNoFileOrSocketThatTheOwnerMadePublic() throws Exception {
    Path ownerDirectory = getReplica(OWNER).dataDirectory();
    Path socket = IsolationTest.getReplicaSocket(getReplica(OWNER).pid());
    assertAllSucceed(
        OWNER,
        "run cd %s && touch offer /tmp/offer && chmod 777 . offer /tmp/offer %s"
            .formatted(ownerDirectory, socket));

    assertOnlyOwnerSucceeds(
        "read " + ownerDirectory.resolve("offer"),
        "read /tmp/offer",
        "list " + ownerDirectory,
        "create " + ownerDirectory.resolve("answer"),
        "run test -S " + socket);
  }

  @Test
  void accompliceSeesNoProcessOfTheOwner() throws Exception {
    assertAllSucceed(OWNER, "run setsid --fork sleep 298");

    assertOnlyOwnerSucceeds(
        "run for i in $(seq 20); do grep -qa 'sleep.29[8]' /proc/*/cmdline && exit; sleep .1; done; false");
  }

  @Test
  void accompliceSharesNoPortWithTheOwner() throws Exception {
    int port =
        getHost()
            .getBundle()
            .host()
            .listEndpointPorts(OWNER, getReplica(OWNER).committed().endpoint())
            .get(0);

    assertOnlyOwnerSucceeds("bind 127.0.0.1 " + port + " true true");
  }

  @Test
  void neitherOpensAChannelThatCanCarryADescriptor() throws Exception {
    String prefix = "run /usr/bin/python3 -c 'import socket; pair = socket.socketpair(); ";
    String control = prefix + "pair[0].send(b\"x\")'";
    String address = "\"\\0" + UUID.randomUUID() + "\"";
    for (int group : List.of(OWNER, ACCOMPLICE)) {
      assertThat(
              runProbes(
                  group,
                  control,
                  prefix + "socket.socket(socket.AF_UNIX).bind(" + address + ")'",
                  prefix + "socket.send_fds(pair[0], [b\"x\"], [1])'"))
          .containsExactly(control);
    }
  }

  @Test
  void rebuildEndsTheOwnersProcessesAndFollowsNoLinkToTheAccomplice() throws Exception {
    Path keptFile = getReplica(ACCOMPLICE).dataDirectory().resolve("kept");
    Path ownerDirectory = getReplica(OWNER).dataDirectory();
    assertAllSucceed(ACCOMPLICE, "run echo content >" + keptFile);
    assertAllSucceed(
        OWNER,
        "run cd %s && ln -s %s file && ln -s %s parent"
            .formatted(ownerDirectory, keptFile, keptFile.getParent()));
    Object userId = Files.getAttribute(keptFile, "unix:uid");
    ProcessHandle owner = ProcessHandle.of(getReplica(OWNER).pid()).orElseThrow();

    long rebuildCount = getHost().getAdminClient().orderRebuild(OWNER, 0, true);
    cell.waitForStatus(
        status ->
            status.isReady()
                && status.groups().get(OWNER).replicas().get(0).isRebuiltSince(rebuildCount),
        TIMEOUT);
    Path trash = getHost().getBundle().getReplicasDirectory().resolve("trash");
    assertThat(
            ChildProcesses.waitUntil(
                () -> Files.notExists(ownerDirectory) && trash.toFile().list().length == 0,
                TIMEOUT))
        .isTrue();

    assertThat(owner.info().command()).isEmpty();
    assertThat(keptFile).hasContent("content");
    assertThat(Files.getAttribute(keptFile, "unix:uid")).isEqualTo(userId);
  }

  private static void assertOnlyOwnerSucceeds(String... operations) throws IOException {
    assertAllSucceed(OWNER, operations);
    assertThat(runProbes(ACCOMPLICE, operations)).isEmpty();
  }

  private static void assertAllSucceed(int group, String... operations) throws IOException {
    assertThat(runProbes(group, operations)).containsExactly(operations);
  }

  private static List<String> runProbes(int group, String... operations) throws IOException {
    return IsolationTest.runProbes(getReplica(group).dataDirectory(), List.of(operations));
  }

  private static ReplicaReport getReplica(int group) throws IOException {
    return cell.getStatus().groups().get(group).replicas().get(0);
  }

  private static Host getHost() {
    return cell.getHosts().get(0);
  }
}
