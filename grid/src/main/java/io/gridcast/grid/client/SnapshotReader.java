package io.gridcast.grid.client;

import io.gridcast.client.GridcastException;
import io.gridcast.client.LocatedResult;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.SnapshotPoint;
import io.gridcast.protocol.StreamId;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one group's snapshot, and holds each until the stream reaches the position at
 * which it was read. It blocks the group's listener, so that no later event can pass a page.
 */
final class SnapshotReader {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record LocatedPage(Page<SnapshotPoint> page, long nextSequence) {}

  private final GridClient grid;
  private final PointFilter filter;

  /** Each page but the first holds a permit. The groups share them, and none waits for one. */
  private final Semaphore readAheadPermits;

  private final ArrayDeque<LocatedPage> pages = new ArrayDeque<>();

  SnapshotReader(GridClient grid, PointFilter filter, Semaphore readAheadPermits) {
    this.grid = grid;
    this.filter = filter;
    this.readAheadPermits = readAheadPermits;
  }

  /** Returns the first page of {@code unlisted}, or null if it is after {@code reachedSequence}. */
  @Nullable Page<SnapshotPoint> pollPage(PointRange unlisted, long reachedSequence) {
    if (pages.isEmpty()) {
      PointRange remainder = readPage(unlisted);
      // A busy stream trails the state by up to 150 ms, which each page would otherwise wait.
      while (remainder != null
          && pages.getFirst().nextSequence() > reachedSequence
          && readAheadPermits.tryAcquire()) {
        remainder = readPage(remainder);
      }
    }
    return pages.getFirst().nextSequence() > reachedSequence ? null : removePage();
  }

  /** Returns whether a page is held that includes the events before {@code sequence}. */
  boolean hasPageAfter(long sequence) {
    return !pages.isEmpty() && pages.getFirst().nextSequence() >= sequence;
  }

  void discardPages() {
    while (!pages.isEmpty()) {
      removePage();
    }
  }

  private Page<SnapshotPoint> removePage() {
    if (pages.size() > 1) {
      readAheadPermits.release();
    }
    return pages.remove().page();
  }

  /** Adds a page, and returns its remainder. */
  private @Nullable PointRange readPage(PointRange range) {
    GridQuery.ScanSnapshot query =
        new GridQuery.ScanSnapshot(Objects.requireNonNullElse(narrowRange(range), range), filter);
    LocatedResult located = queryUntilAnswered(query.encode());
    Page<SnapshotPoint> page = query.decodeResult(located.result().value());
    PointRange remainder = page.remainder() == null ? null : narrowRange(page.remainder());
    pages.add(new LocatedPage(new Page<>(page.entries(), remainder), located.nextSequence()));
    return remainder;
  }

  /** Returns {@code range} from its first selected substation on, or null if it has none. */
  private @Nullable PointRange narrowRange(PointRange range) {
    int first = range.firstSubstation();
    if (filter.substations().isEmpty() || filter.substations().contains(first)) {
      return range;
    }
    return filter.substations().stream()
        .filter(substation -> substation > first)
        .min(Integer::compare)
        .map(substation -> new PointRange(substation, null, Integer.MAX_VALUE))
        .orElse(null);
  }

  private LocatedResult queryUntilAnswered(byte[] query) {
    while (true) {
      try {
        return grid.getGroupClient()
            .queryAndLocate(query, StreamId.GROUP, grid.getSendOptions())
            .join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof GridcastException failure && failure.isTransient())) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }
}
