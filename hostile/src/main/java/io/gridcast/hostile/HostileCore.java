package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.replica.ReplicaCore;
import io.gridcast.replica.ReplicaHandler;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs the ordered behaviours around the product's core. */
final class HostileCore implements ReplicaHandler, Interceptor.Filter {
  /** Enough for the votes of every proposer's window and the last reports of progress. */
  private static final int MAX_WITHHELD_CALLS = 128;

  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Attacker attacker;
  private final Supplier<AttackOrder> orderSource;
  private final Interceptor interceptor;
  private final ReplicaHandler core;
  private final LinkListener acceptedLinkListener;
  private final ArrayDeque<WormholeCall> withheldCalls = new ArrayDeque<>();
  private AttackOrder order = AttackOrder.NONE;

  /** Until it is set, frames pass undecoded, so that a benchmark measures the product's cost. */
  private boolean isArmed;

  HostileCore(
      Attacker attacker,
      Supplier<AttackOrder> orderSource,
      Function<ReplicaPorts, ReplicaHandler> factory) {
    this.attacker = attacker;
    this.orderSource = orderSource;
    this.interceptor = new Interceptor(this, attacker.counters);
    attacker.setInterceptor(interceptor);
    ReplicaPorts ports = attacker.ports;
    this.core =
        factory.apply(
            new ReplicaPorts(
                ports.key(),
                interceptor.wrapNetwork(ports.network()),
                this::handleCall,
                ports.batchLog(),
                ports.shardStore(),
                ports.verifier(),
                ports.backgroundExecutor(),
                ports.clock(),
                ports.threadClock(),
                ports.random(),
                ports.host()));
    if (core instanceof ReplicaCore product) {
      attacker.product = product;
      for (int group : attacker.settings.listGroups()) {
        attacker.roundsByGroup.put(group, product.getExecutor(group).getRounds());
      }
    }
    this.acceptedLinkListener = interceptor.wrapListener(core);
  }

  @Override
  public long getAppliedIndex() {
    return core.getAppliedIndex();
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    acceptedLinkListener.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    acceptedLinkListener.onFrame(link, frame, nowNanos);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    acceptedLinkListener.onClose(link, nowNanos);
  }

  @Override
  public void onNotice(WormholeNotice notice, long nowNanos) {
    if (notice instanceof WormholeNotice.Welcome welcome) {
      attacker.view = welcome.view();
      attacker.checkpointIndex = welcome.checkpoint().index();
    } else if (notice instanceof LogEntry entry) {
      if (entry instanceof LogEntry.ViewCommitted change
          && change.view().number() > attacker.view.number()) {
        attacker.view = change.view();
      } else if (entry instanceof LogEntry.CheckpointCommitted commit) {
        attacker.checkpointIndex = commit.checkpoint().index();
      }
      LogEntry anchor = attacker.anchorEntry;
      if (anchor == null
          || anchor.timestampMicros() / MICROS_PER_SECOND
              != entry.timestampMicros() / MICROS_PER_SECOND) {
        attacker.anchorEntry = entry;
      }
      attacker.proposer.onEntry(entry);
      if (isArmed) {
        attacker.behaviours.forEach(behaviour -> behaviour.onEntry(entry));
      }
    }
    core.onNotice(notice, nowNanos);
  }

  @Override
  public long poll(long nowNanos) {
    AttackOrder newOrder = orderSource.get();
    if (!Objects.equals(newOrder, order)) {
      followOrder(newOrder, nowNanos);
    }
    long deadlineNanos = Long.MAX_VALUE;
    boolean isProposerFull = !attacker.proposer.hasRoom();
    if (isArmed && attacker.view.number() > 0) { // No call may precede the product's hello.
      for (Behaviour behaviour : attacker.behaviours) {
        deadlineNanos = Math.min(deadlineNanos, behaviour.poll(nowNanos));
      }
    }
    if (isProposerFull && attacker.proposer.hasRoom()) {
      attacker.listConnections().stream()
          .filter(connection -> connection.credential != null)
          .forEach(client -> client.wire.setReading(true));
    }
    deadlineNanos = Math.min(deadlineNanos, core.poll(nowNanos));
    return Math.min(deadlineNanos, attacker.delayQueue.runActions(nowNanos));
  }

  @Override
  public boolean allowInput(Connection connection, byte[] frame, long nowNanos) {
    try {
      if (connection.slot < 0 && connection.credential == null) {
        identifyConnection(connection, frame);
      } else if (isArmed || (connection.slot < 0 && isOpenSession(frame))) {
        boolean isAllowed =
            connection.slot >= 0
                ? allowPeerInput(connection, frame)
                : allowClientInput(connection, frame);
        connection.isTampered |= !isAllowed;
        return isAllowed;
      }
      return true;
    } catch (MalformedDataException e) {
      return !connection.isPeerIn(
          attacker.coalition.slotMask()); // The product would accuse an accomplice.
    }
  }

  @Override
  public boolean passesOutput() {
    return !isArmed;
  }

  @Override
  public void handleOutput(Connection connection, byte[] frame) {
    if (!isArmed) {
      interceptor.transmitFrame(connection, frame);
    } else if (allowOutput(connection, frame)) {
      attacker.sendFrame(connection, frame);
    } else {
      connection.isTampered = true;
    }
  }

  private void followOrder(AttackOrder newOrder, long nowNanos) {
    order = newOrder;
    attacker.coalition = Coalition.fromOrder(order, attacker.getSlot());
    attacker.random = new SplittableRandom(order.seed() * 31 + attacker.getSlot());
    attacker.proposer.setActive(Behaviours.replacesProposer(order));
    attacker.behaviours = Behaviours.createAll(order, attacker);
    isArmed = !attacker.behaviours.isEmpty() || attacker.proposer.isActive();
    if (order.attacks().isEmpty()) {
      attacker.delayQueue.runActions(Long.MAX_VALUE);
      attacker.probes.closeOverdueLinks(Long.MAX_VALUE);
      withheldCalls.forEach(attacker.ports.wormhole()::send);
      withheldCalls.clear();
    }
    interceptor.followOrder(order, nowNanos);
  }

  /** A later order needs the link's session to expand its requests. */
  private static boolean isOpenSession(byte[] frame) {
    return frame.length > 0 && frame[0] == ClientFrame.OpenSession.TYPE;
  }

  private static void identifyConnection(Connection connection, byte[] frame) {
    if (frame.length > 0 && frame[0] == PeerFrame.HELLO_TYPE) {
      connection.slot = ((PeerFrame.Hello) Decoder.decode(frame, PeerFrame::readFrom)).slot();
    } else if (Decoder.decode(frame, ClientFrame::readFrom) instanceof ClientFrame.Hello hello) {
      connection.credential = hello.credential();
    }
  }

  private boolean allowPeerInput(Connection peer, byte[] bytes) {
    PeerFrame frame = Decoder.decode(bytes, PeerFrame::readFrom);
    if (attacker.proposer.isActive()
        && attacker.coalition.contains(peer.slot)
        && frame instanceof PeerFrame.Proposal proposal) {
      attacker.sendCall(attacker.createVote(Digest.compute(proposal.batch())));
    }
    return isAllowedByAll(behaviour -> behaviour.allowPeerInput(peer, frame));
  }

  private boolean allowClientInput(Connection client, byte[] bytes) {
    SignedRequest request = client.extractRequest(Decoder.decode(bytes, ClientFrame::readFrom));
    if (request == null) {
      return true;
    }
    if (!isAllowedByAll(behaviour -> behaviour.allowRequest(client, request))) {
      return false;
    }
    if (attacker.proposer.isActive()) {
      attacker.proposer.addRequest(request);
      if (HostileClient.isAccomplice(request.request())) {
        client.wire.setReading(attacker.proposer.hasRoom());
        return false; // The product would enforce the client's limits.
      }
    }
    return true;
  }

  private boolean allowOutput(Connection connection, byte[] bytes) {
    if (connection.slot < 0) {
      ReplicaFrame frame = Decoder.decode(bytes, ReplicaFrame::readFrom);
      return isAllowedByAll(behaviour -> behaviour.allowClientOutput(connection, frame));
    }
    PeerFrame frame = Decoder.decode(bytes, PeerFrame::readFrom);
    return frame instanceof PeerFrame.Hello
        || (!(frame instanceof PeerFrame.Proposal && attacker.proposer.isActive())
            && isAllowedByAll(behaviour -> behaviour.allowPeerOutput(connection, frame)));
  }

  private void handleCall(WormholeCall call) {

    if (!isArmed || call instanceof WormholeCall.Hello || isStatusReport(call)) {
      attacker.ports.wormhole().send(call);
    } else if (call instanceof WormholeCall.Accusation accusation
        && attacker.coalition.contains(accusation.slot())) {
      return;
    } else if (isAllowedByAll(behaviour -> behaviour.allowCall(call))) {
      attacker.sendCall(call);
    } else if (!(call instanceof WormholeCall.Accusation)) {
      withheldCalls.add(call);
      if (withheldCalls.size() > MAX_WITHHELD_CALLS) {
        withheldCalls.remove();
      }
    }
  }

  /** These decide nothing, and a test reads them. */
  private static boolean isStatusReport(WormholeCall call) {
    return call instanceof WormholeCall.CounterReport
        || call instanceof WormholeCall.AppliedReport
        || call instanceof WormholeCall.Heartbeat;
  }

  private boolean isAllowedByAll(Predicate<Behaviour> isAllowed) {
    for (Behaviour behaviour : attacker.behaviours) {
      if (!isAllowed.test(behaviour)) {
        return false;
      }
    }
    return true;
  }
}
