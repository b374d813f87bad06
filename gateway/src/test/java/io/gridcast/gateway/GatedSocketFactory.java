package io.gridcast.gateway;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ServerSocketFactory;

/**
 * j60870 starts to read a connection before it announces it, and drops what arrives until a
 * listener is set. This factory's sockets yield no byte before {@link #openGate}.
 */
final class GatedSocketFactory extends ServerSocketFactory {
  private final Queue<CompletableFuture<Void>> gates = new ConcurrentLinkedQueue<>();

  /** Lets the oldest gated connection be read. */
  void openGate() {
    gates.remove().complete(null);
  }

  @Override
  public ServerSocket createServerSocket(int port) throws IOException {
    return createServerSocket(port, 0);
  }

  @Override
  public ServerSocket createServerSocket(int port, int backlog) throws IOException {
    return createServerSocket(port, backlog, InetAddress.getLoopbackAddress());
  }

  @Override
  public ServerSocket createServerSocket(int port, int backlog, InetAddress address)
      throws IOException {
    return new ServerSocket(port, backlog, address) {
      @Override
      public Socket accept() throws IOException {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        Socket socket =
            new Socket() {
              @Override
              public InputStream getInputStream() throws IOException {
                return new GatedInputStream(super.getInputStream(), gate);
              }
            };
        implAccept(socket);
        gates.add(gate);
        return socket;
      }
    };
  }

  private static final class GatedInputStream extends FilterInputStream {
    private final CompletableFuture<Void> gate;

    GatedInputStream(InputStream input, CompletableFuture<Void> gate) {
      super(input);
      this.gate = gate;
    }

    @Override
    public int read() throws IOException {
      gate.join();
      return super.read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      gate.join();
      return super.read(target, offset, length);
    }
  }
}
