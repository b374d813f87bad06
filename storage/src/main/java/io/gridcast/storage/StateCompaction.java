package io.gridcast.storage;

import org.jspecify.annotations.Nullable;

/**
 * A group's compaction, as the ordering thread sees it. Every replica computes the open step in the
 * background. Its result enters the state when the log commits its record, so equal writes,
 * checkpoints and records in equal order give equal roots.
 */
public interface StateCompaction {
  /**
   * Returns, once, the record of a step whose output this replica has computed and synced, or null.
   * A member votes only for records from here, until one for that step commits. A newer record
   * replaces all earlier ones.
   */
  byte @Nullable [] pollCompactionRecord();

  /**
   * Applies a committed record, in log order, and ignores it unless it names the open step. It
   * never waits: reads use the step's inputs until its output has been fetched or computed.
   *
   * @throws MalformedDataException with nothing changed, if {@code record} is no record
   */
  void applyCompactionRecord(byte[] record);

  /**
   * Returns whether writes have outrun compaction, so that members should delay their votes for the
   * group's requests. Committed writes are still taken, and each committed step admits more.
   */
  boolean isWriteThrottled();

  /** Returns whether the backlog has reached twice its limit, so that commands must wait too. */
  boolean isWriteReserveExhausted();
}
