package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Vote;
import io.gridcast.wormhole.log.LogRecord.Boot;
import io.gridcast.wormhole.log.LogRecord.Kind;
import java.util.List;
import java.util.Set;

/**
 * One attempt of this host to coordinate a term.
 *
 * @param vote what each voter sends
 * @param coldBoots the participants of a cold start, who must all vote, or an empty list
 */
record Campaign(Vote vote, Event outcome, List<Boot> coldBoots, Set<Boot> voters) {
  Kind getFirstRecordKind() {
    if (outcome == Event.COLD_START_FORCED || vote.lastHash().equals(LogPosition.START.hash())) {
      return Kind.NEW_HISTORY;
    }
    return vote.isCold() ? Kind.NEW_BRANCH : Kind.ORDINARY;
  }

  /** Returns whether the campaign is won. Two boots of one host count once. */
  boolean addVoter(Boot voter) {
    voters.add(voter);
    int hostMask = 0;
    for (Boot boot : voters) {
      hostMask |= 1 << boot.host();
    }
    return Integer.bitCount(hostMask) >= Thresholds.QUORUM && voters.containsAll(coldBoots);
  }
}
