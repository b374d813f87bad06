package io.gridcast.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.json.JsonText;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpStatus;

/** Waits for the groups' answers, and bounds the threads that one stalled group can hold. */
final class GroupCalls {
  static final int MAX_CALLS_PER_GROUP = 64;

  /** A cell that is down has many groups, so those without a connection share this many. */
  private static final int MAX_UNCONNECTED_CALLS = 64;

  /** For the guessed group of a substation, and then its own. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  private final FleetClient fleet;
  private final Map<Integer, Semaphore> groupPermits = new ConcurrentHashMap<>();
  private final Semaphore unconnectedPermits = new Semaphore(MAX_UNCONNECTED_CALLS);

  GroupCalls(FleetClient fleet) {
    this.fleet = fleet;
  }

  <T> T callSubstation(int substation, Function<GridClient, CompletableFuture<T>> call) {
    GridClient grid = locateSubstation(substation);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return callGroup(grid, call);
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof RejectedException rejection
            && GridClient.isUnknownSubstation(rejection))) {
          throw e;
        }
        boolean isConfirmed = fleet.relocateSubstation(substation);
        GridClient assigned = getRelocatedClient(substation, isConfirmed);
        if (assigned.equals(grid) && isConfirmed) {
          throw e;
        }
        // A 409 would be final, although the right group may have accepted this request's key.
        if (assigned.equals(grid) || attemptCount == MAX_ATTEMPT_COUNT) {
          throw createGuessRefusal(rejection.getReason());
        }
        grid = assigned; // The refused message has had no effect.
      }
    }
  }

  <R> R applyUpdate(OperatorUpdate<R> update) {
    return callSubstation(update.substation(), grid -> grid.submitUpdate(update)).value();
  }

  <T> T callGroup(GridClient grid, Function<GridClient, CompletableFuture<T>> call) {
    int group = grid.getGroupClient().getGroup();
    Semaphore permits =
        grid.getGroupClient().getStatus().isReady()
            ? groupPermits.computeIfAbsent(group, unused -> new Semaphore(MAX_CALLS_PER_GROUP))
            : unconnectedPermits;
    if (!permits.tryAcquire()) {
      throw new Refusal(
          HttpStatus.TOO_MANY_REQUESTS_429,
          "not sent: too many requests are waiting for group=" + group);
    }
    try {
      return call.apply(grid).join();
    } finally {
      permits.release();
    }
  }

  private GridClient locateSubstation(int substation) {
    try {
      return fleet.getSubstationClient(substation);
    } catch (IllegalArgumentException e) { // The bundle lacks the group, which may be a guess.
      return getRelocatedClient(substation, fleet.relocateSubstation(substation));
    }
  }

  private GridClient getRelocatedClient(int substation, boolean isConfirmed) {
    try {
      return fleet.getSubstationClient(substation);
    } catch (IllegalArgumentException e) {
      throw isConfirmed ? e : createGuessRefusal(String.valueOf(e.getMessage()));
    }
  }

  static Refusal createGuessRefusal(String reason) {
    return new Refusal(
        HttpStatus.SERVICE_UNAVAILABLE_503,
        reason + ", and a cell has not said whether it holds the substation");
  }

  /** Returns an object that names the group of {@code substation}. */
  ObjectNode createObject(int substation) {
    return JsonText.createObject().put("group", getGroupClient(substation).getGroup());
  }

  GroupClient getGroupClient(int substation) {
    return getGridClient(substation).getGroupClient();
  }

  GridClient getGridClient(int substation) {
    return fleet.getSubstationClient(substation);
  }
}
