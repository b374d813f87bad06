package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Counts one shard's open votes by digest. It keeps each voter's newest votes, so a hostile voter
 * displaces only its own.
 */
final class VoteTally {
  /** Marks a digest that is queued for the log or appended to it, and not yet applied. */
  private static final int DECIDED_BIT = 1 << Thresholds.SLOT_COUNT;

  boolean hasDecidedSinceCommit;

  private final Map<Digest, Integer> voterMasks = new HashMap<>();

  /**
   * Each voter's votes from its oldest open one on. A void bounds the committed ones among them.
   */
  private final List<ArrayDeque<Digest>> digestsByVoter =
      Stream.generate(ArrayDeque<Digest>::new).limit(Thresholds.SLOT_COUNT).toList();

  private final int[] openCounts = new int[Thresholds.SLOT_COUNT];
  private long voteEpoch;

  /**
   * Takes an open vote. A repeated one checks the quorum again, as the queue may have been full.
   */
  void addVote(int voter, Command.Batch batch, CommandQueue queue) {
    if (batch.voteEpoch() > voteEpoch) {
      voteEpoch = batch.voteEpoch();
      voterMasks.clear();
      digestsByVoter.forEach(ArrayDeque::clear);
      Arrays.fill(openCounts, 0);
    }
    int previousMask = voterMasks.getOrDefault(batch.digest(), 0);
    if (batch.voteEpoch() < voteEpoch || previousMask >= DECIDED_BIT) {
      return;
    }
    int mask = previousMask | 1 << voter;
    int voteCount = Integer.bitCount(mask);
    boolean isDecided = voteCount >= Thresholds.QUORUM && queue.addCommand(batch);
    hasDecidedSinceCommit |= isDecided;
    voterMasks.put(batch.digest(), isDecided ? mask | DECIDED_BIT : mask);
    if (mask != previousMask) {
      digestsByVoter.get(voter).add(batch.digest());
      openCounts[voter]++;
    }
    while (openCounts[voter] > Budgets.MAX_OPEN_VOTES) {
      Digest oldest = digestsByVoter.get(voter).remove();
      int oldestMask = voterMasks.getOrDefault(oldest, 0);
      openCounts[voter] -= oldestMask >> voter & 1;
      voterMasks.put(oldest, oldestMask & ~(1 << voter));
      voterMasks.remove(oldest, 0);
    }
  }

  void onApplied(Command.Batch batch) {
    hasDecidedSinceCommit = false;
    Integer mask = batch.voteEpoch() == voteEpoch ? voterMasks.remove(batch.digest()) : null;
    for (int voter = 0; mask != null && voter < openCounts.length; voter++) {
      openCounts[voter] -= mask >> voter & 1;
      ArrayDeque<Digest> digests = digestsByVoter.get(voter);
      while ((mask >> voter & 1) == 1
          && !digests.isEmpty()
          && !voterMasks.containsKey(digests.element())) {
        digests.remove();
      }
    }
  }
}
