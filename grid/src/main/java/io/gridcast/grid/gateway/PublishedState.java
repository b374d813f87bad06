package io.gridcast.grid.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.wormhole.api.BootClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what earlier connections have published. The lease keeps them from adding to it. */
final class PublishedState {
  /**
   * An outstation with an event queue for each gateway also replays what the other acknowledged.
   */
  private static final int MIN_REPORT_COUNT = 1024;

  private final GroupCalls group;
  private final LeaseHolder lease;

  PublishedState(GroupCalls group, LeaseHolder lease) {
    this.group = group;
    this.lease = lease;
  }

  ReplayFilter loadReplayFilter() throws IOException, InterruptedException {
    GatewayLeaseState state = lease.getInitialState();
    long unacknowledgedCount = state.reportCount() - state.acknowledgedReportCount();
    long count =
        Math.min(
            Math.max(unacknowledgedCount, MIN_REPORT_COUNT),
            GridQuery.ListGatewayReports.RETAINED_COUNT);
    List<Long> fingerprints = new ArrayList<>();
    for (long number = Math.max(1, state.reportCount() - count + 1);
        number <= state.reportCount();
        number += GridQuery.ListGatewayReports.PAGE_SIZE) {
      long fromNumber = number;
      lease.renewLease(BootClock.getNanos());
      fingerprints.addAll(
          group.callQuery(substation -> new GridQuery.ListGatewayReports(substation, fromNumber)));
    }
    return new ReplayFilter(fingerprints, unacknowledgedCount);
  }

  /** Reads the points at {@code addresses}, and skips the pages between them. */
  List<PointState> loadNumberedPoints(BitSet addresses) throws IOException, InterruptedException {
    List<PointState> states = new ArrayList<>();
    int address = addresses.nextSetBit(0);
    while (address >= 0) {
      PointId last = loadPage(address == 0 ? null : PointId.ofNumber(address - 1), states);
      address =
          last != null && last.hasNumber() && last.number() < addresses.length()
              ? addresses.nextSetBit(last.number() + 1)
              : -1;
    }
    states.removeIf(state -> !state.point().hasNumber() || !addresses.get(state.point().number()));
    return states;
  }

  /** Reads the named points at least through those that start with a digit. */
  List<PointState> loadNamedPoints() throws IOException, InterruptedException {
    List<PointState> states = new ArrayList<>();
    PointId last = loadPage(PointId.ofNumber(Integer.MAX_VALUE), states);
    while (last != null && last.name().charAt(0) <= '9') {
      last = loadPage(last, states);
    }
    return states;
  }

  /** Appends a page to {@code states}, and returns its last point, or null if no page follows. */
  private @Nullable PointId loadPage(@Nullable PointId afterPoint, List<PointState> states)
      throws IOException, InterruptedException {
    lease.renewLease(BootClock.getNanos());
    List<PointState> page =
        group.callQuery(substation -> new GridQuery.ListPoints(substation, afterPoint));
    states.addAll(page);
    return page.size() < GridQuery.ListPoints.PAGE_SIZE ? null : page.get(page.size() - 1).point();
  }
}
