package io.gridcast.wormhole.api;

/** Why a member accuses another. It is recorded for the operator, and decides nothing. */
public enum AccusationReason {
  SILENT,
  SLOW,

  FLOODING,
  BAD_DATA
}
