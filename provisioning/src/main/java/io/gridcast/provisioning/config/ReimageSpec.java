package io.gridcast.provisioning.config;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.util.List;

/**
 * The schedule on which a separate wormhole's launcher reinstalls its host. Each period has one
 * window for each host of a cell.
 *
 * @param fenceCommand cuts the host's power and starts a clean installation; empty for none
 * @param periodSeconds 0 leaves reinstallations to the operator
 */
public record ReimageSpec(List<String> fenceCommand, int periodSeconds) {
  public static final ReimageSpec DEFAULT = new ReimageSpec(List.of(), 24 * 3600);
  public static final int MIN_PERIOD_SECONDS = 140;
  public static final int MAX_PERIOD_SECONDS = 365 * 24 * 3600;

  public ReimageSpec {
    fenceCommand = List.copyOf(fenceCommand);
  }

  public boolean isScheduled() {
    return !fenceCommand.isEmpty() && periodSeconds > 0;
  }

  public Duration getPeriod() {
    return Duration.ofSeconds(periodSeconds);
  }

  /** A host is fenced in the first half of its window, and has the second to return. */
  public Duration getHalfWindow() {
    return getPeriod().dividedBy(2L * Thresholds.SLOT_COUNT);
  }

  /** Returns the longest time between two fences of one host. */
  public Duration getMaxInterval() {
    return getPeriod().plus(getHalfWindow());
  }

  /** Returns the longest that root on a host counts as hostile, or zero without a schedule. */
  public Duration getExposureBound(Duration hostTimeout) {
    return isScheduled()
        ? getMaxInterval().plus(hostTimeout).plusNanos(Budgets.LEASE_NANOS)
        : Duration.ZERO;
  }
}
