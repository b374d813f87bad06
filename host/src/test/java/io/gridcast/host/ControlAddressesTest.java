package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlAddressesTest {
  @ParameterizedTest
  @CsvSource({
    "2001:db8::1 192.0.2.1, 192.0.2.2 2001:db8::2, 192.0.2.1",
    "192.0.2.1 2001:db8::1, 2001:db8::2, 2001:db8::1",
    "127.0.1.1 192.0.2.1, 192.0.2.2, 192.0.2.1",
    "127.0.1.1 2001:db8::1, 192.0.2.2 2001:db8::2, 2001:db8::1",
    "::1 127.0.0.1, 127.0.0.1, 127.0.0.1"
  })
  void selectsTheAddressOfACommonIpVersion(String own, String peer, String expected)
      throws UnknownHostException {
    assertThat(selectAddress(own, peer)).isEqualTo(InetAddress.getByName(expected));
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.1 192.0.2.9, 192.0.2.2", "192.0.2.1, 2001:db8::2"})
  void refusesAnAmbiguousOrUnreachableName(String own, String peer) {
    assertThatThrownBy(() -> selectAddress(own, peer))
        .hasMessageStartingWith("control_address=own has addresses=[192.0.2.1");
  }

  private static InetAddress selectAddress(String own, String peer) throws UnknownHostException {
    return ControlAddresses.selectAddress(
        "own", Map.of("own", parseAddresses(own), "peer", parseAddresses(peer)));
  }

  private static List<InetAddress> parseAddresses(String text) throws UnknownHostException {
    List<InetAddress> addresses = new ArrayList<>();
    for (String literal : text.split(" ", -1)) {
      addresses.add(InetAddress.getByName(literal));
    }
    return addresses;
  }
}
