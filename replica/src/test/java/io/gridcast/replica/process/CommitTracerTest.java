package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.LogEntry.BatchCommitted;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitTracerTest {
  private static final long MILLISECOND = 1_000_000;

  private final List<String> lines = new ArrayList<>();
  private long coreWaitNanos;
  private CommitTracer tracer =
      new CommitTracer(3, 25 * MILLISECOND, false, () -> coreWaitNanos, lines::add);

  @Test
  void printsOnlyTheSlowCommit() {
    runCommit(1, 0, 1, 2, 2);
    assertThat(lines).isEmpty();

    coreWaitNanos = 4 * MILLISECOND;
    runCommit(2, 950, 990, 992, 1002);

    // The offset of the clocks may have drifted by 0.5 ms in that second.
    assertThat(lines).containsExactly("trace-v1 3 2 2 true -42500 -2500 9500 9500 4000\n");
  }

  @Test
  void printsTheSampleAlthoughNoCommitIsSlow() {
    tracer = new CommitTracer(3, 25 * MILLISECOND, true, () -> coreWaitNanos, lines::add);
    for (int index = 1; index <= 3200; index++) {
      int millis = index * 1001;
      runCommit(index, millis, millis + 1, millis + 2, millis + 2);
    }
    assertThat(lines).hasSizeBetween(80, 120);
  }

  @Test
  void printsOneLineForCommitsWithOneTimestamp() {
    for (long index = 1; index <= 2000; index++) {
      tracer.recordVote(new Digest(index, 0, 0, 0), 0);
    }
    for (long index = 1; index <= 2000; index++) {
      tracer.recordCommit(
          new BatchCommitted(index, 1, new Digest(index, 0, 0, 0)), 90 * MILLISECOND);
    }
    tracer.finishRound(2000, 91 * MILLISECOND);

    assertThat(lines).containsExactly("trace-v1 3 1 2000 true -90000 -90000 0 1000 0\n");
  }

  private void runCommit(
      long index, long readMillis, long voteMillis, long commitMillis, long noticeMillis) {
    Digest digest = new Digest(index, 0, 0, 0);
    tracer.beginRound(readMillis * MILLISECOND);
    tracer.recordVote(digest, voteMillis * MILLISECOND);
    long timestampMicros = 1_800_000_000_000_000L + commitMillis * 1000;
    tracer.recordCommit(
        new BatchCommitted(index, timestampMicros, digest), noticeMillis * MILLISECOND);
    tracer.finishRound(index, noticeMillis * MILLISECOND);
  }
}
