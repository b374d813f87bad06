package io.gridcast.replica;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.timer.Timers;
import io.gridcast.replica.ordering.Backpressure;
import io.gridcast.replica.ordering.RecordVoter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Votes for a {@code TIMER} record while one of a group's timers is due. */
final class TimerVoter {
  /** Bounds the records of an application whose timers are always due. */
  private static final long MIN_VOTE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Longer than the replica's tick, which polls each group and so renews the deadline. */
  private static final long MAX_WAIT_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final GroupContext context;
  private final Executor executor;
  private final RecordVoter recordVoter;
  private @Nullable Digest openDigest;
  private long openSubject;
  private long nextVoteNanos = Long.MIN_VALUE;

  TimerVoter(GroupContext context, Executor executor, RecordVoter recordVoter) {
    this.context = context;
    this.executor = executor;
    this.recordVoter = recordVoter;
  }

  /** A timer's call may write, so it waits under {@code backpressure} like an ordinary request. */
  void updateVote(Supplier<Backpressure> backpressure, long nowNanos) {
    boolean isDue = isTimerDue(nowNanos);
    if (openDigest != null && (!isDue || openSubject != executor.getTimerSubject())) {
      recordVoter.closeRecord(openDigest);
      openDigest = null;
    }
    if (isDue && openDigest == null && context.isDue(nextVoteNanos, nowNanos)) {
      nextVoteNanos = nowNanos + MIN_VOTE_INTERVAL_NANOS;
      if (backpressure.get() != Backpressure.NONE) {
        context.pollBy(nextVoteNanos);
        return;
      }
      openSubject = executor.getTimerSubject();
      MemberRecord record =
          MemberRecord.create(
              context.getGroup(), RecordHeader.Kind.TIMER, openSubject, new byte[0]);
      openDigest = recordVoter.addRecord(record, nowNanos);
    }
  }

  private boolean isTimerDue(long nowNanos) {
    long dueMicros = executor.getTimerDueMicros();
    if (dueMicros == Timers.NONE_DUE) {
      return false;
    }
    long waitNanos =
        context.getShard().getAgreedTime().getWaitNanos(dueMicros, MAX_WAIT_MICROS, nowNanos);
    return context.isDue(nowNanos + waitNanos, nowNanos);
  }
}
