package io.gridcast.monitoring.dashboard;

import io.gridcast.monitoring.http.ReadOnlyServer.Resource;
import io.gridcast.monitoring.status.DeploymentStatus;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** The dashboard's resources: a static page, and the JSON document that its script polls. */
public final class Dashboard {
  private final Supplier<DeploymentStatus> statusSource;
  private final LateRequestTotals lateTotals = new LateRequestTotals();

  public Dashboard(Supplier<DeploymentStatus> statusSource) {
    this.statusSource = statusSource;
  }

  /** Call it regularly, so that a replica's counters are recorded while no browser is open. */
  public synchronized DeploymentStatus pollStatus() {
    DeploymentStatus status = statusSource.get();
    lateTotals.recordStatus(status);
    return status;
  }

  public Map<String, Resource> createResources() {
    return Map.of(
        "/", createAsset("index.html", "text/html"),
        "/dashboard.css", createAsset("dashboard.css", "text/css"),
        "/dashboard.js", createAsset("dashboard.js", "text/javascript"),
        "/overview.json",
            new Resource(
                "application/json",
                () ->
                    OverviewJson.toJson(pollStatus(), lateTotals, Instant.now())
                        .toString()
                        .getBytes(StandardCharsets.UTF_8)));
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
