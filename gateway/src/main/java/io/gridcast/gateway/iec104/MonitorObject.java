package io.gridcast.gateway.iec104;

import io.gridcast.grid.message.PointUpdate;

/**
 * One information object in the monitoring direction.
 *
 * @param update its content; the point's number is the information object address
 * @param digest 64 bits of a hash of its type, address and octets, any time tag included
 * @param untaggedDigest the digest of the same object in the type without a time tag
 * @param hasSummerTimeBit whether it has a source time whose time tag has that bit set
 */
public record MonitorObject(
    PointUpdate update, long digest, long untaggedDigest, boolean hasSummerTimeBit) {}
