package io.gridcast.replica.process;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The stages of one slow commit at one replica. Times are microseconds after the commit's agreed
 * timestamp, so those before the commit are negative.
 *
 * @param readMicros when the round that led to the vote began; 0 without a vote
 * @param voteMicros when the vote left for the wormhole; 0 without a vote
 * @param coreWaitMicros about how long the ordering thread was runnable without a core meanwhile
 */
public record CommitTrace(
    int group,
    long index,
    boolean voted,
    long readMicros,
    long voteMicros,
    long noticeMicros,
    long appliedMicros,
    long coreWaitMicros) {
  private static final Pattern LINE =
      Pattern.compile("trace-v1 (\\d{1,9}) (\\d{1,18}) (true|false)" + " (-?\\d{1,18})".repeat(5));

  public static Optional<CommitTrace> parseLine(String line) {
    Matcher fields = LINE.matcher(line);
    return !fields.matches()
        ? Optional.empty()
        : Optional.of(
            new CommitTrace(
                Integer.parseInt(fields.group(1)),
                Long.parseLong(fields.group(2)),
                Boolean.parseBoolean(fields.group(3)),
                Long.parseLong(fields.group(4)),
                Long.parseLong(fields.group(5)),
                Long.parseLong(fields.group(6)),
                Long.parseLong(fields.group(7)),
                Long.parseLong(fields.group(8))));
  }

  public String formatLine() {
    StringBuilder output = new StringBuilder();
    output.append("trace-v1 ").append(group).append(' ').append(index).append(' ').append(voted);
    for (long micros :
        new long[] {readMicros, voteMicros, noticeMicros, appliedMicros, coreWaitMicros}) {
      output.append(' ').append(micros);
    }
    return output.toString();
  }
}
