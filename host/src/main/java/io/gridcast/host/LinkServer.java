package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.base.MalformedDataException;
import io.gridcast.base.TokenBucket;
import io.gridcast.monitoring.status.LauncherReport;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * What a separate wormhole's launcher offers its untrusted host: the status, its own alarms, the
 * audit log, an exchange of signed placements, and the publication of the replicas' counters. It
 * serves one request at a time, and passes none to the wormhole.
 */
final class LinkServer implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final int REQUESTS_PER_SECOND = 100;
  private static final int BACKLOG = 128;

  /** However often the host asks, the wormhole exports its state only once in this time. */
  private static final Duration STATUS_LIFETIME = Duration.ofMillis(100);

  private final AdminClient wormhole;
  private final LinkRequests requests;
  private final ServerSocketChannel listener;

  /** Empty if the wormhole did not answer. */
  private byte[] statusAnswer = {};

  private long statusExpiryNanos = Long.MIN_VALUE;

  private LinkServer(HostPlacement placement, CounterCollector counters) throws IOException {
    HostBundle bundle = placement.getBundle();
    wormhole = bundle.createAdminClient(TIMEOUT.dividedBy(2));
    requests =
        new LinkRequests(
            placement::exchangePlacement,
            new AuditMirror(bundle.getLogDirectory()),
            counters::acceptReport,
            () -> LauncherReport.createCopy(bundle),
            this::getStatusAnswer);
    InetSocketAddress address = bundle.host().resolveLauncherAddress();
    listener = ServerSocketChannel.open();
    try {
      listener.bind(address, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot bind wormhole_address=" + address + ": " + e.getMessage(), e);
    }
  }

  static LinkServer start(HostPlacement placement, CounterCollector counters, Consumer<String> log)
      throws IOException {
    LinkServer server = new LinkServer(placement, counters);
    Host.startDaemonThread(() -> server.serveRequests(log));
    return server;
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
        byte[] answer = requests.answerRequest(Channels.newInputStream(connection));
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

  private byte[] getStatusAnswer() {
    if (BootClock.getNanos() >= statusExpiryNanos) {
      try {
        statusAnswer = LinkRequests.encodeMessages("", wormhole.exportState());
      } catch (IOException e) {
        statusAnswer = new byte[0];
      }
      statusExpiryNanos = BootClock.getNanos() + STATUS_LIFETIME.toNanos();
    }
    return statusAnswer;
  }
}
