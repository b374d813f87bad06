package io.gridcast.monitoring.status;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One slot of a shard.
 *
 * @param committed the slot as the cell log has it
 * @param pid the replica's process, or null if none is running or its wormhole did not answer
 * @param dataDirectory null if the slot's host is not on this machine
 * @param local the replica's untrusted figures, or null if its wormhole did not answer
 */
public record ReplicaReport(
    ShardStatus.Slot committed,
    @Nullable Long pid,
    @Nullable Path dataDirectory,
    @Nullable LocalStatus local,
    @Nullable Successor successor) {
  /** The joiner that will replace the slot's instance. The components are as for the instance. */
  public record Successor(
      ShardStatus.Successor committed,
      @Nullable Long pid,
      @Nullable Path dataDirectory,
      @Nullable LocalStatus local) {
    public long getCounter(ReplicaCounter counter) {
      return readCounter(local, counter);
    }
  }

  /** Returns whether a rebuild that began after {@code previousCount} others has finished. */
  public boolean isRebuiltSince(long previousCount) {
    return isMember()
        && committed.rebuildCount() > previousCount
        && committed.rebuildKind() == RebuildKind.NONE
        && !committed.isRebuildRequested();
  }

  public boolean isMember() {
    return committed.state() == Member.State.MEMBER;
  }

  /** Returns whether the slot is faulty, other than absent for a timely, unforced rebuild. */
  public boolean isFailed() {
    boolean isAbsenceExpected = isRebuilding() && committed.rebuildKind() != RebuildKind.REACTIVE;
    return committed.overdue()
        || !committed.suspicion().isEmpty()
        || !(isActive() || isAbsenceExpected);
  }

  public boolean isActive() {
    return isMember() && committed.progress() == Progress.ACTIVE;
  }

  /** Returns whether the slot is out of the view for a rebuild that is within its deadline. */
  public boolean isRebuilding() {
    return committed.rebuildKind() != RebuildKind.NONE && !isMember() && !committed.overdue();
  }

  /** Returns whether the slot's committed incarnation is the process that runs now. */
  public boolean isRunning() {
    return pid != null && local != null && local.incarnation() == committed.incarnation();
  }

  /** Returns the replica's own word for a counter, or 0 if it has reported none. */
  public long getCounter(ReplicaCounter counter) {
    return readCounter(local, counter);
  }

  /** Returns the (f+1)-th highest value, which f liars cannot raise above every correct one. */
  public static @Nullable Long findCorroboratedValue(Stream<Long> values) {
    return values
        .sorted(Comparator.reverseOrder())
        .skip(Thresholds.MAX_HOSTILE)
        .findFirst()
        .orElse(null);
  }

  private static long readCounter(@Nullable LocalStatus local, ReplicaCounter counter) {
    return local == null || counter.ordinal() >= local.counters().size()
        ? 0
        : local.counters().get(counter.ordinal());
  }
}
