package io.gridcast.monitoring.status;

import java.util.Locale;

/** The condition of a group or a deployment, from best to worst. */
public enum Health {
  HEALTHY,
  /** One slot is in a rebuild that is within its deadline, and all others are members. */
  REBUILDING,
  /** It serves clients, but a replica or a wormhole has failed or an alarm is active. */
  DEGRADED,
  /** It has no coordinator, no quorum of members, or members that make no progress. */
  UNAVAILABLE;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
