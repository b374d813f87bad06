package io.gridcast.simulator;

import io.gridcast.base.Digest;
import io.gridcast.simulator.check.InvariantViolation;
import io.gridcast.simulator.runtime.Nanos;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure what ended the run early, or null if it passed
 * @param fingerprint covers every group's log and the number of steps; a replay reproduces it
 * @param coverage how often the run reached each fault kind and code path
 */
public record SimulationResult(
    long seed,
    @Nullable Throwable failure,
    long simulatedNanos,
    long stepCount,
    int acknowledgedCount,
    Digest fingerprint,
    Map<String, Long> coverage) {
  /** Describes the outcome, in one line if the seed passed. */
  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "seed=%d time=%s steps=%d messages=%d fingerprint=%.16s %s",
        seed,
        Nanos.formatSeconds(simulatedNanos),
        stepCount,
        acknowledgedCount,
        fingerprint,
        failure == null
            ? "passed"
            : "FAILED " + (failure instanceof InvariantViolation ? failure.getMessage() : failure));
  }
}
