package io.gridcast.api;

/** Whether a client has a credential for a group. */
public enum Enrollment {
  /** It never had one: it belongs to another group, or does not exist. */
  UNKNOWN,
  /** It has a valid one. */
  PROVISIONED,
  /** Its credentials are revoked, and it has no new one. */
  REVOKED
}
