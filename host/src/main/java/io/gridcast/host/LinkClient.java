package io.gridcast.host;

import io.gridcast.base.BootClock;
import io.gridcast.host.agent.LinkConnector;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.LauncherReport;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.tools.AdminDecoder;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** A host's requests to the {@link LinkServer} of its separate wormhole. */
final class LinkClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration OUTAGE_MARGIN = Duration.ofSeconds(2);

  /** It leaves half of the server's rate to the readers of the status. */
  private static final int MAX_REPORTS_PER_POLL = 8;

  private static final int MAX_REPORT_BYTES = 1 << 20;

  private final Queue<byte[]> unsentReports = new ArrayDeque<>();
  private final HostPlacement placement;
  private final AuditMirror auditMirror;
  private final InetSocketAddress address;
  private final Runnable onOutage;
  private final Consumer<String> log;

  /** After this time without a connection, the wormhole has ended the agent's too. */
  private final Duration outageTimeout;

  private long failingSinceNanos = Long.MAX_VALUE;
  private boolean isOutageReported;

  /**
   * {@code onOutage} must end the agent's connection. TCP would otherwise notice its end only at a
   * retransmission, up to 2 minutes after the link has returned.
   */
  LinkClient(HostPlacement placement, Runnable onOutage, Consumer<String> log) throws IOException {
    this.placement = placement;
    this.onOutage = onOutage;
    this.log = log;
    HostBundle bundle = placement.getBundle();
    auditMirror = new AuditMirror(bundle.getLogDirectory());
    address = bundle.host().resolveLauncherAddress();
    outageTimeout =
        bundle.inventory().getCoreSettings(bundle.host()).hostTimeout().plus(OUTAGE_MARGIN);
  }

  void startTasks(PeriodicTasks tasks) {
    tasks.repeatTask(POLL_INTERVAL, this::pollServer);
  }

  void pollServer() throws IOException {
    placement.exchangePlacement(
        sendRequest(
            LinkRequests.PLACEMENT_REQUEST,
            placement.encodePlacement(),
            LinkRequests.MAX_REQUEST_BYTES));
    auditMirror.applyAnswer(
        sendRequest(
            LinkRequests.AUDIT_REQUEST, auditMirror.createRequest(), AuditMirror.MAX_ANSWER_BYTES));
    sendCounters();
    byte[] report = sendRequest(LinkRequests.REPORT_REQUEST, new byte[0], MAX_REPORT_BYTES);
    AdminDecoder.readMessage(
            new DataInputStream(new ByteArrayInputStream(report)), LauncherReport.class)
        .publishReport(placement.getBundle());
  }

  /** `cold-start` runs beside the wormhole, and must know which shard has a moved group's rows. */
  private void sendCounters() throws IOException {
    if (unsentReports.isEmpty()) {
      HostCounters.readCounters(placement.getBundle())
          .countersByEndpoint()
          .forEach(
              (endpoint, counters) ->
                  unsentReports.add(CounterCollector.encodeReport(endpoint, counters)));
    }
    for (int count = 0; count < MAX_REPORTS_PER_POLL && !unsentReports.isEmpty(); count++) {
      sendRequest(LinkRequests.COUNTERS_REQUEST, unsentReports.remove(), 0);
    }
  }

  private byte[] sendRequest(int type, byte[] message, int maxAnswerBytes) throws IOException {
    try (SocketChannel connection = openConnection()) {
      AdminCodec.closeAfter(connection, LinkServer.TIMEOUT);
      Channels.newOutputStream(connection).write(LinkRequests.encodeRequest(type, message));
      return LinkRequests.readMessage(Channels.newInputStream(connection), maxAnswerBytes);
    }
  }

  private SocketChannel openConnection() throws IOException {
    try {
      SocketChannel connection = LinkConnector.connectTo(address);
      failingSinceNanos = Long.MAX_VALUE;
      isOutageReported = false;
      return connection;
    } catch (IOException e) {
      failingSinceNanos = Math.min(failingSinceNanos, BootClock.getNanos());
      if (!isOutageReported
          && BootClock.getNanos() - failingSinceNanos >= outageTimeout.toNanos()) {
        isOutageReported = true;
        log.accept(
            "warning: %s cannot reach its wormhole's machine at address=%s: %s"
                .formatted(placement.getBundle().host().name(), address, e.getMessage()));
        onOutage.run();
      }
      throw e;
    }
  }
}
