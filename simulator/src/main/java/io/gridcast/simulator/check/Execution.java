package io.gridcast.simulator.check;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Message;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One call of the state machine.
 *
 * @param logIndex the entry at which it applied: for a verified version, the decision
 * @param message null for a view or a timer
 * @param result null if the call threw
 */
record Execution(
    long logIndex,
    @Nullable Message message,
    boolean isQuery,
    byte @Nullable [] result,
    @Nullable DueTimer timer) {
  Execution(long logIndex, @Nullable Message message, boolean isQuery, byte @Nullable [] result) {
    this(logIndex, message, isQuery, result, null);
  }

  boolean isSameAs(Execution other) {
    return logIndex == other.logIndex
        && describeSource().equals(other.describeSource())
        && isQuery == other.isQuery
        && Arrays.equals(result, other.result)
        && (message == null
            ? other.message == null
            : other.message != null
                && message.sender().equals(other.message.sender())
                && message.timestampMicros() == other.message.timestampMicros()
                && Arrays.equals(message.payload(), other.message.payload()));
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "[logIndex=%d %s result=%s]",
        logIndex,
        message == null
            ? describeSource()
            : (isQuery ? "query of " : "update of ") + message.sender(),
        result == null ? "error" : HexFormat.of().formatHex(result));
  }

  private String describeSource() {
    return timer == null
        ? "view"
        : TestTimer.decodeKey(timer.key()) + " dueMicros=" + timer.dueMicros();
  }
}
