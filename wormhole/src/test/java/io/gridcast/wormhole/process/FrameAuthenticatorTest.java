package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.WormholePorts;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameAuthenticatorTest {
  private static final byte[] KEY = new Digest(1, 2, 3, 4).encode();
  private static final byte[] FRAME = {42};

  private final FrameAuthenticator sender = new FrameAuthenticator(0, List.of(KEY));
  private final FrameAuthenticator receiver = new FrameAuthenticator(1, List.of(KEY));

  @BeforeEach
  void connect() {
    exchangeChallenge(sender, receiver);
  }

  @Test
  void acceptsReorderedDatagramsOnceEach() {
    byte[] first = sender.sealFrame(1, FRAME);
    byte[] second = sender.sealFrame(1, FRAME);
    assertThat(receiver.openDatagram(second).frame()).isEqualTo(FRAME);
    assertThat(receiver.openDatagram(first).fresh()).isTrue();
    assertThat(receiver.openDatagram(first).fresh()).isFalse();
    assertThat(receiver.openDatagram(second).fresh()).isFalse();
  }

  @Test
  void rejectsEveryAlteredByteAndTruncation() {
    byte[] datagram = sender.sealFrame(1, FRAME);
    for (int index = 0; index < datagram.length; index++) {
      byte[] altered = datagram.clone();
      altered[index] ^= 1;
      assertThat(receiver.openDatagram(altered)).isNull();
      assertThat(receiver.openDatagram(Arrays.copyOf(datagram, index))).isNull();
    }
  }

  @Test
  void rejectsOtherKeyAndOtherReceiver() {
    assertThat(
            receiver.openDatagram(
                new FrameAuthenticator(0, List.of(Digest.ZERO.encode())).sealFrame(1, FRAME)))
        .isNull();
    assertThat(receiver.openDatagram(sender.sealFrame(2, FRAME))).isNull();
  }

  @Test
  void rejectsReplayAfterEitherSideRestarts() {
    byte[] recorded = sender.sealFrame(1, FRAME);
    FrameAuthenticator restartedReceiver = new FrameAuthenticator(1, List.of(KEY));
    assertThat(restartedReceiver.openDatagram(recorded).fresh()).isFalse();
    exchangeChallenge(sender, restartedReceiver);
    assertThat(restartedReceiver.openDatagram(recorded).fresh()).isFalse();

    exchangeChallenge(new FrameAuthenticator(0, List.of(KEY)), receiver);
    assertThat(receiver.openDatagram(recorded).fresh()).isFalse();
  }

  @Test
  void losesNoFrameInARotationAndThenRejectsTheOldKey() {
    byte[] newKey = Digest.ZERO.encode();
    byte[] oldDatagram = sender.sealFrame(1, FRAME);
    for (List<byte[]> keys : List.of(List.of(newKey, KEY), List.of(newKey))) {
      for (FrameAuthenticator rotating : List.of(sender, receiver)) {
        byte[] inFlight = sender.sealFrame(1, FRAME);
        rotating.setKeys(keys);
        assertThat(receiver.openDatagram(inFlight).frame()).isEqualTo(FRAME);
        assertThat(receiver.openDatagram(sender.sealFrame(1, FRAME)).fresh()).isTrue();
        assertThat(sender.openDatagram(receiver.sealFrame(0, FRAME)).fresh()).isTrue();
      }
    }
    assertThat(receiver.openDatagram(oldDatagram)).isNull();
  }

  @Test
  void reportsOnlyTheHostsThatHaveTheNewKey() {
    List<byte[]> keys = List.of(Digest.ZERO.encode(), KEY);
    receiver.setKeys(keys);
    receiver.openDatagram(sender.sealFrame(1, FRAME));
    assertThat(receiver.setKeys(keys)).isEqualTo(0b10);

    sender.setKeys(keys);
    receiver.openDatagram(sender.sealFrame(1, FRAME));
    assertThat(receiver.setKeys(keys)).isEqualTo(0b11);
  }

  private static void exchangeChallenge(FrameAuthenticator from, FrameAuthenticator to) {
    assertThat(to.openDatagram(from.sealFrame(1, FRAME)).fresh()).isFalse();
    assertThat(from.openDatagram(to.sealFrame(0, new byte[0])).fresh()).isTrue();
    assertThat(to.openDatagram(from.sealFrame(1, FRAME)).fresh()).isTrue();
  }

  @Test
  void longestDatagramFitsTheLeastMtuOfIpv6() {
    FrameAuthenticator sender = new FrameAuthenticator(0, Collections.nCopies(3, new byte[32]));
    int ipv6AndUdpHeaderBytes = 48;

    assertThat(sender.sealFrame(1, new byte[WormholePorts.MAX_FRAME_BYTES]).length)
        .isLessThanOrEqualTo(1280 - ipv6AndUdpHeaderBytes);
  }
}
