package io.gridcast.hostile;

import io.gridcast.protocol.PeerFrame;
import io.gridcast.storage.transfer.PieceResponse;
import java.util.Arrays;

/** Serves wrong batches to joiners, and wrong pieces of files. */
final class CorruptState implements Behaviour {
  private static final int DENIAL_COUNT = 4;

  private final Attacker attacker;

  CorruptState(Attacker attacker) {
    this.attacker = attacker;
  }

  /**
   * Returns the answer that replaces a response. The first attacker corrupts it. Its accomplices
   * first claim to lack pieces, which cannot be disproved, so that they stay sources for longer.
   */
  static byte[] corruptResponse(byte[] frame, long frameIndex, boolean isFirstAttacker) {
    return (isFirstAttacker || frameIndex >= DENIAL_COUNT)
            && frame.length > PieceResponse.HEADER_BYTES
        ? Corruption.flipLastBit(frame)
        : Arrays.copyOf(frame, PieceResponse.HEADER_BYTES);
  }

  @Override
  public boolean allowPeerOutput(Connection peer, PeerFrame frame) {
    if (frame instanceof PeerFrame.Fetched fetched && attacker.isJoiner(peer.slot)) {
      attacker.injectFrame(
          AttackKind.CORRUPT_STATE,
          peer,
          new PeerFrame.Fetched(fetched.digest(), Corruption.flipLastBit(fetched.batch()))
              .encode());
      return false;
    }
    return true;
  }
}
