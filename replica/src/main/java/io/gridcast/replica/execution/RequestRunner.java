package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.protocol.DeferringStateMachine;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.snapshot.AdoptionState;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.replica.execution.timer.Timers;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.StateStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs operations on the ordering thread, within the replicated limits on their senders' work. */
public final class RequestRunner {
  public static final Outcome OVER_BUDGET =
      OperationRunner.createFailure(
          "not applied: the sender's earlier calls have used up its work budget; send it again later");

  public static final Outcome READ_ONLY =
      OperationRunner.createFailure("the client is read-only: it may send no update or multicast");

  public static final Set<Operation.Kind> OUTBOX_SCANS =
      EnumSet.of(
          Operation.Kind.ACKNOWLEDGE, Operation.Kind.READ_CHECKSUMS, Operation.Kind.READ_SEQUENCES);

  /** A request of a direct application, and the outcomes of its first operations. */
  static final class RunningRequest {
    final SignedRequest signed;
    final List<Outcome> outcomes;
    private final Origin origin;
    private long workNanos;

    RunningRequest(SignedRequest signed, Origin origin) {
      this.signed = signed;
      this.origin = origin;
      outcomes = new ArrayList<>(signed.request().operations().size());
    }

    boolean isComplete() {
      return outcomes.size() == signed.request().operations().size();
    }
  }

  private final OperationRunner operationRunner;
  private final CallRunner callRunner;
  private final WorkMeter meter;
  private final WorkQuota workQuota;
  private final Timers timers;
  private final StateStore store;
  private final NonBlockingReader reader;
  private long chargedNanos;

  RequestRunner(
      StateStore store,
      Sessions sessions,
      Streams streams,
      StateQuota quota,
      Timers timers,
      WorkMeter meter,
      WorkQuota workQuota,
      AdoptionState adoption) {
    this.store = store;
    this.meter = meter;
    this.workQuota = workQuota;
    this.timers = timers;
    operationRunner = new OperationRunner(store, sessions, streams, quota, timers, adoption);
    reader = store.createNonBlockingReader();
    callRunner = new CallRunner(store, streams::makeRoom, sessions.getRoster(), meter, quota);
  }

  public Timers getTimers() {
    return timers;
  }

  /** Returns whether the last operation or call must be repeated, and cannot be yet. */
  boolean isWaitingForRead() {
    return reader.isLoading();
  }

  /**
   * Runs and applies one more operation, unless it waits for a read, and returns whether the
   * request is complete or deferred.
   */
  boolean runNextOperation(
      StateMachine application, RunningRequest running, ApplyListener listener) {
    Request request = running.signed.request();
    List<Outcome> outcomes = running.outcomes;
    boolean isDeferred = false;
    if (!running.isComplete()) {
      long startNanos = getWorkNanos();
      Operation operation = request.operations().get(outcomes.size());
      Outcome outcome =
          request.credential().permitsOperation(operation)
              ? runOperation(application, operation, running.origin)
              : READ_ONLY;
      isDeferred = outcome == null;
      if (outcome != null && !isLoading(outcome)) {
        outcomes.add(outcome);
      }
      running.workNanos += getWorkNanos() - startNanos;
    }
    boolean hasEnded = isDeferred || running.isComplete();
    if (hasEnded) {
      reportWork(request.getClient(), running.workNanos, listener);
    }
    return hasEnded;
  }

  /** Applies an operation that needs no call. */
  public Outcome runBuiltIn(Operation operation, Origin origin, ApplyListener listener) {
    long startNanos = getWorkNanos();
    Outcome outcome = Objects.requireNonNull(runOperation(null, operation, origin));
    reportWork(Objects.requireNonNull(origin.sender()), getWorkNanos() - startNanos, listener);
    return outcome;
  }

  /** Makes a direct call that is charged to nobody, and does not apply its effects. */
  Effects computeEffects(StateMachine application, Call call) {
    meter.startOperation(WorkMeter.MAX_CALL_NANOS);
    return callRunner.runCall(application, call);
  }

  /** The same for a queued call, which gets {@link Effects#LOADING} instead of waiting. */
  Effects computeQueuedEffects(StateMachine application, Call call) {
    meter.startOperation(WorkMeter.MAX_CALL_NANOS);
    return runCall(application, call);
  }

  /**
   * Makes a queued call directly, within its sender's work limit, and does not apply its effects.
   * Returns null if the application defers it.
   */
  @Nullable Effects tryComputeEffects(StateMachine application, Call call, ApplyListener listener) {
    boolean isCharged = call.kind() == Call.Kind.UPDATE || call.kind() == Call.Kind.QUERY;
    Effects effects =
        isCharged
            ? computeChargedEffects(application, call, listener)
            : computeQueuedEffects(application, call);
    return effects == Effects.DEFERRED ? null : effects;
  }

  /**
   * Returns the unapplied effects that replace a worker's {@code rejection} of {@code call}, or
   * null if the rejection stands.
   */
  public @Nullable Effects computeReplacement(
      DeferringStateMachine application, Call call, Outcome rejection) {
    String reason = new String(rejection.value(), StandardCharsets.UTF_8);
    meter.startOperation(WorkMeter.MAX_CALL_NANOS);
    Effects effects =
        callRunner.runMethod(
            call,
            transaction -> application.applyRejectedUpdate(call.toMessage(), reason, transaction));
    effects.isReplacement = true;
    return effects.outcome.succeeded() ? effects : null;
  }

  private Effects computeChargedEffects(
      StateMachine application, Call call, ApplyListener listener) {
    ClientId sender = Objects.requireNonNull(call.origin().sender());
    long limitNanos = workQuota.getLimitNanos(sender);
    if (limitNanos == 0) {
      return Effects.createReadOnly(OVER_BUDGET);
    }
    long startNanos = getWorkNanos();
    meter.startOperation(limitNanos);
    Effects effects = runCall(application, call);
    if (effects != Effects.LOADING) {
      meter.chargeReply(effects.outcome.value().length);
      chargedNanos += workQuota.chargeOperation(sender, meter.getUsedNanos());
    }
    reportWork(sender, getWorkNanos() - startNanos, listener);
    return effects;
  }

  /** See {@link OperationRunner#applyEffects}. */
  public Outcome applyEffects(Call call, Effects effects, Origin origin) {
    Outcome outcome = operationRunner.applyEffects(call, effects, origin);
    if (call.kind() == Call.Kind.TIMER && !outcome.succeeded()) {
      operationRunner.applyEffects(call, callRunner.createTimerRemoval(call), origin);
    }
    return outcome;
  }

  /** Returns null if the application has deferred the call. */
  private @Nullable Outcome runOperation(
      @Nullable StateMachine application, Operation operation, Origin origin) {
    ClientId sender = Objects.requireNonNull(origin.sender());
    Call.Kind kind = Call.Kind.findFor(operation);
    long limitNanos = workQuota.getLimitNanos(sender);
    boolean scansOutbox = kind == null && OUTBOX_SCANS.contains(operation.kind());
    if (limitNanos == 0
        && (kind == Call.Kind.UPDATE
            || kind == Call.Kind.QUERY
            || (scansOutbox && workQuota.hasExhaustedOutboxReserve(sender, operation.kind())))) {
      return OVER_BUDGET;
    }
    meter.startOperation(limitNanos);
    Outcome outcome;
    // In the queue, a yield would discard all that the worker has computed and cached.
    if (scansOutbox && application != null) {
      outcome = reader.tryRead(() -> operationRunner.runBuiltIn(operation, sender, origin));
    } else if (kind == null) {
      outcome = operationRunner.runBuiltIn(operation, sender, origin);
    } else {
      Call call = Call.createUnqueued(kind, origin, operation.payload());
      Effects effects = runCall(Objects.requireNonNull(application), call);
      if (effects == Effects.DEFERRED) {
        return null;
      }
      outcome =
          effects == Effects.LOADING ? null : operationRunner.applyEffects(call, effects, origin);
    }
    if (outcome == null) {
      return Effects.LOADING.outcome;
    }
    meter.chargeReply(outcome.value().length);
    long operationNanos = workQuota.chargeOperation(sender, meter.getUsedNanos());
    if (scansOutbox) {
      workQuota.chargeOutboxReserve(sender, operation.kind(), operationNanos);
    }
    chargedNanos += operationNanos;
    return outcome;
  }

  /**
   * Returns {@link Effects#LOADING}, with nothing changed or charged, if a row is not in memory.
   */
  private Effects runCall(StateMachine application, Call call) {
    Effects loaded = reader.tryRead(() -> callRunner.runCall(application, call));
    return loaded == null ? Effects.LOADING : loaded;
  }

  @SuppressWarnings("ReferenceEquality") // An application's rejection may have the same text.
  private static boolean isLoading(Outcome outcome) {
    return outcome == Effects.LOADING.outcome;
  }

  private static void reportWork(ClientId sender, long workNanos, ApplyListener listener) {
    if (workNanos > 0) {
      listener.onWorkCharged(sender, workNanos);
    }
  }

  private long getWorkNanos() {
    return chargedNanos + meter.getSendNanos() + WorkMeter.getStoreNanos(store);
  }
}
