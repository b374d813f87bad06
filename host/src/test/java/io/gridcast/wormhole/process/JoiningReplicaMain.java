package io.gridcast.wormhole.process;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A replica process that joins and reports progress, and reports in counters what it found. */
final class JoiningReplicaMain {
  static final int MARKER_IN_DIRECTORY = 0;
  static final int MARKER_IN_PREVIOUS_DIRECTORY = 1;
  static final int SECOND_CONNECTION_REFUSED = 2;
  static final int CERTIFICATE_RECEIVED = 3;

  /** With this file in its directory, the replica sends calls as fast as it can. */
  static final String FLOOD_FILE = "flood";

  /** With this file in its directory, the replica announces the key in it instead of its own. */
  static final String KEY_FILE = "announced-key";

  private JoiningReplicaMain() {}

  public static void main(String[] args) throws IOException {
    Map<String, String> options = new HashMap<>();
    for (int index = 0; index < args.length; index += 2) {
      options.put(args[index], args[index + 1]);
    }
    Path directory = Path.of(options.get("--directory"));
    UnixDomainSocketAddress address = UnixDomainSocketAddress.of(options.get("--socket"));
    try (SocketChannel socket = SocketChannel.open(address)) {
      sendCounter(socket, MARKER_IN_DIRECTORY, Files.exists(directory.resolve("marker")));
      sendCounter(
          socket,
          MARKER_IN_PREVIOUS_DIRECTORY,
          options.containsKey("--previous-directory")
              && Files.exists(Path.of(options.get("--previous-directory"), "marker")));
      VerificationKey key = IncarnationKey.receiveKey(socket).publicKey();
      Path keyFile = directory.resolve(KEY_FILE);
      if (Files.exists(keyFile)) {
        key = VerificationKey.parseHex(Files.readString(keyFile));
      }
      sendCall(socket, new WormholeCall.Hello(key, 0));
      while (Files.exists(directory.resolve(FLOOD_FILE))) {
        sendCounter(socket, CERTIFICATE_RECEIVED, false);
      }
      DataInputStream input = new DataInputStream(Channels.newInputStream(socket));
      while (true) {
        WormholeNotice notice =
            Decoder.decode(input.readNBytes(input.readInt()), WormholeNotice::readFrom);
        if (notice instanceof LogEntry entry) {
          sendCall(socket, new WormholeCall.Synced(entry.index()));
        } else if (notice instanceof WormholeNotice.Welcome) {
          sendCounter(socket, SECOND_CONNECTION_REFUSED, !canConnect(address));
          sendCall(socket, new WormholeCall.CertificateRequest(Digest.ZERO));
        } else {
          sendCounter(socket, CERTIFICATE_RECEIVED, true);
        }
      }
    }
  }

  private static boolean canConnect(UnixDomainSocketAddress address) {
    try (SocketChannel socket = SocketChannel.open(address)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  private static void sendCounter(SocketChannel socket, int counter, boolean value)
      throws IOException {
    sendCall(socket, new WormholeCall.CounterReport(counter, value ? 1 : 0));
  }

  private static void sendCall(SocketChannel socket, WormholeCall call) throws IOException {
    socket.write(ByteBuffer.wrap(call.encodeFrame()));
  }
}
