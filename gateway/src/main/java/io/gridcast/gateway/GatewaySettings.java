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
 * @param interrogationInterval between station interrogations; zero for only one per connection
 * @param confirmationTimeout how long the outstation may take to complete a command
 * @param awaitTermination whether an execute succeeds at its termination, not its confirmation
 */
public record GatewaySettings(
    InetSocketAddress outstation,
    LinkParameters link,
    CommandEncoder encoder,
    BitSet alarmAddresses,
    Duration interrogationInterval,
    Duration confirmationTimeout,
    boolean awaitTermination) {}
