package io.gridcast.simulator.cluster;

import io.gridcast.protocol.Event;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Checks that the agreed time keeps pace with the true time in each epoch, whatever the wall clocks
 * do, and that no minority of the wall clocks sets the time of an epoch.
 */
final class AgreedTimeChecker {
  private static final long MAX_ERROR_MICROS = 3_000_000;

  private final Environment environment;
  private final ToLongFunction<LogEntry> agreedClock;
  private final NavigableMap<Long, Long> leadMicrosByEpoch = new TreeMap<>();

  /** How far each coordinator's clock led the true time, by its reading at its election. */
  private final NavigableMap<Long, Long> leadMicrosByElection = new TreeMap<>();

  AgreedTimeChecker(Environment environment, ToLongFunction<LogEntry> agreedClock) {
    this.environment = environment;
    this.agreedClock = agreedClock;
  }

  void checkEntry(LogEntry entry) {
    if (entry instanceof LogEntry.ViewCommitted view) {
      leadMicrosByEpoch.computeIfAbsent(view.epochMicros(), epoch -> measureEpochLead(entry));
    }
    long leadMicros = entry.timestampMicros() - getExpectedMicros(entry.timestampMicros());
    if (leadMicros > MAX_ERROR_MICROS) {
      throw Invariant.BOUNDED_EXPOSURE.createViolation(
          "%s leads its epoch's true time by micros=%d", entry, leadMicros);
    }
  }

  void checkUnexpired(Event event, Object subscriber) {
    if (event.expiryMicros() < getExpectedMicros(event.timestampMicros()) - MAX_ERROR_MICROS) {
      throw Invariant.RIGHT_ANSWERS.createViolation(
          "%s acted on the expired sequence=%d", subscriber, event.sequence());
    }
  }

  void recordCoordinatorClock(long agreedMicros) {
    leadMicrosByElection.put(agreedMicros, agreedMicros - getTrueMicros());
  }

  /**
   * Returns what the clock of the coordinator that gave {@code timestampMicros} would show now. The
   * timestamp itself lags by every suspension since.
   */
  long extrapolateClock(long timestampMicros) {
    var election = leadMicrosByElection.floorEntry(timestampMicros);
    return election == null ? timestampMicros : getTrueMicros() + election.getValue();
  }

  private long measureEpochLead(LogEntry entry) {
    long leadMicros = agreedClock.applyAsLong(entry) - getTrueMicros();
    long minMicros = computeHostMedian(Machine::getMinWallSkewMicros) - MAX_ERROR_MICROS;
    long maxMicros = computeHostMedian(Machine::getMaxWallSkewMicros) + MAX_ERROR_MICROS;
    if (leadMicros < minMicros || leadMicros > maxMicros) {
      throw Invariant.BOUNDED_EXPOSURE.createViolation(
          "%s begins an epoch with leadMicros=%d, outside minMicros=%d to maxMicros=%d",
          entry, leadMicros, minMicros, maxMicros);
    }
    return leadMicros;
  }

  private long computeHostMedian(ToLongFunction<Machine> property) {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .mapToObj(environment::getMachine)
        .mapToLong(property)
        .sorted()
        .toArray()[Thresholds.SLOT_COUNT / 2];
  }

  /** Returns what the clock that gave {@code timestampMicros} would show now. */
  private long getExpectedMicros(long timestampMicros) {
    var epoch = leadMicrosByEpoch.floorEntry(timestampMicros);
    return getTrueMicros() + (epoch == null ? 0 : epoch.getValue());
  }

  private long getTrueMicros() {
    return environment.getMachine(0).toTrueMicros(environment.getNowNanos());
  }
}
