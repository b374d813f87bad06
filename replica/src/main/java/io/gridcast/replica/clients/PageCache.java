package io.gridcast.replica.clients;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One group's recently encoded pages, for the subscribers that follow the first. */
final class PageCache {
  private static final int MAX_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Entry(EncodedPage page, long addedNanos) {
    long getByteCount() {
      return ENTRY_BYTES + page.frameBytes + (long) Long.BYTES * page.costs.getEventCount();
    }
  }

  /** Oldest first. */
  private final Map<EncodedPage.Key, Entry> entries = new LinkedHashMap<>();

  private long byteCount;
  private long generation;

  @Nullable EncodedPage findPage(EncodedPage.Key key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.page();
  }

  /** Adds the page for a key that has none. */
  void addPage(EncodedPage.Key key, EncodedPage page, long nowNanos) {
    Entry entry = new Entry(page, nowNanos);
    entries.put(key, entry);
    byteCount += entry.getByteCount();
    removeOldPages(generation, nowNanos);
  }

  /** A new {@code streamGeneration} removes all, since a sequence number may have a new event. */
  void removeOldPages(long streamGeneration, long nowNanos) {
    boolean isObsolete = streamGeneration != generation;
    generation = streamGeneration;
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry oldest = iterator.next();
      if (!isObsolete && byteCount <= MAX_BYTES && nowNanos - oldest.addedNanos() < MAX_AGE_NANOS) {
        return;
      }
      byteCount -= oldest.getByteCount();
      iterator.remove();
    }
  }
}
