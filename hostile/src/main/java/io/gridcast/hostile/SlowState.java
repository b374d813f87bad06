package io.gridcast.hostile;

import io.gridcast.protocol.PeerFrame;
import io.gridcast.storage.transfer.PieceRequest;
import java.util.concurrent.TimeUnit;

/** Serves batches to joiners late, and pieces of files at a trickle. */
final class SlowState implements Behaviour {
  /** Just below the time after which a joiner asks another source too. */
  private static final long BELOW_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(24);

  /** Below the time after which a joiner closes the link. */
  private static final long BELOW_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(9);

  /** A joiner widens a source's window with each answered request. */
  private static final int WINDOW_OPENING_FRAMES = PieceRequest.WINDOW + 4;

  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Attacker attacker;

  SlowState(Attacker attacker) {
    this.attacker = attacker;
  }

  /**
   * Returns the time between two responses. The first attacker's accomplices stall once they hold a
   * full window.
   */
  static long getIntervalNanos(long frameIndex, boolean isFirstAttacker) {
    if (isFirstAttacker) {
      return BELOW_HEDGE_NANOS;
    }
    return frameIndex < WINDOW_OPENING_FRAMES ? BELOW_HEDGE_NANOS / 24 : BELOW_TIMEOUT_NANOS;
  }

  @Override
  public boolean allowPeerOutput(Connection peer, PeerFrame frame) {
    if (frame instanceof PeerFrame.Fetched && attacker.isJoiner(peer.slot)) {
      byte[] bytes = frame.encode();
      attacker.delayQueue.addAction(
          attacker.getNowNanos() + BATCH_DELAY_NANOS,
          bytes.length,
          () -> attacker.sendFrame(peer, bytes));
      return attacker.suppress(AttackKind.SLOW_STATE);
    }
    return true;
  }
}
