package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Effects;
import io.gridcast.replica.execution.OperationRunner;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.RequestRunner;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the queue: which of its operations need a call of the application, and what applying
 * them does. Replies and events get the position of the entry at which they apply.
 */
public final class QueueApplier {
  private static final Outcome EXPIRED = OperationRunner.createFailure(Outcome.EXPIRED_REASON);
  private static final Outcome REVOKED = OperationRunner.createFailure(Outcome.REVOKED_REASON);
  private static final Set<Operation.Kind> ROSTER_CHANGES =
      EnumSet.of(Operation.Kind.REVOKE, Operation.Kind.PROVISION, Operation.Kind.UPDATE_ROSTER);

  /**
   * Supplies the effects of the next call, null if that is not decided, or {@link Effects#LOADING}.
   */
  public interface EffectsSource {
    @Nullable Effects takeEffects(Call call);
  }

  private final RequestQueue queue;
  private final QueueExpiry expiry;
  private final QueueRevocations revocations;
  private final Throttles throttles;
  private final Sessions sessions;
  private final RequestRunner runner;
  private final LongSupplier epochMicros;

  /** Gets the number after each request or view that has left the queue. */
  private final LongConsumer removalListener;

  /** Whether {@link #applyHead} has yielded within the head's request. */
  private boolean hasYielded;

  QueueApplier(
      RequestQueue queue,
      QueueExpiry expiry,
      QueueRevocations revocations,
      Throttles throttles,
      Sessions sessions,
      RequestRunner runner,
      LongSupplier epochMicros,
      LongConsumer removalListener) {
    this.removalListener = removalListener;
    this.queue = queue;
    this.expiry = expiry;
    this.revocations = revocations;
    this.throttles = throttles;
    this.sessions = sessions;
    this.runner = runner;
    this.epochMicros = epochMicros;
  }

  /**
   * Returns the first calls below {@code endNumber} for which {@link #applyHead} would ask. They
   * end before a change of the roster, which later calls must see and which may refuse them.
   */
  List<Call> listCalls(long endNumber, int maxCount) {
    List<Call> calls = new ArrayList<>();
    Set<ClientId> acknowledgers = new LinkedHashSet<>();
    int firstIndex = queue.getHeadOutcomes().size();
    for (RequestQueue.Item item : queue.getItems()) {
      if (item.firstNumber() >= endNumber) {
        break;
      }
      SignedRequest signed = item.signed();
      if (signed != null && hasUnpublishedSender(signed.request())) {
        break;
      }
      for (int index = firstIndex; index < item.getOperationCount(); index++) {
        Call call = findCall(item, index, acknowledgers);
        if (call != null) {
          calls.add(call);
          acknowledgers.clear();
          if (calls.size() == maxCount) {
            return calls;
          }
        } else if (signed != null) {
          ClientId sender = signed.request().getClient();
          Operation.Kind kind = signed.request().operations().get(index).kind();
          if (kind == Operation.Kind.ACKNOWLEDGE) {
            acknowledgers.add(sender);
          } else if (sender.role() == Role.ADMINISTRATOR && ROSTER_CHANGES.contains(kind)) {
            return calls;
          }
        }
      }
      firstIndex = 0;
    }
    return calls;
  }

  /**
   * Applies the queue's operations, up to the first call for which {@code source} has nothing.
   *
   * @return false if it has yielded, so that it must be called again with the same arguments
   */
  boolean applyHead(LogEntry entry, EffectsSource source, ApplyListener listener) {
    for (RequestQueue.Item item; (item = queue.findHead()) != null; removeHead(item)) {
      SignedRequest signed = item.signed();
      Origin origin =
          new Origin(
              entry.index(), entry.timestampMicros(), epochMicros.getAsLong(), item.findSender());
      if (signed == null) {
        Call call = findCall(item, 0, List.of());
        if (call == null) {
          continue; // The timer stays pending, and a later record queues it again.
        }
        Effects effects = source.takeEffects(call);
        if (effects == null || effects == Effects.LOADING) {
          return effects == null;
        }
        runner.applyEffects(call, effects, origin);
        if (item.isTimer() && listener.shouldYield()) {
          queue.removeHead();
          return false;
        }
      } else if (RosterUpdate.isSessionless(signed.request())) {
        RosterUpdate.decodeEntries(signed.request()).forEach(sessions::applyRosterEntry);
      } else if (!applyRequest(item, signed, origin, source, listener)) {
        return !hasYielded;
      }
    }
    return true;
  }

  private void removeHead(RequestQueue.Item head) {
    queue.removeHead();
    if (!head.isTimer()) {
      removalListener.accept(head.firstNumber() + head.getOperationCount());
    }
  }

  /** Returns whether the request is complete, and answered. */
  private boolean applyRequest(
      RequestQueue.Item item,
      SignedRequest signed,
      Origin origin,
      EffectsSource source,
      ApplyListener listener) {
    Request request = signed.request();
    if (!hasYielded && hasUnpublishedSender(request)) {
      sessions.applyRosterEntry(Sessions.createSenderEntry(request));
    }
    List<Outcome> outcomes = queue.getHeadOutcomes();
    // Its own operations may have revoked its key, which a yield must not make visible.
    ReplicaFrame.Status status =
        hasYielded ? ReplicaFrame.Status.APPLIED : getStatus(item, request);
    hasYielded = false;
    if (status != ReplicaFrame.Status.APPLIED && !outcomes.isEmpty()) {
      outcomes.addAll(
          Collections.nCopies(item.getOperationCount() - outcomes.size(), getRefusal(status)));
      status = ReplicaFrame.Status.APPLIED;
    }
    while (status == ReplicaFrame.Status.APPLIED && outcomes.size() < item.getOperationCount()) {
      Operation operation = request.operations().get(outcomes.size());
      Call call = findCall(item, outcomes.size(), List.of());
      if (call != null) {
        Effects effects = source.takeEffects(call);
        if (effects == null) {
          queue.finishHeadPart(origin);
          return false;
        } else if (effects == Effects.LOADING) {
          hasYielded = true;
          return false;
        }
        outcomes.add(runner.applyEffects(call, effects, origin));
      } else if (Call.Kind.findFor(operation) == null
          && request.credential().permitsOperation(operation)) {
        Outcome outcome = runner.runBuiltIn(operation, origin, listener);
        outcomes.add(outcome);
        if (outcome.succeeded() && ROSTER_CHANGES.contains(operation.kind())) {
          revocations.revokeSuccessors(
              Decoder.decode(
                  operation.payload(),
                  decoder -> OperationRunner.readRosterEntries(decoder, operation.kind())));
        }
        hasYielded =
            RequestRunner.OUTBOX_SCANS.contains(operation.kind()) && listener.shouldYield();
        if (hasYielded) {
          return false;
        }
      } else {
        outcomes.add(Objects.requireNonNull(findRefusal(item, request, outcomes.size())));
      }
    }
    byte[] reply =
        status == ReplicaFrame.Status.REVOKED
            ? Sessions.encodeRevocation(signed.getId())
            : new ReplicaFrame.Reply(
                    signed.getId(),
                    origin.logIndex(),
                    origin.timestampMicros(),
                    status,
                    outcomes,
                    queue.getHeadParts())
                .encode();
    sessions.storeReply(request, reply);
    listener.onReply(signed, reply);
    return true;
  }

  private boolean hasUnpublishedSender(Request request) {
    return request.sequence() == 1
        && sessions.getRoster().isUnpublished(Sessions.createSenderEntry(request));
  }

  /** Returns null if the operation is built in, or refused. */
  private @Nullable Call findCall(
      RequestQueue.Item item, int index, Collection<ClientId> acknowledgers) {
    SignedRequest signed = item.signed();
    Call.Kind kind = item.isTimer() ? Call.Kind.TIMER : Call.Kind.VIEW;
    byte[] payload = item.body();
    ClientId sender = item.findSender();
    if (signed != null) {
      Operation operation = signed.request().operations().get(index);
      kind = Call.Kind.findFor(operation);
      if (kind == null || findRefusal(item, signed.request(), index) != null) {
        return null;
      }
      payload = operation.payload();
    } else if (item.isTimer() && isThrottled(item, sender, index)) {
      return null;
    }
    // A call that has waited through an outage runs as if it had committed at the outage's end.
    long epoch =
        expiry.isReplayed(item.firstNumber()) ? item.epochMicros() : epochMicros.getAsLong();
    return new Call(
        item.firstNumber() + index,
        kind,
        new Origin(item.logIndex(), Math.max(item.timestampMicros(), epoch), epoch, sender),
        payload,
        acknowledgers.isEmpty() ? List.of() : List.copyOf(acknowledgers));
  }

  private @Nullable Outcome findRefusal(RequestQueue.Item item, Request request, int index) {
    ReplicaFrame.Status status = getStatus(item, request);
    if (status != ReplicaFrame.Status.APPLIED) {
      return getRefusal(status);
    }
    if (!request.credential().permitsOperation(request.operations().get(index))) {
      return RequestRunner.READ_ONLY;
    }
    return isThrottled(item, request.getClient(), index) ? RequestRunner.OVER_BUDGET : null;
  }

  private boolean isThrottled(RequestQueue.Item item, @Nullable ClientId sender, int index) {
    return !expiry.isReplayed(item.firstNumber())
        && (item.isTimer()
            ? throttles.refusesTimer(sender, item.firstNumber(), item.timestampMicros())
            : throttles.refusesCall(sender, item.firstNumber() + index, item.timestampMicros()));
  }

  private static Outcome getRefusal(ReplicaFrame.Status status) {
    return status == ReplicaFrame.Status.EXPIRED ? EXPIRED : REVOKED;
  }

  private ReplicaFrame.Status getStatus(RequestQueue.Item item, Request request) {
    if (revocations.isRevoked(item, request)) {
      return ReplicaFrame.Status.REVOKED;
    }
    return expiry.hasExpired(item, request, epochMicros.getAsLong())
        ? ReplicaFrame.Status.EXPIRED
        : ReplicaFrame.Status.APPLIED;
  }
}
