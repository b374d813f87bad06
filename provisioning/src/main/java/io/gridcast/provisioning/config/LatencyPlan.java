package io.gridcast.provisioning.config;

/**
 * Predicts a command's median latency on hosts with spare CPU. journal/sites.md compares it with
 * measurements.
 */
public record LatencyPlan(
    double hostRoundTripMillis, double clientRoundTripMillis, double syncMillis) {
  public static final double DEADLINE_MILLIS = 200;

  /** The direct vote, the cell log's record and its acknowledgement. A local peer saves one. */
  private static final int HOST_HOP_COUNT = 3;

  /** The batch log's, and then the cell log's. */
  private static final int SYNC_COUNT = 2;

  private static final double PROCESSING_MILLIS = 4;

  /** Returns the time until a substation with a standing claim may act. */
  public double getCommandMillis() {
    return clientRoundTripMillis
        + HOST_HOP_COUNT * hostRoundTripMillis / 2
        + SYNC_COUNT * syncMillis
        + PROCESSING_MILLIS;
  }

  /** The same if the substation must first commit a claim of that command. */
  public double getClaimedCommandMillis() {
    return 2 * getCommandMillis();
  }
}
