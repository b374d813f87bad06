package io.gridcast.replica.process;

import io.gridcast.wormhole.api.IncarnationKey;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import jdk.nio.Channels;

/** Three views of the connected socket to the wormhole, and the key that was received on it. */
record WormholeConnection(
    SelectableChannel selectable,
    ReadableByteChannel reader,
    WritableByteChannel writer,
    IncarnationKey key) {
  /** Set by the sandbox, which connects for the replica and then denies it Unix sockets. */
  private static final String INHERITED_VARIABLE = "GRIDCAST_SOCKET_ON_STDIN";

  /** The descriptor stays open until the process exits. */
  private static final class NoOpCloser implements Channels.SelectableChannelCloser {
    @Override
    public void implCloseChannel(SelectableChannel channel) {}

    @Override
    public void implReleaseChannel(SelectableChannel channel) {}
  }

  static WormholeConnection openConnection(Path path) throws IOException {
    try {
      if (System.getenv(INHERITED_VARIABLE) != null) {
        return openStandardInput();
      }
      SocketChannel socket = SocketChannel.open(UnixDomainSocketAddress.of(path));
      return new WormholeConnection(socket, socket, socket, IncarnationKey.receiveKey(socket));
    } catch (IOException e) {
      throw new IOException("cannot connect to wormhole socket=" + path + ": " + e, e);
    }
  }

  /** {@link System#inheritedChannel} would redirect the replica's output to /dev/null. */
  private static WormholeConnection openStandardInput() throws IOException {
    System.setIn(InputStream.nullInputStream()); // An application must not consume notices.
    ReadableByteChannel reader = new FileInputStream(FileDescriptor.in).getChannel();
    return new WormholeConnection(
        Channels.readWriteSelectableChannel(FileDescriptor.in, new NoOpCloser()),
        reader,
        new FileOutputStream(FileDescriptor.in).getChannel(),
        IncarnationKey.receiveKey(reader));
  }
}
