package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Counts one shard's open votes by digest. It keeps each voter's newest votes, so a hostile voter
 * displaces only its own.
 */
final class VoteTally {

  private final List<Set<Digest>> digestsByVoter = new ArrayList<>();

  /** The digests that are queued for the log or appended to it, and not yet applied. */
  private final Set<Digest> decidedDigests = new HashSet<>();

  private long voidIndex;

  VoteTally() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      digestsByVoter.add(new LinkedHashSet<>());
    }
  }

  /**
   * Takes an open vote. A repeated one checks the quorum again, as the queue may have been full.
   */
  void addVote(int voter, Command.Batch batch, CommandQueue queue) {
    if (batch.voidIndex() > voidIndex) {
      voidIndex = batch.voidIndex();
      decidedDigests.clear();
      digestsByVoter.forEach(Set::clear);
    }
    Digest digest = batch.digest();
    if (batch.voidIndex() < voidIndex || decidedDigests.contains(digest)) {
      return;
    }
    Set<Digest> digests = digestsByVoter.get(voter);
    digests.add(digest);
    if (digests.size() > Budgets.MAX_OPEN_VOTES) {
      digests.remove(digests.iterator().next());
    }
    int voteCount = 0;
    for (Set<Digest> voted : digestsByVoter) {
      voteCount += voted.contains(digest) ? 1 : 0;
    }
    if (voteCount >= Thresholds.QUORUM && queue.addCommand(batch)) {
      decidedDigests.add(digest);
    }
  }

  void onApplied(Command.Batch batch) {
    if (batch.voidIndex() == voidIndex) {
      decidedDigests.remove(batch.digest());
      for (Set<Digest> digests : digestsByVoter) {
        digests.remove(batch.digest());
      }
    }
  }
}
