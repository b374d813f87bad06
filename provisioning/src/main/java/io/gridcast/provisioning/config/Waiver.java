package io.gridcast.provisioning.config;

import java.util.Locale;

/** A boolean key of the inventory's {@code [isolation]} that disables a check of {@code start}. */
public enum Waiver {
  ASSUME_DURABLE_SYNCS("a host does not check that its disks are flushed"),
  ALLOW_SHARED_LOG_DISK("a replica may be able to fill the cell log's file system"),
  ASSUME_FIREWALL("a host does not check its firewall");

  private final String consequence;

  Waiver(String consequence) {
    this.consequence = consequence;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getConsequence() {
    return consequence;
  }
}
