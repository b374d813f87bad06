package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * What a separate wormhole's launcher offers its untrusted host: the status, the audit log and an
 * exchange of signed placements. It serves one request at a time, and passes none to the wormhole.
 */
final class LinkServer implements AutoCloseable {
  // The first byte of a request. That of an admin request, which starts with its length, is 0.
  static final int PLACEMENT_REQUEST = 1;
  static final int AUDIT_REQUEST = 2;

  static final Duration TIMEOUT = Duration.ofSeconds(2);
  static final int MAX_REQUEST_BYTES = Placement.MAX_ENCODED_BYTES;

  private static final int REQUESTS_PER_SECOND = 100;
  private static final int BACKLOG = 128;

  /** However often the host asks, the wormhole exports its state only once in this time. */
  private static final Duration STATUS_LIFETIME = Duration.ofMillis(100);

  private final HostPlacement placement;
  private final AdminClient wormhole;
  private final AuditMirror auditMirror;
  private final ServerSocketChannel listener;

  /** Empty if the wormhole did not answer. */
  private byte[] statusAnswer = {};

  private long statusExpiryNanos = Long.MIN_VALUE;

  private LinkServer(HostPlacement placement) throws IOException {
    this.placement = placement;
    HostBundle bundle = placement.getBundle();
    wormhole = bundle.createAdminClient(TIMEOUT.dividedBy(2));
    auditMirror = new AuditMirror(bundle.getLogDirectory());
    InetSocketAddress address = bundle.host().resolveLauncherAddress();
    listener = ServerSocketChannel.open();
    try {
      listener.bind(address, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot bind wormhole_address=" + address + ": " + e.getMessage(), e);
    }
  }

  static LinkServer start(HostPlacement placement, Consumer<String> log) throws IOException {
    LinkServer server = new LinkServer(placement);
    Host.startDaemonThread(() -> server.serveRequests(log));
    return server;
  }

  /** Reads a length and that many bytes. */
  static byte[] readMessage(InputStream input, int maxBytes) throws IOException {
    DataInputStream data = new DataInputStream(input);
    byte[] message = new byte[Decoder.checkRange("messageLength", data.readInt(), maxBytes)];
    data.readFully(message);
    return message;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveRequests(Consumer<String> log) {
    TokenBucket budget = new TokenBucket(REQUESTS_PER_SECOND, BACKLOG, BootClock.getNanos());
    boolean hasWarned = false;
    while (listener.isOpen()) {
      budget.take(1, BootClock.getNanos());
      LockSupport.parkNanos(budget.getWaitNanos(0, BootClock.getNanos()));
      try (SocketChannel connection = listener.accept()) {
        AdminCodec.closeAfter(connection, TIMEOUT);
        byte[] answer = answerRequest(Channels.newInputStream(connection));
        Channels.newOutputStream(connection).write(answer);
      } catch (IOException | MalformedDataException ignored) {
        // The host sees its connection close.
      } catch (RuntimeException e) {
        if (!hasWarned) {
          log.accept("warning: a request on the host link failed: " + e);
        }
        hasWarned = true;
      }
    }
  }

  private byte[] answerRequest(InputStream connection) throws IOException {
    BufferedInputStream input = new BufferedInputStream(connection);
    input.mark(1);
    int type = input.read();
    if (type == PLACEMENT_REQUEST) {
      placement.offerEncodedPlacement(readMessage(input, MAX_REQUEST_BYTES));
      return new Encoder(256).putBytes(placement.encodePlacement()).toBytes();
    }
    if (type == AUDIT_REQUEST) {
      byte[] lines = auditMirror.answerRequest(readMessage(input, MAX_REQUEST_BYTES));
      return new Encoder(256).putBytes(lines).toBytes();
    }
    input.reset();
    AdminRequest request = AdminCodec.readRequest(new DataInputStream(input));
    return request.operation() == AdminRequest.Operation.GET_STATUS
        ? getStatusAnswer()
        : encodeMessages(
            "a host can only read the status; run this command on its wormhole's machine");
  }

  private byte[] getStatusAnswer() {
    if (BootClock.getNanos() >= statusExpiryNanos) {
      try {
        statusAnswer = encodeMessages("", wormhole.exportState());
      } catch (IOException e) {
        statusAnswer = new byte[0];
      }
      statusExpiryNanos = BootClock.getNanos() + STATUS_LIFETIME.toNanos();
    }
    return statusAnswer;
  }

  private static byte[] encodeMessages(Object... values) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (Object value : values) {
      AdminCodec.writeMessage(new DataOutputStream(output), value);
    }
    return output.toByteArray();
  }
}
