package io.gridcast.grid.message;

/** Why a gateway's connection to its outstation has ended. The ordinal is the wire code. */
public enum DisconnectCause {
  /** The outstation closed the connection, violated the protocol or stopped answering. */
  OUTSTATION_LOST,
  /** The gateway got no answer from the group, or the group's history has changed. */
  GROUP_LOST,
  GATEWAY_STOPPED,
  /** The gateway cannot work, for example because its spool is full. */
  GATEWAY_FAILED,
  /** The gateway reconnects, so that a late confirmation cannot decide a later command. */
  RECONNECTION,
  /** The gateway was killed or cut off, and its lease has expired. */
  LEASE_EXPIRED
}
