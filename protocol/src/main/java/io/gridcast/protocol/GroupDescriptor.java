package io.gridcast.protocol;

import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * The public facts of a group that its clients and replicas need.
 *
 * @param addresses for each slot, the unresolved address of its endpoint 0
 * @param wormholeKeys for each host, the initial key that signs views
 * @param authorityKey the initial key that issues credentials
 * @param rotatedKeys those that have replaced the initial ones
 */
public record GroupDescriptor(
    int group,
    List<InetSocketAddress> addresses,
    List<VerificationKey> wormholeKeys,
    VerificationKey authorityKey,
    CellKeys rotatedKeys) {
  /** Exceeds the ports of the largest cell on one machine, so that no two endpoints overlap. */
  private static final int ENDPOINT_PORT_OFFSET = 8000;

  private static final int MAX_PORT = 65_535;

  public GroupDescriptor {
    addresses = List.copyOf(addresses);
    wormholeKeys = List.copyOf(wormholeKeys);
  }

  /** Describes a group whose cell has its initial keys. */
  public GroupDescriptor(
      int group,
      List<InetSocketAddress> addresses,
      List<VerificationKey> wormholeKeys,
      VerificationKey authorityKey) {
    this(group, addresses, wormholeKeys, authorityKey, CellKeys.INITIAL);
  }

  public GroupDescriptor withAddresses(List<InetSocketAddress> newAddresses) {
    return new GroupDescriptor(group, newAddresses, wormholeKeys, authorityKey, rotatedKeys);
  }

  public GroupDescriptor withRotatedKeys(CellKeys keys) {
    return new GroupDescriptor(group, addresses, wormholeKeys, authorityKey, keys);
  }

  public List<VerificationKey> getCurrentWormholeKeys() {
    return rotatedKeys.selectWormholeKeys(wormholeKeys);
  }

  public VerificationKey getCurrentAuthorityKey() {
    return rotatedKeys.getAuthorityKey(rotatedKeys.getAuthorityNumber(), authorityKey);
  }

  /** Returns the first port of {@code endpoint} in a slot whose endpoint 0 has {@code port}. */
  public static int getEndpointPort(int port, int endpoint) {
    int offset = endpoint * ENDPOINT_PORT_OFFSET;
    return port + offset < MAX_PORT ? port + offset : port - offset;
  }

  /** Returns the address on which the replica at {@code address} transfers state. */
  public static InetSocketAddress getTransferAddress(InetSocketAddress address) {
    return InetSocketAddress.createUnresolved(address.getHostString(), address.getPort() + 1);
  }

  /** Returns the addresses of all endpoints, indexed by {@code endpoint * SLOT_COUNT + slot}. */
  public List<InetSocketAddress> listEndpointAddresses() {
    List<InetSocketAddress> result = new ArrayList<>();
    for (int endpoint = 0; endpoint < Member.ENDPOINT_COUNT; endpoint++) {
      for (InetSocketAddress address : addresses) {
        int port = getEndpointPort(address.getPort(), endpoint);
        result.add(InetSocketAddress.createUnresolved(address.getHostString(), port));
      }
    }
    return result;
  }
}
