package io.gridcast.gateway.simulation;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The first failure of each oracle, and a trace that explains it. */
final class Findings {
  /** The properties that every simulation checks. */
  enum Oracle {
    /**
     * Each report, and each polled pulse, raises its alarm, in order, before it is acknowledged.
     */
    LOST_ALARM,
    /** Each alarm has a frame, and a change has at most one without {@code possible_repeat}. */
    INVENTED_ALARM,
    /** A value that reads as good was true within the last 4 s. */
    STALE_GOOD_VALUE,
    /** A point never returns to a report with an older time tag. */
    OLDER_VALUE,
    /** An entry counts each alarm, and is active while the newest committed change is abnormal. */
    FALSE_ALARM_ENTRY,
    /** A command is written once, in order and in time, and a definite result is true. */
    FALSE_RESULT,
    /** Once faults end, commands execute, all have results, and points become good and true. */
    NO_PROGRESS
  }

  private final SimulatedClock clock;
  private final Map<Oracle, String> failures = new EnumMap<>(Oracle.class);
  private final List<Supplier<String>> trace = new ArrayList<>();

  Findings(SimulatedClock clock) {
    this.clock = clock;
  }

  void checkCondition(boolean condition, Oracle oracle, Object... details) {
    if (!condition && !failures.containsKey(oracle)) {
      failures.put(oracle, formatLine(clock.getMillis(), details));
      recordEvent("FAILURE", oracle, failures.get(oracle));
    }
  }

  /** Keeps {@code details}, which must be immutable, and formats them only on demand. */
  void recordEvent(Object... details) {
    long nowMillis = clock.getMillis();
    trace.add(() -> formatLine(nowMillis, details));
  }

  Map<Oracle, String> getFailures() {
    return failures;
  }

  List<String> formatTrace() {
    return trace.stream().map(Supplier::get).toList();
  }

  private static String formatLine(long millis, Object[] details) {
    return Stream.of(details)
        .map(String::valueOf)
        .collect(Collectors.joining(" ", millis + " ms: ", ""));
  }
}
