package io.gridcast.gateway.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SocketOutstationPortTest {
  private ServerSocket listener;
  private Selector selector;
  private SocketOutstationPort port;

  /** Bound to the listener's port at another address, and not listening. */
  private Socket refusingSocket;

  @BeforeEach
  void openSockets() throws IOException {
    listener = new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    refusingSocket = new Socket();
    refusingSocket.bind(
        new InetSocketAddress(
            InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), listener.getLocalPort()));
    selector = Selector.open();
  }

  @AfterEach
  void closeSockets() throws IOException {
    port.closeConnection();
    selector.close();
    refusingSocket.close();
    listener.close();
  }

  @Test
  void triesEachAddressOfHost() throws IOException {
    connectPort(
        host -> new InetAddress[] {refusingSocket.getLocalAddress(), listener.getInetAddress()});
    try (Socket peer = listener.accept()) {
      port.shutDownOutput();
      assertThat(peer.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void triesAddressLastWhoseConnectionNeverWorked() throws IOException {
    InetAddress otherAddress = InetAddress.getByAddress(new byte[] {127, 0, 0, 3});
    try (ServerSocket otherListener = new ServerSocket(listener.getLocalPort(), 1, otherAddress)) {
      connectPort(host -> new InetAddress[] {listener.getInetAddress(), otherAddress});
      for (ServerSocket expectedListener : List.of(listener, otherListener, listener)) {
        expectedListener.setSoTimeout(10_000);
        try (Socket peer = expectedListener.accept()) {
          port.shutDownOutput();
          assertThat(peer.getInputStream().read()).isEqualTo(-1);
        }
        port.recordAddressFailure();
        port.closeConnection();
        openConnection();
      }
    }
  }

  @Test
  void reportsRefusalOfLastAddress() {
    assertThatThrownBy(
            () -> connectPort(host -> new InetAddress[] {refusingSocket.getLocalAddress()}))
        .isInstanceOf(ConnectException.class);
  }

  @Test
  void reportsUnknownHost() {
    assertThatThrownBy(
            () ->
                connectPort(
                    host -> {
                      throw new UnknownHostException(host);
                    }))
        .hasMessage("unknown host");
  }

  @Test
  void writesOnlyBeforeDeadlineAndResetsAtClose() throws IOException {
    connectPort(host -> new InetAddress[] {listener.getInetAddress()});
    try (Socket peer = listener.accept()) {
      assertThat(port.writeFrame(ByteBuffer.wrap(new byte[] {1}), BootClock.getNanos())).isFalse();
      assertThat(port.writeFrame(ByteBuffer.wrap(new byte[] {2}), Long.MAX_VALUE)).isTrue();
      assertThat(peer.getInputStream().read()).isEqualTo(2);

      port.waitForInput(1);
      port.closeConnection();
      assertThatThrownBy(() -> peer.getInputStream().read()).isInstanceOf(SocketException.class);
    }
  }

  private void connectPort(SocketOutstationPort.Resolver resolver) throws IOException {
    InetSocketAddress address =
        InetSocketAddress.createUnresolved("outstation", listener.getLocalPort());
    port = new SocketOutstationPort(address, resolver, selector, line -> {});
    openConnection();
  }

  private void openConnection() throws IOException {
    port.openConnection();
    while (!port.finishConnection()) {
      port.waitForInput(10);
    }
  }
}
