package io.gridcast.protocol.transport;

import static io.gridcast.protocol.transport.RecordingListener.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.multiplex.LinkDemultiplexer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What one authorized key can make a replica hold and verify through a multiplexed link. */
class HostileClientLinksTest {
  /** A console may have 80 in each of 12 groups. */
  private static final int CHANNEL_COUNT = 960;

  private static final int FRAGMENT_FRAME_BYTES = 2 + 16 * 1024 - 64;
  private static final int FRAGMENT_FLAG = 0x40;
  private static final byte VALID_HELLO = 1;
  private static final byte FORGED_HELLO = 2;

  private final TestEndpoint server = new TestEndpoint(TransportLimits.DEFAULT);
  private final TestEndpoint hostileClient = new TestEndpoint(TransportLimits.DEFAULT);
  private final TestEndpoint correctClient = new TestEndpoint(TransportLimits.DEFAULT);
  private final RecordingListener hostileEvents = new RecordingListener(true);
  private final RecordingListener serverEvents =
      new RecordingListener(false) {
        @Override
        public void onFrame(Link link, byte[] frame, long nowNanos) {
          if (frame[0] == VALID_HELLO) {
            link.setMaxFrameBytes(Limits.MAX_REQUEST_BYTES);
          } else if (frame[0] == FORGED_HELLO) {
            link.close();
          }
          super.onFrame(link, frame, nowNanos);
        }
      };
  private final InetSocketAddress address;

  HostileClientLinksTest() throws IOException {
    address =
        server.listen(
            new LinkDemultiplexer(serverEvents, server.createNetwork(List.of()), () -> {}));
  }

  @AfterEach
  void closeEndpoints() {
    List.of(hostileClient, correctClient, server).forEach(TestEndpoint::close);
  }

  @Test
  void closesOnlyTheLinkWhoseUnfinishedFramesExceedTheInputLimit() throws Exception {
    Link correctLink = openAuthorizedLink(correctClient, new RecordingListener(true));
    correctClient.loop.execute(() -> correctLink.send(createFragment(0)));
    Link hostileLink = openAuthorizedLink(hostileClient, hostileEvents);

    // 250 MB in all, within every channel's window.
    hostileClient.loop.execute(
        () -> {
          for (int id = 1; id < CHANNEL_COUNT; id++) {
            hostileLink.send(createHello(id, VALID_HELLO));
            byte[] fragment = createFragment(id);
            for (int count = 0; count < 16; count++) {
              hostileLink.send(fragment);
            }
          }
        });

    assertThat(takeNext(hostileEvents.closedLinks)).isSameAs(hostileLink);
    assertThat(16L * FRAGMENT_FRAME_BYTES * serverEvents.frames.size())
        .isBetween(127L << 20, 146L << 20);
    serverEvents.frames.clear();
    correctClient.loop.execute(() -> correctLink.send(new byte[4]));
    assertThat(takeNext(serverEvents.frames)).hasSize(FRAGMENT_FRAME_BYTES);
  }

  @Test
  void closesTheLinkAfterFewForgedHellos() throws Exception {
    Link hostileLink = openAuthorizedLink(hostileClient, hostileEvents);

    hostileClient.loop.execute(
        () -> {
          for (int id = 1; id < CHANNEL_COUNT; id++) {
            hostileLink.send(createHello(id, FORGED_HELLO));
          }
          hostileLink.send(new byte[1]); // Malformed, so the link closes in any case.
        });

    takeNext(hostileEvents.closedLinks);
    // The burst is 20, and one more is allowed each second.
    assertThat(serverEvents.frames.size()).isLessThan(22 + (int) RecordingListener.TIMEOUT_SECONDS);
  }

  private Link openAuthorizedLink(TestEndpoint client, RecordingListener events)
      throws InterruptedException {
    Link link = client.connect(address, events);
    client.loop.execute(
        () -> link.send(new byte[] {0x7f, Limits.PROTOCOL_VERSION, 0, 0, VALID_HELLO}));
    takeNext(serverEvents.frames);
    return link;
  }

  private static byte[] createHello(int channelId, byte type) {
    return new byte[] {(byte) (channelId >> 8), (byte) channelId, type};
  }

  private static byte[] createFragment(int channelId) {
    return Arrays.copyOf(
        new byte[] {(byte) (FRAGMENT_FLAG | (channelId >> 8)), (byte) channelId},
        FRAGMENT_FRAME_BYTES);
  }
}
