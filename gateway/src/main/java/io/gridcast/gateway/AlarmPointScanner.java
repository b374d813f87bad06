package io.gridcast.gateway;

import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.StoredReading;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored alarm points before the first interrogation, for as long as the link to the
 * group is slow. On such a link, reads during the interrogation delay its frames beyond t1.
 */
final class AlarmPointScanner {
  /** At 64 kbit/s, t1 leaves time for the reads of this many points. */
  private static final int MAX_UNSCANNED_ADDRESSES = 512;

  /** With faster pages, the reads of a whole window add under 3 s. */
  private static final long SLOW_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int PAGE_SIZE = GridQuery.ListStoredReadings.PAGE_SIZE;
  private static final int NO_ADDRESS = -1;

  private final GroupCalls group;
  private final BitSet alarmAddresses;
  private final Consumer<StoredReading> listener;
  private @Nullable CompletableFuture<List<StoredReading>> query;
  private long submittedAtNanos;
  private int nextAddress;
  private boolean isListing;

  AlarmPointScanner(GroupCalls group, BitSet alarmAddresses, Consumer<StoredReading> listener) {
    this.group = group;
    this.alarmAddresses = alarmAddresses;
    this.listener = listener;
    nextAddress =
        alarmAddresses.cardinality() > MAX_UNSCANNED_ADDRESSES
            ? alarmAddresses.nextSetBit(0)
            : NO_ADDRESS;
  }

  /** Returns whether the scan has ended. It does not block, and throws if a read has failed. */
  boolean advanceScan(long nowNanos) throws IOException {
    if (query != null && query.isDone()) {
      List<StoredReading> page = GroupCalls.getAnswer(query);
      query = null;
      page.forEach(listener);
      boolean isLinkFast =
          page.size() >= PAGE_SIZE / 2 && nowNanos - submittedAtNanos < SLOW_PAGE_NANOS;
      if (isLinkFast) {
        nextAddress = NO_ADDRESS;
      } else if (isListing) {
        nextAddress = findAddressAfterListing(page);
      }
    }
    if (query == null && nextAddress != NO_ADDRESS) {
      submittedAtNanos = nowNanos;
      query = submitQuery();
    }
    return query == null;
  }

  /** A listing skips the unused addresses of a range, and a read those between short ranges. */
  private CompletableFuture<List<StoredReading>> submitQuery() {
    isListing = alarmAddresses.nextClearBit(nextAddress) - nextAddress >= PAGE_SIZE;
    if (isListing) {
      PointId fromPoint = PointId.ofNumber(nextAddress);
      return group.submitQuery(
          substation -> new GridQuery.ListStoredReadings(substation, fromPoint));
    }
    List<PointId> points = new ArrayList<>();
    while (nextAddress != NO_ADDRESS && points.size() < PAGE_SIZE) {
      points.add(PointId.ofNumber(nextAddress));
      nextAddress = alarmAddresses.nextSetBit(nextAddress + 1);
    }
    return group.submitQuery(substation -> new GridQuery.ReadStoredReadings(substation, points));
  }

  private int findAddressAfterListing(List<StoredReading> page) {
    if (page.size() < PAGE_SIZE) {
      return NO_ADDRESS;
    }
    PointId last = page.get(page.size() - 1).update().point();
    // The named points follow the numbered ones.
    return last.hasNumber() && last.number() < alarmAddresses.length()
        ? alarmAddresses.nextSetBit(last.number() + 1)
        : NO_ADDRESS;
  }
}
