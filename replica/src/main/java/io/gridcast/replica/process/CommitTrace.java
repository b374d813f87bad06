package io.gridcast.replica.process;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The stages, at one replica, of the slow commits from {@code index} to {@code lastIndex}, which
 * share a timestamp. Times are microseconds after that timestamp, and are those of the first
 * commit.
 *
 * @param readMicros when the round that led to the vote began; 0 without a vote
 * @param voteMicros when the vote left for the wormhole; 0 without a vote
 * @param coreWaitMicros about how long the ordering thread was runnable without a core meanwhile
 */
public record CommitTrace(
    int shard,
    long index,
    long lastIndex,
    boolean voted,
    long readMicros,
    long voteMicros,
    long noticeMicros,
    long appliedMicros,
    long coreWaitMicros) {
  private static final Pattern LINE =
      Pattern.compile(
          "trace-v1 (\\d{1,9}) (\\d{1,18}) (\\d{1,18}) (true|false)" + " (-?\\d{1,18})".repeat(5));

  public static Optional<CommitTrace> parseLine(String line) {
    Matcher fields = LINE.matcher(line);
    return !fields.matches()
        ? Optional.empty()
        : Optional.of(
            new CommitTrace(
                Integer.parseInt(fields.group(1)),
                Long.parseLong(fields.group(2)),
                Long.parseLong(fields.group(3)),
                Boolean.parseBoolean(fields.group(4)),
                Long.parseLong(fields.group(5)),
                Long.parseLong(fields.group(6)),
                Long.parseLong(fields.group(7)),
                Long.parseLong(fields.group(8)),
                Long.parseLong(fields.group(9))));
  }

  /** Selects 1 commit in 32, whatever its latency, and the same one in every process. */
  public static boolean isSampled(long timestampMicros) {
    return (timestampMicros * 0x9E3779B97F4A7C15L) >>> 59 == 0;
  }

  public String formatLine() {
    StringBuilder output = new StringBuilder();
    output.append("trace-v1 ").append(shard).append(' ').append(index);
    output.append(' ').append(lastIndex).append(' ').append(voted);
    for (long micros :
        new long[] {readMicros, voteMicros, noticeMicros, appliedMicros, coreWaitMicros}) {
      output.append(' ').append(micros);
    }
    return output.toString();
  }
}
