package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.grid.message.Command;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.Map;

/**
 * The configuration of an IEC 104 server.
 *
 * @param zone that of the time tags, in both directions
 * @param commonAddresses by substation, where that differs from the substation's number
 * @param commandLifetime from an execute's time tag or arrival to its expiry
 * @param selectionLifetime the same for a select
 */
public record ServerSettings(
    LinkParameters link,
    ZoneId zone,
    Map<Integer, Integer> commonAddresses,
    boolean allowsCommands,
    Duration commandLifetime,
    Duration selectionLifetime) {
  static final int NO_ADDRESS = -1;

  public ServerSettings {
    commonAddresses = Map.copyOf(commonAddresses);
    HashSet<Integer> addresses = new HashSet<>();
    for (int address : commonAddresses.values()) {
      if (address < 1 || address >= Asdu.GLOBAL_ADDRESS || !addresses.add(address)) {
        throw new IllegalArgumentException(
            "commonAddress=" + address + " is repeated, or outside 1..65534");
      }
    }
    for (Duration lifetime : new Duration[] {commandLifetime, selectionLifetime}) {
      if (lifetime.toMillis() < 1 || lifetime.toMillis() > Command.MAX_LIFETIME_MILLIS) {
        throw new IllegalArgumentException(
            "lifetimeMillis="
                + lifetime.toMillis()
                + " is outside 1.."
                + Command.MAX_LIFETIME_MILLIS);
      }
    }
  }

  /**
   * Returns {@link #NO_ADDRESS} if the substation's number is too high, or was given to another.
   */
  int getCommonAddress(int substation) {
    boolean isFree = substation < Asdu.GLOBAL_ADDRESS && !commonAddresses.containsValue(substation);
    return commonAddresses.getOrDefault(substation, isFree ? substation : NO_ADDRESS);
  }
}
