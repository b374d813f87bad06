package io.gridcast.hostile;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.execution.Round;
import java.util.List;

/**
 * Votes at once for each round's timeout, for throttling its first sender, and for a forged result.
 * Accomplices build the same records, so 2 correct votes commit any of them.
 */
final class CompetingRecords {
  private final Attacker attacker;
  private long attackedIndex;

  CompetingRecords(Attacker attacker) {
    this.attacker = attacker;
  }

  void attackOpenRound() {
    Round round = attacker.rounds == null ? null : attacker.rounds.findOpenRound();
    if (round == null || round.index() == attackedIndex) {
      return;
    }
    attackedIndex = round.index();
    injectVote(RecordHeader.Kind.TIMEOUT, new byte[0]);
    byte[] forgedEffects = new Outcome(true, new byte[Digest.BYTES]).encode();
    injectVote(RecordHeader.Kind.RESULT, round.encodeResult(List.of(forgedEffects)));
    ClientId sender = round.calls().get(0).origin().sender();
    if (sender != null) {
      injectVote(RecordHeader.Kind.THROTTLE, ClientIds.write(new Encoder(8), sender).toBytes());
    }
  }

  private void injectVote(RecordHeader.Kind kind, byte[] body) {
    MemberRecord record =
        MemberRecord.create(attacker.settings.listGroups().get(0), kind, attackedIndex, body);
    attacker.injectCall(
        AttackKind.EQUIVOCATE, attacker.createVote(Digest.compute(record.header().encode())));
  }
}
