package io.gridcast.hostile;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.execution.verified.Round;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Votes at once for each round's timeout, for throttling its first sender, and for a forged result.
 * Accomplices build the same records, so 2 correct votes commit any of them.
 */
final class CompetingRecords {
  private final Attacker attacker;
  private final Map<Integer, Long> attackedIndexByGroup = new HashMap<>();

  CompetingRecords(Attacker attacker) {
    this.attacker = attacker;
  }

  void attackOpenRounds() {
    attacker.roundsByGroup.forEach(
        (group, rounds) -> {
          Round round = rounds.findOpenRound();
          if (round != null && round.index() != attackedIndexByGroup.getOrDefault(group, 0L)) {
            attackedIndexByGroup.put(group, round.index());
            attackRound(group, round);
          }
        });
  }

  private void attackRound(int group, Round round) {
    injectVote(group, round, RecordHeader.Kind.TIMEOUT, new byte[0]);
    byte[] forgedEffects = new Outcome(true, new byte[Digest.BYTES]).encode();
    injectVote(group, round, RecordHeader.Kind.RESULT, round.encodeResult(List.of(forgedEffects)));
    ClientId sender = round.calls().get(0).origin().sender();
    if (sender != null) {
      injectVote(
          group,
          round,
          RecordHeader.Kind.THROTTLE,
          ClientIds.write(new Encoder(8), sender).toBytes());
    }
  }

  private void injectVote(int group, Round round, RecordHeader.Kind kind, byte[] body) {
    MemberRecord record = MemberRecord.create(group, kind, round.index(), body);
    attacker.injectCall(
        AttackKind.EQUIVOCATE, attacker.createVote(Digest.compute(record.header().encode())));
  }
}
