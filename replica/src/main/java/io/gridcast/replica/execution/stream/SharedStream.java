package io.gridcast.replica.execution.stream;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.storage.RowStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The group stream, or the stream of a role. It drops events that are older than the retention
 * time. When it is full it also drops newer ones, but only of senders that exceed their share.
 *
 * <p>It fills a page before it stores it, since a write costs more than a small message does.
 */
public final class SharedStream extends EventStream {
  private static final int PAGE_BYTES = 16 * 1024;

  /**
   * Bytes that may be examined for each byte added. The shares are half of the capacity, so the
   * stream grows by about an eighth while the eviction passes over them. It starts that much early.
   */
  private static final int TRIM_RATIO = 4;

  /**
   * Multiplies that budget in the last sixteenth of the capacity. A pass over small pages, or one
   * that has restarted, would otherwise reach the capacity and have to finish within one append.
   */
  private static final int URGENT_TRIM_FACTOR = 16;

  /** What examining a smaller page counts as. */
  private static final int MIN_TRIM_BYTES = 1024;

  private static final int READ_AHEAD_PAGES = 16;

  private final Supplier<GroupLimits> limits;
  private long trimmedPageCount;
  private List<Event> openPage = new ArrayList<>();
  private int openPageBytes;

  /** A cache of the newest stored page, whose last events subscribers have yet to read. */
  private List<Event> closedPage = List.of();

  private final Map<Integer, Long> bytesByShare = new HashMap<>();
  private long storedBytes;

  /** The pages before this sequence number hold only events that an eviction has spared. */
  private long evictionSequence;

  /** A cache: the first stored page at or after a sequence number. No result depends on it. */
  private final TreeMap<Long, PageSummary> summaries = new TreeMap<>();

  SharedStream(RowStore store, StreamKey key, Supplier<GroupLimits> limits) {
    super(store, key);
    this.limits = limits;
  }

  @Override
  void appendEvent(Event event) {
    openPage.add(event);
    openPageBytes += getStoredBytes(event);
    if (openPageBytes >= PAGE_BYTES) {
      closePage();
    }
  }

  @Override
  public void addPage(List<Event> page) {
    writePage(page);
    PageSummary summary = PageSummary.summarizePage(page);
    summaries.put(summary.firstSequence(), summary);
    countPage(summary, 1);
  }

  @Override
  List<Event> readEvents(long fromSequence) {
    long openSequence = nextSequence - openPage.size();
    if (fromSequence >= openSequence) {
      return openPage.subList((int) (fromSequence - openSequence), openPage.size());
    }
    long closedSequence = openSequence - closedPage.size();
    if (fromSequence >= closedSequence) {
      return closedPage.subList((int) (fromSequence - closedSequence), closedPage.size());
    }
    return super.readEvents(fromSequence);
  }

  @Override
  void flushChanges() {
    if (!openPage.isEmpty()) {
      closePage();
    }
    super.flushChanges();
  }

  @Override
  void readHeader(Decoder decoder) {
    super.readHeader(decoder);
    evictionSequence = decoder.getLong();
    storedBytes = decoder.getLong();
    for (int count = decoder.getInt(); count > 0; count--) {
      bytesByShare.put(decoder.getInt(), decoder.getLong());
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    super.writeTo(encoder);
    encoder.putLong(evictionSequence).putLong(storedBytes).putInt(bytesByShare.size());
    new TreeMap<>(bytesByShare).forEach((id, byteCount) -> encoder.putInt(id).putLong(byteCount));
  }

  long getPageBytes() {
    return storedBytes;
  }

  public boolean hasTotals(Map<Integer, Long> expectedBytesByShare) {
    return bytesByShare.equals(expectedBytesByShare)
        && storedBytes == bytesByShare.values().stream().mapToLong(Long::longValue).sum()
        && evictionSequence <= nextSequence;
  }

  private void closePage() {
    int earlierShareCount = bytesByShare.size();
    long earlierBytes = storedBytes;
    addPage(openPage);
    if (roundShareCount(bytesByShare.size()) > roundShareCount(earlierShareCount)) {
      evictionSequence = 0; // Spared events now exceed the shares, and must go before newer ones.
    }
    trimBefore(openPage.get(0), TRIM_RATIO * Math.max(openPageBytes, PAGE_BYTES), earlierBytes);
    closedPage = openPage;
    openPage = new ArrayList<>(closedPage.size());
    openPageBytes = 0;
  }

  /**
   * Keeps 3 significant bits, so that the eviction restarts before the shares shrink by a fifth.
   */
  private static int roundShareCount(int shareCount) {
    return shareCount & -Math.max(1, Integer.highestOneBit(shareCount) / 4);
  }

  /**
   * Examines about {@code budgetBytes} of the pages that precede {@code newest}, and more if the
   * stream would grow from {@code earlierBytes} beyond its capacity.
   */
  private void trimBefore(Event newest, int budgetBytes, long earlierBytes) {
    long capacityBytes = limits.get().getStreamBytes(key.id(), key.owner().role());
    long evictionBytes = capacityBytes - capacityBytes / (2 * TRIM_RATIO);
    long cutoffMicros =
        newest.timestampMicros() - TimeUnit.SECONDS.toMicros(limits.get().retentionSeconds());
    if (earlierBytes > (evictionBytes + capacityBytes) / 2) {
      budgetBytes *= URGENT_TRIM_FACTOR;
    }
    while ((budgetBytes > 0 || storedBytes > Math.max(capacityBytes, earlierBytes))
        && storedBytes > GroupLimits.MIN_RETAINED_BYTES) {
      PageSummary page = getSummary(firstSequence);
      if (page.lastTimestampMicros() < cutoffMicros) {
        replacePage(page, List.of());
      } else if (storedBytes > evictionBytes) {
        PageSummary next = getSummary(Math.max(evictionSequence, firstSequence));
        page = next.firstSequence() < newest.sequence() ? next : page;
        evictExcess(page, capacityBytes / (2L * bytesByShare.size()));
        evictionSequence = page.lastSequence() + 1;
      } else {
        return;
      }
      budgetBytes -= Math.max(page.byteCount(), MIN_TRIM_BYTES);
    }
  }

  /** Drops the events in {@code page} of the senders that hold more than {@code shareBytes}. */
  private void evictExcess(PageSummary page, long shareBytes) {
    Set<Integer> sparedIds = new HashSet<>();
    for (int shareId : page.shareIds()) {
      if (bytesByShare.getOrDefault(shareId, 0L) <= shareBytes) {
        sparedIds.add(shareId);
      }
    }
    if (sparedIds.isEmpty()) {
      replacePage(page, List.of());
    } else if (sparedIds.size() < page.shareIds().length) {
      List<Event> spared = new ArrayList<>(readTrimmedPage(page.lastSequence()));
      spared.removeIf(event -> !sparedIds.contains(PageSummary.getShareId(event)));
      replacePage(page, spared);
    }
  }

  /** Replaces {@code page} with a subset of its events. The newest page must keep all. */
  public void replacePage(PageSummary page, List<Event> remaining) {
    deletePage(page.lastSequence());
    countPage(page, -1);
    for (Map.Entry<Long, PageSummary> cached;
        (cached = summaries.floorEntry(page.lastSequence())) != null
            && cached.getValue().lastSequence() == page.lastSequence(); ) {
      summaries.remove(cached.getKey());
    }
    if (!remaining.isEmpty()) {
      addPage(remaining);
    }
    if (page.firstSequence() == firstSequence) {
      firstSequence =
          remaining.isEmpty()
              ? getSummary(page.lastSequence() + 1).firstSequence()
              : remaining.get(0).sequence();
    }
  }

  private PageSummary getSummary(long fromSequence) {
    return summaries.computeIfAbsent(
        fromSequence, sequence -> PageSummary.summarizePage(readTrimmedPage(sequence)));
  }

  /** Trimming cannot be repeated after a miss, but it reads in order, so the store reads ahead. */
  private List<Event> readTrimmedPage(long sequence) {
    if (trimmedPageCount++ % READ_AHEAD_PAGES == 0) {
      store.prefetchRange(
          StateKeys.getEventKey(key, sequence),
          StateKeys.getEventKey(key, nextSequence),
          2 * READ_AHEAD_PAGES);
    }
    return readPage(sequence);
  }

  private void countPage(PageSummary page, long sign) {
    storedBytes += sign * page.byteCount();
    for (int index = 0; index < page.shareIds().length; index++) {
      bytesByShare.merge(
          page.shareIds()[index], sign * page.shareBytes()[index], SharedStream::addOrRemove);
    }
  }

  private static @Nullable Long addOrRemove(long byteCount, long deltaBytes) {
    return byteCount + deltaBytes == 0 ? null : byteCount + deltaBytes;
  }
}
