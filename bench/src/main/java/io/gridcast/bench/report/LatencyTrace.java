package io.gridcast.bench.report;

import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.HostRecord.SlowCommits;
import io.gridcast.bench.result.SlowMessage;
import io.gridcast.bench.workload.ShardMap;
import io.gridcast.replica.process.CommitTrace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Where the slow messages spent their time, along the path of the vote that completed the quorum
 * and of the reply that completed the match.
 *
 * @param meanMs by stage, over all traced messages
 * @param lateMeanMs the same over those that missed the deadline
 */
public record LatencyTrace(
    long count, Map<String, Double> meanMs, Map<String, Double> lateMeanMs, List<Message> slowest) {
  private static final int MAX_EXAMPLES = 200;

  /** The error of relating two machines' clocks. */
  private static final long TOLERANCE_MICROS = 2000;

  /**
   * The stages add up to the latency, except {@code core_wait}, which overlaps the others.
   *
   * @param voterHost the host of the deciding vote, or -1 if no voter was slow
   * @param replierHost likewise for the deciding reply
   */
  public record Message(
      int group,
      long logIndex,
      double atS,
      double latencyMs,
      int voterHost,
      int replierHost,
      Map<String, Double> stagesMs) {}

  /** One host's trace of a commit. */
  record HostTrace(int host, CommitTrace trace) {
    static final HostTrace NONE = new HostTrace(-1, new CommitTrace(0, 0, 0, true, 0, 0, 0, 0, 0));
  }

  static LatencyTrace create(
      ShardMap shards,
      List<GroupSummary> groups,
      List<SlowCommits> commits,
      double deadlineMillis) {
    List<Message> messages = traceMessages(shards, groups, GroupSummary::slowMessages, commits);
    return new LatencyTrace(
        messages.size(),
        computeMeans(messages),
        computeMeans(
            messages.stream().filter(message -> message.latencyMs > deadlineMillis).toList()),
        messages.stream().limit(MAX_EXAMPLES).toList());
  }

  /** Returns the stages of each group's {@code selection}, the slowest message first. */
  static List<Message> traceMessages(
      ShardMap shards,
      List<GroupSummary> groups,
      Function<GroupSummary, List<SlowMessage>> selection,
      List<SlowCommits> commits) {
    Map<Integer, NavigableMap<Long, List<HostTrace>>> traces = new HashMap<>();
    IntFunction<NavigableMap<Long, List<HostTrace>>> shardTraces =
        shard -> traces.computeIfAbsent(shard, key -> new TreeMap<>());
    for (GroupSummary group : groups) {
      for (SlowMessage message : selection.apply(group)) {
        shardTraces
            .apply(shards.getShard(group.group()))
            .put(message.logIndex(), new ArrayList<>());
      }
    }
    for (SlowCommits host : commits) {
      host.lines().stream()
          .flatMap(line -> CommitTrace.parseLine(line).stream())
          .filter(trace -> trace.index() <= trace.lastIndex())
          .forEach(
              trace ->
                  shardTraces
                      .apply(trace.shard())
                      .subMap(trace.index(), true, trace.lastIndex(), true)
                      .values()
                      .forEach(list -> list.add(new HostTrace(host.host(), trace))));
    }
    List<Message> messages = new ArrayList<>();
    for (GroupSummary group : groups) {
      for (SlowMessage message : selection.apply(group)) {
        List<HostTrace> found =
            shardTraces
                .apply(shards.getShard(group.group()))
                .getOrDefault(message.logIndex(), List.of());
        messages.add(attributeLatency(group.group(), message, found));
      }
    }
    messages.sort(Comparator.comparingDouble(Message::latencyMs).reversed());
    return messages;
  }

  static Message attributeLatency(int group, SlowMessage message, List<HostTrace> traces) {
    HostTrace voter =
        findLatest(traces.stream().filter(host -> host.trace.voted()), CommitTrace::voteMicros, 0)
            .orElse(HostTrace.NONE);
    HostTrace replier =
        findLatest(traces.stream(), CommitTrace::appliedMicros, message.answeredMicros())
            .orElse(HostTrace.NONE);
    long applyMicros = replier.trace.appliedMicros() - replier.trace.noticeMicros();
    // The trace may be that of an older request with the same timestamp.
    long readMicros = Math.max(message.sentMicros(), voter.trace.readMicros());
    long voteMicros = Math.max(readMicros, voter.trace.voteMicros());
    Map<String, Double> stages = new LinkedHashMap<>();
    stages.put("client", (message.sentMicros() - message.scheduledMicros()) / 1e3);
    stages.put("network_in", (readMicros - message.sentMicros()) / 1e3);
    stages.put("sync", (voteMicros - readMicros) / 1e3);
    stages.put("tally", -voteMicros / 1e3);
    stages.put("cell_log", replier.trace.noticeMicros() / 1e3);
    stages.put("fetch", (replier.trace.voted() ? 0 : applyMicros) / 1e3);
    stages.put("apply", (replier.trace.voted() ? applyMicros : 0) / 1e3);
    stages.put("network_out", (message.answeredMicros() - replier.trace.appliedMicros()) / 1e3);
    stages.put("delivery", (message.completedMicros() - message.answeredMicros()) / 1e3);
    stages.put(
        "core_wait", Math.max(voter.trace.coreWaitMicros(), replier.trace.coreWaitMicros()) / 1e3);
    return new Message(
        group,
        message.logIndex(),
        message.atS(),
        message.computeLatencyMicros() / 1e3,
        voter.host,
        replier.host,
        stages);
  }

  private static Optional<HostTrace> findLatest(
      Stream<HostTrace> traces, ToLongFunction<CommitTrace> time, long limitMicros) {
    return traces
        .filter(host -> time.applyAsLong(host.trace) <= limitMicros + TOLERANCE_MICROS)
        .max(Comparator.comparingLong(host -> time.applyAsLong(host.trace)));
  }

  static Map<String, Double> computeMeans(List<Message> messages) {
    Map<String, Double> means = new LinkedHashMap<>();
    for (Message message : messages) {
      message.stagesMs.forEach(
          (stage, millis) -> means.merge(stage, millis / messages.size(), Double::sum));
    }
    return means;
  }
}
