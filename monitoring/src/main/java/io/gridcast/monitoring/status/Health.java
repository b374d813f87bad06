package io.gridcast.monitoring.status;

import java.util.Locale;

/** The condition of a group or a deployment, from best to worst. */
public enum Health {
  HEALTHY,
  /** One slot is in a rebuild that is within its deadline, and all others are members. */
  REBUILDING,
  /** It serves clients, but a replica or a wormhole has failed or an alarm is active. */
  DEGRADED,
  /** The observer reaches no host, or only hosts that may be cut off from a working cell. */
  UNKNOWN,
  /** It has no coordinator, no quorum of members, or members that make no progress. */
  UNAVAILABLE;

  public static Health getWorse(Health first, Health second) {
    return first.compareTo(second) > 0 ? first : second;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
