package io.gridcast.wormhole.admin;

/** What a replica's heartbeats tell its wormhole. A hostile replica can choose any of these. */
public enum Progress {
  ACTIVE,
  /**
   * It hears no quorum, its proposals do not commit, or it cannot apply what has committed. A
   * joiner's transfer has stalled.
   */
  BLOCKED,
  SILENT
}
