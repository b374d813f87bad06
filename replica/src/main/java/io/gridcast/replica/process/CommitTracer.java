package io.gridcast.replica.process;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Prints a {@link CommitTrace} for each slow commit. It shows where a tail comes from, but fills
 * the replica's log, so it is off unless {@link #THRESHOLD_PROPERTY} is set, as the benchmark does.
 * See journal/latency-trace.md.
 */
public final class CommitTracer {
  public static final String THRESHOLD_PROPERTY = "gridcast.traceMicros";

  /** If true, it also traces each commit that {@link CommitTrace#isSampled} selects. */
  public static final String SAMPLE_PROPERTY = "gridcast.traceSample";

  private static final int MAX_RETAINED_COUNT = 8192;
  private static final int MAX_OUTPUT_CHARS = 65_536;
  private static final long OUTPUT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CORE_WAIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The agreed time drifts by at most 1 in this many. */
  private static final long DRIFT_DIVISOR = 2000;

  private record SentVote(long readNanos, long sentNanos, long coreWaitNanos) {}

  private record Commit(
      LogEntry.BatchCommitted entry,
      @Nullable SentVote vote,
      long noticeNanos,
      long coreWaitNanos) {
    boolean sharesTraceWith(Commit other) {
      return entry.timestampMicros() == other.entry.timestampMicros()
          && (vote == null) == (other.vote == null);
    }
  }

  private final int shard;
  private final long thresholdNanos;
  private final boolean tracesSample;
  private final LongSupplier coreWaitSource;
  private final Consumer<String> sink;
  private final Map<Digest, SentVote> votes = new LinkedHashMap<>();
  private final Queue<Commit> commits = new ArrayDeque<>();
  private final StringBuilder output = new StringBuilder();

  /** A joiner answers nobody, so its commits are not traced. */
  private boolean hasVoted;

  private long roundStartNanos;
  private long coreWaitNanos;
  private long coreWaitSampledAtNanos = Long.MIN_VALUE;
  private long nextOutputNanos = Long.MIN_VALUE;

  /** The local minus the agreed time, taking the fastest recent notice as immediate. */
  private long offsetNanos = Long.MAX_VALUE / 2;

  private long lastNoticeNanos;

  /** {@code coreWaitSource} returns the thread's total wait for a core, in nanoseconds. */
  CommitTracer(
      int shard,
      long thresholdNanos,
      boolean tracesSample,
      LongSupplier coreWaitSource,
      Consumer<String> sink) {
    this.shard = shard;
    this.thresholdNanos = thresholdNanos;
    this.tracesSample = tracesSample;
    this.coreWaitSource = coreWaitSource;
    this.sink = sink;
  }

  void beginRound(long nowNanos) {
    roundStartNanos = nowNanos;
  }

  void recordVote(Digest digest, long nowNanos) {
    hasVoted = true;
    votes.putIfAbsent(digest, new SentVote(roundStartNanos, nowNanos, coreWaitNanos));
    if (votes.size() > MAX_RETAINED_COUNT) {
      votes.remove(votes.keySet().iterator().next());
    }
  }

  void recordCommit(LogEntry.BatchCommitted entry, long nowNanos) {
    offsetNanos =
        Math.min(
            offsetNanos + (nowNanos - lastNoticeNanos) / DRIFT_DIVISOR,
            nowNanos - entry.timestampMicros() * 1000);
    lastNoticeNanos = nowNanos;
    SentVote vote = votes.remove(entry.digest());
    if (hasVoted && commits.size() < MAX_RETAINED_COUNT) {
      commits.add(
          new Commit(entry, vote, nowNanos, vote == null ? coreWaitNanos : vote.coreWaitNanos));
    }
  }

  /** Follows each poll of the core. */
  void finishRound(long appliedIndex, long nowNanos) {
    while (!commits.isEmpty() && commits.element().entry.index() <= appliedIndex) {
      Commit first = commits.remove();
      long lastIndex = first.entry.index();
      while (!commits.isEmpty()
          && commits.element().entry.index() <= appliedIndex
          && commits.element().sharesTraceWith(first)) {
        lastIndex = commits.remove().entry.index();
      }
      traceCommit(first, lastIndex, nowNanos);
    }
    sampleCoreWait(nowNanos, CORE_WAIT_INTERVAL_NANOS);
    if (nowNanos >= nextOutputNanos && !output.isEmpty()) {
      nextOutputNanos = nowNanos + OUTPUT_INTERVAL_NANOS;
      sink.accept(output.toString());
      output.setLength(0);
    }
  }

  private void traceCommit(Commit commit, long lastIndex, long nowNanos) {
    long originNanos = commit.entry.timestampMicros() * 1000 + offsetNanos;
    SentVote vote = commit.vote;
    long readNanos = vote == null ? originNanos : vote.readNanos;
    boolean isSampled = tracesSample && CommitTrace.isSampled(commit.entry.timestampMicros());
    if ((isSampled || nowNanos - Math.min(originNanos, readNanos) >= thresholdNanos)
        && output.length() < MAX_OUTPUT_CHARS) {
      sampleCoreWait(nowNanos, 1);
      CommitTrace trace =
          new CommitTrace(
              shard,
              commit.entry.index(),
              lastIndex,
              vote != null,
              (readNanos - originNanos) / 1000,
              vote == null ? 0 : (vote.sentNanos - originNanos) / 1000,
              (commit.noticeNanos - originNanos) / 1000,
              (nowNanos - originNanos) / 1000,
              (coreWaitNanos - commit.coreWaitNanos) / 1000);
      output.append(trace.formatLine()).append('\n');
    }
  }

  private void sampleCoreWait(long nowNanos, long minIntervalNanos) {
    if (nowNanos >= coreWaitSampledAtNanos + minIntervalNanos) {
      coreWaitSampledAtNanos = nowNanos;
      coreWaitNanos = coreWaitSource.getAsLong();
    }
  }
}
