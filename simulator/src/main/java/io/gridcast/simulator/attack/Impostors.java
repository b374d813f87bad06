package io.gridcast.simulator.attack;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.Network;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.runtime.FrameSink;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedLink;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.transfer.PieceRequest;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.ViewCertificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * An attacker outside the group who holds the keys of incarnations that it once owned. It poses as
 * them to clients, with old certificates and matching false replies, and to the current members.
 */
public final class Impostors {
  private static final int FIRST_PORT = 1000;

  private final Environment environment;
  private final SimulatedShard shard;
  private final SimulatedProcess process;
  private final List<StolenKey> stolenKeys = new ArrayList<>();
  private int forgedFrameCount;

  private record StolenKey(int slot, VerificationKey key) {}

  public Impostors(Environment environment, SimulatedShard shard) {
    this.environment = environment;
    this.shard = shard;
    process =
        new SimulatedProcess(
            environment.getScheduler(),
            environment.getMachine(Environment.ATTACKER_MACHINE),
            shard + ".impostors");
  }

  public void stealKey(SimulatedReplica replica) {
    stolenKeys.add(new StolenKey(replica.getSlot(), replica.getKey()));
  }

  public int getForgedFrameCount() {
    return forgedFrameCount;
  }

  /** Lets {@code client} hear only from impostors, who show the view that has most stolen keys. */
  public Fault interceptClient(SimulatedClient client) {
    Optional<ViewCertificate> best =
        shard.getLog().getCertificates().stream()
            .max(Comparator.comparingInt(certificate -> findMemberKeys(certificate.view()).size()));
    if (best.isEmpty()) {
      return Fault.INSTANT;
    }
    for (StolenKey stolen : findMemberKeys(best.get().view())) {
      environment
          .getLinks()
          .listenAt(
              getAddress(stolen.slot),
              new LinkNetwork.Endpoint(process, stolen.key, new FalseMember(best.get())));
    }
    redirectClient(client, this::getAddress);
    return () -> redirectClient(client, shard::getAddress);
  }

  /** Dials every slot with every stolen key, and asks for a pong, the last batch and state. */
  public void contactMembers() {
    Digest lastBatch = Digest.ZERO;
    for (LogEntry entry : shard.getLog().getEntries()) {
      if (entry instanceof LogEntry.BatchCommitted commit) {
        lastBatch = commit.digest();
      }
    }

    for (StolenKey stolen : stolenKeys) {
      Network peers = environment.getLinks().createNetwork(process, stolen.key, shard::getAddress);
      Network sources =
          environment.getLinks().createNetwork(process, stolen.key, shard::getTransferAddress);
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        Link peerLink = peers.connect(shard.getAddressIndex(slot), FrameSink.DISCARD);
        peerLink.send(new PeerFrame.Hello(stolen.slot).encode());
        peerLink.send(new PeerFrame.Ping(1).encode());
        peerLink.send(new PeerFrame.Fetch(lastBatch).encode());
        Link transferLink = sources.connect(shard.getAddressIndex(slot), FrameSink.DISCARD);
        transferLink.send(new PieceRequest(0, Digest.ZERO, 0).encode());
        process.sendEvent(
            process, 2 * Nanos.SECOND, () -> List.of(peerLink, transferLink).forEach(Link::close));
      }
    }
  }

  private void redirectClient(SimulatedClient client, IntFunction<LinkNetwork.Address> addresses) {
    client.redirectConnections(addresses);
    environment.getLinks().getLinks(client.getProcess()).forEach(SimulatedLink::resetConnection);
  }

  private List<StolenKey> findMemberKeys(View view) {
    return stolenKeys.stream()
        .filter(
            stolen ->
                view.isMember(stolen.slot) && view.slots().get(stolen.slot).hasKey(stolen.key))
        .toList();
  }

  private LinkNetwork.Address getAddress(int addressIndex) {
    int slot = addressIndex % Thresholds.SLOT_COUNT;
    return new LinkNetwork.Address(
        process.getMachine(), FIRST_PORT + shard.getId() * Thresholds.SLOT_COUNT + slot);
  }

  private final class FalseMember implements FrameSink {
    private final ViewCertificate certificate;
    private final Map<Link, Credential> credentials = new HashMap<>();
    private final Map<Link, ClientFrame.OpenSession> sessions = new HashMap<>();

    FalseMember(ViewCertificate certificate) {
      this.certificate = certificate;
    }

    @Override
    public void onFrame(Link link, byte[] bytes, long nowNanos) {
      ClientFrame frame = Decoder.decode(bytes, ClientFrame::readFrom);
      forgedFrameCount++;
      if (frame instanceof ClientFrame.Hello hello) {
        credentials.put(link, hello.credential());
        link.send(new ReplicaFrame.PlacementUpdate(shard.getPlacement()).encode());
        link.send(
            new ReplicaFrame.OriginNotice(
                    Fork.getBranchId(certificate.forks()),
                    shard.getGroup(hello.credential().group()).getOrigin())
                .encode());
        link.send(new ReplicaFrame.ViewUpdate(certificate).encode());
      } else if (frame instanceof ClientFrame.LeaseRequest request) {
        // A grant can name the client's nonce or have a proof that holds, but not both.
        Digest nonce =
            environment.getRandom().nextBoolean(0.1) ? request.nonce() : certificate.nonceRoot();
        link.send(new ReplicaFrame.LeaseGrant(certificate, nonce, List.of()).encode());
      } else if (frame instanceof ClientFrame.OpenSession open) {
        sessions.put(link, open);
      } else if (frame instanceof ClientFrame.CompactSubmit submit) {
        SignedRequest signed =
            submit.expand(
                Objects.requireNonNull(credentials.get(link)),
                Objects.requireNonNull(sessions.get(link)));
        List<Outcome> outcomes =
            Collections.nCopies(
                signed.request().operations().size(), new Outcome(true, new byte[] {1}));
        link.send(
            new ReplicaFrame.Reply(
                    signed.getId(),
                    certificate.logIndex() + 1,
                    certificate.timestampMicros(),
                    ReplicaFrame.Status.APPLIED,
                    outcomes)
                .encode());
      }
    }
  }
}
