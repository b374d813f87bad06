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
 * @param encoder the outstation's common address, time zone and command types
 * @param alarmAddresses the information object addresses whose changes raise an alarm
 * @param interrogationInterval between station interrogations; zero disables the periodic ones
 */
public record GatewaySettings(
    InetSocketAddress outstation,
    LinkParameters link,
    CommandEncoder encoder,
    BitSet alarmAddresses,
    Duration interrogationInterval,
    CommandSettings commands) {
  String formatAddress() {
    return outstation.getHostString() + ":" + outstation.getPort();
  }
}
