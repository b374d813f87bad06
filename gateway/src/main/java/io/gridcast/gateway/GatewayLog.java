package io.gridcast.gateway;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The log of a gateway or a server. It limits the lines of a condition that lasts or recurs. */
public final class GatewayLog {
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_NOTICE_COUNT = 64;

  private final Consumer<String> output;
  private final LongSupplier nanoClock;
  private final Map<String, Long> lastWriteNanos = new HashMap<>();
  private final Map<String, Long> noticeWriteNanos = new HashMap<>();

  public GatewayLog(Consumer<String> output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
  }

  public static String describeFailure(Throwable failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  public void writeLine(String line) {
    output.accept(line);
  }

  /** Writes at most one line with the constant {@code key} in 10 s. */
  void writeLimitedLine(String key, String line) {
    writeUnlessRecent(lastWriteNanos, key, line);
  }

  /** Writes a line about a peer's input: at most once, and 64 different ones, in 10 s. */
  public void writeNotice(String line) {
    writeUnlessRecent(noticeWriteNanos, line, line);
  }

  private void writeUnlessRecent(Map<String, Long> writeNanos, String key, String line) {
    writeNanos.values().removeIf(nanos -> nanoClock.getAsLong() - nanos >= REPEAT_INTERVAL_NANOS);
    if (writeNanos.size() < MAX_NOTICE_COUNT
        && writeNanos.putIfAbsent(key, nanoClock.getAsLong()) == null) {
      writeLine(line);
    }
  }

  void reportSpoolFailure(IOException failure) {
    writeLimitedLine(
        "spool",
        "the spool is unusable, so no frame is received or acknowledged: "
            + describeFailure(failure));
  }
}
