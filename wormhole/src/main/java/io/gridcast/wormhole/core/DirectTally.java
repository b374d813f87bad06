package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts one group's direct votes by digest. It remembers each voter's latest votes, so a hostile
 * voter displaces only its own.
 */
final class DirectTally {
  /** Set in a mask once its vote is decided, so that later votes do not decide it again. */
  private static final int DECIDED_BIT = 1 << Thresholds.SLOT_COUNT;

  private final Map<Digest, Integer> voterMasks = new HashMap<>();
  private final List<ArrayDeque<Digest>> digestsByVoter = new ArrayList<>();

  DirectTally() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      digestsByVoter.add(new ArrayDeque<>());
    }
  }

  /** Takes an open vote, and returns whether it completes a quorum. */
  boolean addVote(int voter, Vote vote) {
    int previousMask = voterMasks.getOrDefault(vote.digest(), 0);
    int mask = previousMask | 1 << voter;
    if (mask == previousMask) {
      return false;
    }
    boolean isDecisive = mask < DECIDED_BIT && Integer.bitCount(mask) >= Thresholds.QUORUM;
    voterMasks.put(vote.digest(), isDecisive ? mask | DECIDED_BIT : mask);
    ArrayDeque<Digest> digests = digestsByVoter.get(voter);
    digests.add(vote.digest());
    if (digests.size() > Budgets.VOTE_BURST) {
      Digest oldest = digests.remove();
      int remainingMask = Objects.requireNonNull(voterMasks.remove(oldest)) & ~(1 << voter);
      if ((remainingMask & ~DECIDED_BIT) != 0) {
        voterMasks.put(oldest, remainingMask);
      }
    }
    return isDecisive;
  }

  void clear() {
    voterMasks.clear();
    digestsByVoter.forEach(ArrayDeque::clear);
  }
}
