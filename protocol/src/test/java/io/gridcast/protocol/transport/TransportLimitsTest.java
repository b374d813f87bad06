package io.gridcast.protocol.transport;

import static io.gridcast.protocol.transport.RecordingListener.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransportLimitsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final Duration SHORT = Duration.ofMillis(50);
  private static final Duration NEVER = Duration.ofHours(1);
  private static final int MAX_UNAUTHENTICATED = 8;
  private static final TransportLimits NO_TIMEOUTS =
      new TransportLimits(NEVER, NEVER, NEVER, 1, MAX_UNAUTHENTICATED, 1000);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final RecordingListener serverEvents = new RecordingListener(true);
  private final RecordingListener clientEvents = new RecordingListener(true);

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void closesDialWhenThePeerNeverAnswersTheHandshake() throws Exception {
    ServerSocket silent = track(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    TestEndpoint client =
        track(new TestEndpoint(new TransportLimits(SHORT, NEVER, NEVER, 1, 1, 1)));
    Link link = client.connect((InetSocketAddress) silent.getLocalSocketAddress(), clientEvents);

    assertThat(takeNext(clientEvents.closedLinks)).isSameAs(link);
    assertThat(clientEvents.openedLinks).isEmpty();
  }

  @Test
  void closesAcceptedSocketThatSendsNothing() throws Exception {
    Socket socket =
        openSocket(startServer(new TransportLimits(SHORT, NEVER, NEVER, 1, 1, 1), serverEvents));

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesLinkThatIsNotAuthorizedInTime() throws Exception {
    RecordingListener unauthorized = new RecordingListener(false);
    openTlsSocket(
        startServer(
            new TransportLimits(NEVER, SHORT, SHORT, Integer.MAX_VALUE, 1, 1), unauthorized));

    assertThat(takeNext(unauthorized.closedLinks)).isSameAs(takeNext(unauthorized.openedLinks));
  }

  @Test
  void evictsTheOldestLinkThatAwaitsAuthorization() throws Exception {
    RecordingListener unauthorized = new RecordingListener(false);
    InetSocketAddress address = startServer(NO_TIMEOUTS, unauthorized);
    List<Link> links = new ArrayList<>();
    for (int index = 0; index <= MAX_UNAUTHENTICATED; index++) {
      openTlsSocket(address);
      links.add(takeNext(unauthorized.openedLinks));
    }

    assertThat(unauthorized.closedLinks).containsExactly(links.get(0));
  }

  /** At the stated rate, these handshakes would outlast the test's timeouts. */
  @Test
  void firstHandshakesOfAuthorizedKeysDoNotCountAgainstTheRate() throws Exception {
    InetSocketAddress address =
        startServer(new TransportLimits(NEVER, NEVER, NEVER, 1, 2, 1e-6), serverEvents);
    for (int index = 0; index < 10; index++) {
      track(new TestEndpoint(NO_TIMEOUTS)).connect(address, clientEvents);

      assertThat(takeNext(serverEvents.openedLinks)).isNotNull();
    }
  }

  @Test
  void closesSilentLinkAfterSendingHeartbeats() throws Exception {
    SSLSocket socket =
        openTlsSocket(startServer(new TransportLimits(NEVER, NEVER, SHORT, 3, 1, 1), serverEvents));

    takeNext(serverEvents.closedLinks);
    assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(4)).getInt())
        .isEqualTo(FrameWriter.HEARTBEAT_LENGTH);
  }

  @Test
  void followsEachWriteWithATailProbeWhileTheDialerAsksForIt() throws Exception {
    TestEndpoint server = track(new TestEndpoint(NO_TIMEOUTS));
    SSLSocket socket = openTlsSocket(server.listen(serverEvents));
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    Link link = takeNext(serverEvents.openedLinks);

    // Each frame pays for a probe, so these exceed no limit.
    for (int count = 0; count < 300; count++) {
      boolean isProbing = count % 100 != 1;
      int marker = isProbing ? FrameWriter.PROBING_HEARTBEAT_LENGTH : FrameWriter.HEARTBEAT_LENGTH;
      output.write(ByteBuffer.allocate(Integer.BYTES).putInt(marker).array());
      output.write(new byte[Integer.BYTES]);
      takeNext(serverEvents.frames);
      server.loop.execute(() -> link.send(new byte[0]));

      assertThat(input.readInt()).as("the length of frame %d", count).isZero();
      if (isProbing) {
        assertThat(input.readInt()).isEqualTo(FrameWriter.HEARTBEAT_LENGTH);
      }
    }
  }

  @Test
  void closesALinkWhoseAnnouncedFrameExceedsTheInputLimit() throws Exception {
    int frameBytes = (int) InputBacklog.CHECK_INTERVAL_BYTES;
    RecordingListener events =
        new RecordingListener(false) {
          @Override
          public void onOpen(Link link, long nowNanos) {
            link.setMaxFrameBytes(frameBytes + 1);
            super.onOpen(link, nowNanos);
          }
        };
    InetSocketAddress address = startServer(NO_TIMEOUTS, events);
    List<Link> links = new ArrayList<>();
    while (links.size() < InputBacklog.MAX_BYTES / frameBytes) {
      DataOutputStream output = new DataOutputStream(openTlsSocket(address).getOutputStream());
      output.writeInt(links.size() == 2 ? frameBytes + 1 : frameBytes);
      links.add(takeNext(events.openedLinks));
    }

    assertThat(takeNext(events.closedLinks)).isSameAs(links.get(2));
  }

  @Test
  void doesNotDeliverHeartbeats() throws Exception {
    DataOutputStream output =
        new DataOutputStream(
            openTlsSocket(startServer(NO_TIMEOUTS, serverEvents)).getOutputStream());
    output.writeInt(FrameWriter.HEARTBEAT_LENGTH);
    output.writeInt(1);
    output.write(7);

    assertThat(takeNext(serverEvents.frames)).containsExactly(7);
  }

  @Test
  void closesLinkThatFloodsKeyUpdates() throws Exception {
    SSLSocket socket = openTlsSocket(startServer(NO_TIMEOUTS, serverEvents));
    for (int index = 0; index < 9; index++) {
      socket.startHandshake(); // On an established TLS 1.3 session this sends a key update.
    }

    assertThat(takeNext(serverEvents.closedLinks)).isSameAs(takeNext(serverEvents.openedLinks));
  }

  @ParameterizedTest
  @CsvSource({"1,true,false", "3276,true,true", "12,false,true"})
  void closesLinkOnlyIfOneRecordHoldsManyKeyUpdates(
      int messageCount, boolean requestsUpdate, boolean isClosed) throws Exception {
    Socket socket = openSocket(startServer(NO_TIMEOUTS, serverEvents));
    SSLSocket tlsSocket = startTls(socket);
    Link link = takeNext(serverEvents.openedLinks);

    socket
        .getOutputStream()
        .write(RecordForger.createKeyUpdates(tlsSocket, messageCount, requestsUpdate));

    assertThat(serverEvents.closedLinks.poll(isClosed ? 10 : 1, TimeUnit.SECONDS))
        .isSameAs(isClosed ? link : null);
  }

  @Test
  void closesUnauthorizedLinkAtItsSecondKeyUpdate() throws Exception {
    RecordingListener unauthorized = new RecordingListener(false);
    SSLSocket socket = openTlsSocket(startServer(NO_TIMEOUTS, unauthorized));
    socket.startHandshake();
    socket.startHandshake();

    assertThat(takeNext(unauthorized.closedLinks)).isSameAs(takeNext(unauthorized.openedLinks));
  }

  @Test
  void closesLinkThatFloodsHeartbeats() throws Exception {
    byte[] heartbeats = new byte[4000];
    Arrays.fill(heartbeats, (byte) FrameWriter.HEARTBEAT_LENGTH);
    openTlsSocket(startServer(NO_TIMEOUTS, serverEvents)).getOutputStream().write(heartbeats);

    assertThat(takeNext(serverEvents.closedLinks)).isSameAs(takeNext(serverEvents.openedLinks));
  }

  @Test
  void closesLinkThatSendsAFrameInTinyRecords() throws Exception {
    DataOutputStream output =
        new DataOutputStream(
            openTlsSocket(startServer(NO_TIMEOUTS, serverEvents)).getOutputStream());
    output.writeInt(100_000);
    try {
      for (int index = 0; index < 1000; index++) {
        output.write(0);
      }
    } catch (IOException expected) {
      // The server has closed the link.
    }

    assertThat(takeNext(serverEvents.closedLinks)).isSameAs(takeNext(serverEvents.openedLinks));
  }

  /** A JDK without a nesting limit overflows its stack in a certificate of this size. */
  @Test
  void parsesNoHandshakeRecordAboveTheByteLimit() throws Exception {
    SSLEngine engine = new TlsContext(Identity.generate()).createEngine(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(
        Collections.nCopies(40, "x".repeat(200)).toArray(String[]::new));
    engine.setSSLParameters(parameters);
    ByteBuffer hello = ByteBuffer.allocate(ScratchBuffers.MAX_RECORD_BYTES);
    engine.wrap(ByteBuffer.allocate(0), hello);
    Socket socket = openSocket(startServer(NO_TIMEOUTS, serverEvents));

    socket.getOutputStream().write(hello.array(), 0, hello.position());

    assertThat(socket.getInputStream().read()).as("the start of a ServerHello").isEqualTo(-1);
  }

  @Test
  void answersKeyUpdateAndContinues() throws Exception {
    TestEndpoint server = track(new TestEndpoint(NO_TIMEOUTS));
    SSLSocket socket = openTlsSocket(server.listen(serverEvents));
    socket.startHandshake();
    socket.getOutputStream().write(new byte[] {0, 0, 0, 0});
    takeNext(serverEvents.frames);
    Link link = takeNext(serverEvents.openedLinks);
    server.loop.execute(() -> link.send(new byte[] {5}));

    assertThat(socket.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 5);
  }

  @Test
  void admitsNewcomerAfterIdleAndGarbageConnections() throws Exception {
    System.out.println("seed=" + SEED);
    Random random = new Random(SEED);
    InetSocketAddress address = startServer(NO_TIMEOUTS, serverEvents);
    Socket oldestIdle = openSocket(address);
    for (int index = 0; index < 20 * MAX_UNAUTHENTICATED; index++) {
      byte[] garbage = new byte[random.nextBoolean() ? 0 : random.nextInt(300)];
      random.nextBytes(garbage);
      openSocket(address).getOutputStream().write(garbage);
    }
    assertThat(oldestIdle.getInputStream().read()).isEqualTo(-1);
    TestEndpoint client = track(new TestEndpoint(NO_TIMEOUTS));
    Link link = client.connect(address, clientEvents);
    client.loop.execute(() -> link.send(new byte[] {1}));

    assertThat(takeNext(serverEvents.frames)).containsExactly(1);
    assertThat(serverEvents.openedLinks).hasSize(1);
  }

  @Test
  void resetsConnectionsFromARestrictedHostUntilTheRestrictionEnds() throws Exception {
    InetSocketAddress suspectAddress = new InetSocketAddress("127.0.0.2", 0);
    TestEndpoint server = track(new TestEndpoint(NO_TIMEOUTS));
    TlsNetwork serverNetwork = server.createNetwork(List.of(suspectAddress));
    InetSocketAddress address =
        serverNetwork.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), serverEvents);
    TestEndpoint suspect = track(new TestEndpoint(NO_TIMEOUTS));
    TlsNetwork suspectNetwork = suspect.createNetwork(List.of(address));
    suspectNetwork.listen(suspectAddress, new RecordingListener(true));
    server.loop.execute(() -> serverNetwork.restrictHosts(1));
    openTlsSocket(address); // Another source is still admitted.
    takeNext(serverEvents.openedLinks);

    for (int index = 0; index < MAX_UNAUTHENTICATED; index++) {
      suspect.loop.execute(() -> suspectNetwork.connect(0, clientEvents));
    }
    takeNext(clientEvents.closedLinks);

    server.loop.execute(() -> serverNetwork.restrictHosts(0));
    openTlsSocket(address);
    RecordingListener successorEvents = new RecordingListener(true);
    for (int index = 0; index < MAX_UNAUTHENTICATED; index++) {
      Link link = suspect.callOnLoop(() -> suspectNetwork.connect(0, successorEvents));
      assertThat(takeNext(successorEvents.openedLinks)).isSameAs(link);
    }
  }

  private InetSocketAddress startServer(TransportLimits limits, LinkListener listener)
      throws IOException {
    return track(new TestEndpoint(limits)).listen(listener);
  }

  private Socket openSocket(InetSocketAddress address) throws IOException {
    Socket socket = track(new Socket(address.getAddress(), address.getPort()));
    socket.setSoTimeout((int) TimeUnit.SECONDS.toMillis(RecordingListener.TIMEOUT_SECONDS));
    return socket;
  }

  private SSLSocket openTlsSocket(InetSocketAddress address) throws IOException {
    return startTls(openSocket(address));
  }

  @SuppressWarnings("ReachabilityFenceUsage") // The fence runs when the test closes its resources.
  private SSLSocket startTls(Socket plainSocket) throws IOException {
    SSLSocket socket = new TlsContext(Identity.generate()).wrapSocket(plainSocket, true);
    track(() -> Reference.reachabilityFence(socket)); // JDK 17 closes it in its finalizer.
    socket.startHandshake();
    return socket;
  }

  private <T extends AutoCloseable> T track(T resource) {
    resources.push(resource);
    return resource;
  }
}
