package io.gridcast.wormhole.admin;

/** What a member's heartbeats tell its wormhole. A hostile member can choose any of these. */
public enum Progress {
  ACTIVE,
  /** It hears no quorum, its proposals do not commit, or it cannot apply what has committed. */
  BLOCKED,
  SILENT
}
