package io.gridcast.simulator.cluster;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.ClientStatus;
import io.gridcast.client.EventListener;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.InvalidCursorException;
import io.gridcast.client.OutcomeUnknownException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RequestTimeoutException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.StreamChecker;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** A correct client: the production core, with every result and event passed to the checkers. */
public final class SimulatedClient {
  private final Environment environment;
  private final SimulatedGroup group;
  private final Machine machine;
  private final Signer signer;
  private final Credential credential;
  private final Map<StreamId, StreamChecker> streams = new EnumMap<>(StreamId.class);
  private IntFunction<LinkNetwork.Address> addresses;
  private SimulatedProcess process;
  private ClientCore core;
  private int startCount;
  private int pendingCount;
  private int resultCount;
  private int failureCount;
  private int refusalCount;
  private long maxLatencyNanos;
  private LongConsumer latencyListener = latencyNanos -> {};

  /** Starts the client. A substation follows its outbox, and a console the other two streams. */
  public SimulatedClient(Environment environment, SimulatedGroup group, ClientId id) {
    this(
        environment,
        group,
        id,
        environment.getMachine(
            Thresholds.SLOT_COUNT + id.index() % Environment.CLIENT_MACHINE_COUNT));
  }

  public SimulatedClient(
      Environment environment, SimulatedGroup group, ClientId id, Machine machine) {
    this.environment = environment;
    this.group = group;
    this.machine = machine;
    signer = environment.getKeys().createSigner();
    credential = group.issueCredential(id, signer.getKey());
    addresses = group.getShard()::getAddress;
    for (StreamId stream :
        id.role() == Role.SUBSTATION
            ? List.of(StreamId.OUTBOX)
            : List.of(StreamId.ROLE, StreamId.GROUP)) {
      streams.put(stream, group.getHistory().createStreamChecker(id, stream));
    }
    startProcess();
  }

  public SimulatedGroup getGroup() {
    return group;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Passes the latency of each later message to {@code listener}. */
  public void setLatencyListener(LongConsumer listener) {
    latencyListener = listener;
  }

  public ClientStatus getStatus() {
    return core.getStatus(process.getMonotonicNanos());
  }

  /** Returns the number of messages that succeeded. */
  public int getResultCount() {
    return resultCount;
  }

  public ClientCore getCore() {
    return core;
  }

  /** See {@link ClientCore#watchProgress}. It lasts until the process is restarted. */
  public void watchProgress() {
    process.submitEvent(() -> core.watchProgress(process.getMonotonicNanos()));
  }

  public boolean isStalled() {
    return process.getMonotonicNanos() >= core.getProgress().stallDeadlineNanos();
  }

  public boolean hasPendingMessages() {
    return pendingCount > 0;
  }

  /** Returns the number of messages that expired, timed out or were refused as overload. */
  public int getFailureCount() {
    return failureCount;
  }

  /** Returns the longest time from a submission to its result or failure. */
  public long getMaxLatencyNanos() {
    return maxLatencyNanos;
  }

  /** Returns whether every message has an outcome and every event has arrived. */
  public boolean isIdle() {
    return pendingCount == 0 && streams.values().stream().allMatch(StreamChecker::isComplete);
  }

  /** Sends new connections elsewhere, as an attacker who controls the network can. */
  public void redirectConnections(IntFunction<LinkNetwork.Address> addresses) {
    this.addresses = addresses;
  }

  /** Has another process of the same client open so many sessions that this one's is evicted. */
  public void evictSession() {
    RawClient sibling = new RawClient(environment, group, credential, signer);
    int slot = environment.getRandom().nextInt(Thresholds.SLOT_COUNT);
    for (int count = 0; count <= Limits.MAX_SESSIONS_PER_CLIENT; count++) {
      long session = environment.getMachine(slot).toEpochMicros(environment.getNowNanos()) + count;
      sibling.sendRequest(
          List.of(slot), sibling.signRequest(session, 1, Operations.createLocate(StreamId.OUTBOX)));
    }
    environment.getScheduler().scheduleAfter(Nanos.SECOND, sibling.getProcess()::kill);
  }

  /** Kills the process and starts another, which resumes its streams from saved cursors. */
  public void restartProcess() {
    process.kill();
    pendingCount = 0;
    environment.findSharedPlacement().ifPresent(shared -> addresses = group.getShard()::getAddress);
    startProcess();
  }

  public void submitMessage(
      Operation.Kind kind,
      TestMessage.Action action,
      int key,
      byte[] padding,
      SendOptions options) {
    HistoryChecker.Submission submission =
        group
            .getHistory()
            .createSubmission(
                new HistoryChecker.Sender(credential.client(), startCount),
                kind,
                action,
                key,
                padding);
    ResultListener listener = new ResultChecker(submission, environment.getNowNanos());
    pendingCount++;
    environment.getTrace().recordMessage(process, submission);
    process.submitEvent(
        () ->
            core.submit(submission.getOperation(), options, process.getMonotonicNanos(), listener));
  }

  /** Sends an update on which a verified application misbehaves. */
  public void submitFault(CallFault fault) {
    submitMessage(
        Operation.Kind.UPDATE, TestMessage.Action.PUT, 1, fault.getPadding(), SendOptions.DEFAULT);
  }

  /** Returns the number of messages that a timeout or a throttle has rejected. */
  public int getRefusalCount() {
    return refusalCount;
  }

  private void startProcess() {
    startCount++;
    process =
        new SimulatedProcess(
            environment.getScheduler(), machine, group + "." + credential.client());
    process.setFailureHandler(
        failure -> {
          throw Invariant.NO_CRASH.createViolation(failure, process);
        });
    core =
        new ClientCore(
            new GroupAccess(credential, group.getDescriptor()),
            ClientSettings.createDefault(environment.getSettings().getHedgeDelayNanos()),
            new ShardNetwork(),
            signer,
            environment.getKeys(),
            new SplittableRandom(environment.getRandom().nextLong()),
            process.getMonotonicNanos());
    streams.forEach(this::subscribeToStream);
    process.setPoller(core::poll);
  }

  private void subscribeToStream(StreamId stream, StreamChecker checker) {
    core.subscribe(
        stream,
        StreamStart.at(checker.getNextSequence()),
        new EventChecker(stream, checker),
        failure -> {
          if (!(failure instanceof InvalidCursorException) || !checker.isCursorDiscarded()) {
            throw Invariant.RIGHT_ANSWERS.createViolation(
                "%s was denied stream=%s: %s", process, stream, failure);
          }
          checker.restartAt(1);
          process.submitEvent(() -> subscribeToStream(stream, checker));
        });
  }

  /** Follows a placement to the shard whose id is its port. */
  private final class ShardNetwork implements Network {
    private final Network network =
        environment
            .getLinks()
            .createNetwork(process, signer.getKey(), slot -> addresses.apply(slot));

    @Override
    public Link connect(int slot, LinkListener listener) {
      return network.connect(slot, listener);
    }

    @Override
    public void setAddresses(List<InetSocketAddress> newAddresses) {
      environment
          .findSharedPlacement()
          .ifPresent(
              shared -> addresses = shared.getShard(newAddresses.get(0).getPort())::getAddress);
    }

    @Override
    public void flush() {
      network.flush();
    }
  }

  private final class ResultChecker implements ResultListener {
    private final HistoryChecker.Submission submission;
    private final long submittedNanos;
    private boolean isAnswered;

    ResultChecker(HistoryChecker.Submission submission, long submittedNanos) {
      this.submission = submission;
      this.submittedNanos = submittedNanos;
    }

    @Override
    public void onResult(Result result) {
      resultCount++;
      recordOutcome(result.position());
      group.getHistory().checkResult(submission, result.logIndex(), result.value());
    }

    @Override
    public void onFailure(GridcastException failure) {
      recordOutcome(failure);
      if (failure instanceof RejectedException rejection) {
        long logIndex = rejection.getPosition().logIndex();
        if (environment.hasVerifiedVersions() && rejection.getReason().startsWith("not applied")) {
          failureCount++;
          refusalCount++;
          environment.addCoverage(
              "SENDER_THROTTLED", rejection.getReason().contains("work budget") ? 1 : 0);
          group.getHistory().checkRefusal(submission, logIndex);
        } else {
          group.getHistory().checkResult(submission, logIndex, null);
        }
        return;
      }
      failureCount++;
      environment.addCoverage(failure.getClass().getSimpleName(), 1);
      if (failure instanceof RequestTimeoutException timeout
          ? !timeout.wasSent()
          : !(failure instanceof OutcomeUnknownException)) {
        group.getHistory().checkUnapplied(submission);
      }
    }

    private void recordOutcome(Object outcome) {
      if (isAnswered) {
        throw Invariant.INTEGRITY.createViolation(
            "%s got a second outcome: %s", submission, outcome);
      }
      isAnswered = true;
      pendingCount--;
      long latencyNanos = environment.getNowNanos() - submittedNanos;
      maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
      latencyListener.accept(latencyNanos);
      if (environment.getTrace().isEnabled(Trace.Level.MESSAGES)) {
        environment
            .getTrace()
            .recordMessage(
                process,
                submission
                    + " took "
                    + Nanos.formatSeconds(environment.getNowNanos() - submittedNanos)
                    + ": "
                    + outcome);
      }
    }
  }

  private final class EventChecker implements EventListener {
    private final StreamId stream;
    private final StreamChecker checker;

    EventChecker(StreamId stream, StreamChecker checker) {
      this.stream = stream;
      this.checker = checker;
    }

    @Override
    public void onEvent(Event event) {
      group.getShard().getTimeChecker().checkUnexpired(event, process);
      onExpired(event);
    }

    @Override
    public void onExpired(Event event) {
      checker.checkEvent(event);
      if (stream == StreamId.OUTBOX && event.sequence() % 4 == 0) {
        Operation acknowledgement = Operations.createAcknowledge(event.sequence());
        process.submitEvent(
            () ->
                core.submit(
                    acknowledgement,
                    SendOptions.DEFAULT,
                    process.getMonotonicNanos(),
                    new IgnoredResult()));
      }
    }

    @Override
    public void onView(Event event, View view) {
      checker.checkEvent(event);
    }

    @Override
    public void onHistoryChange(StreamCursor cursor) {
      environment.addCoverage("HISTORY_CHANGE", 1);
      checker.restartAt(cursor.nextSequence());
    }

    @Override
    public void onGap(long firstMissing, long nextSequence) {
      environment.addCoverage("STREAM_GAP", 1);
      checker.checkGap(firstMissing, nextSequence);
    }
  }

  /** A later acknowledgement makes up for one that fails. */
  private static final class IgnoredResult implements ResultListener {
    @Override
    public void onResult(Result result) {}

    @Override
    public void onFailure(GridcastException failure) {}
  }

  @Override
  public String toString() {
    return process + " pendingCount=" + pendingCount + " " + streams.values();
  }
}
