package io.gridcast.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a connection needs of earlier ones before its data transfer. The lease keeps them from
 * adding to it. {@link ReadingLoader} reads the points' values.
 *
 * @param names the named points, at least through those that start with a digit
 */
record PublishedState(ReplayFilter replayFilter, List<PointId> names) {
  /**
   * An outstation with an event queue for each gateway also replays what the other acknowledged.
   */
  private static final int MIN_REPORT_COUNT = 1024;

  static CompletableFuture<PublishedState> loadState(GroupCalls group, GatewayLeaseState lease) {
    long reportCount = lease.reportCount();
    long unverifiedCount = reportCount - lease.acknowledgedReportCount();
    long count =
        Math.min(
            Math.max(unverifiedCount, MIN_REPORT_COUNT),
            GridQuery.ListGatewayReports.RETAINED_COUNT);
    return loadFingerprints(group, Math.max(1, reportCount - count + 1), reportCount)
        .thenCombine(
            loadNames(group, PointId.ofNumber(Integer.MAX_VALUE), new ArrayList<>()),
            (fingerprints, names) ->
                new PublishedState(new ReplayFilter(fingerprints, unverifiedCount), names));
  }

  static CompletableFuture<List<Long>> loadFingerprints(
      GroupCalls group, long fromNumber, long lastNumber) {
    return loadFingerprints(group, fromNumber, lastNumber, new ArrayList<>());
  }

  private static CompletableFuture<List<Long>> loadFingerprints(
      GroupCalls group, long fromNumber, long lastNumber, List<Long> fingerprints) {
    if (fromNumber > lastNumber) {
      return CompletableFuture.completedFuture(fingerprints);
    }
    return group
        .submitQuery(substation -> new GridQuery.ListGatewayReports(substation, fromNumber))
        .thenCompose(
            page -> {
              fingerprints.addAll(page);
              long nextNumber = fromNumber + GridQuery.ListGatewayReports.PAGE_SIZE;
              return loadFingerprints(group, nextNumber, lastNumber, fingerprints);
            });
  }

  private static CompletableFuture<List<PointId>> loadNames(
      GroupCalls group, PointId afterPoint, List<PointId> names) {
    return group
        .submitQuery(substation -> new GridQuery.ListPoints(substation, afterPoint))
        .thenCompose(
            page -> {
              page.stream().map(PointState::point).forEach(names::add);
              if (page.size() < GridQuery.ListPoints.PAGE_SIZE) {
                return CompletableFuture.completedFuture(names);
              }
              PointId last = names.get(names.size() - 1);
              return last.name().charAt(0) > '9'
                  ? CompletableFuture.completedFuture(names)
                  : loadNames(group, last, names);
            });
  }
}
