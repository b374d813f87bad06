package io.gridcast.host.reimage;

/**
 * What a wormhole's machine stores about the reinstallations of its host. Times are the cell's
 * agreed time, in microseconds since the Unix epoch, or 0 if there was no such event.
 *
 * @param isHeld whether an operator has fenced the host, so that only an operator ends that
 * @param attemptMicros when the last attempt fenced the host
 * @param cleanMicros the same for the last one that succeeded, or when the schedule began
 * @param failure why the present or the last attempt is not complete, or empty
 */
public record ReimageState(
    Phase phase, boolean isHeld, long attemptMicros, long cleanMicros, String failure) {
  public static final ReimageState INITIAL = new ReimageState(Phase.IDLE, false, 0, 0, "");

  /** The steps of one attempt. */
  public enum Phase {
    IDLE,
    /** An operator's request waits until each shard has enough other members. */
    REQUESTED,
    /** The host is fenced, and keeps its disks until the others have checkpointed without it. */
    CHECKPOINTING,
    /** The fence command is repeated until it succeeds. */
    INSTALLING,
    UNFENCING
  }

  public ReimageState withPhase(Phase newPhase, String newFailure) {
    return new ReimageState(newPhase, isHeld, attemptMicros, cleanMicros, newFailure);
  }

  public ReimageState withHold(boolean newIsHeld) {
    return new ReimageState(phase, newIsHeld, attemptMicros, cleanMicros, failure);
  }

  ReimageState withTimes(long newAttemptMicros, long newCleanMicros) {
    return new ReimageState(phase, isHeld, newAttemptMicros, newCleanMicros, failure);
  }
}
