package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends malformed, truncated and oversized frames: to clients, on new links, and to 3 victims,
 * which are too few to exclude it. After a while it sends them to all peers, and in the end to its
 * wormhole.
 */
final class Garbage implements Behaviour {
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int ROUNDS_UNTIL_ALL_PEERS = 200;
  private static final int ROUNDS_UNTIL_WORMHOLE = 400;
  private static final int ROUNDS_PER_OVERSIZED_FRAME = 32;

  private final Attacker attacker;
  private long nextRoundNanos = Long.MIN_VALUE;
  private int roundCount;

  /** Clients avoid a replica that sends them garbage, and other attacks need one request first. */
  private boolean hasReceivedRequest;

  Garbage(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest request) {
    hasReceivedRequest = true;
    return true;
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos < nextRoundNanos) {
      return nextRoundNanos;
    }
    nextRoundNanos = nowNanos + ROUND_NANOS;
    roundCount++;
    int targetMask =
        roundCount > ROUNDS_UNTIL_ALL_PEERS
            ? ~attacker.coalition.slotMask()
            : attacker.coalition.selectVictims();
    byte[] oversizedFrame =
        roundCount % ROUNDS_PER_OVERSIZED_FRAME == 0 ? new byte[Limits.MAX_FRAME_BYTES + 1] : null;
    boolean targetsClients = hasReceivedRequest || attacker.behaviours.size() == 1;
    for (Connection connection : attacker.listConnections()) {
      if ((connection.credential != null && targetsClients) || connection.isPeerIn(targetMask)) {
        attacker.injectFrame(
            AttackKind.GARBAGE,
            connection,
            oversizedFrame != null ? oversizedFrame : createFrame(connection));
      }
    }
    int slot = roundCount % Thresholds.SLOT_COUNT;
    if (attacker.isCorrectMember(slot)) {
      attacker.sendProbe(
          AttackKind.GARBAGE,
          slot,
          List.of(
              Corruption.mangleFrame(
                  new PeerFrame.Hello(attacker.getSlot()).encode(), attacker.random)));
    }
    if (roundCount > ROUNDS_UNTIL_WORMHOLE) {
      attacker.injectCall(
          AttackKind.GARBAGE,
          new WormholeCall.Vote(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2, Digest.ZERO));
      attacker.injectCall(AttackKind.GARBAGE, new WormholeCall.Vote(-1, -1, Digest.ZERO));
    }
    return nextRoundNanos;
  }

  private byte[] createFrame(Connection connection) {
    Digest digest = attacker.createRandomDigest();
    Encodable template;
    if (connection.credential != null) {
      template =
          new ReplicaFrame.Reply(
              digest.word0(),
              1,
              1,
              ReplicaFrame.Status.APPLIED,
              List.of(new Outcome(true, digest.encode())));
    } else {
      template =
          attacker.random.nextBoolean()
              ? new PeerFrame.Proposal(digest.encode())
              : new PeerFrame.Fetched(digest, digest.encode());
    }
    return Corruption.mangleFrame(template.encode(), attacker.random);
  }
}
