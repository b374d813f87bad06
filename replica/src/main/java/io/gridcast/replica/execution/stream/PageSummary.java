package io.gridcast.replica.execution.stream;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Event;
import java.util.Arrays;
import java.util.List;

/**
 * What a shared stream must know of a page to drop it unread.
 *
 * @param shareIds the distinct shares of its events
 * @param shareBytes the stored bytes of each of {@code shareIds}
 */
public record PageSummary(
    long firstSequence,
    long lastSequence,
    long lastTimestampMicros,
    int byteCount,
    int[] shareIds,
    int[] shareBytes) {
  /** Bounds the header row. Senders whose indexes are equal modulo this prime have one share. */
  private static final int SHARES_PER_ROLE = 8191;

  public static PageSummary summarizePage(List<Event> page) {
    long[] idsAndSizes = new long[page.size()];
    for (int index = 0; index < idsAndSizes.length; index++) {
      Event event = page.get(index);
      idsAndSizes[index] =
          (long) getShareId(event) << Integer.SIZE | EventStream.getStoredBytes(event);
    }
    Arrays.sort(idsAndSizes);
    int[] shareIds = new int[page.size()];
    int[] shareBytes = new int[page.size()];
    int shareCount = 0;
    int byteCount = 0;
    for (long idAndSize : idsAndSizes) {
      int shareId = (int) (idAndSize >> Integer.SIZE);
      if (shareCount == 0 || shareIds[shareCount - 1] != shareId) {
        shareIds[shareCount++] = shareId;
      }
      shareBytes[shareCount - 1] += (int) idAndSize;
      byteCount += (int) idAndSize;
    }
    Event last = page.get(page.size() - 1);
    return new PageSummary(
        page.get(0).sequence(),
        last.sequence(),
        last.timestampMicros(),
        byteCount,
        Arrays.copyOf(shareIds, shareCount),
        Arrays.copyOf(shareBytes, shareCount));
  }

  /** Returns the share that {@code event} counts toward: its sender's, or that of the views. */
  public static int getShareId(Event event) {
    ClientId sender = event.sender();
    return sender == null
        ? -1
        : sender.role().ordinal() * SHARES_PER_ROLE + sender.index() % SHARES_PER_ROLE;
  }
}
