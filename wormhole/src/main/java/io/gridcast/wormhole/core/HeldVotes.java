package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.WormholeCall.Vote;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One incarnation's votes whose batches are not durable until a shared flush has finished. */
final class HeldVotes {
  /** Far above a correct replica's open votes, so the vote that is dropped has been voided. */
  static final int MAX_COUNT = 1024;

  private record HeldVote(Vote vote, long flushNumber, long writeNumber) {}

  /** The replica's last flushed write, or 0 once it has been told. */
  long flushedWriteNumber;

  private final SharedFlush sharedFlush;
  private final Deque<HeldVote> votes = new ArrayDeque<>();
  private long flushNumber;
  private long writeNumber;

  HeldVotes(SharedFlush sharedFlush) {
    this.sharedFlush = sharedFlush;
  }

  void requestFlush(int shard, long lastWriteNumber) {
    flushNumber = sharedFlush.requestFlush(shard);
    writeNumber = lastWriteNumber;
  }

  /** Returns false if every flush that was requested before {@code vote} has finished. */
  boolean tryHoldVote(Vote vote) {
    if (votes.size() == MAX_COUNT) {
      votes.remove();
    }
    return !sharedFlush.isFinished(flushNumber)
        && votes.add(new HeldVote(vote, flushNumber, writeNumber));
  }

  @Nullable Vote takeFlushedVote() {
    if (votes.isEmpty() || !sharedFlush.isFinished(votes.element().flushNumber)) {
      return null;
    }
    flushedWriteNumber = votes.element().writeNumber;
    return votes.remove().vote;
  }
}
