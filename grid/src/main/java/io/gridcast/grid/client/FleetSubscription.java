package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientClosedException;
import io.gridcast.client.GroupClient;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.Subscription;
import io.gridcast.grid.message.StreamFilters;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Merges the groups' events for one listener, and reports the groups that do not answer. */
final class FleetSubscription implements Subscription {
  /** With about 150 KiB for a decoded page, this bounds the read-ahead at 10 MiB. */
  private static final int MAX_READ_AHEAD_PAGES = 64;

  private static final int MAX_QUEUED_ITEMS = 1024;

  private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofSeconds(5);

  private record Item(@Nullable FleetEvent event, @Nullable GroupPosition position) {}

  private record Member(GridClient grid, Reachability reachability) {
    GroupClient client() {
      return grid.getGroupClient();
    }
  }

  private final FleetClient fleet;
  private final FleetSelection selection;
  private final GroupSelector selector;
  private final ForeignSubstationCheck foreignSubstations;
  private final FleetListener listener;
  private final StreamFilter filter;
  private final long subscribedAtNanos = BootClock.getNanos();
  private final Semaphore readAheadPermits = new Semaphore(MAX_READ_AHEAD_PAGES);

  /** By group. One that has failed or was removed stays, since its events may still be queued. */
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();

  /** By group, for its current history. It is empty unless the stream is the outbox. */
  private final Map<Integer, RevocationCheck> revocationChecks = new ConcurrentHashMap<>();

  private final Set<Integer> failedGroups = ConcurrentHashMap.newKeySet();

  /** The members that were closed because they hold no selected substation. */
  private final Set<GroupClient> removedClients = ConcurrentHashMap.newKeySet();

  // Only the dispatch thread uses these, once it has started.
  private final Set<Integer> followedGroups = new HashSet<>();
  private final Set<Integer> unreachableGroups = new HashSet<>();

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile boolean isClosed;
  private volatile @Nullable Throwable lastFailure;

  /** Its waiting producers take turns, so a group with a backlog cannot starve the others. */
  private final BlockingQueue<Item> queue = new ArrayBlockingQueue<>(MAX_QUEUED_ITEMS);

  /** Only the dispatch thread changes it. */
  private FleetCursor cursor;

  /** Whether the first position must give the cursor its {@link SubscriptionStart}. */
  private boolean needsStart;

  /** When the subscription of the resumed cursor began, or null if that does not say. */
  private volatile @Nullable CompletableFuture<Long> resumedStartNanos;

  FleetSubscription(
      FleetClient fleet, FleetSelection selection, GroupSelector selector, FleetListener listener) {
    this.fleet = fleet;
    this.selection = selection;
    this.selector = selector;
    this.listener = listener;
    foreignSubstations = new ForeignSubstationCheck(selector);
    filter = StreamFilters.createFilter(selection.filter());
    cursor = FleetCursor.START;
  }

  void startFollowing(FleetCursor start) {
    cursor =
        start.withSnapshotId(
            selection.hasSnapshot() ? (filter.computeId() | 1) : FleetCursor.NO_SNAPSHOT);
    needsStart = start.isStart() && selection.hasSnapshot() && !selection.startsAtOldest();
    // The subscription that gave the cursor may have ended before this group had started.
    GroupFollower.Start first =
        start.isStart() ? GroupFollower.Start.NOW : GroupFollower.Start.NOW_WITH_GAP;
    boolean isDeferred = selector.needsAssignments(); // The caller must not block.
    try {
      SubscriptionStart resumed = start.findStart();
      if (resumed != null
          && selection.hasSnapshot()
          && fleet.listGroups().contains(resumed.group())) {
        GroupClient client = fleet.connectGroup(resumed.group()).getGroupClient();
        resumedStartNanos = resumed.locateNanos(client, selection.stream(), filter);
      }
      List<GroupFollower> followers =
          isDeferred
              ? List.of()
              : selector.selectInitialGroups().stream()
                  .map(group -> addGroup(group, first))
                  .toList();
      Thread thread =
          new Thread(() -> runDispatch(isDeferred ? first : null), "gridcast-fleet-listener");
      thread.setDaemon(true);
      thread.start();
      followers.forEach(GroupFollower::startFollowing);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Asks the cells where the substations are, and follows those groups. */
  private void startAssignedGroups(GroupFollower.Start first) {
    selector.assignments().fetchAssignments(ASSIGNMENT_TIMEOUT);
    synchronized (fleet) { // Its close() would make addGroup throw.
      if (isClosed) {
        return;
      }
      selector.selectAllowedGroups().forEach(group -> addGroup(group, first).startFollowing());
    }
    followAssignments(); // It reports the groups that are not allowed.
  }

  /** {@code first} applies unless the selection starts at the oldest event. */
  private GroupFollower addGroup(int group, GroupFollower.Start first) {
    GridClient grid = fleet.connectGroup(group);
    GroupClient client = grid.getGroupClient();
    long deadlineNanos = BootClock.getNanos() + grid.getSendOptions().timeout().toNanos();
    client.watchProgress();
    members.put(group, new Member(grid, new Reachability(client, deadlineNanos)));
    resetRevocationCheck(group);
    followedGroups.add(group);
    boolean hasKnownStart =
        first == GroupFollower.Start.NOW_WITH_GAP
            && resumedStartNanos != null
            && !cursor.isUnreachable(group);
    GroupFollower.Start unlessOldest = hasKnownStart ? GroupFollower.Start.RESUMED : first;
    return new GroupFollower(
        this,
        client,
        selection,
        new SnapshotReader(grid, selection.filter(), readAheadPermits),
        selection.startsAtOldest() ? GroupFollower.Start.OLDEST : unlessOldest,
        cursor.findPosition(group));
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public void close() {
    isClosed = true;
    members.values().forEach(member -> member.client().close());
    queue.offer(new Item(null, null)); // Wakes the dispatch thread.
  }

  boolean isClosed() {
    return isClosed;
  }

  long getSubscribedAtNanos() {
    return subscribedAtNanos;
  }

  CompletableFuture<Long> getResumedStartNanos() {
    return Objects.requireNonNull(resumedStartNanos);
  }

  StreamFilter getFilter() {
    return filter;
  }

  /** Blocks while the listener is behind, which pauses the group's stream. */
  void emitEvent(@Nullable FleetEvent event, @Nullable GroupPosition position) {
    Item item = new Item(event, position);
    try {
      boolean isQueued = false;
      while (!isQueued && !isClosed) {
        isQueued = queue.offer(item, Reachability.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      close(); // The next item would hide that this one is missing.
    }
  }

  /**
   * Returns false if {@code group} says that it has never had a selected substation. It blocks for
   * that answer, unless a cell has named the group.
   */
  boolean mayHaveSelectedEvents(int group) {
    if (!selector.isUnconfirmed(group)) {
      return true;
    }
    GridClient grid = Objects.requireNonNull(members.get(group)).grid();
    List<CompletableFuture<Boolean>> absences =
        selector.substations().stream()
            .map(
                substation ->
                    grid.probeAbsence(substation)
                        .exceptionally(failure -> removedClients.contains(grid.getGroupClient())))
            .toList();
    return !absences.stream().allMatch(CompletableFuture::join);
  }

  void failGroup(GroupClient client, Throwable cause) {
    if (removedClients.contains(client)) {
      return;
    }
    failedGroups.add(client.getGroup());
    client.close();
    lastFailure = cause;
    emitEvent(new FleetEvent.Failure(client.getGroup(), String.valueOf(cause.getMessage())), null);
  }

  /** With {@code deferredStart}, no group has been added yet. */
  private void runDispatch(GroupFollower.@Nullable Start deferredStart) {
    Throwable failure;
    try {
      listener.onSubscribe(event -> revalidateEvent(event, () -> {}));
      if (deferredStart != null) {
        startAssignedGroups(deferredStart);
      }
      dispatchItems();
      failure = isClosed ? null : lastFailure;
    } catch (Throwable e) { // The listener's failure ends this subscription and nothing else.
      failure = isClosed && e instanceof ClientClosedException ? null : e;
    }
    close();
    if (failure == null) {
      termination.complete(null);
    } else {
      if (termination.getNumberOfDependents() == 0 && !(failure instanceof ClientClosedException)) {
        // Nobody has asked for the termination, so the program would wait for events unawares.
        System.getLogger("io.gridcast.client")
            .log(System.Logger.Level.ERROR, "the fleet subscription ended", failure);
      }
      termination.completeExceptionally(failure);
    }
  }

  /** Returns once it is closed, or all groups have failed. */
  private void dispatchItems() throws InterruptedException {
    List<Item> items = new ArrayList<>();
    long pollAtNanos = BootClock.getNanos();
    for (; !isClosed && (lastFailure == null || !followedGroups.isEmpty()); items.clear()) {
      Item first = queue.poll(Reachability.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      if (first != null) {
        items.add(first);
        queue.drainTo(items);
      }
      for (int index = 0; index < items.size() && !isClosed; index++) {
        dispatchItem(items.get(index));
        if (items.get(index).event() instanceof FleetEvent.Failure failure) {
          followedGroups.remove(failure.group());
        }
      }
      if (!isClosed && BootClock.getNanos() >= pollAtNanos) {
        followAssignments();
        removeNeedlessGroups();
        reportReachability();
        pollAtNanos =
            BootClock.getNanos() + TimeUnit.MILLISECONDS.toNanos(Reachability.POLL_INTERVAL_MILLIS);
      }
    }
  }

  private void dispatchItem(Item item) {
    // An outage that is reported meanwhile must get the cursor before this event.
    FleetEvent event =
        item.event() == null ? null : revalidateEvent(item.event(), this::reportReachability);
    if (event instanceof FleetEvent.HistoryChange change) {
      resetRevocationCheck(change.group()); // Its answer names the old history's commands.
    }
    if (item.position() != null) {
      cursor = cursor.withPosition(item.position());
      updateStart(item.position().stream());
    }
    if (event == null) {
      listener.onProgress(cursor);
    } else {
      listener.onEvent(event, cursor);
    }
  }

  private void updateStart(StreamCursor position) {
    if (needsStart) {
      needsStart = false;
      cursor =
          cursor.withStart(
              SubscriptionStart.create(getClient(position.group()), position, subscribedAtNanos));
    }
    if (cursor.findStart() != null && cursor.hasPositions(followedGroups)) {
      cursor = cursor.withStart(null);
    }
  }

  /**
   * The event may have waited in a queue, also through a pause, a revocation or the start of an
   * epoch. {@code idleTask} runs periodically while a command awaits the group's answer.
   */
  private FleetEvent revalidateEvent(FleetEvent event, Runnable idleTask) {
    return event instanceof FleetEvent.Change change
            && !change.isExpired()
            && (awaitWithdrawal(change, idleTask) || mayHaveExpired(change))
        ? new FleetEvent.Change(change.group(), change.event(), true)
        : event;
  }

  /** It throws if no answer can come, since a cursor after the command would skip it for good. */
  private boolean awaitWithdrawal(FleetEvent.Change change, Runnable idleTask) {
    RevocationCheck check = revocationChecks.get(change.group());
    if (check == null) {
      return false;
    }
    CompletableFuture<Boolean> isWithdrawn = check.checkEvent(change.event());
    try {
      while (!mayHaveExpired(change)) {
        try {
          return isWithdrawn.get(Reachability.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          idleTask.run();
          if (isWithdrawn.isDone()) { // The answer may have aged during a call of the listener.
            isWithdrawn = check.checkEvent(change.event());
          }
        }
      }
      return true;
    } catch (ExecutionException e) {
      // The failure of a group closes its client.
      Throwable cause = failedGroups.contains(change.group()) ? lastFailure : e.getCause();
      throw cause instanceof RuntimeException failure ? failure : new CompletionException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    } finally {
      isWithdrawn.cancel(false);
    }
  }

  private void resetRevocationCheck(int group) {
    if (selection.stream() == StreamId.OUTBOX) {
      revocationChecks.put(group, new RevocationCheck(getClient(group)));
    }
  }

  private boolean mayHaveExpired(FleetEvent.Change change) {
    return getClient(change.group())
        .mayHaveExpired(change.event().timestampMicros(), change.event().expiryMicros());
  }

  private GroupClient getClient(int group) {
    return Objects.requireNonNull(members.get(group)).client();
  }

  /**
   * Adds the group of a selected substation that was added after the start, with all its events.
   */
  private void followAssignments() {
    selector
        .pollKnownGroups()
        .forEach(
            (group, substation) -> {
              if (!selector.allowedGroups().contains(group)) {
                if (failedGroups.add(group)) {
                  String reason = GroupSelector.describeExclusion(group, substation);
                  lastFailure = new IllegalArgumentException(reason);
                  listener.onEvent(new FleetEvent.Failure(group, reason), cursor);
                }
              } else if (!followedGroups.contains(group) && !failedGroups.contains(group)) {
                addGroup(group, GroupFollower.Start.OLDEST).startFollowing();
              }
            });
    // The default group stays followed, since the substation may yet be added to it.
    foreignSubstations
        .pollFailures(this::findFollowedClient)
        .forEach(failure -> listener.onEvent(failure, cursor));
  }

  private @Nullable GridClient findFollowedClient(int group) {
    return followedGroups.contains(group)
        ? Objects.requireNonNull(members.get(group)).grid()
        : null;
  }

  /** Stops following the groups that a later answer of a cell has ruled out. */
  private void removeNeedlessGroups() {
    members.forEach(
        (group, member) -> {
          if (!failedGroups.contains(group)
              && !selector.isNeeded(group)
              && followedGroups.remove(group)) {
            removedClients.add(member.client());
            member.client().close();
          }
        });
    // A display would show the outage for good, also one that only the cursor has recorded.
    for (int group : selector.allowedGroups()) {
      if (cursor.isUnreachable(group)
          && !followedGroups.contains(group)
          && !failedGroups.contains(group)
          && !selector.isNeeded(group)) {
        reportReachable(group);
      }
    }
  }

  private void reportReachability() {
    members.forEach(
        (group, member) -> {
          if (failedGroups.contains(group) || !followedGroups.contains(group)) {
            return;
          }
          String reason = member.reachability().pollReason();
          if (reason != null && unreachableGroups.add(group)) {
            cursor = cursor.withReachability(group, false);
            listener.onEvent(new FleetEvent.Unreachable(group, reason), cursor);
          } else if (reason == null
              && cursor.isUnreachable(group)
              // Without a position, only the outage gives a resumed snapshot its gap.
              && !(selection.hasSnapshot() && cursor.findPosition(group) == null)
              && member.reachability().hasRecovered()) {
            reportReachable(group);
          }
        });
  }

  /** Ends the outage that this subscription, or the one that gave its cursor, has reported. */
  private void reportReachable(int group) {
    unreachableGroups.remove(group);
    if (cursor.isUnreachable(group)) {
      cursor = cursor.withReachability(group, true);
      listener.onEvent(new FleetEvent.Reachable(group), cursor);
    }
  }
}
