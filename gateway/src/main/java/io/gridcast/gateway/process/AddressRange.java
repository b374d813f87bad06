package io.gridcast.gateway.process;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The IP addresses that share their first {@code prefixLength} bits with {@code network}. */
public record AddressRange(InetAddress network, int prefixLength) {
  private static final String OCTET = "(?:25[0-5]|2[0-4][0-9]|1[0-9]{2}|[1-9]?[0-9])";

  /** Only literals, which {@link InetAddress#getByName} parses without a lookup. */
  private static final Pattern FORMAT =
      Pattern.compile(
          "(" + OCTET + "(?:\\." + OCTET + "){3}|[0-9A-Fa-f]*:[0-9A-Fa-f:]+)(?:/([0-9]{1,3}))?");

  /** Parses {@code ADDRESS[/PREFIX]}, or throws {@link IllegalArgumentException}. */
  public static AddressRange parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    String message =
        "'" + text + "' is not an IP address, or one with a prefix such as 10.1.2.0/24";
    try {
      if (matcher.matches()) {
        InetAddress network = InetAddress.getByName(matcher.group(1));
        int bitCount = network.getAddress().length * Byte.SIZE;
        int prefixLength = matcher.group(2) == null ? bitCount : Integer.parseInt(matcher.group(2));
        if (prefixLength <= bitCount) {
          return new AddressRange(network, prefixLength);
        }
      }
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(message, e);
    }
    throw new IllegalArgumentException(message);
  }

  public boolean containsAddress(InetAddress address) {
    byte[] expected = network.getAddress();
    byte[] actual = address.getAddress();
    return actual.length == expected.length
        && new BigInteger(1, actual).xor(new BigInteger(1, expected)).bitLength()
            <= expected.length * Byte.SIZE - prefixLength;
  }
}
