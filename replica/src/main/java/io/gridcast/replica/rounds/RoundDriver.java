package io.gridcast.replica.rounds;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.verified.DecisionListener;
import io.gridcast.replica.execution.verified.Round;
import io.gridcast.replica.execution.verified.Rounds;
import io.gridcast.replica.ordering.GroupOrdering;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This member's part in a group's rounds: it has its worker compute each one, and votes for the
 * result, for a timeout or for throttling a sender. Nothing here is replicated state.
 */
public final class RoundDriver implements DecisionListener {
  private static final long FAILURE_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A round that is open for longer shows that the group does not serve its clients. */
  private static final long STALL_NANOS = 2 * WorkerSupervisor.CALL_TIMEOUT_NANOS;

  /**
   * One call delays its sender's next requests by at most 8 s, so they are not dropped as too old.
   */
  private static final long MAX_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * A substation does not choose an extension's calls, so their cost must not delay its telemetry.
   */
  private static final long MAX_EXTENDED_SUBSTATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long NOT_STARTED = Long.MAX_VALUE;

  /** A call during which {@code count} of this member's workers have ended. */
  private record Failure(long callNumber, String cause, int count) {}

  private final ReplicaContext context;
  private final int group;
  private final Executor executor;
  private final Rounds rounds;
  private final Applications applications;
  private final GroupOrdering ordering;
  private final RunningClock clock;
  private final WorkerSupervisor supervisor;
  private final Speculation speculation;
  private final SubscriptionChecks subscriptionChecks;
  private final CommitProbe commitProbe;
  private final SenderBacklogs backlogs = new SenderBacklogs();

  /** This member's records of the open round. */
  private final Map<RecordHeader.Kind, Digest> votes = new EnumMap<>(RecordHeader.Kind.class);

  private Digest activeVersion = Digest.ZERO;
  private boolean hasWorker;
  private boolean isVerified;
  private boolean isExtended;
  private long roundIndex;
  private long roundStartNanos;
  private long timerStartNanos = NOT_STARTED;

  /** The worker with which the timer started, or -1 once the timer has started again. */
  private long timerWorkerNumber;

  private long retryNanos;
  private @Nullable Failure failure;
  private String lastFailure = "";
  private long lastFailureNanos;

  public RoundDriver(
      GroupContext groupContext,
      Executor executor,
      Applications applications,
      GroupOrdering ordering) {
    this.context = groupContext.getShard();
    this.group = groupContext.getGroup();
    this.executor = executor;
    this.applications = applications;
    this.ordering = ordering;
    rounds = executor.getRounds();
    clock = new RunningClock(groupContext::pollBy, context.getPorts().clock().getAsLong());
    supervisor = new WorkerSupervisor(applications, group, clock);
    speculation = new Speculation(supervisor, executor.getRowServer(), clock, new CostRouter());
    subscriptionChecks = new SubscriptionChecks(supervisor, clock);
    commitProbe = new CommitProbe(context, clock);
  }

  /** Makes {@code version} the application of the next entry that is applied. */
  public void activateVersion(Digest version) {
    activeVersion = version;
    StateMachine directApplication = applications.findDirectApplication(group, version);
    isExtended = applications.isExtended(version);
    if (isExtended) {
      executor.setExtendedApplication(Objects.requireNonNull(directApplication));
    } else {
      executor.setDirectApplication(directApplication);
    }
    isVerified = directApplication == null;

    executor
        .getAdoptionState()
        .setApplication(
            isVerified
                ? applications.getCodeVersion(version)
                : applications.getGridDigest(version));
    hasWorker = needsWorker();
    supervisor.setVersion(hasWorker ? version : null);
    supervisor.setNeeded(!isExtended);
    subscriptionChecks.clearAnswers();
    enterRound(0);
  }

  /** Starts or ends the worker of a group that has entered or left the shard. */
  public void followOwnership() {
    if (hasWorker != needsWorker()) {
      activateVersion(activeVersion);
    }
  }

  private boolean needsWorker() {
    return (isVerified || isExtended) && !executor.getOwnership().isAbsent();
  }

  /**
   * Returns whether a joiner may ask for admission. Without a worker it only fills a vacant slot,
   * where it can still order messages and reject calls.
   */
  public boolean isReadyToJoin() {
    return !isVerified
        || !hasWorker
        || supervisor.isLoaded()
        || (!context.isSuccessor() && supervisor.isLoadOverdue());
  }

  public boolean isStalled() {
    return roundIndex != 0 && clock.getNanos() - roundStartNanos > STALL_NANOS;
  }

  public SubscriptionAccess checkAccess(Credential credential, StreamId stream) {
    if (executor.getSessions().isRevoked(credential)) {
      return SubscriptionAccess.DENIED;
    }
    if (stream == StreamId.GROUP && isVerified) {
      return subscriptionChecks.checkAccess(credential.client());
    }
    return stream != StreamId.GROUP || executor.mayFollowGroup(credential.client())
        ? SubscriptionAccess.ALLOWED
        : SubscriptionAccess.DENIED;
  }

  /** Must follow each application of entries, before the worker's next message. */
  public void poll(long nowNanos) {
    if (!hasWorker || executor.isWithinEntry()) {
      return;
    }
    clock.advanceTo(nowNanos);
    supervisor.maintainWorker();
    speculation.setGeneration(rounds.getGeneration());
    supervisor.answerPendingRead();
    Round round = context.isMember() ? rounds.findOpenRound() : null;
    long openIndex = round == null ? 0 : round.index();
    if (openIndex != roundIndex) {
      enterRound(openIndex);
    }
    if (round != null) {
      updateWorkerNeed();
      advanceRound(round, nowNanos);
    }
    updateWorkerNeed();
    subscriptionChecks.startNextCheck();
  }

  public void runTick(long nowNanos) {
    backlogs.removeRepaid(nowNanos);
  }

  @Override
  public void onResultApplied(Round round, List<byte[]> encodedEffects) {
    speculation.handleDecision(encodedEffects);
  }

  @Override
  public void onSenderThrottled(ClientId sender, long exemptNumber) {
    speculation.discardFromRefusedCall(sender, exemptNumber);
  }

  /**
   * Raises the alarm for a call that a timeout has rejected, and replaces a worker that made it.
   */
  @Override
  public void onCallTimedOut(Call call) {
    if (context.isMember()) {
      ClientId sender = call.origin().sender();
      String location =
          "index="
              + call.origin().logIndex()
              + (sender == null ? "" : " sender=" + sender)
              + " cause="
              + findCause(call);
      WormholeCall.FailureReport report = createFailureReport(group, location);
      context.getPorts().wormhole().send(report);
      lastFailure = report.location();
      lastFailureNanos = context.getPorts().clock().getAsLong();
    }
    if (speculation.hasSent(call)) {
      supervisor.replaceWorker();
    }
  }

  /** The wormhole keeps one report for a shard, in which another group's would hide this one. */
  public String getRecentFailure(long nowNanos) {
    return nowNanos - lastFailureNanos < FAILURE_RETENTION_NANOS ? lastFailure : "";
  }

  /**
   * Names the group before a call's {@code location}, whose index is omitted if it does not fit.
   */
  public static WormholeCall.FailureReport createFailureReport(int group, String location) {
    String text = "group=" + group + " " + location;
    boolean fits = text.length() <= WormholeCall.FailureReport.MAX_LOCATION_BYTES;
    return new WormholeCall.FailureReport(
        false, fits ? text : text.replaceFirst(" index=\\d+", ""));
  }

  private void updateWorkerNeed() {
    supervisor.setNeeded(
        !isExtended || (roundIndex != 0 && !votes.containsKey(RecordHeader.Kind.RESULT)));
  }

  private String findCause(Call call) {
    if (votes.containsKey(RecordHeader.Kind.RESULT)) {
      return "mismatch";
    }
    return Objects.requireNonNullElse(
        speculation.findInterruptionCause(call),
        supervisor.isLoadOverdue() ? "load" : WorkerSupervisor.TIMEOUT_CAUSE);
  }

  private void enterRound(long index) {
    for (Digest digest : votes.values()) {
      ordering.getRecordVoter().closeRecord(digest);
    }
    votes.clear();
    roundIndex = index;
    roundStartNanos = clock.getNanos();
    timerStartNanos = NOT_STARTED;
    timerWorkerNumber = 0;
    commitProbe.resetProbe();
    retryNanos = 0;
  }

  private void advanceRound(Round round, long nowNanos) {
    if (backlogs.hasAnyExcess(nowNanos) && !votes.containsKey(RecordHeader.Kind.THROTTLE)) {
      offerThrottle(round, nowNanos);
    }
    if (!votes.containsKey(RecordHeader.Kind.RESULT)) {
      List<byte[]> result = speculation.findResult(round);
      if (result != null) {
        castVote(RecordHeader.Kind.RESULT, round.encodeResult(result), nowNanos);
      } else if (!votes.containsKey(RecordHeader.Kind.TIMEOUT) && isExpectedToFail(round)) {
        castVote(RecordHeader.Kind.TIMEOUT, new byte[0], nowNanos);
        retryNanos = clock.getNanos() + ROUND_TIMEOUT_NANOS; // The failure may have been local.
      } else if (supervisor.isIdle() && clock.isDue(retryNanos)) {
        speculation.startRun(round);
      }
    }
    if (!votes.containsKey(RecordHeader.Kind.TIMEOUT) && hasTimedOut(round, nowNanos)) {
      castVote(RecordHeader.Kind.TIMEOUT, new byte[0], nowNanos);
    }
  }

  /**
   * A round with a call that has ended a worker is split without running it again. Alone, that call
   * gets a second worker, unless it has had its time.
   */
  private boolean isExpectedToFail(Round round) {
    Failure last = failure;
    List<Call> calls = round.calls();
    if (last == null
        || last.callNumber < calls.get(0).number()
        || calls.stream().noneMatch(call -> call.number() == last.callNumber)) {
      return false;
    }
    return calls.size() > 1 || last.count > 1 || last.cause.equals(WorkerSupervisor.TIMEOUT_CAUSE);
  }

  /** The timer runs only while the round's calls could be computed and decided. */
  private boolean hasTimedOut(Round round, long nowNanos) {
    boolean hasResult = votes.containsKey(RecordHeader.Kind.RESULT);
    boolean isLoneCall = round.calls().size() == 1;
    if (!hasQuorum()) {
      timerStartNanos = NOT_STARTED;
      return false;
    }
    if (isLoneCall
        && !hasResult
        && timerWorkerNumber > 0
        && timerWorkerNumber != supervisor.getWorkerNumber()) {
      timerStartNanos = NOT_STARTED; // Once, since something else may have ended the worker.
      timerWorkerNumber = -1;
    }
    if (timerStartNanos == NOT_STARTED) {
      if (!hasResult && !speculation.isComputing() && !supervisor.isLoadOverdue()) {
        return false;
      }
      timerStartNanos = clock.getNanos();
      timerWorkerNumber = timerWorkerNumber < 0 ? -1 : supervisor.getWorkerNumber();
    }
    if (isLoneCall && hasResult && !commitProbe.isResultOverdue(timerStartNanos, nowNanos)) {
      return false;
    }
    long timeoutNanos = isLoneCall ? WorkerSupervisor.CALL_TIMEOUT_NANOS : ROUND_TIMEOUT_NANOS;
    return clock.isDue(timerStartNanos + timeoutNanos + 2 * ordering.getCommitNanos());
  }

  private boolean hasQuorum() {
    int memberCount = 0;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      memberCount += context.getView().isMember(slot) ? 1 : 0;
    }
    return memberCount >= Thresholds.QUORUM;
  }

  /** Members choose the first such sender of the round, so that their votes meet. */
  private void offerThrottle(Round round, long nowNanos) {
    Set<ClientId> checkedSenders = new HashSet<>();
    for (Call call : round.calls()) {
      ClientId sender = call.origin().sender();
      if (sender != null
          && backlogs.hasExcess(sender, nowNanos)
          && checkedSenders.add(sender)
          && rounds.isThrottleUseful(call)) {
        byte[] body = ClientIds.write(new Encoder(8), sender).toBytes();
        castVote(RecordHeader.Kind.THROTTLE, body, nowNanos);
        return;
      }
    }
  }

  private void castVote(RecordHeader.Kind kind, byte[] body, long nowNanos) {
    MemberRecord record = MemberRecord.create(group, kind, roundIndex, body);
    votes.put(kind, ordering.getRecordVoter().addRecord(record, nowNanos));
  }

  /** Routes what the worker's calls cost. */
  private final class CostRouter implements Speculation.Listener {
    @Override
    public void onWorkMeasured(ClientId sender, long measuredNanos) {
      long workNanos =
          isExtended && sender.role() == Role.SUBSTATION
              ? Math.min(measuredNanos, MAX_EXTENDED_SUBSTATION_NANOS)
              : measuredNanos;
      long nowNanos = context.getPorts().clock().getAsLong();
      backlogs.addWork(sender, workNanos, nowNanos);
      ordering.chargeWork(sender, Math.min(workNanos, MAX_CHARGED_NANOS), nowNanos);
    }

    @Override
    public void onCallFailed(Call call, String cause) {
      int count = failure != null && failure.callNumber == call.number() ? failure.count + 1 : 1;
      failure = new Failure(call.number(), cause, count);
      if (votes.containsKey(RecordHeader.Kind.TIMEOUT)) {
        retryNanos = clock.getNanos() + WorkerSupervisor.CALL_TIMEOUT_NANOS;
      }
    }
  }
}
