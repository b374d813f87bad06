package io.gridcast.client;

/**
 * A log entry that a client has seen, within one history. It is valid while the group's branch
 * table lists either branch, and no later fork lies below the entry.
 *
 * @param branchId the branch on which it was read
 * @param timestampMicros the entry's agreed time
 * @param commitBranchId the branch that committed it or a descendant, or {@link #UNKNOWN_BRANCH}
 */
public record BranchPosition(
    long branchId, long logIndex, long timestampMicros, long commitBranchId) {
  /** Marks a position of a release before 0.5.0, whose {@code branchId} may be an ancestor's. */
  public static final long UNKNOWN_BRANCH = -1;

  /** The start of the log, which no fork withdraws. */
  public static final BranchPosition START = new BranchPosition(0, 0, 0);

  /** Creates a position of a release before 0.5.0. */
  public BranchPosition(long branchId, long logIndex, long timestampMicros) {
    this(branchId, logIndex, timestampMicros, UNKNOWN_BRANCH);
  }

  /** Returns false for a position of a release before 0.5.0. */
  public boolean isExact() {
    return commitBranchId != UNKNOWN_BRANCH;
  }

  /** Returns this entry for a stream position that may lie beyond it, and so on no ancestor. */
  BranchPosition withoutAncestor() {
    return isExact() ? new BranchPosition(branchId, logIndex, timestampMicros, branchId) : this;
  }
}
