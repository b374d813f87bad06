package io.gridcast.client;

import io.gridcast.api.ClientId;
import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.CoreDriver;
import io.gridcast.client.internal.Operations;
import io.gridcast.client.internal.request.MessageBudget;
import io.gridcast.client.internal.request.PendingMessage;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.client.internal.stream.CursorChecks;
import io.gridcast.client.internal.stream.EventDispatcher;
import io.gridcast.client.internal.stream.OutboxBinding;
import io.gridcast.client.internal.stream.OutboxObservers;
import io.gridcast.client.internal.stream.RangeAcknowledger;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.OutboxSequences;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterPage;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Signer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One identity's connection to one group. All methods are thread-safe, and none blocks.
 *
 * <p>Messages are applied at most once, and in the order of the calls that submit them, except for
 * {@link #queryUnordered}. A future completes on 3 matching replies, or with a {@link
 * GridcastException} that says what is known of the outcome. Futures complete on the runtime's
 * callback executor, in no guaranteed order. Cancelling one does not withdraw its message. Payloads
 * are copied, and one that exceeds {@link io.gridcast.api.StateMachine#MAX_PAYLOAD_BYTES} throws
 * {@link IllegalArgumentException}.
 */
public final class GroupClient implements AutoCloseable {
  private final CoreDriver driver;
  private final GroupAccess access;
  private final Credential credential;
  private final Signer signer;
  private final OutboxBinding outbox;
  private final Map<StreamId, EventDispatcher> dispatchers = new EnumMap<>(StreamId.class);

  GroupClient(CoreDriver driver, GroupAccess access, Signer signer, OutboxObservers observers) {
    this.outbox = new OutboxBinding(observers);
    this.driver = driver;
    this.signer = signer;
    this.access = access;
    this.credential = access.credential();
  }

  public ClientId getClientId() {
    return credential.client();
  }

  public int getGroup() {
    return credential.group();
  }

  /** Returns the current view, the lease state and the number of connected members. */
  public ClientStatus getStatus() {
    return driver.getStatus();
  }

  /** Has each member report the group's progress once a second, until this client is closed. */
  public void watchProgress() {
    driver.postTask(core -> core.watchProgress(BootClock.getNanos()));
  }

  /** Returns what the members have reported since {@link #watchProgress}. It sends nothing. */
  public GroupProgress getProgress() {
    return driver.getProgress();
  }

  /**
   * Returns a future that completes when the client first has a lease and links to 4 members. There
   * is no need to wait for it: earlier messages are queued.
   */
  public CompletableFuture<Void> whenReady() {
    return driver.getReadiness().copy();
  }

  /**
   * Returns whether the agreed time {@code expiryMicros}, which was set at {@code issuedMicros},
   * may have passed. It sends nothing, and does not depend on this machine's wall clock.
   */
  public boolean mayHaveExpired(long issuedMicros, long expiryMicros) {
    return driver.mayHaveExpired(issuedMicros, expiryMicros);
  }

  /** Returns a lower bound of the agreed time, while this client is ready. It sends nothing. */
  public Optional<TimeBound> findTimeBound() {
    return driver.findTimeBound();
  }

  /** Returns the start of the group's epoch as of this client's last lease, or 0 before one. */
  public long getEpochMicros() {
    return driver.getEpochMicros();
  }

  /** Returns the executor on which this client's futures complete. */
  public Executor getCallbackExecutor() {
    return driver::runCallback;
  }

  /** Sends an update with {@link SendOptions#DEFAULT}. */
  public CompletableFuture<Result> update(byte[] payload) {
    return update(payload, SendOptions.DEFAULT);
  }

  /** Has the state machine apply {@code payload}. */
  public CompletableFuture<Result> update(byte[] payload, SendOptions options) {
    return submit(new Operation(Operation.Kind.UPDATE, payload.clone()), options);
  }

  /** Sends a query with {@link SendOptions#DEFAULT}. */
  public CompletableFuture<Result> query(byte[] payload) {
    return query(payload, SendOptions.DEFAULT);
  }

  /** Has the state machine answer {@code payload}. A query is ordered like an update. */
  public CompletableFuture<Result> query(byte[] payload, SendOptions options) {
    return submit(new Operation(Operation.Kind.QUERY, payload.clone()), options);
  }

  /**
   * Like {@link #query}, but it overtakes this client's unsent messages, and the limits on pending
   * messages do not refuse it. It is for a {@link WithdrawalCheck}, which awaits each result.
   */
  public CompletableFuture<Result> queryUnordered(byte[] payload, SendOptions options) {
    Operation operation = new Operation(Operation.Kind.QUERY, payload.clone());
    MessageBudget.checkPayloadSize(operation);
    FutureCompleter completer = new FutureCompleter(operation);
    PendingMessage message =
        new PendingMessage(operation, options, BootClock.getNanos(), completer);
    message.isUnordered = true;
    return driver.postTask(core -> core.addInternalMessage(message))
        ? completer.future
        : CompletableFuture.failedFuture(new ClientClosedException());
  }

  /** Sends a multicast with {@link SendOptions#DEFAULT}. */
  public CompletableFuture<Result> multicast(byte[] payload) {
    return multicast(payload, SendOptions.DEFAULT);
  }

  /** Adds {@code payload} to the group stream, without a call of the state machine. */
  public CompletableFuture<Result> multicast(byte[] payload, SendOptions options) {
    return submit(new Operation(Operation.Kind.MULTICAST, payload.clone()), options);
  }

  /** Revokes with {@link SendOptions#DEFAULT}. */
  public CompletableFuture<Result> revoke(ClientId client, long minGeneration) {
    return revoke(client, minGeneration, SendOptions.DEFAULT);
  }

  /**
   * Has this group refuse the credentials of {@code client} whose generation is below {@code
   * minGeneration}. Only an administrator may do so.
   */
  public CompletableFuture<Result> revoke(
      ClientId client, long minGeneration, SendOptions options) {
    return updateRoster(List.of(new RosterEntry(client, minGeneration, false)), options);
  }

  /**
   * Adds one or more entries to this group's roster, in their order. The hosts keep them through a
   * new format. Only an administrator may do so.
   */
  public CompletableFuture<Result> updateRoster(List<RosterEntry> entries, SendOptions options) {
    return RosterUpdate.signEntries(entries, credential, signer).stream()
        .map(
            update -> submit(new Operation(Operation.Kind.UPDATE_ROSTER, update.encode()), options))
        .reduce((earlier, later) -> earlier.thenCompose(result -> later))
        .orElseThrow(() -> new IllegalArgumentException("entries is empty"));
  }

  /** Returns this group's roster entry for {@code client}. Only an administrator may read it. */
  public CompletableFuture<Optional<RosterEntry>> readRosterEntry(
      ClientId client, SendOptions options) {
    return submit(Operations.createRosterRead(client), options)
        .thenApply(result -> Operations.decodeRosterEntry(result.value()));
  }

  /** Returns all entries of this group's roster. Only an administrator may read them. */
  public CompletableFuture<List<RosterEntry>> listRosterEntries(SendOptions options) {
    return appendRosterPages(new ArrayList<>(), options);
  }

  private CompletableFuture<List<RosterEntry>> appendRosterPages(
      List<RosterEntry> entries, SendOptions options) {
    ClientId last = entries.isEmpty() ? null : entries.get(entries.size() - 1).client();
    return submit(Operations.createRosterList(last), options)
        .thenCompose(
            result -> {
              List<RosterEntry> page =
                  Decoder.decode(result.value(), RosterPage::readFrom).entries();
              entries.addAll(page);
              return page.size() < RosterPage.MAX_ENTRIES
                  ? CompletableFuture.completedFuture(entries)
                  : appendRosterPages(entries, options);
            });
  }

  /**
   * Removes this client's outbox events through {@code sequence}, also those before its listener's
   * start. It fails with {@link HistoryChangedException} if it would remove events and the number
   * may count in another history: if this client's outbox listener has not reached it, or was also
   * given it before a change of history.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future gets the outcome.
  public CompletableFuture<Result> acknowledge(long sequence) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    // A later call depends on this one, and must not wait for the caller's callbacks.
    outbox
        .resolveSequence(sequence, this::submitRange)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                future.complete(result);
              } else {
                future.completeExceptionally(
                    failure instanceof CompletionException ? failure.getCause() : failure);
              }
            },
            getCallbackExecutor());
    return future;
  }

  /**
   * Removes exactly {@code events} from this client's outbox, and never others with their numbers.
   *
   * @throws IllegalArgumentException unless there are 1 to 256
   */
  public CompletableFuture<Result> acknowledge(List<Event> events) {
    List<Event> copy = List.copyOf(events);
    return observeResult(
        submit(
            Operations.createAcknowledge(outbox.createAcknowledgement(copy)), SendOptions.DEFAULT),
        result -> outbox.confirmEvents(copy, result));
  }

  /**
   * Removes the events that {@code cursor} counts as handled. Call it for the cursor of the outbox
   * listener's {@code onStart}, since the process that saved it may have ended before it could. It
   * fails with {@link InvalidCursorException} unless the cursor is of this client's outbox.
   */
  public CompletableFuture<Result> acknowledge(StreamCursor cursor) {
    String mismatch =
        CursorChecks.findStreamMismatch(
            cursor, StreamCursor.create(access, cursor.historyId(), StreamId.OUTBOX, 1));
    if (mismatch != null) {
      return CompletableFuture.failedFuture(new InvalidCursorException(mismatch));
    }
    return observeResult(
        submitRange(
            RangeAcknowledger.Range.createHandled(cursor),
            bindToOutbox(SendOptions.DEFAULT).withHistoryId(cursor.historyId())),
        result -> outbox.confirmCursor(cursor, result));
  }

  /**
   * Returns {@code options} for a message of this client that refers to an outbox event. Unless
   * they name a history, they get that of the events which this client's last outbox listener
   * receives, if there was one.
   */
  public SendOptions bindToOutbox(SendOptions options) {
    OutboxBinding.Position position = outbox.findPosition();
    return position == null
            || options.historyId() != null
            || options.historyNumber() != 0
            || options.basis() != null
        ? options
        : position.bindOptions(options);
  }

  /** Returns the sequence number that the next event of {@code stream} gets, by an ordered read. */
  public CompletableFuture<Long> readNextSequence(StreamId stream, SendOptions options) {
    return submit(Operations.createLocate(stream), options)
        .thenApply(result -> ByteBuffer.wrap(result.value()).getLong(Long.BYTES));
  }

  /**
   * Sends a query between two reads of the end of {@code stream}, and repeats that until no event
   * has come between them. They usually share a request, so the first attempt succeeds.
   */
  public CompletableFuture<LocatedResult> queryAndLocate(
      byte[] payload, StreamId stream, SendOptions options) {
    byte[] copy = payload.clone();
    return driver.postTogether(
        () -> {
          CompletableFuture<Long> before = readNextSequence(stream, options);
          CompletableFuture<Result> result = query(copy, options);
          CompletableFuture<Long> after = readNextSequence(stream, options);
          return CompletableFuture.allOf(before, result, after)
              .thenCompose(
                  unused ->
                      before.join().equals(after.join())
                          ? CompletableFuture.completedFuture(
                              new LocatedResult(result.join(), after.join()))
                          : queryAndLocate(copy, stream, options));
        });
  }

  /** Returns the numbers of this client's outbox events through {@code lastSequence}. */
  public CompletableFuture<List<Long>> readOutboxSequences(long lastSequence, SendOptions options) {
    byte[] range = Acknowledgement.createCumulative(lastSequence).encode();
    return submit(new Operation(Operation.Kind.READ_SEQUENCES, range), options)
        .thenApply(result -> Decoder.decode(result.value(), OutboxSequences::readFrom).sequences());
  }

  /**
   * Returns the one observer of {@code type}, which the first call creates. All clients of this
   * runtime, identity and group share it.
   */
  public <T extends OutboxObserver> T getOutboxObserver(Class<T> type, Supplier<T> factory) {
    return outbox.getObserver(type, factory);
  }

  /**
   * Follows a stream. The listener is called on the callback executor, one call at a time. A slow
   * listener holds back only its own subscription; one that throws ends it. Outbox events stay
   * until {@link #acknowledge} removes them.
   *
   * @throws IllegalStateException if this client already follows {@code stream}
   */
  public Subscription subscribe(StreamId stream, StreamStart start, EventListener listener) {
    return startSubscription(stream, start, listener, false);
  }

  /**
   * Follows this client's outbox like {@link #subscribe}, and acknowledges each event after the
   * listener has returned from it. Events before {@code start} stay, unless a saved cursor counts
   * them as handled. If the process ends before that commits, the next one gets the event again,
   * unless it starts from a saved cursor. From {@link StreamStart#OLDEST} it misses no pending
   * event, so it logs a gap or a change of history that the listener does not handle, and
   * continues.
   */
  public Subscription consumeOutbox(StreamStart start, EventListener listener) {
    return startSubscription(StreamId.OUTBOX, start, listener, true);
  }

  /**
   * Closes the links and ends the subscriptions. Messages in flight fail with {@link
   * OutcomeUnknownException}, and unsent ones with {@link ClientClosedException}.
   */
  @Override
  public void close() {
    driver.close();
  }

  /** Runs {@code task} on the I/O thread. Returns false if this client is closed. */
  public boolean postTask(Consumer<ClientCore> task) {
    return driver.postTask(task);
  }

  private Subscription startSubscription(
      StreamId stream, StreamStart start, EventListener listener, boolean isAcknowledging) {
    Objects.requireNonNull(start, "start");
    EventDispatcher dispatcher =
        new EventDispatcher(
            driver,
            stream,
            listener,
            start,
            isAcknowledging,
            stream == StreamId.OUTBOX ? outbox : null,
            stream == StreamId.OUTBOX && listener.needsWithdrawalCheck()
                ? () -> outbox.createWithdrawalChecks(this)
                : List::of);
    boolean isPosted;
    synchronized (dispatchers) {
      EventDispatcher previous = dispatchers.get(stream);
      if (previous != null && !previous.hasEnded()) {
        throw new IllegalStateException("stream=" + stream + " already has a subscription");
      }
      dispatchers.put(stream, dispatcher);
      isPosted =
          driver.postTask(
              core -> core.subscribe(stream, start, dispatcher, dispatcher::endSubscription));
    }
    if (!isPosted) {
      dispatcher.endSubscription(new ClientClosedException());
    }
    return dispatcher;
  }

  /** Unlike a dependent stage, the returned future has the unwrapped failure of {@code call}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future gets the outcome.
  private static CompletableFuture<Result> observeResult(
      CompletableFuture<Result> call, Consumer<Result> observer) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    call.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            observer.accept(result);
            future.complete(result);
          } else {
            future.completeExceptionally(failure);
          }
        });
    return future;
  }

  private CompletableFuture<Result> submitRange(
      RangeAcknowledger.Range range, SendOptions options) {
    if (range.isExact()) {
      return submit(Operations.createAcknowledge(range.events()), options);
    }
    return submit(
        range.createRead(),
        options,
        message -> driver.postTask(core -> core.addAcknowledgement(range, message)));
  }

  private CompletableFuture<Result> submit(Operation operation, SendOptions options) {
    return submit(operation, options, driver::postMessage);
  }

  private CompletableFuture<Result> submit(
      Operation operation, SendOptions options, Predicate<PendingMessage> poster) {
    FutureCompleter completer = new FutureCompleter(operation);
    PendingMessage message =
        new PendingMessage(operation, options, BootClock.getNanos(), completer);
    OverloadedException refusal = driver.getBudget().tryReserve(operation);
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    if (!poster.test(message)) {
      driver.getBudget().release(operation);
      return CompletableFuture.failedFuture(new ClientClosedException());
    }
    return completer.future;
  }

  private final class FutureCompleter implements ResultListener {
    final CompletableFuture<Result> future = new CompletableFuture<>();
    private final Operation operation;

    FutureCompleter(Operation operation) {
      this.operation = operation;
    }

    @Override
    public void onResult(Result result) {
      runCompletion(() -> future.complete(result));
    }

    @Override
    public void onFailure(GridcastException failure) {
      runCompletion(() -> future.completeExceptionally(failure));
    }

    /** A result that waits for the executor stays in the budget, which thus bounds that queue. */
    private void runCompletion(Runnable completion) {
      driver.getBudget().reserve(operation);
      driver.runCallback(
          () -> {
            driver.getBudget().release(operation);
            completion.run();
          });
    }
  }
}
