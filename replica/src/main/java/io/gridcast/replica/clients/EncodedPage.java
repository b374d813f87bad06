package io.gridcast.replica.clients;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.replica.execution.stream.StreamKey;
import java.util.ArrayList;
import java.util.List;

/**
 * The frames for consecutive events of one stored page, which all subscribers with one {@link Key}
 * share. They omit the runs of excluded events at both ends, which join those of the adjacent
 * pages.
 */
final class EncodedPage {
  static final int MAX_EVENT_COUNT = 256;

  /** Below it, a digest saves less than a third. */
  private static final int MIN_DIGESTED_BYTES = 64;

  /** Charged for each event besides its size, for reading and encoding it. */
  private static final int EVENT_WORK_BYTES = 256;

  /** All that decides a page's frames, apart from its end. */
  record Key(
      StreamKey stream,
      long firstSequence,
      Digest filterDigest,
      int digestThreshold,
      PageMode mode) {}

  final List<byte[]> frames = new ArrayList<>(1);
  final PageCosts costs;

  /** The first event that the frames hold, or the page's end if there is none. */
  long firstSentSequence;

  /** The position after the last event that the frames hold, or 0. */
  long sentEndSequence;

  int sentEventCount;
  int frameBytes;

  /** What it takes of its subscriber's byte budget. */
  int workBytes;

  private final Key key;
  private final List<byte[]> openFrames = new ArrayList<>();

  /**
   * Encodes the first of {@code events}, which is that of {@code key}, and those that follow it
   * without a gap, until {@code maxEndSequence} or until they cost {@code maxCostBytes}.
   */
  EncodedPage(
      Key key, StreamFilter filter, List<Event> events, long maxEndSequence, long maxCostBytes) {
    this.key = key;
    long maxCount =
        Math.min(Math.min(events.size(), MAX_EVENT_COUNT), maxEndSequence - key.firstSequence());
    costs = new PageCosts(key.firstSequence());
    for (int index = 0;
        index < maxCount && costs.sumBytesBefore(Long.MAX_VALUE) < maxCostBytes;
        index++) {
      Event event = events.get(index);
      if (event.sequence() != costs.getEndSequence()) {
        break;
      }
      workBytes += event.getEncodedSize() + EVENT_WORK_BYTES;
      boolean isSent =
          filter.acceptsEvent(event) || event.sequence() % StreamFilter.SAMPLE_INTERVAL == 0;
      costs.addEvent(isSent ? ClientFrame.Subscribe.getCostBytes(event) : 0);
      if (isSent) {
        addEvent(event);
      }
    }
    closeFrame();
    if (frames.isEmpty()) {
      firstSentSequence = costs.getEndSequence();
    }
  }

  private void addEvent(Event event) {
    if (sentEndSequence == 0) {
      firstSentSequence = event.sequence();
    } else if (sentEndSequence < event.sequence()) {
      long filterId = key.filterDigest().word0();
      addFrame(
          new ReplicaFrame.Skip(key.stream().id(), filterId, sentEndSequence, event.sequence())
              .encode());
    }
    sentEndSequence = event.sequence() + 1;
    sentEventCount++;
    byte[] frame = new ReplicaFrame.Delivery(key.stream().id(), event).encode();
    boolean isSmall = frame.length < PageMode.MAX_EVENT_BYTES;
    if (frame.length >= key.digestThreshold()
        || (isSmall && key.mode() == PageMode.DIGESTS && frame.length >= MIN_DIGESTED_BYTES)) {
      frame =
          new ReplicaFrame.DeliveryDigest(
                  key.stream().id(), event.sequence(), Fingerprint.compute(frame))
              .encode();
    }
    addFrame(frame);
  }

  private void addFrame(byte[] frame) {
    boolean isSingle = key.mode() == PageMode.NONE || frame.length >= PageMode.MAX_EVENT_BYTES;
    if (isSingle) {
      closeFrame();
    }
    openFrames.add(frame);
    if (isSingle) {
      closeFrame();
    }
  }

  private void closeFrame() {
    if (!openFrames.isEmpty()) {
      byte[] frame =
          openFrames.size() == 1
              ? openFrames.get(0)
              : new ReplicaFrame.Page(key.stream().id(), openFrames).encode();
      frames.add(frame);
      frameBytes += frame.length;
      openFrames.clear();
    }
  }
}
