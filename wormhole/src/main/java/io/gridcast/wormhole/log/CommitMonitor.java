package io.gridcast.wormhole.log;

/** Notices a record that this host knows of, and that it does not come to apply. */
final class CommitMonitor {
  private final long timeoutNanos;

  /** The index that this host had to reach at {@code pendingSinceNanos}, or 0 if it has. */
  private long pendingIndex;

  private long pendingSinceNanos;

  CommitMonitor(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** {@code knownIndex} is the last record that this host stores, or knows to be committed. */
  void recordProgress(long commitIndex, long knownIndex, long nowNanos) {
    if (commitIndex >= Math.min(pendingIndex, knownIndex)) {
      pendingIndex = knownIndex > commitIndex ? knownIndex : 0;
      pendingSinceNanos = nowNanos;
    }
  }

  boolean isStalled(long nowNanos) {
    return pendingIndex > 0 && nowNanos - pendingSinceNanos > timeoutNanos;
  }
}
