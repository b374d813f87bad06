package io.gridcast.grid.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.BootClock;
import io.gridcast.base.Encodable;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.Subscription;
import io.gridcast.client.SubstationGroups;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One client in all groups of its bundle. It is thread-safe, and never blocks. */
public final class FleetClient implements AutoCloseable {
  private record Connection(GridClient grid, long connectDeadlineNanos) {}

  private final ClientRuntime runtime;

  /** An ordered read, which the calls within its timeout or within a second of it share. */
  private record Probe(CompletableFuture<Void> answer, long sentNanos) {
    static Probe send(GroupClient client) {
      return new Probe(
          client
              .readNextSequence(StreamId.OUTBOX, SendOptions.DEFAULT)
              .handle((sequence, failure) -> checkAnswer(failure)),
          BootClock.getNanos());
    }

    boolean isCurrent() {
      return !answer.isDone() || BootClock.getNanos() - sentNanos < TimeUnit.SECONDS.toNanos(1);
    }

    private static @Nullable Void checkAnswer(@Nullable Throwable failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (cause != null && !(cause instanceof RejectedException)) { // A rejection is committed too.
        throw new CompletionException(cause);
      }
      return null;
    }
  }

  private final ClientBundle bundle;
  private final SendOptions options;
  private final SubstationGroups substationGroups;
  private final Map<Integer, Probe> probes = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final List<FleetSubscription> subscriptions = new ArrayList<>();
  private boolean isClosed;

  /** Uses {@code options} for every message. The caller still owns {@code runtime}. */
  public FleetClient(ClientRuntime runtime, ClientBundle bundle, SendOptions options) {
    this(runtime, bundle, options, new SubstationGroups(bundle));
  }

  /** The same for a deployment in which some substations were given their groups. */
  public FleetClient(
      ClientRuntime runtime,
      ClientBundle bundle,
      SendOptions options,
      SubstationGroups substationGroups) {
    this.substationGroups = substationGroups;
    this.runtime = runtime;
    this.bundle = bundle;
    this.options = options;
  }

  public ClientId getClientId() {
    return bundle.getClient();
  }

  /** Returns the bundle's groups in ascending order. */
  public List<Integer> listGroups() {
    return bundle.groups().stream().map(GroupAccess::getGroup).sorted().toList();
  }

  /** See {@link SubstationGroups#listMissingGroups}. A substation needs no other group. */
  public List<Integer> listMissingGroups() {
    return getClientId().role() == Role.SUBSTATION
        ? List.of()
        : substationGroups.listMissingGroups();
  }

  /**
   * Returns the client of {@code group}, which connects at the first call.
   *
   * @throws IllegalArgumentException if the bundle has no credential for it
   */
  public GridClient getGridClient(int group) {
    return getConnection(group).grid();
  }

  /** Like {@link #getGridClient}, for the group that holds {@code substation}. */
  public GridClient getSubstationClient(int substation) {
    return getGridClient(getSubstationGroup(substation));
  }

  /**
   * Updates {@link #getSubstationClient} after a group has refused {@code substation} as unknown.
   * It blocks while it asks the cells, and returns false if the group remains a guess.
   */
  public boolean relocateSubstation(int substation) {
    return relocateSubstations(List.of(substation));
  }

  /** Like {@link #relocateSubstation}, and asks the cells once for all {@code substations}. */
  public boolean relocateSubstations(List<Integer> substations) {
    return getClientId().role() == Role.SUBSTATION
        || substations.stream().allMatch(substationGroups::isAssigned)
        || substationGroups.refetchAssignments()
        || substations.stream().allMatch(substationGroups::isAssigned);
  }

  /** Returns a future that fails unless {@code group} answers this client within 2 s. */
  public CompletableFuture<Void> probeGroup(int group) {
    GroupClient client = getGridClient(group).getGroupClient();
    CompletableFuture<Void> answer =
        probes
            .compute(
                group,
                (unused, last) -> last != null && last.isCurrent() ? last : Probe.send(client))
            .answer()
            .copy();
    CompletableFuture.delayedExecutor(Reachability.GRACE_NANOS, TimeUnit.NANOSECONDS)
        .execute(
            () -> answer.completeExceptionally(new TimeoutException(Reachability.SILENCE_REASON)));
    return answer;
  }

  /**
   * Reads a list in all groups at once, and returns each one's future by its number. An unreachable
   * group fails its own future, and delays no other.
   */
  public <T extends Encodable> SortedMap<Integer, CompletableFuture<List<T>>> readLists(
      GridQuery.RangeQuery<T> query) {
    return startLists(query, null);
  }

  /**
   * Like {@link #readLists}, but passes each page to {@code listener} with its group, and keeps
   * none. A group's next page is read after the call.
   */
  public <T extends Encodable> SortedMap<Integer, CompletableFuture<?>> readPages(
      GridQuery.RangeQuery<T> query, BiConsumer<Integer, List<T>> listener) {
    return new TreeMap<>(startLists(query, listener));
  }

  private <T extends Encodable> SortedMap<Integer, CompletableFuture<List<T>>> startLists(
      GridQuery.RangeQuery<T> query, @Nullable BiConsumer<Integer, List<T>> listener) {
    // The other groups would refuse a single substation as unknown.
    List<Integer> groups =
        query.substation() == query.lastSubstation()
            ? List.of(getSubstationGroup(query.substation()))
            : listGroups();
    SortedMap<Integer, CompletableFuture<List<T>>> lists = new TreeMap<>();
    for (int group : groups) {
      Connection connection = getConnection(group);
      CompletableFuture<List<T>> list =
          new ListReader<T>(
                  connection.grid().getGroupClient(),
                  options,
                  listener == null ? null : page -> listener.accept(group, page))
              .readList(query);
      failWhenUnreachable(
          list,
          new Reachability(connection.grid().getGroupClient(), connection.connectDeadlineNanos()));
      lists.put(group, list);
    }
    return lists;
  }

  /**
   * Follows the selected groups from {@code cursor}, on connections of its own. It ends when all of
   * them have failed. The runtime's listeners must be allowed to block, as they are by default. A
   * filter on substations first asks the cells for their groups, and follows all groups of a silent
   * cell until that answers.
   *
   * @throws IllegalArgumentException if the cursor is of another deployment or stream, or the
   *     bundle lacks a selected group
   */
  public synchronized Subscription subscribe(
      FleetSelection selection, FleetCursor cursor, FleetListener listener) {
    cursor.checkStream(bundle.groups().get(0).getDeploymentId(), getClientId(), selection.stream());
    Collection<Integer> groups = selection.groups().isEmpty() ? listGroups() : selection.groups();
    groups.forEach(bundle::getGroup);
    GroupSelector selector =
        new GroupSelector(groups, selection.filter().substations(), substationGroups);
    FleetSubscription subscription = new FleetSubscription(this, selection, selector, listener);
    subscriptions.removeIf(FleetSubscription::isClosed);
    subscriptions.add(subscription);
    subscription.startFollowing(cursor);
    return subscription;
  }

  /** Closes the groups' clients, and ends the subscriptions. */
  @Override
  public synchronized void close() {
    isClosed = true;
    subscriptions.forEach(FleetSubscription::close);
    connections.values().forEach(connection -> connection.grid().getGroupClient().close());
  }

  private int getSubstationGroup(int substation) {
    // The only group is a better guess, and refuses a substation that is not its own.
    return bundle.groups().size() == 1 && !substationGroups.isGroupKnown(substation)
        ? bundle.groups().get(0).getGroup()
        : substationGroups.getGroup(substation);
  }

  private synchronized Connection getConnection(int group) {
    return connections.computeIfAbsent(
        group,
        unused ->
            new Connection(
                connectGroup(group), BootClock.getNanos() + options.timeout().toNanos()));
  }

  synchronized GridClient connectGroup(int group) {
    if (isClosed) {
      throw new IllegalStateException("the FleetClient is closed");
    }
    return new GridClient(runtime.connect(bundle, group), options);
  }

  /** Saves a caller that needs all groups from waiting for a message's whole timeout. */
  private static void failWhenUnreachable(CompletableFuture<?> list, Reachability reachability) {
    String reason = reachability.pollReason();
    if (reason != null) {
      list.completeExceptionally(new TimeoutException("unreachable: " + reason));
    } else if (!list.isDone()) {
      CompletableFuture.delayedExecutor(Reachability.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> failWhenUnreachable(list, reachability));
    }
  }
}
