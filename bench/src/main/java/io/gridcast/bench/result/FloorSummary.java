package io.gridcast.bench.result;

/**
 * What one generator's floor probe measured in the measured time.
 *
 * @param echoCount the datagrams that were sent to be returned; {@code roundTrip} has those that
 *     were
 */
public record FloorSummary(
    LatencyHistogram shortPath,
    long shortPathLateCount,
    LatencyHistogram longPath,
    long longPathLateCount,
    long echoCount,
    LatencyHistogram roundTrip) {}
