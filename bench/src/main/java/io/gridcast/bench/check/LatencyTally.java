package io.gridcast.bench.check;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.GroupHistory;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.GroupSummary.LateMessage;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.MessageCounts;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.workload.Workload;
import io.gridcast.grid.message.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts and times the scheduled messages of one group. */
final class LatencyTally {
  private static final int MAX_LATE_EXAMPLES = 20;

  private final Deadlines deadlines;
  private final Map<Long, LatencyHistogram> timeline;
  private final LatencyHistogram scheduleLateness;
  private final LatencyHistogram latency = new LatencyHistogram();
  private final LatencyHistogram commandLatency = new LatencyHistogram();
  private final Map<Long, LatencyHistogram> latencyByIncompleteView = new TreeMap<>();
  private final List<LateMessage> lateMessages = new ArrayList<>();
  private final SlowMessages slowMessages;
  private final LatencyHistogram claimLatency = new LatencyHistogram();

  private final LatencyHistogram avalancheLatency = new LatencyHistogram();
  private final Map<Long, Long> lateCountBySecond = new TreeMap<>();

  /** By command, when its substation had the grant. */
  private final Map<List<Long>, Long> grantMicros = new HashMap<>();

  private long lateCommandCount;
  private long untimedCount;
  private MessageCounts counts = MessageCounts.ZERO;

  /** The tally also adds to {@code timeline} and {@code scheduleLateness}, which groups share. */
  LatencyTally(
      Workload workload,
      GroupHistory history,
      SlowMessages slowMessages,
      Map<Long, LatencyHistogram> timeline,
      LatencyHistogram scheduleLateness) {
    deadlines = new Deadlines(workload, history.group());
    this.slowMessages = slowMessages;
    this.timeline = timeline;
    this.scheduleLateness = scheduleLateness;
    for (Call call : history.calls()) {
      if (call.getKind().isClaim() && call.isApplied()) {
        grantMicros.put(EventChecker.identifyCommand(call), call.answeredMicros());
      }
    }
  }

  void addCall(Call call, long completionMicros) {
    Invocation invocation = call.invocation();
    if (!invocation.kind().isScheduled()) {
      return;
    }
    boolean isCompleted = completionMicros != EventChecker.NOT_DELIVERED;
    boolean isCommand = invocation.kind() == Invocation.Kind.COMMAND;
    long latencyMicros =
        isCompleted ? completionMicros - invocation.scheduledMicros() : getFailureMicros(call);
    long claimMicros = isCommand ? getClaimMicros(call) : 0;
    long totalMicros = Math.max(latencyMicros, claimMicros);
    long second = Math.floorDiv(invocation.scheduledMicros(), RunClock.MICROS_PER_SECOND);
    if (!deadlines.isTimed(invocation, totalMicros)) {
      untimedCount += second < 0 ? 0 : 1;
      return;
    }
    recordLatency(timeline, second, latencyMicros);
    if (second < 0) {
      return;
    }
    scheduleLateness.recordMicros(invocation.sentMicros() - invocation.scheduledMicros());
    latency.recordMicros(latencyMicros);
    recordLatency(latencyByIncompleteView, invocation.incompleteView(), latencyMicros);
    if (isCompleted) {
      slowMessages.addCall(call, latencyMicros);
    }
    if (isCommand) {
      commandLatency.recordMicros(latencyMicros);
      claimLatency.recordMicros(claimMicros);
    } else if (deadlines.isInAvalanche(invocation)) {
      avalancheLatency.recordMicros(latencyMicros);
    }
    boolean isLate = totalMicros > deadlines.getDeadlineMicros(invocation);
    boolean isExpired = call.isExpired() || (call.isApplied() && !isCompleted);
    counts =
        counts.add(
            new MessageCounts(
                1,
                isCompleted ? 1 : 0,
                isLate ? 1 : 0,
                isExpired ? 1 : 0,
                call.isRefused() ? 1 : 0));
    if (isLate) {
      lateCommandCount += isCommand ? 1 : 0;
      lateCountBySecond.merge(second, 1L, Long::sum);
      addLateExample(call, totalMicros);
    }
  }

  /** Returns the time until the substation may act. Without a grant, the command has failed. */
  private long getClaimMicros(Call command) {
    Long grantedMicros =
        command.isApplied() ? grantMicros.get(EventChecker.identifyCommand(command)) : null;
    return grantedMicros == null
        ? getFailureMicros(command)
        : grantedMicros - command.invocation().scheduledMicros();
  }

  private void addLateExample(Call call, long latencyMicros) {
    if (lateMessages.size() < MAX_LATE_EXAMPLES) {
      lateMessages.add(
          new LateMessage(
              call.group(),
              call.getId(),
              call.getKind().name().toLowerCase(Locale.ROOT),
              call.status().name().toLowerCase(Locale.ROOT),
              RunClock.toSeconds(call.invocation().scheduledMicros()),
              latencyMicros / 1000.0));
    }
  }

  GroupSummary createSummary(
      int group, long lastLogIndex, StreamViews streamViews, Coverage coverage) {
    return new GroupSummary(
        group,
        counts,
        latency,
        commandLatency,
        lateCommandCount,
        claimLatency,
        avalancheLatency,
        untimedCount,
        lateCountBySecond,
        latencyByIncompleteView,
        lateMessages,
        slowMessages.listMessages(),
        slowMessages.listSample(),
        lastLogIndex,
        streamViews,
        coverage);
  }

  /**
   * A failed message lasts until its failure was known, and always beyond the deadline, so that a
   * quick refusal never improves a percentile. An undelivered event lasts a command's lifetime.
   */
  private long getFailureMicros(Call call) {
    long elapsedMicros = call.answeredMicros() - call.invocation().scheduledMicros();
    long lifetimeMicros = call.isApplied() ? Command.DEFAULT_LIFETIME_MILLIS * 1000L : 0;
    return Math.max(
        deadlines.getDeadlineMicros(call.invocation()) + 1,
        Math.max(elapsedMicros, lifetimeMicros));
  }

  private static void recordLatency(Map<Long, LatencyHistogram> histograms, long key, long micros) {
    histograms.computeIfAbsent(key, unused -> new LatencyHistogram()).recordMicros(micros);
  }
}
