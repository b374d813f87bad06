package io.gridcast.gateway.iec104;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkLayerTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long PAST_DEADLINE_NANOS = -1;
  private static final Asdu INTERROGATION = Asdu.createInterrogation(1);

  private final List<String> sentFrames = new ArrayList<>();
  private final LinkLayer link = new LinkLayer(LinkParameters.DEFAULT, this::recordFrame);

  @BeforeEach
  void startDataTransfer() throws IOException {
    link.startDataTransfer(0, Long.MAX_VALUE);
    assertThat(link.canSendAsdu()).isFalse();
    receiveFrame("68040b000000", 0);
    assertThat(sentFrames).containsExactly("680407000000");
    sentFrames.clear();
  }

  @Test
  void stopsAtSendWindowUntilAcknowledged() throws IOException {
    while (link.canSendAsdu()) {
      link.sendAsdu(INTERROGATION, 0);
    }
    assertThat(sentFrames).hasSize(12).startsWith("680e0000000064010600010000000014");
    receiveFrame("680401000400", 0);
    assertThat(List.of(link.isAcknowledged(1), link.isAcknowledged(2), link.canSendAsdu()))
        .containsExactly(true, false, true);
  }

  @Test
  void acknowledgesOnlyReleasedFramesEvenAfterT2() throws IOException {
    for (int sequence = 0; sequence < 9; sequence++) {
      receiveInformation(sequence, 0);
    }
    link.sendAcknowledgement(10 * SECOND_NANOS);
    link.advanceTime(10 * SECOND_NANOS);
    assertThat(sentFrames).isEmpty();
    assertThat(link.isAcknowledgementOverdue(10 * SECOND_NANOS - 1)).isFalse();
    assertThat(link.isAcknowledgementOverdue(10 * SECOND_NANOS)).isTrue();

    link.releaseFrame();
    link.sendAcknowledgement(10 * SECOND_NANOS);
    link.sendAcknowledgement(10 * SECOND_NANOS);
    link.sendAsdu(INTERROGATION, 10 * SECOND_NANOS);
    assertThat(sentFrames).containsExactly("680401000200", "680e0000020064010600010000000014");
    assertThat(link.isAcknowledgementOverdue(10 * SECOND_NANOS)).isFalse();
  }

  @Test
  void commandPastItsDeadlineUsesNoSequenceNumber() throws IOException {
    assertThat(link.sendCommand(INTERROGATION, 0, PAST_DEADLINE_NANOS))
        .isEqualTo(LinkLayer.NOT_SENT);
    link.advanceTime(0);
    assertThat(sentFrames).isEmpty();
    assertThat(link.sendCommand(INTERROGATION, 0, SECOND_NANOS)).isZero();
  }

  @Test
  void onlyTestFrameAfterCommandProvesItsDelivery() throws IOException {
    link.sendTestFrame(0);
    long frameNumber = link.sendCommand(INTERROGATION, 0, SECOND_NANOS);
    receiveFrame("680483000000", 0);
    assertThat(link.isDelivered(frameNumber)).isFalse();

    link.advanceTime(0);
    assertThat(link.isTestPending()).isTrue();
    receiveFrame("680483000000", 0);
    assertThat(link.isDelivered(frameNumber)).isTrue();
    assertThat(link.isAcknowledged(frameNumber)).isFalse();
  }

  @Test
  void failsWhenInformationFrameIsUnacknowledgedForT1() throws IOException {
    link.sendAsdu(INTERROGATION, 0);
    link.advanceTime(15 * SECOND_NANOS - 1);
    assertThatThrownBy(() -> link.advanceTime(15 * SECOND_NANOS))
        .isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void testsIdleConnectionAfterT3AndFailsWithoutConfirmation() throws IOException {
    link.advanceTime(20 * SECOND_NANOS - 1);
    receiveFrame("680443000000", 0);
    link.advanceTime(20 * SECOND_NANOS);
    receiveFrame("680483000000", 21 * SECOND_NANOS);
    link.advanceTime(41 * SECOND_NANOS);
    assertThat(sentFrames).containsExactly("680483000000", "680443000000", "680443000000");
    assertThatThrownBy(() -> link.advanceTime(56 * SECOND_NANOS)).hasMessageContaining("t1=15000");
  }

  @Test
  void wrapsSequenceNumbers() throws IOException {
    for (int count = 0; count < 32_770; count++) {
      long frameNumber = link.sendAsdu(INTERROGATION, 0);
      receiveInformation(count % 32_768, (count + 1) % 32_768);
      link.releaseFrame();
      assertThat(link.isAcknowledged(frameNumber)).isTrue();
    }
    assertThat(sentFrames.get(32_767)).startsWith("680efefffeff");
    assertThat(sentFrames.get(32_769)).startsWith("680e02000200");
  }

  @Test
  void acceptsInformationFrameBeforeStartConfirmation() throws IOException {
    LinkLayer starting = new LinkLayer(LinkParameters.DEFAULT, this::recordFrame);
    starting.startDataTransfer(0, Long.MAX_VALUE);
    byte[] frame = HexFormat.of().parseHex("680e0000000046010400010000000000");
    assertThat(starting.receiveAsdu(ByteBuffer.wrap(frame), 0)).isNotNull();
    assertThat(starting.isStarted()).isFalse();
  }

  @Test
  void repeatedStartConfirmationConfirmsNoTestFrame() throws IOException {
    link.sendTestFrame(0);
    receiveFrame("68040b000000", 0);
    assertThat(link.isTestPending()).isTrue();
  }

  @Test
  void confirmsStartActivationOfOutstation() throws IOException {
    receiveFrame("680407000000", 0);
    assertThat(sentFrames).containsExactly("68040b000000");
  }

  @Test
  void refusesMalformedAndOutOfSequenceFrames() throws IOException {
    assertThat(receiveFrame("680e0000", 0)).isNull();
    for (String frame :
        List.of(
            "4745",
            "6803",
            "68fe",
            "680401000200",
            "680413000000",
            "68050100000000",
            "680e0200000064010600010000000014",
            "68050000000064")) {
      assertThatThrownBy(() -> receiveFrame(frame, 0))
          .as(frame)
          .isInstanceOf(ProtocolException.class);
    }
  }

  private boolean recordFrame(ByteBuffer frame, long deadlineNanos) {
    if (deadlineNanos == PAST_DEADLINE_NANOS) {
      return false;
    }
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    sentFrames.add(HexFormat.of().formatHex(bytes));
    return true;
  }

  private void receiveInformation(int sendSequence, int receiveSequence) throws IOException {
    String control =
        String.format(
            "%04x%04x",
            Short.reverseBytes((short) (sendSequence << 1)),
            Short.reverseBytes((short) (receiveSequence << 1)));
    assertThat(receiveFrame("680e" + control + "64010700010000000014", 0)).isNotNull();
  }

  private Asdu receiveFrame(String hex, long nowNanos) throws IOException {
    return link.receiveAsdu(ByteBuffer.wrap(HexFormat.of().parseHex(hex)), nowNanos);
  }
}
