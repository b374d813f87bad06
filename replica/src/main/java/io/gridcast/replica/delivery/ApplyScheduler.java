package io.gridcast.replica.delivery;

import io.gridcast.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the time for applying between the groups that have entries, by start-time fair queueing. A
 * group that has to wait is passed over, and one without entries is never visited.
 */
public final class ApplyScheduler {
  /** Steps per poll, so that a backlog does not hold up votes. */
  private static final int MAX_STEPS_PER_POLL = 256;

  /** The same in time, since one request can take a hundred times as long as another. */
  private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** An entry that has taken this long yields after its current operation. */
  private static final long QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** How far ahead of the others a group with a command may run. Commands cannot starve them. */
  private static final long COMMAND_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The same for a substation's urgent request, which may be a claim or a command's result. */
  private static final long URGENT_CREDIT_NANOS = COMMAND_CREDIT_NANOS / 2;

  /**
   * Charged for each step besides its duration, so that groups alternate with a coarse clock too.
   */
  private static final long STEP_NANOS = 1000;

  /** Covers a vote, its commit and the reply, which then do not each wait for a long call. */
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final class Scheduled {
    final GroupQueue queue;
    long virtualNanos;
    long backoffEndNanos = Long.MIN_VALUE;
    boolean isActive;
    boolean isWaiting;

    Scheduled(GroupQueue queue) {
      this.queue = queue;
    }

    long getRankNanos() {
      if (queue.hasCommand()) {
        return virtualNanos - COMMAND_CREDIT_NANOS;
      }
      return virtualNanos - (queue.hasUrgentRequest() ? URGENT_CREDIT_NANOS : 0);
    }
  }

  private final ReplicaContext context;
  private final Map<Integer, Scheduled> groups = new LinkedHashMap<>();

  /** The groups that have entries or a due checkpoint. */
  private final List<Scheduled> active = new ArrayList<>();

  /** The virtual time at which an idle group starts again, so that idleness earns no credit. */
  private long virtualNanos;

  private long stepStartNanos;

  public ApplyScheduler(ReplicaContext context) {
    this.context = context;
  }

  public void addGroup(GroupQueue queue) {
    groups.put(queue.getGroup(), new Scheduled(queue));
  }

  /** Returns whether the running step has used its quantum. */
  public boolean shouldYield() {
    return context.getPorts().clock().getAsLong() - stepStartNanos > QUANTUM_NANOS;
  }

  /** Returns whether {@code group} has entries, and waits for nothing but its turn. */
  public boolean isRunnable(int group) {
    Scheduled scheduled = groups.get(group);
    return scheduled != null && scheduled.isActive && !scheduled.isWaiting;
  }

  /** Returns the queue of {@code group} for adding work to it, or null if the shard lacks it. */
  @Nullable GroupQueue activateGroup(int group) {
    Scheduled scheduled = groups.get(group);
    return scheduled == null ? null : activateQueue(scheduled);
  }

  void updateAllQueues(Consumer<GroupQueue> update) {
    groups.values().forEach(scheduled -> update.accept(activateQueue(scheduled)));
  }

  /** Returns the queue with the oldest unapplied entry, if any has one. */
  @Nullable GroupQueue findOldestQueue() {
    GroupQueue oldest = null;
    long oldestIndex = Long.MAX_VALUE;
    for (Scheduled scheduled : active) {
      if (scheduled.queue.getOldestIndex() < oldestIndex) {
        oldest = scheduled.queue;
        oldestIndex = oldest.getOldestIndex();
      }
    }
    return oldest;
  }

  boolean hasFullCache() {
    return active.stream().anyMatch(scheduled -> scheduled.queue.isCacheFull());
  }

  /** Returns whether it has left runnable entries. */
  boolean applyEntries(long nowNanos) {
    if (active.isEmpty()) {
      return false;
    }
    active.forEach(
        scheduled -> scheduled.isWaiting = !context.isDue(scheduled.backoffEndNanos, nowNanos));
    stepStartNanos = context.getPorts().clock().getAsLong();
    int stepCount = 0;
    for (Scheduled next; (next = selectNext()) != null; ) {
      if (stepCount == MAX_STEPS_PER_POLL
          || (stepCount > 0 && stepStartNanos - nowNanos > MAX_POLL_NANOS)) {
        context.pollBy(nowNanos);
        return true;
      }
      next.isWaiting = !next.queue.runStep(nowNanos);
      stepCount += next.isWaiting ? 0 : 1;
      long endNanos = context.getPorts().clock().getAsLong();
      long durationNanos = endNanos - stepStartNanos;
      next.virtualNanos += STEP_NANOS + durationNanos;
      if (durationNanos > MAX_POLL_NANOS && groups.size() > 1 && context.isMember()) {
        next.backoffEndNanos = endNanos + Math.min(MAX_BACKOFF_NANOS, durationNanos / 2);
      }
      stepStartNanos = endNanos;
      if (next.queue.isEmpty()) {
        next.isActive = false;
        active.remove(next);
      }
    }
    return false;
  }

  private GroupQueue activateQueue(Scheduled scheduled) {
    if (!scheduled.isActive) {
      scheduled.isActive = true;
      active.add(scheduled);
    }
    return scheduled.queue;
  }

  private @Nullable Scheduled selectNext() {
    Scheduled next = null;
    long minVirtualNanos = Long.MAX_VALUE;
    for (Scheduled scheduled : active) {
      if (!scheduled.isWaiting) {
        scheduled.virtualNanos = Math.max(scheduled.virtualNanos, virtualNanos);
        minVirtualNanos = Math.min(minVirtualNanos, scheduled.virtualNanos);
        next = next == null || scheduled.getRankNanos() < next.getRankNanos() ? scheduled : next;
      }
    }
    virtualNanos = next == null ? virtualNanos : minVirtualNanos;
    return next;
  }
}
