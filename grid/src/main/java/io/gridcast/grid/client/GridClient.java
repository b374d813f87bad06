package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.base.Encodable;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamStart;
import io.gridcast.client.Subscription;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandReference;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.grid.message.TagSet;
import io.gridcast.protocol.StreamId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * The typed interface of the grid application, for one client in one group. It is thread-safe and
 * never blocks. Futures fail with the exceptions of {@link GroupClient}.
 */
public final class GridClient {
  /** An agreed time that is no later than a call, and the options that bind to its epoch. */
  private record CallTime(long micros, SendOptions options) {}

  private final GroupClient group;
  private final SendOptions options;
  private final DeliveredCommands deliveredCommands;
  private final SubmissionQueue commandSubmissions;

  public GridClient(GroupClient group) {
    this(group, SendOptions.DEFAULT);
  }

  /** Uses {@code options} for every message. The caller still owns {@code group}. */
  public GridClient(GroupClient group, SendOptions options) {
    this.group = group;
    this.options = options;
    commandSubmissions = new SubmissionQueue(group.getCallbackExecutor());
    deliveredCommands = group.getOutboxObserver(DeliveredCommands.class, DeliveredCommands::new);
  }

  public GroupClient getGroupClient() {
    return group;
  }

  public SendOptions getSendOptions() {
    return options;
  }

  /**
   * Submits any update in one round trip. A command must commit within its lifetime and is then
   * valid for that long again, unless it has a deadline; {@link #sendCommand} sets one. A claim
   * whose grant arrives after the command's expiry is reported as {@code EXPIRED}. A claim or a
   * result that has only a command's number is rejected unless an outbox listener of this runtime
   * was given that command. It fails with {@link HistoryChangedException} if it was given two.
   */
  public <R> CompletableFuture<Committed<R>> submitUpdate(GridUpdate<R> update) {
    SendOptions updateOptions = options;
    GridUpdate<?> content = update instanceof KeyedCommand keyed ? keyed.command() : update;
    content = update instanceof RelayedCommand relayed ? relayed.command() : content;
    if (content instanceof Command command) {
      Duration lifetime = Duration.ofMillis(command.lifetimeMillis());
      updateOptions =
          options.withUrgent(true).withExpiry(Collections.min(List.of(lifetime, options.expiry())));
    } else if (update instanceof CommandReference reference) {
      return sendReference(update, reference);
    } else if (update instanceof TagSet
        || update instanceof CommandCancellation
        || (update instanceof StandingClaim claim && claim.action() == StandingClaim.Action.END)) {
      updateOptions = options.withUrgent(true); // It races with a claim.
    }
    CompletableFuture<Committed<R>> answer = sendUpdate(update, update.encode(), updateOptions);
    StandingClaimHandle standing = deliveredCommands.findStandingClaim();
    return standing == null || update instanceof StandingClaim
        ? answer
        : standing.trackUpdate(answer);
  }

  /**
   * Claims this substation's commands in advance, so that the first {@link CommandClaim} of a
   * command that an outbox listener of this runtime has just received needs no round trip. A tag
   * cannot stop such a command. If this process fails, the next one within 60 s ends {@code
   * UNKNOWN}.
   *
   * @throws IllegalStateException if this runtime already has a standing claim for the substation
   */
  public StandingClaimHandle startStandingClaim() {
    StandingClaimHandle handle = new StandingClaimHandle(this);
    synchronized (deliveredCommands) {
      StandingClaimHandle previous = deliveredCommands.findStandingClaim();
      if (previous != null && !previous.isStopped()) {
        throw new IllegalStateException(group.getClientId() + " already has a standing claim");
      }
      deliveredCommands.setStandingClaim(handle);
    }
    handle.sendStart();
    return handle;
  }

  /**
   * Returns {@code receipt}, with the status {@code EXPIRED} if its grant may have ended by now.
   * Call it directly before carrying out a command if time has passed since the claim's answer.
   */
  public CommandClaim.Receipt revalidateClaim(CommandClaim.Receipt receipt) {
    return receipt.status() == CommandClaim.Status.GRANTED
            && group.mayHaveExpired(receipt.timestampMicros(), receipt.expiryMicros())
        ? new CommandClaim.Receipt(
            CommandClaim.Status.EXPIRED, receipt.timestampMicros(), receipt.expiryMicros())
        : receipt;
  }

  public <R> CompletableFuture<Committed<R>> submitQuery(GridQuery<R> query) {
    return group
        .query(query.encode(), options)
        .thenApply(
            result ->
                new Committed<>(decodeAnswer(query::decodeResult, result), result.position()));
  }

  /** Publishes a value of one of this substation's points. */
  public CompletableFuture<PointUpdate.Receipt> publishPoint(PointId point, double value) {
    return submitUpdate(new PointUpdate(point, value)).thenApply(Committed::value);
  }

  public CompletableFuture<Optional<PointState>> readPoint(int substation, PointId point) {
    return submitQuery(new GridQuery.ReadPoint(substation, point)).thenApply(Committed::value);
  }

  /**
   * Lists all points of a substation. Each page is read at its own position in the order of one
   * history.
   */
  public CompletableFuture<List<PointState>> listPoints(int substation) {
    return readPages(
        new GridQuery.ListPoints(substation, null),
        GridQuery.ListPoints.PAGE_SIZE,
        last -> new GridQuery.ListPoints(substation, last.point()),
        new ArrayList<>());
  }

  /**
   * Reads all pages of a list of tags or alarms in this group. Each is read at its own position in
   * the order of one history. {@link FleetClient} covers several groups.
   */
  public <T extends Encodable> CompletableFuture<List<T>> readList(GridQuery.RangeQuery<T> query) {
    return new ListReader<T>(group, options, null).readList(query);
  }

  /**
   * Lists the retained history of a substation, oldest first. Actions outlast alarms, so the
   * sequence numbers of the older entries have gaps.
   */
  public CompletableFuture<List<HistoryEntry>> readHistory(int substation) {
    return readPages(
            new GridQuery.ReadHistory(substation, 0),
            GridQuery.ReadHistory.PAGE_SIZE,
            last -> new GridQuery.ReadHistory(substation, last.sequence() + 1),
            new ArrayList<>())
        .thenApply(GridClient::removeEvictedAlarms);
  }

  /**
   * Sends a command that expires no later than its lifetime after this call, however long its
   * commit takes. A client that is not ready reads the agreed time first. Messages that are
   * submitted before the future completes may then overtake it, except this object's later calls of
   * this method.
   */
  public CompletableFuture<Command.Receipt> sendCommand(Command command) {
    return commitCommand(command).thenApply(Committed::value);
  }

  /** Like {@link #sendCommand}, and also returns the command's position in the order. */
  public CompletableFuture<Committed<Command.Receipt>> commitCommand(Command command) {
    return sendWithDeadline(command, timed -> timed);
  }

  /** Like {@link #sendCommand}, but any process of this console can safely repeat the call. */
  public CompletableFuture<KeyedCommand.Receipt> sendKeyedCommand(KeyedCommand keyed) {
    return sendWithDeadline(keyed.command(), timed -> new KeyedCommand(keyed.key(), timed))
        .thenApply(Committed::value);
  }

  /** Like {@link #sendCommand}, for the command of an IEC 104 master. */
  public CompletableFuture<KeyedCommand.Receipt> sendRelayedCommand(RelayedCommand relayed) {
    return sendWithDeadline(relayed.command(), relayed::withCommand).thenApply(Committed::value);
  }

  private <R> CompletableFuture<Committed<R>> sendWithDeadline(
      Command command, Function<Command, GridUpdate<R>> wrapper) {
    Command copy = command.withAttachment(command.attachment().clone());
    CompletableFuture<CallTime> callTime =
        group
            .findTimeBound()
            .map(bound -> new CallTime(bound.earliestMicros(), bound.bindOptions(options)))
            .map(CompletableFuture::completedFuture)
            .orElseGet(() -> readCallTime(copy.substation()));
    // Futures complete in any order, and `on` must not overtake an earlier `off`.
    return commandSubmissions.enqueueSubmission(
        callTime,
        time ->
            new GridClient(group, time.options())
                .submitUpdate(wrapper.apply(copy.withDeadline(copy.computeExpiry(time.micros())))));
  }

  /**
   * Reads the command of {@code receipt}. It is absent if it is no longer retained, or was
   * withdrawn. It fails with {@link IllegalArgumentException} if {@code receipt} has no checksum.
   */
  public CompletableFuture<Optional<CommandState>> readCommand(
      int substation, Command.Receipt receipt) {
    if (receipt.checksum() == 0) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "receipt has checksum=0: a replay can give its number and expiry to another command"));
    }
    return readCommand(substation, receipt.commandNumber())
        .thenApply(state -> state.filter(receipt::matchesCommand));
  }

  /** Reads the command that has {@code commandNumber} in the current history. */
  public CompletableFuture<Optional<CommandState>> readCommand(int substation, long commandNumber) {
    return submitQuery(new GridQuery.ReadCommand(substation, commandNumber))
        .thenApply(Committed::value);
  }

  /** Returns the group's lasting refusal of a query about {@code substation}, if it has one. */
  public CompletableFuture<Optional<RejectedException>> probeSubstation(int substation) {
    // The answer is not decoded, since it may be another application's.
    return getGroupClient()
        .query(new GridQuery.ReadCommand(substation, 0).encode(), options)
        .thenApply(answer -> Optional.<RejectedException>empty())
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RejectedException rejection
                        && !rejection.isTemporary()
                    ? CompletableFuture.completedFuture(Optional.of(rejection))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether the group says that it has never had {@code substation}. */
  CompletableFuture<Boolean> probeAbsence(int substation) {
    return probeSubstation(substation)
        .thenApply(found -> found.filter(GridClient::isUnknownSubstation).isPresent());
  }

  /** Returns whether {@code rejection} says that the group has never had the substation. */
  public static boolean isUnknownSubstation(RejectedException rejection) {
    return rejection.getReason().contains("is not provisioned");
  }

  /** Follows the alarms of the group. Only a console's stream has any. */
  public Subscription subscribeToAlarms(StreamStart start, GridEventListener listener) {
    return group.subscribe(StreamId.ROLE, start, listener);
  }

  /**
   * Follows a substation's commands or a console's results, and acknowledges each after its call of
   * {@code listener} returns.
   */
  public Subscription consumeOutbox(GridEventListener listener) {
    return group.consumeOutbox(StreamStart.OLDEST, listener);
  }

  private CompletableFuture<CallTime> readCallTime(int substation) {
    long callNanos = BootClock.getNanos();
    return new GridClient(group, options.withUrgent(true))
        .submitQuery(new GridQuery.ReadCommand(substation, 0))
        .thenApply(
            read -> {
              long elapsedMicros = (BootClock.getNanos() - callNanos) / 1000;
              return new CallTime(
                  read.position().timestampMicros() - elapsedMicros,
                  options.withBasis(read.position()));
            });
  }

  private <R> CompletableFuture<Committed<R>> sendUpdate(
      GridUpdate<R> update, byte[] payload, SendOptions updateOptions) {
    return group
        .update(payload, updateOptions)
        .handle(
            (result, failure) ->
                failure == null ? decodeReceipt(update, result) : decodeFailure(update, failure));
  }

  /** Sends a claim or a result so that it cannot apply to another command with its number. */
  private <R> CompletableFuture<Committed<R>> sendReference(
      GridUpdate<R> update, CommandReference reference) {
    long number = reference.commandNumber();
    DeliveredCommands.Identity identity;
    try {
      identity =
          reference.expiryMicros() != 0
              ? new DeliveredCommands.Identity(reference.expiryMicros(), reference.checksum())
              : deliveredCommands.resolveIdentity(number);
    } catch (HistoryChangedException e) {
      return CompletableFuture.failedFuture(e);
    }
    byte[] payload =
        reference.expiryMicros() == identity.expiryMicros()
            ? update.encode()
            : reference.withAddedIdentity(identity.expiryMicros(), identity.checksum()).encode();
    return sendUnlessGranted(update, identity, payload)
        .thenApply(
            committed -> {
              if (!(committed.value() instanceof CommandClaim.Receipt claim)
                  || claim.status() == CommandClaim.Status.COMPLETED) {
                deliveredCommands.markFinished(number, identity);
              }
              return committed;
            });
  }

  @SuppressWarnings("unchecked") // R is the receipt of a claim where the cast is made.
  private <R> CompletableFuture<Committed<R>> sendUnlessGranted(
      GridUpdate<R> update, DeliveredCommands.Identity identity, byte[] payload) {
    SendOptions boundOptions = group.bindToOutbox(options.withUrgent(true));
    StandingClaimHandle standing = deliveredCommands.findStandingClaim();
    if (standing == null || !(update instanceof CommandClaim claim)) {
      return sendUpdate(update, payload, boundOptions);
    }
    Committed<?> grant = standing.useGrant(claim.commandNumber(), identity);
    CompletableFuture<?> answer =
        grant != null
            ? CompletableFuture.completedFuture(grant)
            : standing.sendClaim(group, () -> sendUpdate(claim, payload, boundOptions));
    return (CompletableFuture<Committed<R>>) answer;
  }

  /** Reads the remaining pages in the history of the first. */
  private <T> CompletableFuture<List<T>> readPages(
      GridQuery<List<T>> query,
      int pageSize,
      Function<T, GridQuery<List<T>>> nextQuery,
      List<T> rows) {
    return submitQuery(query)
        .thenCompose(
            page -> {
              rows.addAll(page.value());
              return page.value().size() < pageSize
                  ? CompletableFuture.completedFuture(rows)
                  : new GridClient(
                          group, options.withHistoryNumber(page.position().historyNumber()))
                      .readPages(
                          nextQuery.apply(rows.get(rows.size() - 1)), pageSize, nextQuery, rows);
            });
  }

  /** Omits the alarms before the last gap. The group dropped them while later pages were read. */
  private static List<HistoryEntry> removeEvictedAlarms(List<HistoryEntry> entries) {
    int firstIndex = Math.max(0, entries.size() - 1);
    while (firstIndex > 0 && entries.get(firstIndex).isSuccessorOf(entries.get(firstIndex - 1))) {
      firstIndex--;
    }
    List<HistoryEntry> retained = new ArrayList<>(entries);
    retained.subList(0, firstIndex).removeIf(entry -> entry.event() instanceof GridEvent.Alarm);
    return retained;
  }

  @SuppressWarnings("unchecked") // R is the type of the receipt where a cast is made.
  private <R> Committed<R> decodeReceipt(GridUpdate<R> update, Result result) {
    R receipt = decodeAnswer(update::decodeResult, result);
    if (receipt instanceof CommandClaim.Receipt claim) {
      receipt = (R) revalidateClaim(claim);
    } else if (receipt instanceof Command.Receipt issued && update instanceof Command command) {
      receipt = (R) issued.withChecksumOf(group.getClientId().index(), command);
    } else if (receipt instanceof KeyedCommand.Receipt first
        && update instanceof KeyedCommand keyed) {
      int console = group.getClientId().index();
      receipt =
          (R)
              new KeyedCommand.Receipt(
                  first.command().withChecksumOf(console, keyed.command()), false);
    }
    return new Committed<>(receipt, result.position());
  }

  /** A correct member has sent the answer, so only another application can have malformed it. */
  private static <R> R decodeAnswer(Function<byte[], R> decoder, Result result) {
    try {
      return decoder.apply(result.value());
    } catch (MalformedDataException e) {
      throw new MalformedDataException(
          "the group does not run the grid application of this release, since its answer has another format ("
              + e.getMessage()
              + "); another application needs its own client, or `gridcast call`");
    }
  }

  private static <R> Committed<R> decodeFailure(GridUpdate<R> update, Throwable failure) {
    if (failure instanceof RejectedException rejection) {
      R receipt =
          update.decodeRejection(rejection.getReason(), rejection.getPosition().timestampMicros());
      if (receipt != null) {
        return new Committed<>(receipt, rejection.getPosition());
      }
    }
    throw new CompletionException(failure);
  }
}
