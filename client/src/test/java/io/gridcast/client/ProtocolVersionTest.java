package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.VersionMismatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProtocolVersionTest {
  private static final int VERSION = Limits.PROTOCOL_VERSION;

  private final CoreFixture fixture = new CoreFixture();

  @Test
  void timeoutNamesBothVersionsIfTheCellIsNewer() {
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.becomeSilent();
      replica.originFilter = frame -> new ReplicaFrame.VersionNotice(VERSION + 1);
    }

    assertThat(waitForTimeout())
        .hasMessageEndingWith(
            "the client has protocolVersion=%d and the cell has protocolVersion=%d; upgrade the client",
            VERSION, VERSION + 1);
  }

  @Test
  void timeoutNamesVersion4IfTheReplicasCloseTheLinkAfterTheHello() {
    for (ScriptedReplica replica : fixture.group.replicas) {
      replica.isRefusingHello = true;
    }

    assertThat(waitForTimeout())
        .hasMessageEndingWith(
            "protocolVersion=%d and the cell has protocolVersion=4; upgrade the cell", VERSION);
  }

  @Test
  void twoMembersCannotClaimAMismatch() {
    fixture.group.isSigning = false;
    fixture.getReplica(0).isRefusingHello = true;
    fixture.getReplica(1).isRefusingHello = true;

    assertThat(waitForTimeout()).hasMessageEndingWith("no replica supplied a lease");
  }

  @Test
  void answersAnotherVersionOnTheChannelOfItsHello() {
    VersionMismatch multiplexed = VersionMismatch.detectMismatch(new byte[] {0x7f, 4, 0, 9, 0, 4});

    assertThat(multiplexed.clientVersion()).isEqualTo(4);
    assertThat(multiplexed.answer()).containsExactly(0, 9, 127, VERSION);
    assertThat(VersionMismatch.detectMismatch(new byte[] {0, 4, 1, 1}).answer())
        .containsExactly(127, VERSION);
    assertThat(VersionMismatch.detectMismatch(new byte[] {0, VERSION, 1, 1})).isNull();
  }

  private GridcastException waitForTimeout() {
    CoreFixture.Call call = fixture.submit(SendOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)));
    fixture.runFor(3 * SECOND);
    return call.failure;
  }
}
