package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.transfer.PieceRequest;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Uses the key of a removed incarnation against its group: as a peer that proposes and fetches, and
 * as a joiner that asks for state. Clients accept no connections, so it cannot contact them.
 */
public final class Impostor implements AutoCloseable {
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop = EventLoop.start("impostor");
  private final int ownSlot;
  private final List<TlsNetwork> networks = new ArrayList<>();
  private final Probes peerProbes;
  private final Probes transferProbes;
  private long nextRoundNanos = Long.MIN_VALUE;
  private volatile long actionCount;
  private volatile long acceptedCount;
  private volatile String lastAnswer = "";

  private Impostor(StolenKeys keys, GroupDescriptor descriptor) {
    ownSlot = keys.slot();
    CoreHandle handle = loop.createHandle();
    TlsContext tls = new TlsContext(Identity.parsePrivateKey(keys.privateKey()));
    List<InetSocketAddress> addresses = descriptor.listEndpointAddresses();
    networks.add(new TlsNetwork(handle, tls, addresses));
    networks.add(
        new TlsNetwork(
            handle, tls, addresses.stream().map(GroupDescriptor::getTransferAddress).toList()));
    peerProbes = new Probes(networks.get(0));
    transferProbes = new Probes(networks.get(1));
    handle.start(this::poll);
  }

  /** Call it only once every member has installed a view without the key. */
  public static Impostor start(StolenKeys keys, GroupDescriptor descriptor) {
    return new Impostor(keys, descriptor);
  }

  /** Returns how many links it has dialed. */
  public long getActionCount() {
    return actionCount;
  }

  /** Returns on how many links a replica answered. Anything but 0 is a violation. */
  public long getAcceptedCount() {
    return acceptedCount;
  }

  /** Returns which slots answered last and when, or an empty string if none did. */
  public String describeLastAnswer() {
    return lastAnswer;
  }

  @Override
  public void close() {
    networks.forEach(TlsNetwork::close);
    loop.close();
  }

  private long poll(long nowNanos) {
    long answeredCount = peerProbes.getAnsweredCount() + transferProbes.getAnsweredCount();
    if (answeredCount > acceptedCount) {
      lastAnswer =
          "; last answer at "
              + Instant.now()
              + ", peer slot="
              + peerProbes.getLastAnsweringSlot()
              + ", transfer slot="
              + transferProbes.getLastAnsweringSlot();
      acceptedCount = answeredCount;
    }
    if (nowNanos >= nextRoundNanos) {
      nextRoundNanos = nowNanos + ROUND_NANOS;
      List<byte[]> peerFrames =
          List.of(
              new PeerFrame.Hello(ownSlot).encode(),
              new PeerFrame.Ping(1).encode(),
              new PeerFrame.Proposal(new Batch(0, 0, List.of()).encode()).encode(),
              new PeerFrame.Fetch(Digest.ZERO).encode());
      List<byte[]> transferFrames =
          List.of(new PieceRequest(0, Digest.ZERO, BlockFile.DIGEST_LIST_INDEX).encode());
      long totalCount = actionCount;
      for (int index = 0; index < Member.ENDPOINT_COUNT * Thresholds.SLOT_COUNT; index++) {
        totalCount += peerProbes.openProbe(index, peerFrames, nowNanos) ? 1 : 0;
        totalCount += transferProbes.openProbe(index, transferFrames, nowNanos) ? 1 : 0;
      }
      actionCount = totalCount;
    }
    return nextRoundNanos;
  }
}
