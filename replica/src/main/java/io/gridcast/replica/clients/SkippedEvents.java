package io.gridcast.replica.clients;

import io.gridcast.protocol.Event;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.protocol.StreamId;
import io.gridcast.protocol.link.Link;

/** Applies one subscription's filter, and reports each run of excluded events in one frame. */
final class SkippedEvents {
  private final Link link;
  private final StreamId stream;
  private StreamFilter filter = StreamFilter.ALL;
  private long filterId;
  private long firstSequence;
  private long endSequence;

  SkippedEvents(Link link, StreamId stream) {
    this.link = link;
    this.stream = stream;
  }

  void setFilter(StreamFilter newFilter) {
    sendRun();
    filter = newFilter;
    filterId = newFilter.computeId();
  }

  /** Adds {@code event} to the run, or returns false if it must be sent. */
  boolean trySkip(Event event) {
    boolean isSkipped =
        !filter.acceptsEvent(event) && event.sequence() % StreamFilter.SAMPLE_INTERVAL != 0;
    if (!isSkipped || event.sequence() != endSequence) {
      sendRun();
    }
    if (isSkipped) {
      firstSequence = hasRun() ? firstSequence : event.sequence();
      endSequence = event.sequence() + 1;
    }
    return isSkipped;
  }

  boolean hasRun() {
    return firstSequence < endSequence;
  }

  void sendRun() {
    if (hasRun()) {
      link.send(new ReplicaFrame.Skip(stream, filterId, firstSequence, endSequence).encode());
      firstSequence = endSequence;
    }
  }
}
