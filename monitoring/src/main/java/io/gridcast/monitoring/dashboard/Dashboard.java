package io.gridcast.monitoring.dashboard;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.monitoring.http.ReadOnlyServer.Resource;
import io.gridcast.monitoring.source.StatusSource;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.IncidentLog;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.monitoring.status.Timeline;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The dashboard's resources: a static page, and the JSON document that its script polls. */
public final class Dashboard {
  private final StatusSource statusSource;
  private final LongSupplier wallClockMillis;
  private final IncidentLog incidents = new IncidentLog();
  private final LateRequestTotals lateTotals = new LateRequestTotals();
  private final TrafficSeries traffic = new TrafficSeries(lateTotals);
  private long firstPollMillis;

  public Dashboard(StatusSource statusSource) {
    this(statusSource, System::currentTimeMillis);
  }

  public Dashboard(StatusSource statusSource, LongSupplier wallClockMillis) {
    this.wallClockMillis = wallClockMillis;
    this.statusSource = statusSource;
  }

  /** Call it regularly, so that a replica's counters are recorded while no browser is open. */
  public synchronized DeploymentStatus pollStatus() {
    DeploymentStatus status = statusSource.get();
    long nowMillis = wallClockMillis.getAsLong();
    firstPollMillis = firstPollMillis == 0 ? nowMillis : firstPollMillis;
    lateTotals.recordStatus(status);
    incidents.recordStatus(status, nowMillis);
    traffic.recordStatus(status, statusSource, nowMillis);
    return status;
  }

  public Map<String, Resource> createResources() {
    return Map.of(
        "/", createAsset("index.html", "text/html"),
        "/dashboard.css", createAsset("dashboard.css", "text/css"),
        "/dashboard.js", createAsset("dashboard.js", "text/javascript"),
        "/elements.js", createAsset("elements.js", "text/javascript"),
        "/events.js", createAsset("events.js", "text/javascript"),
        "/plots.js", createAsset("plots.js", "text/javascript"),
        "/overview.json", new Resource("application/json", this::encodeOverview));
  }

  private synchronized byte[] encodeOverview() {
    DeploymentStatus status = pollStatus();
    List<HostHistory> histories = statusSource.listHistories(status);
    Timeline timeline =
        new Timeline(
            Stream.concat(
                histories.stream().flatMap(history -> history.incidents().stream()),
                incidents.listIncidents().stream()),
            wallClockMillis.getAsLong());
    ObjectNode root = OverviewJson.toJson(status, lateTotals, timeline);
    EventsJson.writeEvents(
        status,
        histories,
        selectPlacements(status),
        timeline,
        firstPollMillis,
        root.putArray("events"));
    traffic.writePoints(root.putArray("traffic"));
    return root.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** A host that was down, or has lost its disk, knows fewer of its cell's changes. */
  private Map<Integer, PlacementHistory> selectPlacements(DeploymentStatus status) {
    Comparator<PlacementHistory> order =
        Comparator.<PlacementHistory>comparingLong(PlacementHistory::getLastChangeId)
            .thenComparingInt(history -> history.changes().size());
    return status.hosts().stream()
        .sorted(Comparator.comparing(host -> host.status() == null))
        .collect(
            Collectors.toMap(
                HostReport::getCell,
                statusSource::getPlacementHistory,
                BinaryOperator.maxBy(order)));
  }

  private static Resource createAsset(String name, String mediaType) {
    return new Resource(
        mediaType + "; charset=utf-8",
        () -> {
          try (InputStream input =
              Objects.requireNonNull(Dashboard.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
          }
        });
  }
}
