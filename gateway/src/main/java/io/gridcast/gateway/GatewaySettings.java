package io.gridcast.gateway;

import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.LinkParameters;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.BitSet;

/**
 * The configuration of a gateway for one outstation.
 *
 * @param outstation resolved again for each connection attempt
 * @param encoder the outstation's common addresses, time zone and command types
 * @param alarmAddresses the numbers of the points whose changes raise an alarm
 * @param interrogationInterval between station interrogations; zero disables the periodic ones
 * @param counterInterval between counter interrogations; zero for none
 * @param clockInterval between clock synchronizations; zero for none
 */
public record GatewaySettings(
    InetSocketAddress outstation,
    LinkParameters link,
    CommandEncoder encoder,
    BitSet alarmAddresses,
    Duration interrogationInterval,
    CommandSettings commands,
    Duration counterInterval,
    Duration clockInterval) {
  /** Creates settings without counter interrogations and clock synchronizations. */
  public GatewaySettings(
      InetSocketAddress outstation,
      LinkParameters link,
      CommandEncoder encoder,
      BitSet alarmAddresses,
      Duration interrogationInterval,
      CommandSettings commands) {
    this(
        outstation,
        link,
        encoder,
        alarmAddresses,
        interrogationInterval,
        commands,
        Duration.ZERO,
        Duration.ZERO);
  }

  String formatAddress() {
    return outstation.getHostString() + ":" + outstation.getPort();
  }
}
