package io.gridcast.monitoring.metrics;

import io.gridcast.monitoring.http.ReadOnlyServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** The metrics of the gateways of one process. */
public final class GatewayMetrics {
  /** The state of one substation's gateway. */
  public record Sample(
      int substation, boolean isOutstationConnected, boolean isGroupConnected, long failureCount) {}

  private GatewayMetrics() {}

  public static ReadOnlyServer.Resource createResource(Supplier<List<Sample>> source) {
    return new ReadOnlyServer.Resource(
        PrometheusTextFormatWriter.CONTENT_TYPE, () -> encodeSamples(source.get()));
  }

  private static byte[] encodeSamples(List<Sample> samples) throws IOException {
    MetricsBuilder metrics = new MetricsBuilder();
    for (Sample sample : samples) {
      Labels labels = Labels.of("substation", Integer.toString(sample.substation));
      metrics.addFlag(
          "gateway_outstation_connected",
          "Whether the gateway holds the lease and exchanges data with its outstation.",
          labels,
          sample.isOutstationConnected);
      metrics.addFlag(
          "gateway_group_connected",
          "Whether enough of the group's members are connected.",
          labels,
          sample.isGroupConnected);
      metrics.addCounter(
          "gateway_failures",
          "Failures after which the gateway was restarted.",
          labels,
          sample.failureCount);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, metrics.buildSnapshots());
    return output.toByteArray();
  }
}
