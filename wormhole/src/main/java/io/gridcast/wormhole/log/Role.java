package io.gridcast.wormhole.log;

/** A host's part in its current term. The leader is the host that gets its reports. */
enum Role {
  /** It has no leader. Every boot begins here. */
  UNATTACHED,
  /** Its leader is the candidate that it has voted for, possibly itself. */
  VOTED,
  FOLLOWER,
  COORDINATOR,
  /** Its disk does not belong to the cell's log. It only sends probes. */
  HALTED
}
