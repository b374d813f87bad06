package io.gridcast.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.message.IecType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MasterConnectionTest extends ServerFixture {
  private static final String STOPDT_ACT = "680413000000";
  private static final String TESTFR_ACT = "680443000000";

  private SimulatedMaster other;

  @BeforeEach
  void startServer() throws IOException {
    fleet.importList(4, List.of(createPoint(1, IecType.M_SP_NA_1)));
    startServer(List.of(createPoint(1, IecType.M_ME_NC_1)));
    other = new SimulatedMaster(server);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "6904",
        "68fe",
        "68050100000000",
        "680401000200",
        "680433000000",
        "6806000000006401",
        "680e0200000064010600030000000014",
        "680f000000006401060003000000001400",
        "680e000000002d020600030001000001",
        STOPDT_ACT + "680e0000000064010600030000000014"
      })
  void aMalformedFrameEndsOnlyItsConnection(String frames) throws IOException {
    other.sendBytes(frames);
    publishValue(1, 5);

    assertThat(other.connection.isClosed()).isTrue();
    assertThat(takeLines()).containsExactly("3 type=13 cause=3 1=5.0");
  }

  @Test
  void confirmsAStopOnceItsFramesAreAcknowledged() throws IOException {
    publishValue(1, 5);
    takeLines();
    assertThat(other.takeBytes()).startsWith("6812");
    other.sendBytes(STOPDT_ACT);
    publishValue(1, 6);
    takeLines();
    assertThat(other.takeBytes()).isEmpty();
    other.sendBytes("680401000200");
    assertThat(other.takeBytes()).isEqualTo("680423000000");

    advanceTime(20_000);
    assertThat(other.takeBytes()).isEqualTo(TESTFR_ACT);
    other.sendBytes("680483000000");
    advanceTime(16_000);
    assertThat(other.connection.isStarted()).isFalse();
    assertThat(other.connection.isClosed()).isFalse();
    advanceTime(20_000);
    assertThat(other.connection.isClosed()).isTrue();
  }

  @Test
  void aBacklogFillsItsFramesAndDelaysNoOtherStation() throws IOException {
    appendChanges(3000);
    fleet.appendEvent(ClientId.ofSubstation(4), createUpdate(1, 1));
    fleet.advanceTime(1);

    List<String> lines = other.takeLines();
    assertThat(lines.indexOf("4 type=1 cause=3 1=1.0")).isEqualTo(30);
    assertThat(other.frameCount).isEqualTo(101);
  }

  @Test
  void aFullQueueEndsOnlyItsConnection() throws IOException {
    master.values.clear();
    int changeCount = 0;
    for (; !other.connection.isClosed(); changeCount += 1000) {
      assertThat(changeCount).isLessThan(500_000);
      appendChanges(1000);
      fleet.advanceTime(1);
      master.takeLines();
      other.connection.fillOutput();
    }

    assertThat(master.values).hasSize(changeCount);
    assertThat(server.log).last().asString().contains("too slow: queuedBytes=");
  }

  @Test
  void aValueThatHasWaitedForT1EndsItsConnection() throws IOException {
    appendChanges(10_000);
    for (int second = 0; second < 16; second++) {
      assertThat(other.connection.isClosed()).isFalse();
      advanceTime(1000);
      other.receiveWindow();
    }

    assertThat(server.log).last().asString().contains("a value has waited for t1");
    assertThat(master.connection.isClosed()).isFalse();
  }

  @Test
  void aMasterThatReadsNoAnswerIsDisconnected() {
    other.sendBytes(TESTFR_ACT.repeat(6000));

    assertThat(other.connection.isClosed()).isTrue();
  }

  @Test
  void answersAReadAndATestCommand() throws IOException {
    master.sendRequest(new Asdu(107, 1, 6, STATION, new byte[12]));
    master.sendRequest(new Asdu(102, 1, 5, STATION, new byte[] {1, 0, 0}));

    assertThat(takeLines())
        .containsExactly("3 type=107 cause=7", "3 type=13 cause=5 1=0.0 invalid not_topical");
  }

  @Test
  void acceptsALimitedNumberOfConnections() {
    for (int count = 2; count < ServerCore.MAX_CONNECTION_COUNT; count++) {
      assertThat(server.core.acceptConnection("further")).isNotNull();
    }
    assertThat(server.core.acceptConnection("further")).isNull();
    other.connection.close("test");
    assertThat(server.core.acceptConnection("further")).isNotNull();
  }

  private void appendChanges(int count) {
    for (int value = 0; value < count; value++) {
      fleet.appendEvent(SUBSTATION, createUpdate(1, value));
    }
  }
}
