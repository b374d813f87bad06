package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.BufferedTransaction;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.CallRunner;
import io.gridcast.replica.execution.Effects;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.StateQuota;
import io.gridcast.replica.execution.WorkMeter;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.execution.timer.TimerChanges;
import io.gridcast.replica.execution.timer.TimerRows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state on which a worker's calls run: rows, quotas, roster and outboxes, with the effects of
 * the earlier calls. Built-in operations do not run here.
 */
public final class OverlayState {
  private static final int MAX_CACHED_ROW_BYTES = 16 << 20;
  private static final int MAX_CACHED_OUTBOX_BYTES = 4 << 20;

  /** The next call's result depends on an acknowledgement that the replica has to apply first. */
  static final class BlockedCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BlockedCallException() {
      super(null, null, false, false);
    }
  }

  private final Function<WorkerMessages.Read, WorkerMessages.Rows> replica;
  private final WorkMeter meter;
  private final OverlayStore rows;
  private final StateQuota quota;
  private final CallRunner runner;

  /** The clients whose outboxes may be emptier than {@code outboxes} shows. */
  private final Set<ClientId> acknowledgers = new HashSet<>();

  private @Nullable Streams outboxes;
  private GroupLimits limits = GroupLimits.DEFAULT;

  public OverlayState(Function<WorkerMessages.Read, WorkerMessages.Rows> replica, WorkMeter meter) {
    this.replica = replica;
    this.meter = meter;
    rows = new OverlayStore(replica, MAX_CACHED_ROW_BYTES);
    quota = new StateQuota(rows, () -> limits);
    runner = new CallRunner(rows, this::makeRoom, new Roster(rows), meter, quota);
  }

  /** Notes that the replica has applied all calls so far, and perhaps some acknowledgements. */
  void confirmCalls(GroupLimits newLimits) {
    limits = newLimits;
    rows.confirmWrites();
    acknowledgers.clear();
    outboxes = null;
  }

  /** Runs {@code call}, and applies what a later call can observe of its effects. */
  public Effects runCall(StateMachine application, Call call) {
    acknowledgers.addAll(call.acknowledgers());
    rows.startCall(
        call.kind() != Call.Kind.FOLLOW // It has no state, and must read nothing.
            && quota.getUsedBytes() <= BufferedTransaction.MAX_CACHED_STATE_BYTES);
    meter.startOperation(WorkMeter.MAX_CALL_NANOS);
    Effects effects = runner.runCall(application, call).chargeQuota(quota, call.origin().sender());
    meter.chargeReply(effects.outcome.value().length);
    effects.applyWrites(rows);
    ClientId sender = call.origin().sender();
    TimerChanges timerChanges =
        call.kind() == Call.Kind.TIMER && !effects.outcome.succeeded()
            ? runner.createTimerRemoval(call).chargeQuota(quota, sender).timerChanges
            : effects.timerChanges;
    if (timerChanges != null) {
      timerChanges.applyChanges(call, new TimerRows(rows)::replaceTimer);
    }
    for (int index = 0; index < effects.emissions.size(); index++) {
      Effects.Emission emission = effects.emissions.get(index);
      if (emission.stream().id() == StreamId.OUTBOX) {
        emission.appendTo(getOutboxes(), call.origin());
      }
    }
    return effects;
  }

  /** Returns whether the last call has waited for a row. */
  boolean hasMissed() {
    return rows.hasMissed();
  }

  void prefetchRows(List<byte[]> keys) {
    rows.prefetchRows(keys);
  }

  /** An acknowledgement only adds room, so it matters only to a call that finds none. */
  private boolean makeRoom(StreamKey outbox, int eventCount, long payloadBytes, Origin origin) {
    if (acknowledgers.contains(outbox.owner())
        && !getOutboxes().hasRoom(outbox, eventCount, payloadBytes)) {
      throw new BlockedCallException();
    }
    return getOutboxes().makeRoom(outbox, eventCount, payloadBytes, origin);
  }

  private Streams getOutboxes() {
    if (outboxes == null) {
      outboxes =
          new Streams(new OverlayStore(replica, MAX_CACHED_OUTBOX_BYTES), meter, () -> limits);
    }
    return outboxes;
  }
}
