package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;

/** Work that {@link Consensus} leaves to its caller, who does it in order. */
sealed interface Effect {
  record Send(int host, ControlFrame frame) implements Effect {}

  /**
   * Makes the store durable, and then passes this value to {@link Consensus#onSynced}.
   *
   * @param index the last record that is known to be in the log of {@code term}'s coordinator
   * @param isAdmitted whether this boot is a voter afterwards
   */
  record Sync(long term, long index, boolean isAdmitted) implements Effect {}

  /** Applies the records through {@code index}. */
  record Commit(long index) implements Effect {}

  /** Stores a snapshot, and restores it if {@link Consensus#tryCommitSnapshot} agrees. */
  record InstallSnapshot(Snapshot snapshot) implements Effect {}

  /** Calls {@link Consensus#appendRecord} with the epoch of a new coordinator's term. */
  record BeginTerm(LogRecord.Kind kind) implements Effect {}

  /** {@code isNewLeader} is false if the leader is the candidate that has won, with its reports. */
  record ChangeRole(Role role, long term, int leaderHost, boolean isNewLeader, String reason)
      implements Effect {}

  /** Keeps later boots halted, which would not see the fork without this one's commit index. */
  record RecordFork(String evidence) implements Effect {}

  record Count(Event event) implements Effect {}
}
