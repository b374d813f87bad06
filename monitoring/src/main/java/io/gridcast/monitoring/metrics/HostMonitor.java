package io.gridcast.monitoring.metrics;

import io.gridcast.monitoring.http.ReadOnlyServer.Resource;
import io.gridcast.monitoring.source.HostAnswer;
import io.gridcast.monitoring.source.HostDetails;
import io.gridcast.monitoring.source.RemoteHosts;
import io.gridcast.monitoring.status.AuditReader;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HistoryRecorder;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.Supplier;

/**
 * One host's read-only endpoints: {@code /metrics} for Prometheus, and {@code /status} and {@code
 * /history} for the dashboard.
 */
public final class HostMonitor implements AutoCloseable {
  private final Supplier<DeploymentStatus> statusSource;
  private final HostBundle bundle;
  private final AuditReader auditReader;
  private final HistoryRecorder history;
  private final HostMetrics metrics = new HostMetrics();

  /** Read without the lock, so that a blocked file operation does not delay the status. */
  private volatile HostHistory historySnapshot = HostHistory.EMPTY;

  private volatile PlacementHistory placementsSnapshot;

  /** Creates the endpoints of {@code host}, whose status {@code statusSource} returns. */
  public HostMonitor(HostBundle host, Supplier<DeploymentStatus> statusSource) throws IOException {
    this.statusSource = statusSource;
    bundle = host;
    history = new HistoryRecorder(host);
    placementsSnapshot = PlacementHistory.readHistory(host);
    auditReader = new AuditReader(host.getLogDirectory());
    // Counters start at zero, or Prometheus would count old events again after each restart.
    auditReader.readNewEvents().forEach(history::recordEvent);
  }

  /** Call it regularly, so that incidents are recorded while no dashboard runs. */
  public synchronized void recordHistory(long nowMillis) throws IOException {
    history.recordStatus(statusSource.get(), nowMillis);
    readAuditEvents();
    historySnapshot = history.getHistory();
    placementsSnapshot = PlacementHistory.readHistory(bundle.withStoredPlacement());
    history.publishHistory();
  }

  public Map<String, Resource> getResources() {
    return Map.of(
        "/metrics",
        new Resource(PrometheusTextFormatWriter.CONTENT_TYPE, this::encodeMetrics),
        RemoteHosts.STATUS_PATH,
        new Resource("application/octet-stream", this::encodeStatus),
        RemoteHosts.HISTORY_PATH,
        new Resource("application/octet-stream", () -> encodeAnswer(historySnapshot)));
  }

  @Override
  public synchronized void close() throws IOException {
    auditReader.close();
  }

  private synchronized byte[] encodeMetrics() throws IOException {
    readAuditEvents();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, metrics.collectMetrics(statusSource.get()));
    return output.toByteArray();
  }

  private void readAuditEvents() throws IOException {
    for (AuditEvent event : auditReader.readNewEvents()) {
      metrics.countEvent(event);
      history.recordEvent(event);
    }
  }

  private byte[] encodeStatus() throws IOException {
    HostReport host = statusSource.get().hosts().get(0);
    WormholeStatus status = host.status();
    if (status == null) {
      throw new IOException("the wormhole does not answer");
    }
    return encodeAnswer(new HostAnswer(status, host.shards(), host.counters(), historySnapshot));
  }

  private byte[] encodeAnswer(Record answer) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    AdminCodec.writeMessage(new DataOutputStream(output), answer);
    AdminCodec.writeMessage(
        new DataOutputStream(output),
        new HostDetails(
            bundle.host().cell(),
            bundle.getSlot(),
            placementsSnapshot,
            bundle.inventory().isolation().waivers()));
    return output.toByteArray();
  }
}
