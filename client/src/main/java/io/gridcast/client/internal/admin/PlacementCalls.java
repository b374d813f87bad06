package io.gridcast.client.internal.admin;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlacementExchange} over TLS, and blocks. It is not for applications. */
public final class PlacementCalls {
  private PlacementCalls() {}

  /**
   * Exchanges placements with the shard at each of the addresses of {@code accesses}.
   *
   * @param isDone ends the calls before {@code timeout}, given the exchanges in that order
   */
  public static List<PlacementExchange> exchangePlacements(
      ClientBundle bundle,
      List<GroupAccess> accesses,
      @Nullable Placement offer,
      Duration timeout,
      Predicate<List<PlacementExchange>> isDone) {
    return exchangePlacements(
        bundle, accesses, offer, timeout, isDone, (exchanges, index) -> Long.MIN_VALUE);
  }

  /** {@code dialTime} returns from when the exchange at an index may dial, given all of them. */
  public static List<PlacementExchange> exchangePlacements(
      ClientBundle bundle,
      List<GroupAccess> accesses,
      @Nullable Placement offer,
      Duration timeout,
      Predicate<List<PlacementExchange>> isDone,
      ToLongBiFunction<List<PlacementExchange>, Integer> dialTime) {
    TlsContext tls = new TlsContext(Identity.parsePrivateKey(bundle.privateKey()));
    long deadlineNanos = BootClock.getNanos() + timeout.toNanos();
    try (EventLoop loop = EventLoop.start("placement")) {
      CoreHandle handle = loop.createHandle();
      List<TlsNetwork> networks = new ArrayList<>();
      List<PlacementExchange> exchanges = new ArrayList<>();
      for (GroupAccess access : accesses) {
        TlsNetwork network =
            new TlsNetwork(handle, tls, access.descriptor().listEndpointAddresses());
        networks.add(network);
        exchanges.add(new PlacementExchange(network, access, new Ed25519Verifier(), offer));
      }
      handle.start(
          nowNanos -> {
            if (nowNanos >= deadlineNanos
                || isDone.test(exchanges)
                || exchanges.stream().allMatch(PlacementExchange::isUnreachable)) {
              networks.forEach(TlsNetwork::close);
              handle.close();
              handle.getLoop().close();
              return Long.MAX_VALUE;
            }
            long pollNanos = deadlineNanos;
            for (int index = 0; index < exchanges.size(); index++) {
              long dialNanos = dialTime.applyAsLong(exchanges, index);
              pollNanos =
                  Math.min(
                      pollNanos,
                      nowNanos < dialNanos ? dialNanos : exchanges.get(index).poll(nowNanos));
            }
            return pollNanos;
          });
      loop.getTermination().join();
      return exchanges;
    }
  }
}
