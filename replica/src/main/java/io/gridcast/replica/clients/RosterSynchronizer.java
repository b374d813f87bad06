package io.gridcast.replica.clients;

import io.gridcast.base.Decoder;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.ordering.GroupOrdering;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the host's roster and the replicated one equal. The host's outlives a format, so a new
 * history learns from it who is provisioned and who is revoked.
 */
final class RosterSynchronizer {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long READ_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final GroupContext context;
  private final Sessions sessions;
  private final GroupOrdering ordering;
  private final ArrayDeque<RosterUpdate> pendingUpdates = new ArrayDeque<>();
  private long submitAtNanos = Long.MIN_VALUE;
  private long readAtNanos = Long.MIN_VALUE;

  RosterSynchronizer(GroupContext context, Sessions sessions, GroupOrdering ordering) {
    this.context = context;
    this.sessions = sessions;
    this.ordering = ordering;
    readHostUpdates(); // Before the first vote.
  }

  /** Returns whether the state covers the host's roster. If not, it has the next update ordered. */
  boolean synchronizeState(long nowNanos) {
    if (pendingUpdates.isEmpty() && nowNanos >= readAtNanos) {
      readAtNanos = nowNanos + READ_INTERVAL_NANOS;
      readHostUpdates();
    }
    while (!pendingUpdates.isEmpty()) {
      SignedRequest signed = pendingUpdates.getFirst().getSignedRequest();
      if (sessions.getSequenceStatus(signed.request()).canApply()
          && !ordering.isIssuerRetired(signed)) {
        if (context.isDue(submitAtNanos, nowNanos)) {
          ordering.addRequest(signed, false, nowNanos);
          submitAtNanos = nowNanos + RETRY_NANOS;
          context.pollBy(submitAtNanos);
          if (ordering.isRevokedByHost(signed.request().credential())) {
            // Members whose hosts lack this update refuse it, so it must not block the revocation.
            pendingUpdates.addLast(pendingUpdates.removeFirst());
          }
        }
        return false;
      }
      pendingUpdates.removeFirst();
      submitAtNanos = Long.MIN_VALUE;
    }
    return true;
  }

  /** Offers the host the updates that {@code signed} has applied, if any. */
  void exportUpdates(SignedRequest signed, byte[] replyFrame) {
    Request request = signed.request();
    if (!request.credential().canAdminister()) {
      return;
    }
    if (RosterUpdate.isSessionless(request)) {
      exportUpdate(signed.encode());
    } else if (Decoder.decode(replyFrame, ReplicaFrame::readFrom)
            instanceof ReplicaFrame.Reply reply
        && reply.status() == ReplicaFrame.Status.APPLIED) {
      for (int index = 0; index < reply.outcomes().size(); index++) {
        Operation operation = request.operations().get(index);
        if (operation.kind() == Operation.Kind.UPDATE_ROSTER
            && reply.outcomes().get(index).succeeded()) {
          exportUpdate(operation.payload());
        }
      }
    }
  }

  private void readHostUpdates() {
    List<RosterUpdate> updates =
        context.getShard().getPorts().host().readRosterUpdates(context.getGroup());
    if (!updates.isEmpty()) {
      ordering.addHostUpdates(updates);
      pendingUpdates.addAll(updates);
    }
  }

  private void exportUpdate(byte[] update) {
    context
        .getShard()
        .getPorts()
        .host()
        .exportRosterUpdate(context.getGroup(), Decoder.decode(update, RosterUpdate::readFrom));
  }
}
