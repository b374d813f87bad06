package io.gridcast.bench.result;

/**
 * What the clients saw of one slow message. Times are microseconds after its commit's agreed
 * timestamp, so the first two are negative.
 *
 * @param completedMicros when its sender and every receiver had 3 matching copies
 */
public record SlowMessage(
    long logIndex,
    double atS,
    long scheduledMicros,
    long sentMicros,
    long answeredMicros,
    long completedMicros) {

  /** Returns the latency from which a message, or a commit at a replica, is traced. */
  public static long getThresholdMicros(double deadlineMillis) {
    return Math.round(deadlineMillis * 1000 / 4);
  }

  public long computeLatencyMicros() {
    return completedMicros - scheduledMicros;
  }
}
