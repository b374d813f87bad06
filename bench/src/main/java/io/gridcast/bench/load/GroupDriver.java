package io.gridcast.bench.load;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Encodable;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Delivery;
import io.gridcast.bench.history.EventContent;
import io.gridcast.bench.history.HistoryEntry;
import io.gridcast.bench.history.HistorySpool;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.history.RecordDigest;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Seeds;
import io.gridcast.bench.workload.Workload;
import io.gridcast.client.EventListener;
import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.MessagePosition;
import io.gridcast.client.OverloadedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamStart;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The substations and consoles of one group. It submits their messages, records what they receive,
 * and plays the substations' part: each command is claimed, and then answered with a result.
 */
final class GroupDriver {
  /** For loading and reading back the state, where latency does not count. */
  private static final SendOptions BULK_OPTIONS =
      SendOptions.DEFAULT.withExpiry(Duration.ofMinutes(1)).withTimeout(Duration.ofSeconds(90));

  private final int group;
  private final long seed;
  private final RecordLayout records;
  private final int consoleCount;
  private final int alarmReceiverCount;
  private final List<ClientId> followers;
  private final Map<ClientId, GridClient> consoles = new HashMap<>();
  private final Map<ClientId, GroupClient> clients;
  private final HistorySpool history;
  private final RunClock epochClock;
  private final SendOptions sendOptions;
  private final AtomicLong lastId = new AtomicLong();
  private final AtomicLong pendingCallCount = new AtomicLong();

  /** Negative while an event is ahead of the answer that announces it. */
  private final AtomicLong pendingEventCount = new AtomicLong();

  /** The highest log index of an answered update, and the last one in the group stream. */
  private final AtomicLong answeredLogIndex = new AtomicLong();

  /**
   * Hostile clients' updates and gaps lower it, so it shows only that the last entry is incomplete.
   */
  private final AtomicLong unstreamedUpdateCount = new AtomicLong();

  private volatile long streamedLogIndex;
  private volatile boolean isGroupStreamStarted;

  /** {@code epochClock} counts from the Unix epoch, since the run's origin is not yet known. */
  GroupDriver(
      Workload workload,
      int group,
      Map<ClientId, GroupClient> clients,
      HistorySpool history,
      RunClock epochClock) {
    this.group = group;
    this.seed = workload.seed();
    this.records = RecordLayout.create(workload, group);
    this.consoleCount = workload.topology().listConsoles(group).size();
    this.clients = clients;
    alarmReceiverCount = workload.topology().listAlarmReceivers(group).size();
    followers = workload.topology().listFollowers();
    this.history = history;
    this.epochClock = epochClock;
    double runSeconds =
        workload.warmupSeconds() + workload.durationSeconds() + Workload.DRAIN_SECONDS;
    // No message times out before the drain ends; it is either answered or unanswered then.
    sendOptions = SendOptions.DEFAULT.withTimeout(Duration.ofSeconds((long) runSeconds + 1));
    for (int index : workload.topology().listConsoles(group)) {
      ClientId console = ClientId.ofConsole(index);
      consoles.put(
          console, new GridClient(Objects.requireNonNull(clients.get(console)), sendOptions));
    }
  }

  int getGroup() {
    return group;
  }

  boolean isConnected() {
    return clients.values().stream().allMatch(client -> client.getStatus().isReady());
  }

  void subscribeAll() {
    clients.forEach(
        (id, client) -> {
          if (!followers.contains(id)) {
            client.consumeOutbox(StreamStart.OLDEST, new Receiver(id, StreamId.OUTBOX));
          }
          if (id.role() == Role.CONSOLE) {
            client.subscribe(StreamId.ROLE, StreamStart.OLDEST, new Receiver(id, StreamId.ROLE));
          } else {
            new GridClient(client, sendOptions).startStandingClaim();
          }
        });
  }

  /** Follows the group stream with the first console, if there is one. */
  void subscribeToGroupStream() {
    clients.entrySet().stream()
        .filter(client -> consoles.containsKey(client.getKey()))
        .limit(1)
        .forEach(
            console ->
                console
                    .getValue()
                    .subscribe(
                        StreamId.GROUP,
                        StreamStart.NOW,
                        new Receiver(console.getKey(), StreamId.GROUP)));
  }

  /** Returns whether the group stream has reached the entry of every answered update. */
  boolean isGroupStreamCurrent() {
    return consoleCount == 0
        || (isGroupStreamStarted
            && streamedLogIndex >= answeredLogIndex.get()
            && unstreamedUpdateCount.get() <= 0);
  }

  /** Returns whether every slot is a member in the view of one of the clients. */
  boolean hasCompleteView() {
    return getIncompleteView(getView()) == 0;
  }

  /** Returns whether every slot has a member, beside which a planned successor may be joining. */
  boolean hasAllMembers() {
    return IntStream.range(0, Thresholds.SLOT_COUNT).allMatch(getView()::isMember);
  }

  /** Returns whether a replica is joining, in a slot of its own or as a successor. */
  boolean hasJoiner() {
    View view = getView();
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .anyMatch(
            slot ->
                view.hasSuccessor(slot) || view.slots().get(slot).state() == Member.State.JOINING);
  }

  /** Returns a condition that holds once {@code slot} is a member that is not its present one. */
  BooleanSupplier watchForSuccessor(int slot) {
    Member present = getView().slots().get(slot);
    return () -> {
      View view = getView();
      return view.isMember(slot) && !view.slots().get(slot).equals(present);
    };
  }

  private View getView() {
    return clients.values().iterator().next().getStatus().view();
  }

  boolean hasPendingCalls() {
    return pendingCallCount.get() > 0;
  }

  boolean isDrained() {
    return !hasPendingCalls()
        && pendingEventCount.get() <= 0
        && isGroupStreamCurrent()
        && !hasPendingCalls();
  }

  /**
   * Returns the slots in the order in which they propose the first console's requests, with
   * non-members last.
   */
  List<Integer> rankSlots() {
    View view = clients.values().iterator().next().getStatus().view();
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .mapToObj(rank -> ProposerOrder.getSlot(group, ClientId.ofConsole(0), rank))
        .sorted(Comparator.comparing(slot -> !view.isMember(slot)))
        .toList();
  }

  CompletableFuture<Call> submitNow(PlannedMessage message) {
    return submitMessage(message, epochClock.getMicros());
  }

  /** The future completes, always normally, with the call as it is recorded. */
  CompletableFuture<Call> submitMessage(PlannedMessage message, long scheduledEpochMicros) {
    pendingCallCount.incrementAndGet();
    long id = lastId.incrementAndGet();
    Invocation.Kind kind = message.kind();
    Encodable content =
        message.createContent(
            id, records, Seeds.createRandom(seed, Seeds.Purpose.CONTENT, group, id));
    byte[] payload = content.encode();
    GroupClient client = Objects.requireNonNull(clients.get(message.sender()));
    Invocation invocation =
        new Invocation(
            id,
            kind,
            message.sender(),
            message.substation(),
            message.key(),
            payload.length,
            HistoryEntry.computeChecksum(
                content instanceof RecordWrite write ? write.data() : payload),
            getIncompleteView(client.getStatus().view()),
            scheduledEpochMicros,
            epochClock.getMicros());
    if (content instanceof Command command) {
      return sendCommand(message, invocation, command);
    } else if (content instanceof CommandClaim claim) {
      return new GridClient(client, sendOptions)
          .submitUpdate(claim)
          .handle(
              (answer, error) ->
                  answer == null
                      ? recordFailure(invocation, error)
                      : recordClaim(message, invocation, answer));
    }
    SendOptions options =
        !kind.isScheduled() && !kind.isResponse()
            ? BULK_OPTIONS
            : sendOptions.withUrgent(kind.isResponse());
    CompletableFuture<Result> result =
        kind.isQuery() ? client.query(payload, options) : client.update(payload, options);
    return result.handle(
        (answer, error) ->
            answer == null
                ? recordFailure(invocation, error)
                : recordAnswer(message, invocation, answer.position(), answer.value()));
  }

  /** Sends it as a console does, with whatever the library needs to give it a deadline. */
  private CompletableFuture<Call> sendCommand(
      PlannedMessage message, Invocation invocation, Command command) {
    return Objects.requireNonNull(consoles.get(message.sender()))
        .commitCommand(command)
        .handle(
            (answer, error) -> {
              if (answer == null) {
                return recordFailure(invocation, error);
              }
              long expiryMicros = answer.value().expiryMicros();
              return recordAnswer(
                  message,
                  invocation.withPayload(command.withDeadline(expiryMicros).encode()),
                  answer.position(),
                  new Command.Receipt(answer.value().commandNumber(), expiryMicros).encode());
            });
  }

  private static long getIncompleteView(View view) {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      if (!view.isMember(slot) || view.hasSuccessor(slot)) {
        return view.number();
      }
    }
    return 0;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The history records each outcome.
  private Call recordAnswer(
      PlannedMessage message, Invocation invocation, MessagePosition position, byte[] result) {
    long nowMicros = epochClock.getMicros();
    byte[] value = invocation.kind().isRecordRead() ? RecordDigest.reduceResult(result) : result;
    Call call =
        new Call(
            group,
            invocation,
            Call.Status.APPLIED,
            nowMicros,
            position.logIndex(),
            position.timestampMicros(),
            value);
    pendingEventCount.addAndGet(countEvents(call));
    if (invocation.kind().isStreamed()) {
      answeredLogIndex.accumulateAndGet(call.logIndex(), Math::max);
      unstreamedUpdateCount.incrementAndGet();
    }
    if (invocation.kind().isClaim()) {
      submitNow(
          PlannedMessage.createForCommand(
              Invocation.Kind.COMMAND_RESULT,
              message.substation(),
              message.key(),
              message.expiryMicros()));
    }
    return recordCall(call);
  }

  /** Records the group's own answer, which {@code GridClient} has turned into a status. */
  private Call recordClaim(
      PlannedMessage message, Invocation invocation, Committed<CommandClaim.Receipt> answer) {
    CommandClaim.Receipt receipt = answer.value();
    if (receipt.expiryMicros() == 0) {
      byte[] reason = receipt.status().getRejectionReason().getBytes(StandardCharsets.UTF_8);
      return recordCall(
          new Call(group, invocation, Call.Status.REJECTED, epochClock.getMicros(), 0, 0, reason));
    }
    boolean hasRequest = answer.position().session() != 0;
    return recordAnswer(
        message,
        hasRequest ? invocation : invocation.withKind(Invocation.Kind.STANDING_GRANT),
        answer.position(),
        new CommandClaim.Receipt(
                CommandClaim.Status.GRANTED, receipt.timestampMicros(), receipt.expiryMicros())
            .encode());
  }

  private Call recordFailure(Invocation invocation, @Nullable Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    byte[] text =
        String.valueOf(cause instanceof GridcastException ? cause.getMessage() : cause)
            .getBytes(StandardCharsets.UTF_8);
    return recordCall(
        new Call(group, invocation, classifyFailure(cause), epochClock.getMicros(), 0, 0, text));
  }

  private Call recordCall(Call call) {
    if (!records.isComputed() || call.getKind() != Invocation.Kind.RECORD_LOAD) {
      history.append(call);
    }
    pendingCallCount.decrementAndGet();
    return call;
  }

  private int countEvents(Call call) {
    return switch (call.getKind()) {
      case ALARM -> alarmReceiverCount;
      case COMMAND -> 1;
      case COMMAND_RESULT ->
          Arrays.equals(call.result(), CommandResult.Receipt.DELIVERED.encode()) ? 1 : 0;
      default -> 0;
    };
  }

  private static Call.Status classifyFailure(@Nullable Throwable cause) {
    if (cause instanceof RejectedException || cause instanceof RevokedException) {
      return Call.Status.REJECTED;
    }
    if (cause instanceof ExpiredException) {
      return Call.Status.EXPIRED;
    }
    return cause instanceof OverloadedException ? Call.Status.REFUSED : Call.Status.UNKNOWN;
  }

  private final class Receiver implements EventListener {
    private final ClientId client;
    private final StreamId stream;

    Receiver(ClientId client, StreamId stream) {
      this.client = client;
      this.stream = stream;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The history records each outcome.
    public void onEvent(Event event) {
      long nowMicros = epochClock.getMicros();
      EventContent content = EventContent.summarize(event);
      if (content.kind() == EventContent.Kind.COMMAND && client.role() == Role.SUBSTATION) {
        submitNow(
            PlannedMessage.createForCommand(
                Invocation.Kind.COMMAND_CLAIM,
                client.index(),
                content.number(),
                event.expiryMicros()));
      }
      recordEvent(Delivery.Status.ACCEPTED, event, nowMicros, content);
    }

    /** It claims each command, and the claim is ordered with any revocation. */
    @Override
    public boolean needsWithdrawalCheck() {
      return false;
    }

    @Override
    public void onStart(long nextSequence) {
      if (stream == StreamId.GROUP) {
        isGroupStreamStarted = true;
      }
    }

    @Override
    public void onView(Event event, View view) {
      onEvent(event);
    }

    @Override
    public void onExpired(Event event) {
      recordEvent(
          Delivery.Status.EXPIRED, event, epochClock.getMicros(), EventContent.summarize(event));
    }

    @Override
    public void onGap(long firstMissing, long nextSequence) {
      recordDelivery(
          new Delivery(
              group,
              client,
              stream,
              Delivery.Status.GAP,
              firstMissing,
              nextSequence,
              epochClock.getMicros(),
              0,
              EventContent.NONE));
    }

    private void recordEvent(
        Delivery.Status status, Event event, long nowMicros, EventContent content) {
      recordDelivery(
          new Delivery(
              group,
              client,
              stream,
              status,
              event.sequence(),
              event.sequence() + 1,
              nowMicros,
              event.timestampMicros(),
              content));
    }

    private void recordDelivery(Delivery delivery) {
      history.append(delivery);
      if (stream == StreamId.GROUP) {
        streamedLogIndex = delivery.content().logIndex();
        if (delivery.status() == Delivery.Status.GAP
            || delivery.content().kind() == EventContent.Kind.UPDATE) {
          unstreamedUpdateCount.addAndGet(delivery.sequence() - delivery.nextSequence());
        }
      } else {
        pendingEventCount.addAndGet(delivery.sequence() - delivery.nextSequence());
      }
    }
  }
}
