package io.gridcast.client;

import io.gridcast.api.Role;
import io.gridcast.base.BootClock;
import io.gridcast.client.internal.admin.PlacementCalls;
import io.gridcast.client.internal.admin.PlacementExchange;
import io.gridcast.protocol.Placement;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The group of each substation, including those that were given one when they were added. */
public final class SubstationGroups {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** Bounds the fetches that requests for an unknown substation cause. */
  private static final long REFETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A cell's other shards are asked once its first has not answered for this long. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  private final ClientBundle bundle;
  private final Map<Integer, Integer> assignedGroups = new ConcurrentHashMap<>();

  /** From fewer than 3 answers, which is all that a bundle with outdated addresses may get. */
  private final Map<Integer, Integer> guessedGroups = new ConcurrentHashMap<>();

  /** The bundle's groups whose cells have not answered yet. */
  private final Set<Integer> unansweredGroups = ConcurrentHashMap.newKeySet();

  /** The groups that the placements of the bundle's cells have. */
  private final Set<Integer> placedGroups = ConcurrentHashMap.newKeySet();

  /** The highest number of groups that the bundle or a placement implies. */
  private final AtomicInteger groupCount;

  /** {@code Long.MAX_VALUE} while a refresh runs. */
  private final AtomicLong refreshAtNanos = new AtomicLong(Long.MIN_VALUE);

  private volatile boolean hasFetched;

  /** When the last {@link #refetchAssignments} began to ask. Guarded by this. */
  private long refetchNanos = Long.MIN_VALUE;

  /** Guarded by this. */
  private boolean isRefetchComplete;

  /** Knows only what {@code bundle} implies, until {@link #fetchAssignments}. Thread-safe. */
  public SubstationGroups(ClientBundle bundle) {
    this.bundle = bundle;
    groupCount = new AtomicInteger(bundle.groupCount());
    if (bundle.getClient().role() != Role.SUBSTATION) {
      bundle.groups().forEach(access -> unansweredGroups.add(access.getGroup()));
    }
  }

  /**
   * Asks the cells of the bundle's groups, and blocks for at most {@code timeout}. A cell that does
   * not answer contributes nothing; see {@link #isGroupKnown}.
   */
  public SubstationGroups fetchAssignments(Duration timeout) {
    queryCells(timeout);
    return this;
  }

  /** Returns whether each cell has answered. */
  private boolean queryCells(Duration timeout) {
    if (bundle.getClient().role() == Role.SUBSTATION) {
      return true;
    }
    List<GroupAccess> targets = new ArrayList<>();
    List<GroupAccess> others = new ArrayList<>();
    Set<List<InetSocketAddress>> addresses = new HashSet<>();
    for (GroupAccess access : bundle.groups()) {
      if (addresses.add(access.descriptor().addresses())) {
        (targets.stream().anyMatch(access::isInCellOf) ? others : targets).add(access);
      }
    }
    List<GroupAccess> cells = List.copyOf(targets);
    targets.addAll(others);
    long hedgeNanos = BootClock.getNanos() + Math.min(HEDGE_DELAY.toNanos(), timeout.toNanos() / 4);
    List<PlacementExchange> exchanges =
        PlacementCalls.exchangePlacements(
            bundle,
            targets,
            null,
            timeout,
            all -> cells.stream().allMatch(cell -> isSettled(listExchanges(cell, targets, all))),
            (all, index) ->
                index < cells.size()
                    ? Long.MIN_VALUE
                    : selectDialNanos(listExchanges(targets.get(index), targets, all), hedgeNanos));
    for (int index = 0; index < targets.size(); index++) {
      Placement placement = exchanges.get(index).findNewest();
      if (placement != null) {
        addPlacement(targets.get(index), placement);
      } else {
        exchanges.get(index).listUnconfirmed().stream()
            .flatMap(unconfirmed -> unconfirmed.listAssignedSubstations().stream())
            .forEach(each -> guessedGroups.put(each.substation(), each.group()));
      }
    }
    Duration interval = unansweredGroups.isEmpty() ? REFRESH_INTERVAL : RETRY_INTERVAL;
    refreshAtNanos.set(BootClock.getNanos() + interval.toNanos());
    hasFetched = true;
    return cells.stream()
        .allMatch(
            cell ->
                listExchanges(cell, targets, exchanges).stream()
                    .anyMatch(exchange -> exchange.findNewest() != null));
  }

  /**
   * Blocks until a fetch that began after this call has ended, and returns whether each cell has
   * answered it. Concurrent calls share one.
   */
  public boolean refetchAssignments() {
    long callNanos = BootClock.getNanos();
    synchronized (this) {
      if (refetchNanos < callNanos) {
        LockSupport.parkNanos(
            Math.max(refetchNanos + REFETCH_INTERVAL_NANOS, callNanos) - BootClock.getNanos());
        refetchNanos = BootClock.getNanos();
        isRefetchComplete = queryCells(RETRY_INTERVAL);
      }
      return isRefetchComplete;
    }
  }

  /** Returns whether {@link #fetchAssignments} has asked the cells, with or without an answer. */
  public boolean hasFetchedAssignments() {
    return hasFetched;
  }

  /** Fetches the assignments in the background if that is due. It does not block. */
  public void refreshAssignments() {
    long dueNanos = refreshAtNanos.get();
    if (BootClock.getNanos() >= dueNanos
        && refreshAtNanos.compareAndSet(dueNanos, Long.MAX_VALUE)) {
      Thread thread = new Thread(this::runRefresh, "gridcast-assignments");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /**
   * Returns the group that holds {@code substation}, whether or not the client may use it. Unless
   * {@link #isGroupKnown}, it is a guess. Another group refuses a message, but does not know its
   * earlier attempts.
   */
  public int getGroup(int substation) {
    int defaultGroup = bundle.getSubstationGroup(substation);
    return assignedGroups.getOrDefault(
        substation,
        unansweredGroups.isEmpty()
            ? defaultGroup
            : guessedGroups.getOrDefault(substation, defaultGroup));
  }

  /** Returns whether a cell has named the group of {@code substation}, which is then final. */
  public boolean isAssigned(int substation) {
    return assignedGroups.containsKey(substation);
  }

  /** Returns whether {@code substation} is assigned, or each cell has answered that it is not. */
  public boolean isGroupKnown(int substation) {
    return unansweredGroups.isEmpty() || isAssigned(substation);
  }

  /** Returns false if the cells' answers show that {@code substation} is not in {@code group}. */
  public boolean mayHoldSubstation(int group, int substation) {
    boolean isUnanswered = unansweredGroups.contains(group); // An answer changes it last.
    Integer assignedGroup = assignedGroups.get(substation);
    return assignedGroup != null
        ? assignedGroup == group
        : isUnanswered || bundle.getSubstationGroup(substation) == group;
  }

  /** Returns the deployment's groups that the bundle lacks, as far as they are known. */
  public List<Integer> listMissingGroups() {
    Set<Integer> groups = new TreeSet<>();
    IntStream.range(0, groupCount.get()).forEach(groups::add);
    bundle.groups().forEach(access -> groups.remove(access.getGroup()));
    return List.copyOf(groups);
  }

  /**
   * Returns the missing groups that are in none of the bundle's cells, so that their substations
   * are unknown. It is empty until each of those cells has answered.
   */
  public List<Integer> listForeignGroups() {
    return hasFetched && unansweredGroups.isEmpty()
        ? listMissingGroups().stream().filter(group -> !placedGroups.contains(group)).toList()
        : List.of();
  }

  private void runRefresh() {
    try {
      fetchAssignments(REFRESH_INTERVAL);
    } finally {
      refreshAtNanos.compareAndSet(Long.MAX_VALUE, BootClock.getNanos() + RETRY_INTERVAL.toNanos());
    }
  }

  private void addPlacement(GroupAccess cell, Placement placement) {
    placement
        .listAssignedSubstations()
        .forEach(each -> assignedGroups.put(each.substation(), each.group()));
    placement.shards().forEach(shard -> placedGroups.addAll(shard.groups()));
    groupCount.accumulateAndGet(placement.getGroupCount(), Math::max);
    bundle.groups().stream()
        .filter(cell::isInCellOf)
        .forEach(access -> unansweredGroups.remove(access.getGroup()));
  }

  private static List<PlacementExchange> listExchanges(
      GroupAccess cell, List<GroupAccess> targets, List<PlacementExchange> exchanges) {
    return IntStream.range(0, targets.size())
        .filter(index -> cell.isInCellOf(targets.get(index)))
        .mapToObj(exchanges::get)
        .toList();
  }

  private static boolean isSettled(List<PlacementExchange> cellExchanges) {
    return cellExchanges.stream().anyMatch(PlacementExchange::isComplete)
        || cellExchanges.stream().allMatch(PlacementExchange::isUnreachable);
  }

  private static long selectDialNanos(List<PlacementExchange> cellExchanges, long hedgeNanos) {
    if (cellExchanges.get(0).isComplete()) {
      return Long.MAX_VALUE;
    }
    return cellExchanges.get(0).isUnreachable() ? Long.MIN_VALUE : hedgeNanos;
  }
}
