package io.gridcast.bench.result;

import java.util.List;
import java.util.Map;

/**
 * The checked history of one group, reduced to what the report needs.
 *
 * @param untimedCount the messages of partitioned substations, which no other figure counts
 * @param latencyByIncompleteView by view number, for messages sent in a view that lacked a member
 *     or had a successor; all others have the key 0
 * @param lastLogIndex the highest log index in any answer
 */
public record GroupSummary(
    int group,
    MessageCounts counts,
    LatencyHistogram latency,
    LatencyHistogram commandLatency,
    long lateCommandCount,
    LatencyHistogram claimLatency,
    LatencyHistogram avalancheLatency,
    long untimedCount,
    Map<Long, Long> lateCountBySecond,
    Map<Long, LatencyHistogram> latencyByIncompleteView,
    List<LateMessage> firstLateMessages,
    List<SlowMessage> slowMessages,
    List<SlowMessage> sampledMessages,
    long lastLogIndex,
    StreamViews streamViews,
    Coverage coverage) {
  /** A message that missed the deadline; its line in history.jsonl has the same group and id. */
  public record LateMessage(
      int group, long id, String kind, String status, double atS, double latencyMs) {}
}
