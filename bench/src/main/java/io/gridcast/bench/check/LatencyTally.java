package io.gridcast.bench.check;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.GroupSummary.LateMessage;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.MessageCounts;
import io.gridcast.bench.result.SlowMessage;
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

  private final long deadlineMicros;
  private final Map<Long, LatencyHistogram> timeline;
  private final LatencyHistogram scheduleLateness;
  private final LatencyHistogram latency = new LatencyHistogram();
  private final LatencyHistogram commandLatency = new LatencyHistogram();
  private final Map<Long, LatencyHistogram> latencyByIncompleteView = new TreeMap<>();
  private final List<LateMessage> lateMessages = new ArrayList<>();
  private final SlowMessages slowMessages;
  private final LatencyHistogram claimLatency = new LatencyHistogram();

  /** The scheduled time of each measured command, and the time of each grant. */
  private final Map<List<Long>, Long> commandMicros = new HashMap<>();

  private final Map<List<Long>, Long> grantMicros = new HashMap<>();
  private long lateCommandCount;
  private MessageCounts counts = MessageCounts.ZERO;

  /** The tally also adds to {@code timeline} and {@code scheduleLateness}, which groups share. */
  LatencyTally(
      Workload workload, Map<Long, LatencyHistogram> timeline, LatencyHistogram scheduleLateness) {
    this.deadlineMicros = Math.round(workload.expectations().deadlineMillis() * 1000);
    slowMessages =
        new SlowMessages(SlowMessage.getThresholdMicros(workload.expectations().deadlineMillis()));
    this.timeline = timeline;
    this.scheduleLateness = scheduleLateness;
  }

  void addCall(Call call, long completionMicros) {
    Invocation invocation = call.invocation();
    if (invocation.kind() == Invocation.Kind.COMMAND_CLAIM && call.isApplied()) {
      grantMicros.put(EventChecker.identifyCommand(call), call.answeredMicros());
    }
    if (!invocation.kind().isScheduled()) {
      return;
    }
    boolean isCompleted = completionMicros != EventChecker.NOT_DELIVERED;
    long latencyMicros =
        isCompleted ? completionMicros - invocation.scheduledMicros() : getFailureMicros(call);
    long second = Math.floorDiv(invocation.scheduledMicros(), RunClock.MICROS_PER_SECOND);
    recordLatency(timeline, second, latencyMicros);
    if (second < 0) {
      return;
    }
    scheduleLateness.recordMicros(invocation.sentMicros() - invocation.scheduledMicros());
    latency.recordMicros(latencyMicros);
    if (isCompleted) {
      slowMessages.addCall(call, latencyMicros);
    }
    if (invocation.kind() == Invocation.Kind.COMMAND) {
      commandLatency.recordMicros(latencyMicros);
      lateCommandCount += latencyMicros > deadlineMicros ? 1 : 0;
      if (call.isApplied()) {
        commandMicros.put(EventChecker.identifyCommand(call), invocation.scheduledMicros());
      }
    }
    recordLatency(latencyByIncompleteView, invocation.incompleteView(), latencyMicros);
    boolean isLate = latencyMicros > deadlineMicros;
    boolean isExpired = call.status() == Call.Status.EXPIRED || (call.isApplied() && !isCompleted);
    counts =
        counts.add(
            new MessageCounts(
                1,
                isCompleted ? 1 : 0,
                isLate ? 1 : 0,
                isExpired ? 1 : 0,
                call.isRefused() ? 1 : 0));
    if (isLate && lateMessages.size() < MAX_LATE_EXAMPLES) {
      lateMessages.add(
          new LateMessage(
              call.group(),
              call.getId(),
              invocation.kind().name().toLowerCase(Locale.ROOT),
              call.status().name().toLowerCase(Locale.ROOT),
              RunClock.toSeconds(invocation.scheduledMicros()),
              latencyMicros / 1000.0));
    }
  }

  GroupSummary createSummary(
      int group, long lastLogIndex, StreamViews streamViews, Coverage coverage) {
    // A command that gets no grant lasts its lifetime.
    commandMicros.forEach(
        (command, startMicros) ->
            claimLatency.recordMicros(
                grantMicros.getOrDefault(
                        command, startMicros + EventChecker.COMMAND_LIFETIME_MICROS)
                    - startMicros));
    return new GroupSummary(
        group,
        counts,
        latency,
        commandLatency,
        lateCommandCount,
        claimLatency,
        latencyByIncompleteView,
        lateMessages,
        slowMessages.listMessages(),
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
    return Math.max(deadlineMicros + 1, Math.max(elapsedMicros, lifetimeMicros));
  }

  private static void recordLatency(Map<Long, LatencyHistogram> histograms, long key, long micros) {
    histograms.computeIfAbsent(key, unused -> new LatencyHistogram()).recordMicros(micros);
  }
}
