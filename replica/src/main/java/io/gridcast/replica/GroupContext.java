package io.gridcast.replica;

import io.gridcast.storage.StateStore;

/** What the parts of one group share. A group is polled only when it has asked for that. */
public final class GroupContext {
  private final ReplicaContext shard;
  private final int group;
  private final StateStore store;
  private final Runnable activator;
  private final LateMessageTotal lateTotal;
  private long nextPollNanos = Long.MAX_VALUE;

  /** {@code activator} adds the group to those whose deadlines the shard checks. */
  GroupContext(ReplicaContext shard, int group, Runnable activator) {
    this.shard = shard;
    this.group = group;
    this.store = shard.getPorts().shardStore().getGroupStore(group);
    this.activator = activator;
    this.lateTotal = new LateMessageTotal(shard.getCounters(), shard.getStalls());
  }

  public ReplicaContext getShard() {
    return shard;
  }

  public int getGroup() {
    return group;
  }

  public StateStore getStore() {
    return store;
  }

  public LateMessageTotal getLateTotal() {
    return lateTotal;
  }

  /** Has the group polled in the core's next poll. */
  public void requestPoll() {
    pollBy(Long.MIN_VALUE);
  }

  /** Returns whether {@code deadlineNanos} has come. If not, the group is polled again by then. */
  public boolean isDue(long deadlineNanos, long nowNanos) {
    if (deadlineNanos > nowNanos) {
      pollBy(deadlineNanos);
    }
    return deadlineNanos <= nowNanos;
  }

  /** Has the group polled by {@code deadlineNanos}. Each of its polls starts without a deadline. */
  public void pollBy(long deadlineNanos) {
    nextPollNanos = Math.min(nextPollNanos, deadlineNanos);
    activator.run();
  }

  long getNextPollNanos() {
    return nextPollNanos;
  }

  void clearDeadline() {
    nextPollNanos = Long.MAX_VALUE;
  }
}
