package io.gridcast.provisioning.bundle;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.PlacementStatus;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cell's only shard, whose replicas commit every offer that continues their own placement. */
final class FakeReplicas implements LinkListener {
  final List<Placement> offers = new CopyOnWriteArrayList<>();
  volatile Placement placement;
  volatile Runnable beforeFirstOffer = () -> {};
  volatile Runnable beforeAnswer = () -> {};

  /** Until then each link is closed without an answer. */
  volatile long startNanos = System.nanoTime();

  /** Counts down at the offer that {@link #dropCondition} selects. */
  final CountDownLatch dropLatch = new CountDownLatch(1);

  /** Selects an offer to drop. Its sender then gets no answer while it is {@link #blockedKey}. */
  volatile Predicate<Placement> dropCondition = offer -> false;

  volatile @Nullable VerificationKey blockedKey;

  private final Set<Link> queriedLinks = new HashSet<>();

  /** Creates a deployment with one group in each cell. */
  static Deployment createDeployment(Path directory, int cellCount, int basePort)
      throws IOException {
    // Each process has its own loopback addresses.
    String prefix = "127.77." + ProcessHandle.current().pid() % 250 + ".";
    List<HostSpec> hosts = new ArrayList<>();
    for (int host = 1; host <= cellCount * Thresholds.SLOT_COUNT; host++) {
      int cell = (host - 1) / Thresholds.SLOT_COUNT;
      hosts.add(new HostSpec("host-" + host, cell, prefix + host, prefix + host, basePort));
    }
    return Deployment.create(directory, createInventory(hosts), null);
  }

  static Inventory createInventory(List<HostSpec> hosts) {
    Inventory local = Inventory.createLocal(1, hosts.get(0).basePort());
    int cellCount = hosts.size() / Thresholds.SLOT_COUNT;
    return new Inventory(cellCount, 0, 0, 1, 1, local.recovery(), local.isolation(), hosts);
  }

  void startListening(CoreHandle handle, Placement first) throws IOException {
    placement = first;
    TlsNetwork network = new TlsNetwork(handle, new TlsContext(Identity.generate()), List.of());
    for (InetSocketAddress address : first.listAddresses(first.shards().get(0))) {
      network.listen(address, this);
    }
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    link.setMaxFrameBytes(Placement.MAX_ENCODED_BYTES);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    if (System.nanoTime() - startNanos < 0 || link.getRemoteKey().equals(blockedKey)) {
      link.close();
      return;
    }
    if (!queriedLinks.add(link)) {
      Placement offer = Decoder.decode(frame, Placement::readFrom);
      if (offers.isEmpty()) {
        beforeFirstOffer.run();
      }
      offers.add(offer);
      if (dropLatch.getCount() > 0 && dropCondition.test(offer)) {
        blockedKey = link.getRemoteKey();
        dropLatch.countDown();
        link.close();
        return;
      }
      placement = offer.supersedes(placement) ? offer : placement;
    }
    beforeAnswer.run();
    link.send(new PlacementStatus(placement.version(), placement).encode());
  }

  @Override
  public void onClose(Link link, long nowNanos) {}
}
