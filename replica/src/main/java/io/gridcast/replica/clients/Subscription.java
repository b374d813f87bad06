package io.gridcast.replica.clients;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.transport.BusyMeter;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.storage.NonBlockingReader;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One link's position and window in one stream. */
final class Subscription {
  /** A window of this size takes whole pages, so that its subscriber shares them with others. */
  private static final int MIN_SHARING_WINDOW_BYTES = 512 * 1024;

  final ClientLink link;
  final StreamKey stream;
  long nextSequence;

  /** The stream's next sequence number at this subscription's previous turn. */
  long lastStreamSequence = Long.MAX_VALUE;

  boolean isReady;

  /** Null until it first reads its stream. */
  @Nullable NonBlockingReader reader;

  private StreamFilter filter = StreamFilter.ALL;
  private Digest filterDigest = Digest.ZERO;
  private PageMode pageMode = PageMode.NONE;
  private final BusyMeter eventMeter = new BusyMeter(PageMode.MAX_SPARE_EVENTS_PER_SECOND);
  private long statedSequence;
  private int windowBytes;
  private final ArrayDeque<PageCosts> unconsumedPages = new ArrayDeque<>(0);
  private long unconsumedBytes;

  // The excluded events that are not yet reported.
  private long runFirstSequence;
  private long runEndSequence;

  Subscription(ClientLink link, StreamKey stream) {
    this.link = link;
    this.stream = stream;
  }

  void moveWindow(ClientFrame.Subscribe request) {
    statedSequence = Math.max(1, request.nextSequence());
    nextSequence = request.restart() ? statedSequence : Math.max(nextSequence, statedSequence);
    windowBytes = request.windowBytes();
    pageMode = request.pageMode();
    if (request.filter() != null) {
      sendRun();
      filter = request.filter();
      filterDigest = filter.conditions().isEmpty() ? Digest.ZERO : Digest.compute(filter.encode());
    }
    while (!unconsumedPages.isEmpty()
        && (request.restart() || unconsumedPages.element().getEndSequence() <= statedSequence)) {
      unconsumedBytes -= unconsumedPages.remove().sumBytesBefore(Long.MAX_VALUE);
    }
  }

  /** Returns whether it can take no page until the subscriber moves the window. */
  boolean isWindowFull() {
    int reservedCount = sharesPages() ? EncodedPage.MAX_EVENT_COUNT : 0;
    return nextSequence >= getEndSequence() - reservedCount || getFreeBytes() <= 0;
  }

  /** Returns whether its pages are independent of its window. One may exceed the window's bytes. */
  boolean sharesPages() {
    return pageMode != PageMode.NONE && windowBytes >= MIN_SHARING_WINDOW_BYTES;
  }

  EncodedPage.Key createPageKey(long nowNanos) {
    PageMode spareMode = eventMeter.isBusy(nowNanos) ? PageMode.DIGESTS : PageMode.WHOLE;
    PageMode mode = pageMode == PageMode.SPARE ? spareMode : pageMode;
    return new EncodedPage.Key(stream, nextSequence, filterDigest, link.digestThreshold, mode);
  }

  /** {@code events} must start at {@code nextSequence}, and the window must not be full. */
  EncodedPage encodePage(List<Event> events, long nowNanos) {
    return new EncodedPage(
        createPageKey(nowNanos),
        filter,
        events,
        getEndSequence(),
        sharesPages() ? Long.MAX_VALUE : getFreeBytes());
  }

  void sendPage(EncodedPage page, long nowNanos) {
    addRun(nextSequence, page.firstSentSequence);
    if (!page.frames.isEmpty()) {
      sendRun();
      page.frames.forEach(this::sendFrame);
      addRun(page.sentEndSequence, page.costs.getEndSequence());
      eventMeter.addEvents(page.sentEventCount, nowNanos);
      unconsumedPages.add(page.costs);
      unconsumedBytes += page.costs.sumBytesBefore(Long.MAX_VALUE);
    }
    nextSequence = page.costs.getEndSequence();
    link.account.byteBudget.take(page.workBytes, nowNanos);
  }

  /** Reports the dropped events before {@code retainedSequence}. */
  void sendGap(long retainedSequence) {
    sendRun();
    sendFrame(new ReplicaFrame.Gap(stream.id(), nextSequence, retainedSequence).encode());
    nextSequence = retainedSequence;
  }

  boolean hasRun() {
    return runFirstSequence < runEndSequence;
  }

  /** Reports the run of excluded events in one frame, if there is one. */
  void sendRun() {
    if (hasRun()) {
      sendFrame(
          new ReplicaFrame.Skip(stream.id(), filterDigest.word0(), runFirstSequence, runEndSequence)
              .encode());
      runFirstSequence = runEndSequence;
    }
  }

  /** An outbox carries commands and their results, which overtake the shared streams. */
  void sendFrame(byte[] frame) {
    if (stream.id() == StreamId.OUTBOX) {
      link.link.send(frame);
    } else {
      link.link.sendBulk(frame);
    }
  }

  private void addRun(long firstSequence, long endSequence) {
    if (firstSequence < endSequence) {
      if (firstSequence != runEndSequence) {
        sendRun();
      }
      runFirstSequence = hasRun() ? runFirstSequence : firstSequence;
      runEndSequence = endSequence;
    }
  }

  private long getEndSequence() {
    return statedSequence + Limits.SUBSCRIPTION_WINDOW;
  }

  private long getFreeBytes() {
    PageCosts oldest = unconsumedPages.peek();
    return windowBytes
        - unconsumedBytes
        + (oldest == null ? 0 : oldest.sumBytesBefore(statedSequence));
  }

  boolean isLoading() {
    return reader != null && reader.isLoading();
  }
}
