package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.concurrent.TimeUnit;

/**
 * {@code SLOW} without a given delay. Votes are always late, so a quorum needs 4 correct members.
 *
 * <p>While it is among the first 4 proposers of an active client, it answers promptly and delays
 * only its proposals. That delay rises too slowly to be an outlier, and falls when a member hedges.
 * The two correct members that would hedge first get each proposal at once: too few to commit it,
 * but they then wait longer. Otherwise it delays everything to just below the ping limit.
 */
final class AdaptiveDelay implements Behaviour {
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(190);

  /** The proposal delay rises by one hedge delay in this time. */
  private static final double RAMP_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final double BACKOFF_FACTOR = 0.7;
  private static final long PREFERENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int EARLY_RECIPIENT_COUNT = 2;
  private static final byte PROPOSAL_TYPE = new PeerFrame.Proposal(new byte[0]).encode()[0];

  private final Attacker attacker;
  private final RecentSet<Digest> ownRequests = new RecentSet<>();
  private long inLineUntilNanos;
  private long rampedAtNanos;
  private double proposalDelayNanos;
  private int earlyRecipientMask;

  AdaptiveDelay(Attacker attacker) {
    this.attacker = attacker;
    this.rampedAtNanos = attacker.getNowNanos();
    this.inLineUntilNanos = rampedAtNanos + PREFERENCE_NANOS;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest signed) {
    Request request = signed.request();
    long nowNanos = attacker.getNowNanos();
    if (Coalition.isInFirstQuorum(attacker.getSlot(), request, attacker.view)) {
      inLineUntilNanos = nowNanos + PREFERENCE_NANOS;
    }
    if (ProposerOrder.getSlot(request, 0) == attacker.getSlot()) {
      ownRequests.add(signed.digest());
      proposalDelayNanos +=
          (double) attacker.settings.hedgeDelayNanos()
              * (double) Math.min(nowNanos - rampedAtNanos, PREFERENCE_NANOS)
              / RAMP_NANOS;
      rampedAtNanos = nowNanos;
      earlyRecipientMask = attacker.coalition.slotMask();
      for (int rank = 1, count = 0;
          rank < Thresholds.SLOT_COUNT && count < EARLY_RECIPIENT_COUNT;
          rank++) {
        if (attacker.isCorrectMember(ProposerOrder.getSlot(request, rank))) {
          earlyRecipientMask |= 1 << ProposerOrder.getSlot(request, rank);
          count++;
        }
      }
    }
    return true;
  }

  @Override
  public boolean allowPeerInput(Connection peer, PeerFrame frame) {
    if (frame instanceof PeerFrame.Proposal proposal
        && Decoder.decode(proposal.batch(), Batch::readProposal).requests().stream()
            .anyMatch(signed -> ownRequests.remove(signed.digest()))) {
      proposalDelayNanos *= BACKOFF_FACTOR;
    }
    return true;
  }

  @Override
  public long chooseFrameDelayNanos(Connection connection, byte[] frame) {
    if (attacker.getNowNanos() > inLineUntilNanos) {
      return countDelay(MAX_DELAY_NANOS);
    }
    boolean isProposal = connection.slot >= 0 && frame.length > 0 && frame[0] == PROPOSAL_TYPE;
    return isProposal && !connection.isPeerIn(earlyRecipientMask)
        ? countDelay((long) proposalDelayNanos)
        : 0;
  }

  @Override
  public long chooseCallDelayNanos(WormholeCall call) {
    return countDelay(MAX_DELAY_NANOS);
  }

  private long countDelay(long delayNanos) {
    attacker.counters.countAction(AttackKind.SLOW);
    return delayNanos;
  }
}
