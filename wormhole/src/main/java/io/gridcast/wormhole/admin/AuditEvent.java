package io.gridcast.wormhole.admin;

import java.util.Locale;

/**
 * One line of the audit log. All hosts of a cell derive the same events from the cell log.
 *
 * @param cellIndex the position of the cell log's record that caused the event
 * @param timestampMicros that record's committed time since the Unix epoch
 * @param viewNumber the shard's view after the event
 * @param kind the kind of the slot's current rebuild, or {@code NONE}
 * @param reason one word: for {@code VIEW} the slot's new state and, after a colon, why its last
 *     incarnation ended; for a reactive rebuild the accusation's reason or {@code CRASH_LOOP}
 */
public record AuditEvent(
    long cellIndex,
    long timestampMicros,
    Type type,
    int shard,
    int slot,
    long incarnation,
    long viewNumber,
    RebuildKind kind,
    String reason) {
  public static final String VERSION = "v1";

  /** What happened to the slot. */
  public enum Type {
    VIEW,
    /** A suspect was removed. */
    EXCLUDED,
    /** The slot got a successor. Its member, if it has not been removed first, goes on serving. */
    REBUILD_STARTED,
    /** The successor is a member. */
    REBUILD_FINISHED,
    /** Only in the logs of release 0.1.0. */
    REBUILD_SKIPPED,

    /** A rebuild, or a restart if the kind is {@code NONE}, missed its deadline. */
    OVERDUE,
    /** Correct members voted for different checkpoints. The slot is -1. */
    DIVERGED,
    /** A view that names or drops the slot's successor. Its fields are those of {@code VIEW}. */
    SUCCESSOR,
    /** An operator gave up the entries whose indexes are in the reason. The slot is -1. */
    LOG_TRUNCATED
  }

  public String formatLine() {
    return String.format(
        Locale.ROOT,
        "%s index=%d time_us=%d event=%s shard=%d slot=%d incarnation=%d view=%d kind=%s reason=%s",
        VERSION,
        cellIndex,
        timestampMicros,
        type,
        shard,
        slot,
        incarnation,
        viewNumber,
        kind,
        reason);
  }
}
