package io.gridcast.client;

/** A stream dropped events, and the listener does not override {@link EventListener#onGap}. */
public final class StreamGapException extends GridcastException {
  StreamGapException(long firstMissing, long nextSequence) {
    super(
        "gap: the stream dropped the events from sequence="
            + firstMissing
            + " to "
            + (nextSequence - 1)
            + " before they were read");
  }
}
