package io.gridcast.simulator.cluster;

import io.gridcast.protocol.Event;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.wormhole.api.LogEntry;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Checks that the agreed time keeps pace with the true time in each epoch, whatever the wall clocks
 * do.
 */
final class AgreedTimeChecker {
  private static final long MAX_ERROR_MICROS = 3_000_000;

  private final Environment environment;
  private final ToLongFunction<LogEntry> agreedClock;
  private final NavigableMap<Long, Long> leadMicrosByEpoch = new TreeMap<>();

  AgreedTimeChecker(Environment environment, ToLongFunction<LogEntry> agreedClock) {
    this.environment = environment;
    this.agreedClock = agreedClock;
  }

  void checkEntry(LogEntry entry) {
    if (entry instanceof LogEntry.ViewCommitted view) {
      leadMicrosByEpoch.computeIfAbsent(
          view.epochMicros(), epoch -> agreedClock.applyAsLong(entry) - getTrueMicros());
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

  /** Returns what the clock that gave {@code timestampMicros} would show now. */
  private long getExpectedMicros(long timestampMicros) {
    var epoch = leadMicrosByEpoch.floorEntry(timestampMicros);
    return getTrueMicros() + (epoch == null ? 0 : epoch.getValue());
  }

  private long getTrueMicros() {
    return environment.getMachine(0).toTrueMicros(environment.getNowNanos());
  }
}
