package io.gridcast.hostile;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replays old requests in its proposals, and opens links under clients' credentials. After a while
 * it proposes a client's next request with other content, to 3 victims: with its own vote a quorum
 * if they accept it, and too few to exclude it if they do not.
 */
final class Forge implements Behaviour {
  /** Too low a rate to be accused of flooding. */
  private static final long REPLAY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int REPLAYS_PER_FORGERY = 60;

  private final Attacker attacker;
  private @Nullable SignedRequest lastRequest;
  private long nextMoveNanos = Long.MIN_VALUE;
  private int moveCount;
  private boolean isForgeryDue;

  Forge(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest request) {
    lastRequest = request;
    return true;
  }

  @Override
  public long poll(long nowNanos) {
    HostileProposer proposer = attacker.proposer;
    if (!isForgeryDue) {
      proposer.proposePending(AttackKind.FORGE);
    }
    if (lastRequest == null) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= nextMoveNanos) {
      nextMoveNanos = nowNanos + REPLAY_INTERVAL_NANOS;
      SignedRequest forged = forgeRequest(lastRequest, 1);
      int slot = moveCount++ % Thresholds.SLOT_COUNT;
      if (attacker.isCorrectMember(slot)) {
        attacker.sendProbe(
            AttackKind.FORGE,
            slot,
            List.of(
                new ClientFrame.Hello(forged.request().credential()).encode(),
                new ClientFrame.Submit(forged).encode()));
      }
      List<SignedRequest> replays = proposer.selectReplays();
      isForgeryDue |= moveCount % REPLAYS_PER_FORGERY == 0;
      if (proposer.hasWindow(Attacker.ALL_SLOTS) && isForgeryDue) {
        isForgeryDue = false;
        // The first could apply. The second is still unused when a delayed proposal gets its votes.
        proposer.proposeBatch(
            AttackKind.FORGE,
            List.of(forged, forgeRequest(lastRequest, 1000)),
            attacker.coalition.selectVictims() | attacker.coalition.slotMask());
      } else if (proposer.hasWindow(Attacker.ALL_SLOTS) && !replays.isEmpty()) {
        proposer.proposeBatch(AttackKind.FORGE, replays, Attacker.ALL_SLOTS);
      }
    }
    return nextMoveNanos;
  }

  /** Returns a later request of the same session, with altered operations and the old signature. */
  private static SignedRequest forgeRequest(SignedRequest original, int sequenceOffset) {
    Request request = original.request();
    Request forged =
        new Request(
            request.credential(),
            request.session(),
            request.sequence() + sequenceOffset,
            request.expiryMicros(),
            request.epochMicros(),
            request.urgent(),
            request.operations().stream()
                .map(
                    operation ->
                        new Operation(
                            operation.kind(), Corruption.flipLastBit(operation.payload())))
                .toList());
    byte[] body = forged.encode();
    return new SignedRequest(forged, body, Digest.compute(body), original.signature());
  }
}
