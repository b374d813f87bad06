package io.gridcast.bench.workload;

import java.util.List;

/**
 * The messages of a workload.
 *
 * @param recordFraction the share of telemetry that overwrites or reads a preloaded record instead
 * @param overwritesState whether telemetry other than alarms is replaced by writes to uniformly
 *     chosen preloaded records, in the groups that have some
 */
public record Traffic(
    double ratePerSecond,
    double commandFraction,
    double alarmFraction,
    double recordFraction,
    double groupSkew,
    double pointSkew,
    int pointsPerSubstation,
    boolean hasPointLists,
    List<Payload> payloads,
    List<Burst> bursts,
    List<Avalanche> avalanches,
    boolean overwritesState) {
  /** A message size and its relative frequency. */
  public record Payload(int byteCount, double weight) {}

  /** Multiplies the rate of {@code groups} for a time. */
  public record Burst(
      double startSeconds, double endSeconds, List<Integer> groups, double multiplier) {}

  /** Each substation of {@code groups} sends {@code alarmCount} alarms, on distinct points. */
  public record Avalanche(
      double startSeconds, double endSeconds, List<Integer> groups, int alarmCount) {}
}
