package io.gridcast.hostile;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.Sessions.SequenceStatus;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Forges an administrator's revocation of substation 0 while it cannot apply, and proposes it to 3
 * victims. It casts the fourth vote once an adoption has replaced the group's sessions. An
 * accomplice's early request keeps the batch from being obsolete.
 */
final class LateVote implements Behaviour {
  /** The victims apply the administrator's first request within this time. */
  private static final long PROPOSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final RosterEntry REVOCATION =
      new RosterEntry(ClientId.ofSubstation(0), 1000, false);

  private final Attacker attacker;
  private @Nullable SignedRequest earlyRequest;
  private @Nullable SignedRequest lastOrder;
  private long proposalNanos = Long.MAX_VALUE;
  private @Nullable Digest openDigest;

  LateVote(Attacker attacker) {
    this.attacker = attacker;
  }

  @Override
  public boolean allowRequest(Connection client, SignedRequest signed) {
    Request request = signed.request();
    if (request.getClient().role() == Role.ADMINISTRATOR) {
      lastOrder = signed;
    } else if (HostileClient.isAccomplice(request)
        && attacker.findSequenceStatus(request) == SequenceStatus.EARLY) {
      earlyRequest = signed;
    }
    return true;
  }

  @Override
  public void onEntry(LogEntry entry) {
    if (!(entry instanceof LogEntry.BatchCommitted commit)) {
      openDigest = null; // The victims' votes may be void.
    } else if (openDigest != null && isAdoption(commit.digest())) {
      attacker.injectCall(AttackKind.LATE_VOTE, attacker.createVote(openDigest));
      lastOrder = null;
      proposalNanos = Long.MAX_VALUE;
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (lastOrder == null || earlyRequest == null || openDigest != null) {
      return Long.MAX_VALUE;
    }
    SignedRequest consumed = forgeRevocation(lastOrder, 0);
    if (attacker.findSequenceStatus(consumed.request()) != SequenceStatus.CONSUMED) {
      return Long.MAX_VALUE;
    }
    proposalNanos = Math.min(proposalNanos, nowNanos + PROPOSAL_DELAY_NANOS);
    if (nowNanos < proposalNanos) {
      return proposalNanos;
    }
    List<SignedRequest> requests = new ArrayList<>(List.of(earlyRequest, consumed));
    SignedRequest unserved = forgeRevocation(lastOrder, 1);
    if (attacker.findSequenceStatus(unserved.request()) == SequenceStatus.UNSERVED) {
      requests.add(unserved);
    }
    openDigest =
        attacker.proposer.sendBatch(
            AttackKind.LATE_VOTE, requests, attacker.coalition.selectVictims());
    return Long.MAX_VALUE;
  }

  private static SignedRequest forgeRevocation(SignedRequest original, int sessionOffset) {
    Request forged =
        new Request(
            original.request().credential(),
            original.request().session() + sessionOffset,
            1,
            Long.MAX_VALUE,
            0,
            false,
            List.of(REVOCATION.toOperation()));
    byte[] body = forged.encode();
    return new SignedRequest(forged, body, Digest.compute(body), original.signature());
  }

  private boolean isAdoption(Digest digest) {
    byte[] batch = attacker.ports.batchLog().read(digest);
    return batch != null
        && RecordHeader.isRecord(batch)
        && Decoder.decode(batch, RecordHeader::readFrom).kind() == RecordHeader.Kind.ADOPT;
  }
}
