package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.log.ControlMessage.Vote;
import io.gridcast.wormhole.log.LogRecord.Boot;
import io.gridcast.wormhole.log.LogRecord.Kind;
import java.util.List;

/**
 * One attempt of this host to coordinate a term.
 *
 * @param vote what each voter sends
 * @param coldBoots the participants of a cold start, who must all vote, or an empty list
 */
record Campaign(Vote vote, Event outcome, List<Boot> coldBoots) {
  Kind getFirstRecordKind() {
    if (outcome == Event.COLD_START_FORCED || vote.last().index() == 0) {
      return Kind.NEW_HISTORY;
    }
    return vote.isCold() ? Kind.NEW_BRANCH : Kind.ORDINARY;
  }
}
