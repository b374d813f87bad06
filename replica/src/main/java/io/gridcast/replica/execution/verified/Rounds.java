package io.gridcast.replica.execution.verified;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.DeferringStateMachine;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Effects;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.RequestRunner;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.timer.PendingTimer;
import io.gridcast.replica.execution.timer.Timers;
import io.gridcast.storage.RowStore;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group's queue and its open round, as replicated state. The first committed record that names
 * the open round decides it. Nothing here calls a verified application.
 */
public final class Rounds {
  private static final long NO_ROUND = 0;
  private static final String TIMEOUT_REASON =
      "not applied: the application did not compute the same result at 4 members within 2 s";

  /** An application of the queue's head that has not ended, and what follows it. */
  private record HeadRun(LogEntry entry, QueueApplier.EffectsSource source, Runnable onEnd) {}

  /**
   * The effects of one decision. They end with a call that was faulty or whose effects were
   * replaced, since the worker has made the later calls on another state.
   */
  private final class DecidedEffects implements QueueApplier.EffectsSource {
    private final QueueApplier.EffectsSource source;
    private @Nullable Call faultyCall;
    private boolean isReplaced;

    /** Whether other timers have replaced those of the remaining effects. */
    private boolean hasObsoleteCalls;

    DecidedEffects(QueueApplier.EffectsSource source) {
      this.source = source;
    }

    boolean hasEndedEarly() {
      return faultyCall != null || isReplaced;
    }

    @Override
    public @Nullable Effects takeEffects(Call call) {
      Effects effects = hasEndedEarly() || hasObsoleteCalls ? null : source.takeEffects(call);
      if (effects == null || effects.outcome.succeeded()) {
        return effects;
      }
      Effects replacement = findReplacement(call, effects);
      faultyCall = effects.isFaulty ? call : null;
      isReplaced = replacement != null;
      invalidationCount += hasEndedEarly() ? 1 : 0;
      return replacement == null ? effects : replacement;
    }
  }

  private final List<DecisionListener> decisionListeners = new ArrayList<>();
  private final int group;
  private final RowStore store;
  private final Sessions sessions;
  private final Supplier<GroupLimits> limits;
  private final LongSupplier epochMicros;

  private final RequestRunner runner;
  private final RequestQueue queue;
  private final QueueExpiry expiry;
  private final QueueRevocations revocations;
  private final Throttles throttles = new Throttles();
  private final QueueApplier applier;

  /** Queued requests that open a session. The roster must not change while a round is open. */
  private final List<Request> unregisteredRequests = new ArrayList<>();

  private long roundIndex = NO_ROUND;

  /** The queue's next number when the round opened. */
  private long roundEndNumber;

  private long roundStartMicros;
  private int roundLimit = Round.MAX_CALLS;
  private long invalidationCount;
  private @Nullable Round cachedRound;
  private @Nullable HeadRun headRun;
  private @Nullable DeferringStateMachine directPart;

  public Rounds(
      int group,
      RowStore store,
      Sessions sessions,
      RequestRunner runner,
      Supplier<GroupLimits> limits,
      LongSupplier epochMicros) {

    this.runner = runner;
    this.group = group;
    this.store = store;
    this.sessions = sessions;
    this.limits = limits;
    this.epochMicros = epochMicros;
    queue = new RequestQueue(store);
    expiry = new QueueExpiry(queue);
    revocations = new QueueRevocations(queue, sessions);
    applier =
        new QueueApplier(
            queue,
            expiry,
            revocations,
            throttles,
            sessions,
            runner,
            epochMicros,
            this::refreshHeadTimers);
  }

  public void addListener(DecisionListener listener) {
    decisionListeners.add(listener);
  }

  public @Nullable Round findOpenRound() {
    if (cachedRound == null && roundIndex != NO_ROUND) {
      cachedRound =
          new Round(roundIndex, applier.listCalls(roundEndNumber, roundLimit), limits.get());
    }
    return cachedRound;
  }

  /**
   * Returns a number that is local to this replica. While it is unchanged, results that were
   * computed for one round hold for later ones, if the earlier calls are decided as computed.
   */
  public long getGeneration() {
    return invalidationCount + sessions.getRoster().getChangeCount();
  }

  /** Returns whether the record names the open round. Any other needs no body. */
  public boolean awaitsRecord(RecordHeader header) {
    return header.group() == group && header.subject() == roundIndex && roundIndex != NO_ROUND;
  }

  public boolean hasWork() {
    return !queue.isEmpty() || !unregisteredRequests.isEmpty();
  }

  public boolean isQueueEmpty() {
    return queue.isEmpty();
  }

  public boolean isQueueFull() {
    return queue.isFull();
  }

  /**
   * Returns whether throttling the sender of {@code call} is new, and would help another sender.
   */
  public boolean isThrottleUseful(Call call) {
    ClientId sender = call.origin().sender();
    return sender != null
        && !expiry.isReplayed(call.number())
        && !throttles.isThrottled(sender, call.origin().timestampMicros())
        && queue.getItems().stream()
            .map(RequestQueue.Item::signed)
            .anyMatch(signed -> signed != null && !signed.request().getClient().equals(sender));
  }

  public void addRequest(SignedRequest signed, LogEntry entry) {
    queue.addItem(entry, epochMicros.getAsLong(), signed, signed.body());
    noteSessionStart(signed);
    if (!expiry.hasDecision()) {
      revocations.markQueueReplayable(); // A replay is recognized only after its roster changes.
    }
  }

  /** Starts the empty queue with a request whose first operations have applied directly. */
  public void addDeferredRequest(SignedRequest signed, List<Outcome> outcomes, LogEntry entry) {
    addRequest(signed, entry);
    queue.getHeadOutcomes().addAll(outcomes);
  }

  /** {@code part} is null unless the active version has an extension. */
  public void setDirectPart(@Nullable StateMachine part) {
    directPart = part instanceof DeferringStateMachine deferring ? deferring : null;
    throttles.setHasExtension(part != null);
  }

  public boolean hasOpenRound() {
    return roundIndex != NO_ROUND;
  }

  /** Applies a sessionless update. Behind a replay it is also queued, to be published in order. */
  public void applyRosterUpdate(SignedRequest signed, LogEntry entry) {
    boolean isQueued = revocations.hasReplayableRequests();
    RosterUpdate.decodeEntries(signed.request())
        .forEach(rosterEntry -> sessions.recordRosterEntry(rosterEntry, !isQueued));
    if (isQueued) {
      queue.addItem(entry, epochMicros.getAsLong(), signed, signed.body());
    }
    invalidateRound();
  }

  /** {@code mayEndReplay} is false if no other version can have applied the queued requests. */
  public void addView(LogEntry.ViewCommitted entry, boolean mayEndReplay) {
    if (!mayEndReplay) {
      expiry.handleDecision(); // No direct version has confirmed what is queued.
    }
    if (IntStream.range(0, Thresholds.SLOT_COUNT).noneMatch(entry.view()::isMember)) {
      expiry.handleRestart();
      invalidateRound();
    }
    queue.addItem(entry, entry.epochMicros(), null, entry.view().encode());
  }

  public void addTimer(PendingTimer timer, LogEntry entry) {
    if (!queue.isEmpty() && !queue.hasTimer()) {
      queue.reserveNumbers(Timers.MAX_TIMERS_PER_RECORD - 1); // For refreshHeadTimers.
    }
    queue.addTimer(entry, epochMicros.getAsLong(), timer);
  }

  /**
   * Lists a record's timers again when they reach the head, since the calls before them may have
   * set timers that are due earlier. Postponing the queued ones instead could starve them.
   */
  private void refreshHeadTimers(long minNumber) {
    RequestQueue.Item head = queue.findHead();
    if (head != null
        && head.isTimer()
        && queue.replaceHeadTimers(
            runner.getTimers().listDueTimers(head.timestampMicros(), this::getFiringMicros),
            minNumber)) {
      invalidationCount++;
      if (headRun != null && headRun.source instanceof DecidedEffects decided) {
        decided.hasObsoleteCalls = true;
      }
    }
  }

  /** Returns {@code timer.orderMicros()}, or the end of its owner's throttle if that is later. */
  public long getFiringMicros(PendingTimer timer) {
    return Math.max(timer.orderMicros(), throttles.getTimerEndMicros(timer.owner()));
  }

  public boolean hasQueuedTimer() {
    return queue.hasTimer();
  }

  /** Follows each entry that a direct version has applied. */
  public void finishDirectEntry() {
    expiry.handleDirectEntry();
  }

  /** Closes the open round undecided, since the entry changes what its calls would compute. */
  public void invalidateRound() {
    invalidationCount++;
    closeRound();
  }

  /** Starts to apply the record if it decides the open round. A malformed one decides nothing. */
  public void startRecord(MemberRecord record, LogEntry entry) {
    Round round = awaitsRecord(record.header()) ? findOpenRound() : null;
    if (round == null) {
      return;
    }
    Runnable decision;
    try {
      decision = decodeDecision(record, round, entry);
    } catch (MalformedDataException e) {
      return; // The round stays open, until a valid record or its timeout commits.
    }
    closeRound();
    expiry.handleDecision();
    decision.run();
  }

  /** Starts to apply what needs no call, if no round is open. The next round opens after that. */
  public void startNextRound(LogEntry entry) {
    if (roundIndex == NO_ROUND) {
      startQueue(entry, call -> null);
    }
  }

  /** Starts to apply the queue as far as {@code source} has effects. No round may be open. */
  public void startQueue(LogEntry entry, QueueApplier.EffectsSource source) {
    if (!unregisteredRequests.isEmpty()) {
      revocations.revokeSuccessors(List.of());
    }
    for (Request request : unregisteredRequests) {
      sessions.recordRosterEntry(
          Sessions.createSenderEntry(request), !revocations.hasReplayableRequests());
    }
    unregisteredRequests.clear();
    expireRequests(entry);
    headRun = new HeadRun(entry, call -> takeOrRefuse(source, call), () -> openRound(entry));
  }

  /** Refuses a substation's call that needs a worker, while validations are throttled. */
  private @Nullable Effects takeOrRefuse(QueueApplier.EffectsSource source, Call call) {
    Effects effects = source.takeEffects(call);
    ClientId sender = call.origin().sender();
    boolean isRefused =
        effects == null
            && call.kind() == Call.Kind.UPDATE
            && sender != null
            && sender.role() == Role.SUBSTATION
            && !expiry.isReplayed(call.number())
            && throttles.refusesValidations(call.origin().timestampMicros());
    return isRefused ? Effects.createReadOnly(RequestRunner.OVER_BUDGET) : effects;
  }

  /** See {@link DeferringStateMachine#applyRejectedUpdate}. */
  private @Nullable Effects findReplacement(Call call, Effects rejection) {
    return directPart == null || call.kind() != Call.Kind.UPDATE
        ? null
        : runner.computeReplacement(directPart, call, rejection.outcome);
  }

  /** Applies what has been started, if anything. Returns false if it has yielded. */
  public boolean continueQueue(ApplyListener listener) {
    HeadRun run = headRun;
    if (run == null) {
      return true;
    }
    if (!applier.applyHead(run.entry, call -> takeAdjustedEffects(run, call), listener)) {
      invalidationCount++; // The worker may now read a state that lies within the entry.
      return false;
    }
    headRun = null;
    run.onEnd.run();
    return true;
  }

  /** See {@link DeferringStateMachine#adjustDelayedEvent}. */
  private @Nullable Effects takeAdjustedEffects(HeadRun run, Call call) {
    Effects effects = run.source.takeEffects(call);
    DeferringStateMachine part = directPart;
    ClientId sender = call.origin().sender();
    long delayMicros = run.entry.timestampMicros() - call.origin().timestampMicros();
    if (effects != null
        && part != null
        && delayMicros > 0
        && call.kind() == Call.Kind.UPDATE
        && sender != null
        && sender.role() == Role.SUBSTATION) {
      effects.replaceSharedPayloads(
          (topic, payload) -> part.adjustDelayedEvent(topic, payload, delayMicros));
    }
    return effects;
  }

  public void flushChanges(long nowMicros) {
    if (queue.getNextNumber() == 0) {
      return; // A group that has only run direct versions has none of these rows.
    }
    RequestQueue.Item head = queue.findHead();
    throttles.removeEndedBy(head == null ? nowMicros : head.timestampMicros());
    revocations.removeAnsweredNumbers();
    queue.flushChanges();
    store.put(
        StateKeys.ROUND,
        new Encoder(64)
            .putLong(queue.getNextNumber())
            .putLong(roundIndex)
            .putLong(roundEndNumber)
            .putLong(roundStartMicros)
            .putInt(roundLimit)
            .put(throttles)
            .put(expiry)
            .put(revocations)
            .toBytes());
  }

  /** Drops the queued requests and views without an answer. */
  public void discardQueue() {
    while (!queue.isEmpty()) {
      queue.removeHead();
    }
    unregisteredRequests.clear();
    invalidateRound();
  }

  public void restoreState() {
    byte[] row = store.get(StateKeys.ROUND);
    if (row != null) {
      Decoder decoder = new Decoder(row);
      queue.restoreItems(decoder.getLong());
      roundIndex = decoder.getLong();
      roundEndNumber = decoder.getLong();
      roundStartMicros = decoder.getLong();
      roundLimit = decoder.getInt();
      throttles.restoreFrom(decoder);
      expiry.restoreFrom(decoder);
      revocations.restoreFrom(decoder);
      // The last round's start has registered the earlier ones.
      queue.getItems().stream()
          .filter(item -> item.firstNumber() >= roundEndNumber)
          .forEach(item -> noteSessionStart(item.signed()));
    }
  }

  /** Decodes all of the record before anything applies. */
  private Runnable decodeDecision(MemberRecord record, Round round, LogEntry entry) {
    return switch (record.header().kind()) {
      case RESULT -> {
        List<byte[]> encodedEffects = round.decodeResult(record.getBody());
        ArrayDeque<Effects> effects = new ArrayDeque<>(encodedEffects.size());
        for (byte[] encoded : encodedEffects) {
          Call.Kind kind = round.calls().get(effects.size()).kind();
          effects.add(Decoder.decode(encoded, decoder -> Effects.readFrom(decoder, kind)));
        }
        yield () -> startResult(round, encodedEffects, effects, entry);
      }
      case TIMEOUT -> () -> applyTimeout(round, entry);
      case COMPACTION, CHECKPOINT, ADOPT, TIMER, PLACEMENT, HEARTBEAT ->
          throw new IllegalArgumentException(
              "kind=" + record.header().kind() + " decides no round");
      case THROTTLE -> {
        ClientId sender = Decoder.decode(record.getBody(), ClientIds::read);
        yield () -> applyThrottle(round, sender, entry);
      }
    };
  }

  /** Starts to apply the calls before the first that has expired. */
  private void startResult(
      Round round, List<byte[]> encodedEffects, ArrayDeque<Effects> effects, LogEntry entry) {
    long expiredNumber = expireRequests(entry);
    DecidedEffects decided =
        new DecidedEffects(call -> call.number() < expiredNumber ? effects.poll() : null);
    headRun =
        new HeadRun(
            entry,
            decided,
            () -> finishResult(round, encodedEffects, effects.size(), decided, entry));
  }

  private void finishResult(
      Round round,
      List<byte[]> encodedEffects,
      int unappliedCount,
      DecidedEffects decided,
      LogEntry entry) {
    if (unappliedCount == 0) {
      roundLimit = Math.min(Round.MAX_CALLS, 2 * roundLimit);
      expiry.resetMargin();
    } else if (!decided.hasEndedEarly() && !decided.hasObsoleteCalls) {
      expiry.increaseMargin(entry.timestampMicros());
    }
    if (decided.faultyCall != null) {
      throttles.chargeFault(decided.faultyCall, false, entry.timestampMicros());
    }
    List<byte[]> appliedEffects = encodedEffects.subList(0, encodedEffects.size() - unappliedCount);
    decisionListeners.forEach(observer -> observer.onResultApplied(round, appliedEffects));
    chargeLoneCall(round, entry.timestampMicros());
  }

  private void chargeLoneCall(Round round, long nowMicros) {
    Call call = round.calls().get(0);
    ClientId sender = call.origin().sender();
    if (round.calls().size() == 1
        && sender != null
        && throttles.chargeExemptCall(
            sender, call.number(), nowMicros - roundStartMicros, nowMicros)) {
      decisionListeners.forEach(observer -> observer.onSenderThrottled(sender, call.number()));
    }
  }

  /** See {@link QueueExpiry#advanceCutoff}. */
  private long expireRequests(LogEntry entry) {
    long expiredNumber = expiry.advanceCutoff(entry.timestampMicros());
    if (expiredNumber < roundEndNumber) {
      invalidationCount++; // A worker may have made that call.
    }
    return expiredNumber;
  }

  private void applyTimeout(Round round, LogEntry entry) {
    expireRequests(entry);
    roundLimit = Math.max(1, round.calls().size() / 2);
    if (round.calls().size() > 1) {
      return;
    }
    Call rejected = round.calls().get(0);
    invalidationCount++;
    Effects rejection = Effects.createRejection(TIMEOUT_REASON);
    rejection.isFaulty = true;
    DecidedEffects decided =
        new DecidedEffects(call -> call.number() == rejected.number() ? rejection : null);
    headRun = new HeadRun(entry, decided, () -> finishRejection(rejected, decided, entry));
  }

  private void finishRejection(Call rejected, DecidedEffects decided, LogEntry entry) {
    // A message can expire during its call, whose failure must be recorded all the same.
    Effects replacement =
        decided.hasEndedEarly()
            ? null
            : findReplacement(rejected, Effects.createRejection(TIMEOUT_REASON));
    if (replacement != null) {
      runner.applyEffects(
          rejected,
          replacement,
          new Origin(
              entry.index(),
              entry.timestampMicros(),
              epochMicros.getAsLong(),
              rejected.origin().sender()));
    }

    throttles.chargeFault(rejected, true, entry.timestampMicros());
    decisionListeners.forEach(observer -> observer.onCallTimedOut(rejected));
  }

  /** The next round ends with the exempt call, so members need not make that call again. */
  private void applyThrottle(Round round, ClientId sender, LogEntry entry) {
    long exemptNumber = Call.NOT_QUEUED;
    for (int index = 0; index < round.calls().size(); index++) {
      Call call = round.calls().get(index);
      if (sender.equals(call.origin().sender())) {
        exemptNumber = call.number();
        roundLimit = index + 1;
        break;
      }
    }
    throttles.throttleSender(sender, exemptNumber, entry.timestampMicros());
    for (DecisionListener observer : decisionListeners) {
      observer.onSenderThrottled(sender, exemptNumber);
    }
  }

  private void openRound(LogEntry entry) {
    if (queue.isEmpty()) {
      expiry.resetMargin();
    }
    if (throttles.refusesValidations(entry.timestampMicros())) {
      roundLimit = 1; // Only the queue's head is known to need the worker, and not to be refused.
    }
    roundIndex = queue.isEmpty() ? NO_ROUND : entry.index();
    roundEndNumber = queue.getNextNumber();
    roundStartMicros = entry.timestampMicros();
  }

  private void closeRound() {
    roundIndex = NO_ROUND;
    cachedRound = null;
  }

  private void noteSessionStart(@Nullable SignedRequest signed) {
    if (signed != null && signed.request().sequence() == 1) {
      unregisteredRequests.add(signed.request());
    }
  }
}
