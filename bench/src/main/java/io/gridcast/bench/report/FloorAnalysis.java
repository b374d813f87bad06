package io.gridcast.bench.report;

import io.gridcast.bench.result.FloorSummary;
import io.gridcast.bench.result.GeneratorSummary;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.LatencyHistogram.Percentiles;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.workload.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Merges what the floor probes of all machines measured. */
final class FloorAnalysis {
  private final List<FloorSummary> clients;
  private final List<HostRecord.Floor> hosts;

  FloorAnalysis(RunResults results) {
    clients = results.generators().stream().map(GeneratorSummary::floor).toList();
    hosts = results.listRecords(HostRecord.Floor.class);
  }

  /** Sets {@code latency}, the product's, beside the floor. */
  Report.Floor describeFloor(Percentiles latency) {
    Report.FloorPath longPath =
        describePath(FloorSummary::longPath, FloorSummary::longPathLateCount);
    return new Report.Floor(
        describePath(FloorSummary::shortPath, FloorSummary::shortPathLateCount),
        longPath,
        computeRatio(latency.p50(), longPath.p50()),
        computeRatio(latency.p99(), longPath.p99()));
  }

  Report.Conditions describeConditions() {
    Percentiles roundTrip = mergePercentiles(clients, FloorSummary::roundTrip);
    long echoCount = clients.stream().mapToLong(FloorSummary::echoCount).sum();
    // An echo crosses the link twice.
    double lossFraction =
        echoCount == 0 ? 0 : 1 - Math.sqrt(Math.min(1, (double) roundTrip.count() / echoCount));
    return new Report.Conditions(
        mergePercentiles(hosts, HostRecord.Floor::withinSite),
        mergePercentiles(hosts, HostRecord.Floor::betweenSites),
        roundTrip,
        100 * lossFraction,
        mergePercentiles(hosts, HostRecord.Floor::sync));
  }

  /** On several machines the conditions are set from outside, so they may be missing. */
  List<String> listWarnings(Network network) {
    Report.Conditions measured = describeConditions();
    List<String> warnings = new ArrayList<>();
    if (measured.siteRoundTripMs().p50() < 0.9 * network.siteRoundTripMillis()) {
      warnings.add(
          "the sites' round trip was "
              + measured.siteRoundTripMs().p50()
              + " ms, below site_round_trip_ms="
              + network.siteRoundTripMillis());
    }
    if (measured.clientRoundTripMs().p50() < 0.9 * network.clientRoundTripMillis()) {
      warnings.add(
          "the clients' round trip was "
              + measured.clientRoundTripMs().p50()
              + " ms, below client_round_trip_ms="
              + network.clientRoundTripMillis());
    }
    double expectedLossCount =
        measured.clientRoundTripMs().count() * 2 * network.clientLossPercent() / 100;
    if (measured.clientLossPercent() == 0 && expectedLossCount > 10) {
      warnings.add(
          "no packet was lost, although client_loss_percent=" + network.clientLossPercent());
    }
    return warnings;
  }

  private static double computeRatio(double millis, double floorMillis) {
    return Math.round(100 * millis / Math.max(0.001, floorMillis)) / 100.0;
  }

  private Report.FloorPath describePath(
      Function<FloorSummary, LatencyHistogram> path, ToLongFunction<FloorSummary> lateCount) {
    Percentiles latency = mergePercentiles(clients, path);
    return new Report.FloorPath(
        latency.count(),
        latency.p50(),
        latency.p99(),
        latency.max(),
        clients.stream().mapToLong(lateCount).sum());
  }

  private static <T> Percentiles mergePercentiles(
      List<T> parts, Function<T, LatencyHistogram> histogram) {
    return LatencyHistogram.merge(parts.stream().map(histogram).toList()).computePercentiles();
  }
}
